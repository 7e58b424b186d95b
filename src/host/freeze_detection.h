#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace curlew {

/// How a host learns that its counter stood still while true time went on. The history and the
/// status file store the values: append only.
enum class FreezeDetection : std::uint8_t {
  kBareMetal,  ///< No hypervisor can freeze the machine, and the kernel reports a suspend.
  kVmClock,    ///< The hypervisor reports it.
  kNone,       ///< A virtual machine without VMClock: only the servers' next replies show a freeze.
};
inline constexpr auto kFreezeDetectionNames =
    std::to_array<std::string_view>({"bare_metal", "vmclock", "none"});

[[nodiscard]] constexpr std::string_view get_name(FreezeDetection detection) {
  return kFreezeDetectionNames[static_cast<std::size_t>(detection)];
}

}  // namespace curlew
