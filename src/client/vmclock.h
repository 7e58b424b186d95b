#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>

#include "curlew/clock_page.h"

namespace curlew {

/// The disruption marker of a mapped VMClock device. The hypervisor changes it when the counter's
/// relation to true time is lost, as in a migration. Copies share the mapping.
using DisruptionMarker = std::shared_ptr<const std::uint64_t>;

/// Maps a device, or a regular file with the same layout. Returns nullptr with the cause in
/// `errno`, which is EPROTO if the contents are not VMClock version 1.
[[nodiscard]] DisruptionMarker map_disruption_marker(const std::filesystem::path& path);

/// `page` must be the start of a mapped page file.
[[nodiscard]] inline bool uses_vmclock(const ClockPage& page) {
  return (SharedMemory::load(page.writer_state) & kVmClockFlag) != 0;
}

/// Returns the device that `page` names, or an empty string.
[[nodiscard]] std::string read_vmclock_path(const ClockPage& page);

}  // namespace curlew
