#pragma once

#include <array>
#include <span>
#include <vector>

#include "estimator/point/clock_filter.h"
#include "estimator/point/parameters.h"
#include "estimator/vote_map.h"

namespace curlew::point {

/// One path's lowest delays in a block, minus their levels.
struct PathExcesses {
  std::array<double, 2> excesses_us{};
  /// The standard deviation of each excess without a queue. It is infinite if there is no block.
  std::array<double, 2> noises_us{kInfinity, kInfinity};
  double server_error_us = 0;
  /// The share of the recent blocks in which both directions were queued equally.
  double equal_queue_share = 0;

  [[nodiscard]] double get_min_noise_us() const {
    return select_min(noises_us[kForward], noises_us[kReverse]);
  }
  [[nodiscard]] bool is_known() const { return get_min_noise_us() != kInfinity; }
};

/// Returns the likelihood of each correction of the clock's phase, whose standard error before
/// these `paths` is `phase_error_us`. At least one path is known.
///
/// A delay is at its level or raised by a queue, and is rarely below it. A raised delay is thus no
/// measurement of the phase, and the uncertainty grows until some delays agree on a correction.
[[nodiscard]] std::vector<PhaseWeight> compute_phase_likelihood(std::span<const PathExcesses> paths,
                                                                double phase_error_us,
                                                                const VoteMap& votes,
                                                                const Parameters& parameters);

}  // namespace curlew::point
