#pragma once

#include "estimator/estimate.h"
#include "estimator/point/carried_interval.h"
#include "estimator/point/clock_origin.h"

namespace curlew {

/// Returns the bound to serve with `estimate`, whose bound is the causal one. `carried` is relative
/// to the estimate. An end stays causal unless that would cost the answer or, if `is_declared`, the
/// 50 us bound.
[[nodiscard]] Bound select_served_bound(const Estimate& estimate,
                                        const point::CarriedLimits& carried, bool is_declared);

/// Returns the time to serve with a proved bound. Precise liars can draw `estimate.time` so far
/// from one end that readers get no answer. It then moves towards that end, within `corrections`.
[[nodiscard]] UnixTime select_served_time(const Estimate& estimate, point::OffsetRange corrections);

}  // namespace curlew
