#pragma once

#include "estimator/estimate.h"
#include "estimator/point/clock_origin.h"

namespace curlew::point {

/// Returns the time to serve with a proved bound. Precise liars can draw `estimate.time` so far
/// from one end that readers get no answer. It then moves towards that end, within `corrections`.
/// It also moves by up to 20 us if that brings both ends within 50 us.
[[nodiscard]] UnixTime select_served_time(const Estimate& estimate, OffsetRange corrections);

}  // namespace curlew::point
