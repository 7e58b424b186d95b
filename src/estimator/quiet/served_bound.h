#pragma once

#include <optional>

#include "estimator/estimate.h"
#include "estimator/quiet/offset_limits.h"

namespace curlew::quiet {

/// Returns the proved bound of `estimate` if it gives answers until the next update.
/// Otherwise replaces the ends that are too far with those of `limits`, which are relative to the
/// estimate's time. Returns std::nullopt if those are too wide as well.
[[nodiscard]] std::optional<Bound> select_served_bound(const Estimate& estimate,
                                                       const OffsetLimits& limits,
                                                       double margin_us);

}  // namespace curlew::quiet
