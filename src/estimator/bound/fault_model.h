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

/// A server whose timestamps shift by more than this, plus an eighth of the round trip, retracts
/// its older limits. Smaller shifts are ordinary queueing.
inline constexpr Duration kMinRetractedShift = std::chrono::microseconds{20};

/// If more servers retract limits within this time than may lie, the previous bound may rest on
/// those limits, and is not used. After this time, the bound has outgrown a lie of its own width
/// anyway.
inline constexpr Duration kRetractionWindow = std::chrono::seconds{30};

/// The range of Exchange timestamps, with a margin for widened limits. The difference of two such
/// times fits in a Duration.
inline constexpr TimeInterval kSupportedTimes =
    TimeInterval{UnixTime{}, UnixTime{kTimestampLimit}}.widen_by(Duration{1LL << 56});

/// Returns the largest error of the timestamps in `exchange` if its server is honest.
[[nodiscard]] constexpr Duration get_max_honest_error(const Exchange& exchange) {
  // Covers the rounding of timestamps and of counter values.
  constexpr Duration kRoundingTolerance{50};
  return exchange.root_distance + kRoundingTolerance;
}

}  // namespace curlew
