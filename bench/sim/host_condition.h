#pragma once

#include <cstdint>
#include <optional>

#include "bench/sim/fault_schedule.h"

namespace curlew::sim {

/// A host's state after a prefix of its fault schedule.
struct HostCondition {
  bool is_powered_off = false;
  bool is_daemon_down = false;
  bool is_paused = false;
  bool is_frozen = false;
  std::optional<DiskFaultMode> disk_mode;
  /// The time that the machine has been suspended in this boot.
  Duration suspended_time{};
  std::uint32_t boot_index = 0;

  /// `fault` is the next element of the schedule.
  void apply_fault(const HostFault& fault);
  [[nodiscard]] bool is_daemon_running() const {
    return !is_daemon_down && !is_paused && !is_frozen;
  }
  [[nodiscard]] bool are_applications_running() const { return !is_powered_off && !is_frozen; }
};

}  // namespace curlew::sim
