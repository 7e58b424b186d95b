#include "estimator/point/served_time.h"

#include <algorithm>

namespace curlew::point {
namespace {

/// Returns the smallest change of `estimate.time` that brings both ends within `max_distance`, or
/// as near to that as the width permits.
Duration find_centering_offset(const Estimate& estimate, Duration max_distance) {
  const Bound& bound = estimate.bound;
  const Duration width = bound.latest - bound.earliest;
  const Duration distance = std::max(max_distance, width - width / 2);
  return std::clamp(estimate.time, bound.latest - distance, bound.earliest + distance) -
         estimate.time;
}

}  // namespace

UnixTime select_served_time(const Estimate& estimate, OffsetRange corrections) {
  constexpr Duration kMaxAnswerWidth = std::chrono::milliseconds{2};
  // The rest of 1 ms covers the growth of the bound until the next update.
  constexpr Duration kMaxDistance = std::chrono::microseconds{950};
  // The same for a bound of 50 us. See journal/bound-width.md for what the offset costs.
  constexpr Duration kMaxTargetWidth = std::chrono::microseconds{98};
  constexpr Duration kMaxTargetDistance = std::chrono::microseconds{46};
  constexpr Duration kMaxTargetOffset = std::chrono::microseconds{20};
  const Bound& bound = estimate.bound;
  const Duration width = bound.latest - bound.earliest;
  if (bound.route_compensated || width > kMaxAnswerWidth) {
    return estimate.time;
  }
  if (width < kMaxTargetWidth) {
    const Duration offset = find_centering_offset(estimate, kMaxTargetDistance);
    return estimate.time + (std::chrono::abs(offset) <= kMaxTargetOffset ? offset : Duration{});
  }
  return estimate.time +
         round_to_duration(std::clamp(to_nanoseconds(find_centering_offset(estimate, kMaxDistance)),
                                      1e3 * corrections.min_us, 1e3 * corrections.max_us));
}

}  // namespace curlew::point
