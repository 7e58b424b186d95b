#include "bench/sim/host_condition.h"

namespace curlew::sim {

void HostCondition::apply_fault(const HostFault& fault) {
  switch (fault.kind) {
    case HostFaultKind::kPowerLoss:
      *this = {.is_powered_off = true,
               .is_daemon_down = true,
               .disk_mode = disk_mode,
               .boot_index = boot_index + 1};
      break;
    case HostFaultKind::kCrash:
    case HostFaultKind::kStart:
      is_daemon_down = fault.kind == HostFaultKind::kCrash;
      is_powered_off = false;
      is_paused = false;
      break;
    case HostFaultKind::kPause:
    case HostFaultKind::kResume:
      is_paused = fault.kind == HostFaultKind::kPause;
      break;
    case HostFaultKind::kFreeze:
    case HostFaultKind::kThaw:
      is_frozen = fault.kind == HostFaultKind::kFreeze;
      suspended_time += fault.amount;
      break;
    case HostFaultKind::kDiskMode:
      disk_mode = fault.disk_mode;
      break;
    case HostFaultKind::kDiskSnapshot:
    case HostFaultKind::kCounterJump:
      break;
  }
}

}  // namespace curlew::sim
