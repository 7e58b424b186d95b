#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "audit/audit_incidents.h"
#include "audit/host_audit.h"

namespace curlew {

/// The sum over all hosts in one period.
struct FleetTotals {
  Period period;
  GradeDurations durations;
  std::size_t failed_host_count = 0;
  std::size_t refined_failed_host_count = 0;
  /// The host with the lowest share within the tolerance, and that share.
  std::size_t worst_host_index = 0;
  double worst_share = 1;
};

struct FleetReport {
  Duration tolerance{};
  /// Whether all hosts have the period of `totals`. Otherwise each has that of its own records.
  bool is_period_stated = false;
  FleetTotals totals;
  std::size_t untraceable_host_count = 0;
  /// The hosts whose system clock was not always within the tolerance.
  std::size_t failed_system_clock_count = 0;
  /// One for each UTC day. Consecutive days for which no host has a record share one element.
  std::vector<FleetTotals> days;
  /// In the order of their first state directories.
  std::vector<AuditedHost> hosts;
  std::vector<AuditIncident> incidents;

  /// Returns the number of failed periods that overlap no incident of their host.
  [[nodiscard]] std::size_t count_unexplained_periods() const;
};

/// The state directories of one host.
using HostDirectories = std::vector<std::filesystem::path>;

/// Returns a host for each of `state_directories`, or, if `joins_machines`, for each machine ID in
/// their newest blocks. Fails if a directory is repeated.
[[nodiscard]] Result<std::vector<HostDirectories>> group_directories(
    std::span<const std::filesystem::path> state_directories, bool joins_machines);

/// Audits the hosts in parallel, and applies the evidence of each to the others. A host without a
/// readable history of its own has a defect and one gap. Fails if no host has a history, or if the
/// period is empty.
[[nodiscard]] Result<FleetReport> audit_fleet(std::span<const HostDirectories> hosts,
                                              const AuditSettings& settings);

}  // namespace curlew
