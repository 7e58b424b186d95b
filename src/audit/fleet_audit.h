#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "audit/auditor.h"

namespace curlew {

/// The sum over all hosts in one period.
struct FleetTotals {
  Period period;
  GradeDurations durations;
  std::size_t failed_host_count = 0;
  /// The host with the lowest share within the tolerance, and that share.
  std::size_t worst_host_index = 0;
  double worst_share = 1;
};

struct FleetReport {
  Duration tolerance{};
  FleetTotals totals;
  std::size_t untraceable_host_count = 0;
  /// The hosts whose system clock was not always within the tolerance.
  std::size_t failed_system_clock_count = 0;
  /// One for each UTC day. Consecutive days for which no host has a record share one element.
  std::vector<FleetTotals> days;
  /// In the order of the state directories. All have the fleet's period, except that by default a
  /// host whose older files were deleted starts at its first record.
  std::vector<AuditedHost> hosts;
};

/// Audits the hosts in parallel. A host without a readable history of its own has a defect and one
/// gap. Fails if a directory is repeated, if no host has a history, or if the period is empty.
[[nodiscard]] Result<FleetReport> audit_fleet(
    std::span<const std::filesystem::path> state_directories, const AuditSettings& settings);

}  // namespace curlew
