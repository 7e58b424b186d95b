#pragma once

#include <span>

#include "estimator/exchange.h"
#include "estimator/point/exchange_store.h"
#include "estimator/point/parameters.h"

namespace curlew::point {

struct WindowOffset : UncertainValue {
  /// The part of the value that rests on a delay having fallen while the opposite one is raised.
  /// It is a drift of the local clock or a shorter route, and is included in the error.
  double fall_us = 0;
  /// The error without the part that the server advertises.
  double path_error_us = kInfinity;
};

/// Returns true time minus the local clock by one path's `blocks`, oldest first. The window reaches
/// back until it holds an unqueued packet in each direction, or until the clock's drift outweighs
/// the queueing.
[[nodiscard]] WindowOffset estimate_path_offset(std::span<const Block> blocks,
                                                double server_error_us, MinDelays min_delays,
                                                const Parameters& parameters);

}  // namespace curlew::point
