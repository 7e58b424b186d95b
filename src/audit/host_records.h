#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "audit/auditor.h"

// The two passes of a fleet audit over one host's history.
namespace curlew {

/// What the default period needs to know about one history.
struct HostRecords {
  /// AuditReport::written_period without the daemon's start. Unset if the history is unreadable.
  std::optional<Period> period;
  /// These two are as in AuditReport.
  std::optional<Period> initial_outage;
  UnixTime first_record_time;
  /// Excludes the gaps.
  Duration recorded_duration{};
  /// The dates of the records that count for the host. Set only if it has a gap or contradicted
  /// time.
  std::optional<Period> failed_period;
  std::string machine_id;
  /// From find_first_retained_number().
  std::optional<std::uint64_t> retained_number;
  /// The start of a history whose older files were deleted, and otherwise UnixTime::min().
  UnixTime retained_begin = UnixTime::min();

  /// Returns whether a downtime, or a system clock that was behind, separates the first records
  /// from the first estimate.
  [[nodiscard]] bool has_gap_before_estimate() const {
    return initial_outage && first_record_time < initial_outage->begin;
  }
};

/// As audit_host(), with a limited number of defects and without the lists.
[[nodiscard]] Result<AuditedHost> summarize_host(const std::filesystem::path& state_directory,
                                                 const AuditSettings& settings);

/// Reads the whole history, because its first and last blocks may be damaged or misdated.
[[nodiscard]] HostRecords read_host_records(const std::filesystem::path& state_directory,
                                            const AuditSettings& settings);

/// Audits one host for the fleet's `period`, as far as its `records` allow. Extends the default
/// ends of `period` if they would hide the host's only gaps or contradicted time.
[[nodiscard]] Result<AuditedHost> summarize_period(const std::filesystem::path& state_directory,
                                                   const AuditSettings& settings,
                                                   const Period& period,
                                                   const HostRecords& records);

/// As summarize_period(), and starts over if the size limit has deleted a file since `records` were
/// read.
[[nodiscard]] Result<AuditedHost> summarize_live_host(const std::filesystem::path& state_directory,
                                                      const AuditSettings& settings,
                                                      const Period& period, HostRecords records);

}  // namespace curlew
