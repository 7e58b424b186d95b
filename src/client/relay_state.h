#pragma once

#include <bit>
#include <cstdint>
#include <optional>

#include "curlew/segment.h"

namespace curlew {

/// In the flags of a segment with answers: the daemon accepts only original sources, and the
/// segment has a RelayState. In a segment without answers, this bit is kEstimateFlag.
inline constexpr std::uint32_t kRelayFlag = 4;

/// What a relay's replies need beside the proved interval. It is part of the segment, so that it
/// changes atomically with the interval and survives the daemon.
struct RelayState {
  /// The daemon's Publication::leap_seconds.
  int leap_seconds = 0;
  /// Whether the proved interval is narrower than it is without declarations.
  bool rests_on_declaration = false;
  /// Whether a quorum denies a leap second, too early to decide the month's end. Requires that
  /// `leap_seconds` is 0.
  bool has_provisional_denial = false;

  bool operator==(const RelayState&) const = default;
};

/// A segment has no spare field, so `state` replaces the three lowest bits of `rate_ppb`. No time
/// or limit is computed from that field, and its value changes by under 2^-49 of itself.
constexpr void store_relay_state(const RelayState& state, Segment& segment) {
  const std::uint64_t bits =
      (state.has_provisional_denial ? 3U : static_cast<std::uint64_t>(state.leap_seconds + 1)) |
      (state.rests_on_declaration ? 4U : 0U);
  segment.rate_ppb =
      std::bit_cast<double>((std::bit_cast<std::uint64_t>(segment.rate_ppb) & ~7ULL) | bits);
  segment.flags |= kRelayFlag;
}

/// Returns std::nullopt if `segment` has no answers or is not from a relay's daemon.
[[nodiscard]] constexpr std::optional<RelayState> load_relay_state(const Segment& segment) {
  const auto bits = std::bit_cast<std::uint64_t>(segment.rate_ppb);
  if (segment.span_ticks == 0 || (segment.flags & kRelayFlag) == 0) {
    return std::nullopt;
  }
  const bool has_provisional_denial = (bits & 3) == 3;
  return RelayState{.leap_seconds = has_provisional_denial ? 0 : static_cast<int>(bits & 3) - 1,
                    .rests_on_declaration = (bits & 4) != 0,
                    .has_provisional_denial = has_provisional_denial};
}

}  // namespace curlew
