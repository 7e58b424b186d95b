#include "estimator/carried/ramp_tracker.h"

#include <algorithm>

#include "common/min_max.h"

namespace curlew::point::carried {
namespace {

/// A delay that moves by less than this multiple of its noise is steady.
constexpr double kMinRampPerNoise = 0.5;
/// The lowest delays of two blocks count as at least this share of a block apart, which limits the
/// slope that noise causes. A delay may have risen at the largest slope in the added time.
constexpr double kMinIntervalShare = 0.2;
/// The block's duration counts as at least this in a divisor.
constexpr double kMinRampBlockS = 1e-3;

}  // namespace

double RampTracker::add_block(const DelayMovement& own, const DelayMovement& opposite,
                              double elapsed_s, double max_slope_ppm) {
  const double duration_s = select_max(elapsed_s, kMinRampBlockS);
  const auto get_slope_ppm = [&](const DelayMovement& movement) {
    const double span_s = select_max(movement.interval_s, kMinIntervalShare * duration_s);
    const double added_s = movement.interval_s > 0 ? span_s - movement.interval_s : 0;
    return (movement.increase_us + (added_s > 0 ? max_slope_ppm * added_s : 0)) / span_s;
  };
  // A step within the noise can cancel one block of a ramp, so the slope of two blocks outlasts it.
  const double earlier_ppm = select_min(slopes_ppm_[0], slopes_ppm_[1]);
  const double slope_ppm =
      has_reliable_levels_ ? 0
                           : std::max({earlier_ppm, get_slope_ppm(own), -get_slope_ppm(opposite)});

  const bool is_moving = own.increase_us > kMinRampPerNoise * own.noise_us ||
                         -opposite.increase_us > kMinRampPerNoise * opposite.noise_us;
  const double movement_us = is_moving ? select_max(own.increase_us, -opposite.increase_us) : 0;
  slopes_ppm_ = {select_min(movement_us / duration_s, max_slope_ppm), slopes_ppm_[0]};
  if (own.jump_us > 0 || opposite.jump_us > 0) {
    has_reliable_levels_ = false;
    // A jump away from the end does not end a ramp of two blocks.
    slopes_ppm_[0] = select_max(slopes_ppm_[0], earlier_ppm);
  } else if (!is_moving && earlier_ppm <= 0) {
    has_reliable_levels_ = true;
  }
  return slope_ppm;
}

}  // namespace curlew::point::carried
