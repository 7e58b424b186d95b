#pragma once

#include <cstdint>
#include <optional>

#include "client/relay_state.h"

namespace curlew {

/// In Segment::flags: more servers than may lie named a local clock. Only the audit reads it.
inline constexpr std::uint32_t kUntraceableFlag = 2;

/// What the host knows at the raw counter value `counter`. Times are Unix nanoseconds. Rates are
/// relative to the nominal frequency, and positive when the counter runs fast.
struct Publication {
  std::uint64_t counter = 0;
  std::int64_t time_ns = 0;
  std::int64_t earliest_ns = 0;
  std::int64_t latest_ns = 0;
  double rate_ppb = 0;
  double min_rate_ppb = 0;
  double max_rate_ppb = 0;
  double rate_change_limit_ppb_per_s = 0;
  std::uint64_t fresh_until_counter = 0;  ///< Later answers have the status holdover.
  bool route_compensated = false;
  /// How far the proved limits on time and rate may lie outside the ones above, on either side.
  std::int64_t proof_margin_ns = 0;
  double proof_margin_ppb = 0;
  bool is_untraceable = false;
  /// +1 if a second is inserted before the midnight `leap_time_ns`, -1 if one is deleted. While it
  /// is nonzero, the times above continue the scale from before the leap. A segment ends where its
  /// interval reaches the leap, so publish again during an inserted second or after a deleted one.
  int leap_seconds = 0;
  std::int64_t leap_time_ns = 0;
  /// If nonzero, the segment ends where its interval reaches this time.
  std::int64_t expiry_time_ns = 0;
  /// The answers end where their interval reaches this time, but the wide interval continues.
  std::optional<std::int64_t> ceiling_ns;
  /// Set if a relay may serve the segment.
  std::optional<RelayState> relay_state;
};

}  // namespace curlew
