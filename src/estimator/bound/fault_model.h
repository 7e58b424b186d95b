#pragma once

#include <algorithm>

#include "estimator/bound/interval.h"
#include "estimator/exchange.h"

namespace curlew {

/// The fault model limits the liars in any window of this length, so older evidence cannot vote.
inline constexpr Duration kLiarWindow = std::chrono::minutes{3};

/// A server's best limit yields to a looser one at this age, so that it does not expire between two
/// polls.
inline constexpr Duration kLimitReplacementAge = std::chrono::seconds{110};

/// The range of Exchange timestamps, with a margin for widened limits. The difference of two such
/// times fits in a Duration.
inline constexpr TimeInterval kSupportedTimes =
    TimeInterval{UnixTime{}, UnixTime{kTimestampLimit}}.widen_by(Duration{1LL << 56});

/// Exceeds the 136 years of NTP timestamps, and its sum with any one shift fits in a Duration.
inline constexpr Duration kMaxShiftOffset = std::chrono::years{140};

/// Returns `limits` moved outward by `offsets`, which contain zero. No end moves beyond the range
/// of Exchange timestamps, so the difference of any two ends fits in a Duration.
[[nodiscard]] constexpr TimeInterval widen_by_offsets(const TimeInterval& limits,
                                                      const Interval<Duration>& offsets) {
  return limits.extend_to(limits.advance_by(
      offsets.intersect_with({UnixTime{} - limits.low, UnixTime{kTimestampLimit} - limits.high})));
}

/// Returns the largest error of the timestamps in `exchange` if its server is honest.
[[nodiscard]] constexpr Duration get_max_honest_error(const Exchange& exchange) {
  // Covers the rounding of timestamps and of counter values.
  constexpr Duration kRoundingTolerance{50};
  return exchange.root_distance + kRoundingTolerance;
}

}  // namespace curlew
