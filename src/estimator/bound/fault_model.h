#pragma once

#include <algorithm>

#include "estimator/exchange.h"

namespace curlew {

/// The fault model limits the liars in any window of this length, so older evidence cannot vote.
inline constexpr Duration kLiarWindow = std::chrono::minutes{3};

/// A server's best limit yields to a looser one at this age, so that it does not expire between two
/// polls.
inline constexpr Duration kLimitReplacementAge = std::chrono::seconds{110};

/// Returns the largest error of the timestamps in `exchange` if its server is honest.
[[nodiscard]] constexpr Duration get_max_honest_error(const Exchange& exchange) {
  // Covers the rounding of timestamps and of counter values.
  constexpr Duration kRoundingTolerance{50};
  return exchange.root_distance + kRoundingTolerance;
}

}  // namespace curlew
