#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <string_view>

#include "common/units.h"

namespace curlew {

enum class SourceKind : std::uint8_t {
  kNtp,
  kPtp,  ///< A PTP server, by negotiated unicast.
  kPhc,  ///< A PTP hardware clock of this host.
};
inline constexpr auto kSourceKindNames = std::to_array<std::string_view>({"ntp", "ptp", "phc"});

[[nodiscard]] constexpr std::string_view get_name(SourceKind kind) {
  return kSourceKindNames.at(static_cast<std::size_t>(kind));
}

/// The settings of a PTP server or a PTP hardware clock.
struct PtpSettings {
  std::uint8_t domain = 0;
  /// A grandmaster with a higher clock class is not locked. 6 is locked, and 7 is in holdover.
  std::uint8_t max_clock_class = 6;
  /// For a server: log2 of the requested seconds between Sync messages.
  std::int8_t log_sync_interval = -3;
  /// For a hardware clock. If false, the clock runs on UTC, and its own error bound is the evidence
  /// that it is disciplined.
  bool uses_ptp4l = true;
  /// For a hardware clock: the longest time since ptp4l received a Sync message.
  Duration max_reference_age = std::chrono::seconds{5};
  /// For a hardware clock: at a larger offset from its master, ptp4l is not disciplining it, and
  /// its drift since the last Sync message is unknown.
  Duration max_master_offset = Duration::max();

  bool operator==(const PtpSettings&) const = default;
};

}  // namespace curlew
