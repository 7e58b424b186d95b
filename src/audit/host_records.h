#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "audit/auditor.h"

// The two passes of a fleet audit over one host's history.
namespace curlew {

/// Daemons write every 10 s, so the histories of healthy hosts end up to this far apart.
inline constexpr Duration kMaxEdgeDifference = std::chrono::seconds{12};

/// What the default period needs to know about one history.
struct HostRecords {
  /// Unset if the history is unreadable. Omits misdated records from the middle of the history.
  std::optional<Period> period;
  /// The part of `period` from the earliest to the latest answer that is not contradicted.
  std::optional<Period> answered_period;
  /// The recorded time in `period` before and after `answered_period`.
  Duration leading_duration{};
  Duration trailing_duration{};
  std::string machine_id;
  /// From find_first_retained_number().
  std::optional<std::uint64_t> retained_number;
  /// The start of a history whose older files were deleted, and otherwise UnixTime::min().
  UnixTime retained_begin = UnixTime::min();
};

/// As audit_host(), with a limited number of defects and without the lists.
[[nodiscard]] Result<AuditedHost> summarize_host(const std::filesystem::path& state_directory,
                                                 const AuditSettings& settings);

/// Reads the whole history, because its first and last blocks may be damaged or misdated.
[[nodiscard]] HostRecords read_host_records(const std::filesystem::path& state_directory,
                                            const AuditSettings& settings);

/// Audits one host for the fleet's `period`, as far as its `records` allow.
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
