#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "bench/sim/scenario.h"

namespace curlew::sim {

enum class HostFaultKind : std::uint8_t {
  kDiskSnapshot,  ///< Keep a copy of the disk for a later kStart with a stale disk.
  kCrash,         ///< The running daemon is killed, which also ends a pause.
  kPowerLoss,     ///< Also ends the daemon, if it runs, and a freeze. No probes until kStart.
  kStart,         ///< The daemon starts, after a boot if the last stop was a power loss.
  kPause,
  kResume,
  kFreeze,  ///< The daemon, the counter and the probes stop.
  kThaw,
  kCounterJump,
  kDiskMode,  ///< The disk starts or stops failing.
};

struct HostFault {
  ScenarioTime time{};
  HostFaultKind kind = HostFaultKind::kStart;
  /// kStart: what happens to the disk first.
  DiskState disk = DiskState::kKept;
  /// kStart with a stale disk: the time of the kDiskSnapshot to restore.
  ScenarioTime snapshot_time{};
  /// kDiskMode: unset for a healthy disk.
  std::optional<DiskFaultMode> disk_mode;
  /// kCounterJump: the step. kThaw: the time that the kernel reports as suspended.
  Duration amount{};
};

/// Returns a host's state transitions before the scenario's end, in the order in which to apply
/// them. Overlapping events are merged, so every transition is valid in the state that the earlier
/// ones leave. The daemon runs at time 0; that first start is not in the list.
[[nodiscard]] std::vector<HostFault> build_fault_schedule(const Scenario& scenario,
                                                          std::size_t host_index);

}  // namespace curlew::sim
