#pragma once

#include <filesystem>
#include <optional>

#include "host/freeze_detection.h"
#include "host/guard_settings.h"

namespace curlew {

/// The keys that guard served time against jumps of the servers and of the counter.
struct GuardConfig {
  /// Unset selects 2 s, or 1,000 s under a hypervisor.
  std::optional<Duration> max_forward_jump;
  bool requires_durable_ceiling = GuardSettings{}.requires_durable_ceiling;
  /// Empty selects /dev/vmclock0 if it exists.
  std::filesystem::path vmclock_path;

  [[nodiscard]] GuardSettings make_settings(FreezeDetection freeze_detection) const {
    return {.max_forward_jump = max_forward_jump.value_or(
                freeze_detection == FreezeDetection::kBareMetal ? kBareMetalForwardJump
                                                                : kVirtualMachineForwardJump),
            .requires_durable_ceiling = requires_durable_ceiling};
  }
};

}  // namespace curlew
