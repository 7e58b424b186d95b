#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "history/path_fault.h"

// The evidence about a fleet at one instant, from its metrics or from its histories.
namespace curlew {

/// A host counts as rebooted for this long after its boot.
inline constexpr Duration kRebootVisibility = std::chrono::minutes{10};

struct ObservedHost {
  std::string name;
  /// Empty without a label. All such hosts count as one site.
  std::string site;
};

enum class HostFaultKind : std::uint8_t {
  kUnreachable,  ///< Its exporter does not answer.
  kDaemonDown,
  kRebooted,
  kUnsynchronized,  ///< Its daemon runs, and readers get no time.
};

struct ObservedHostFault {
  std::size_t host_index = 0;
  HostFaultKind kind{};
  std::optional<UnixTime> begin;
  /// The name of the ServiceLimit of an unsynchronized host.
  std::string reason;
};

struct ObservedPathFault {
  std::size_t host_index = 0;
  std::string server;
  PathFaultKind kind{};
  PathDirection direction{};
  Duration delay_increase{};
  UnixTime begin;
};

struct SiteCounts {
  std::size_t host_count = 0;
  /// The number of running daemons that poll each server.
  std::map<std::string, std::size_t> poller_counts;
};

struct FleetObservation {
  UnixTime time;
  /// These count every host.
  std::map<std::string, SiteCounts> sites;
  /// A host without a fault may be missing.
  std::vector<ObservedHost> hosts;
  std::vector<ObservedHostFault> host_faults;
  std::vector<ObservedPathFault> path_faults;
  /// The synchronized hosts whose bound exceeds their tolerance.
  std::size_t wide_bound_host_count = 0;
  /// The running daemons of a release that reports no path faults.
  std::size_t outdated_host_count = 0;
};

}  // namespace curlew
