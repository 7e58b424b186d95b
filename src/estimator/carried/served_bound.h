#pragma once

#include "estimator/carried/carried_interval.h"
#include "estimator/estimate.h"

namespace curlew::point::carried {

/// Returns the bound to serve with `estimate`, whose bound is the proved one. `carried` is relative
/// to the estimate. An end stays proved unless that would cost the answer or, if `is_declared`, the
/// 50 us bound.
[[nodiscard]] Bound select_served_bound(const Estimate& estimate, const CarriedLimits& carried,
                                        bool is_declared);

}  // namespace curlew::point::carried
