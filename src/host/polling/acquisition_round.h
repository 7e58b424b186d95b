#pragma once

#include <optional>

#include "estimator/estimate.h"
#include "estimator/exchange.h"

namespace curlew {

/// While the rate is not calibrated, returns the longest round of polls in which the bound stays
/// within the limit for answers. That bound is the one of `estimate`, or, if it gives no answer,
/// the one that a quorum of exchanges like `exchange` would give. Returns std::nullopt if the rate
/// is calibrated, or if faster polls cannot give an answer.
[[nodiscard]] std::optional<Duration> find_acquisition_round(
    const std::optional<Estimate>& estimate, const Exchange& exchange, Duration poll_interval,
    Duration min_poll_interval);

}  // namespace curlew
