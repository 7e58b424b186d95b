#include "estimator/point/served_time.h"

#include <algorithm>

namespace curlew::point {

UnixTime select_served_time(const Estimate& estimate, OffsetRange corrections) {
  constexpr Duration kMaxAnswerWidth = std::chrono::milliseconds{2};
  // The rest of 1 ms covers the growth of the bound until the next update.
  constexpr Duration kMaxDistance = std::chrono::microseconds{950};
  const Bound& bound = estimate.bound;
  const Duration width = bound.latest - bound.earliest;
  if (bound.route_compensated || width > kMaxAnswerWidth) {
    return estimate.time;
  }
  const Duration distance = std::max(kMaxDistance, width - width / 2);
  const UnixTime target =
      std::clamp(estimate.time, bound.latest - distance, bound.earliest + distance);
  return estimate.time +
         round_to_duration(std::clamp(to_nanoseconds(target - estimate.time),
                                      1e3 * corrections.min_us, 1e3 * corrections.max_us));
}

}  // namespace curlew::point
