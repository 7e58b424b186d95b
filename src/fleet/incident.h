#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "history/path_fault.h"

namespace curlew {

/// The causes of `curlewctl fleet`, of the fleet audit and of the alert CurlewIncident, in the
/// order in which reports list them.
enum class IncidentCause : std::uint8_t {
  kContradiction,
  kCutSite,
  kDetour,
  kCongestion,
  kWrongServer,
  kDeadServer,
  kUnreachableServer,
  kMassReboot,
  kHostsDown,
  kDaemonDown,
  kUnsynchronized,  ///< No other incident explains why these hosts have no time.
};
inline constexpr std::size_t kIncidentCauseCount = 11;

/// Returns a snake_case identifier, such as "cut_site".
[[nodiscard]] std::string_view get_name(IncidentCause cause);

/// What a group of hosts has in common.
struct IncidentDiagnosis {
  IncidentCause cause{};
  /// The other causes that fit the evidence as well.
  std::vector<IncidentCause> alternatives;
  /// These two describe only a detour or congestion. The increase is the hosts' median.
  PathDirection direction{};
  Duration delay_increase{};
  /// The sites of the hosts, and the servers at fault. Both ascend.
  std::vector<std::string> sites;
  std::vector<std::string> servers;
  /// For kCutSite: whether nothing shows on which side of the cut the fault is.
  bool is_mutual = false;
};

/// All indexes refer to a FleetObservation, and ascend.
struct Incident : IncidentDiagnosis {
  /// The hosts' median.
  std::optional<UnixTime> begin;
  std::vector<std::size_t> host_indexes;
  /// For kCutSite: the hosts of other sites, which lose the site's `servers`.
  std::vector<std::size_t> other_host_indexes;
  /// Those of `host_indexes` that are unsynchronized, whichever incident is the reason.
  std::size_t unsynchronized_count = 0;
  /// The evidence.
  std::vector<std::size_t> path_fault_indexes;
  std::vector<std::size_t> host_fault_indexes;
};

/// Returns a clause such as "requests from site a to b1 and b2 take 3ms longer".
[[nodiscard]] std::string describe_incident(const IncidentDiagnosis& diagnosis);

/// Returns sentences on what can be behind the incident, and on what the evidence leaves open.
[[nodiscard]] std::string explain_incident(const IncidentDiagnosis& diagnosis);

/// Returns text such as "a, b and c", or "a, b and 7 more" for `max_count` 2.
[[nodiscard]] std::string format_name_list(const std::vector<std::string>& names,
                                           std::size_t max_count);

}  // namespace curlew
