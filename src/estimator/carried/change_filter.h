#pragma once

#include <array>

#include "estimator/point/sample.h"

namespace curlew::point::carried {

/// What one more value shows of a series of delays.
struct DelayMovement {
  /// The change that has now lasted long enough to count.
  double change_us = 0;
  /// The part of the value that has not yet counted.
  double residual_us = 0;
  /// The lowest residual of about the last minute, as far as it has not counted since.
  double min_residual_us = 0;
  /// Mean change from one value to the next.
  double noise_us = kInfinity;
  /// Slope over the latest few values.
  double slope_ppm = 0;
  /// The largest deviation that the noise of the earlier values explains.
  double max_noise_us = kInfinity;
  /// The deviation from the previous value and the slope, as far as it exceeds `max_noise_us`.
  double jump_us = 0;
  /// A gradual return toward the counted level, which undoes a change that has not counted.
  double undone_us = 0;
  /// The value minus the previous one.
  double increase_us = 0;
  /// The time between those two values, or 0 if it is unknown. The filter's caller sets it.
  double interval_s = 0;
};

/// Separates the lasting changes of a direction's lowest delay in each block from its noise.
class ChangeFilter {
 public:
  /// A change counts once every value of up to a minute shows it, and at once if `has_stepped` and
  /// it is far beyond the noise. The slope changes by at most `max_slope_change_ppm`, as an
  /// oscillator's does, so a step hardly moves it.
  DelayMovement add_value(double value_us, double elapsed_s, bool has_stepped,
                          double max_slope_change_ppm);

  friend void visit_fields(MaybeConst<ChangeFilter> auto& filter, auto& visitor) {
    visitor(filter.value_count_, filter.counted_us_, filter.previous_us_, filter.noise_us_,
            filter.slope_ppm_, filter.run_us_, filter.run_duration_s_);
  }

 private:
  /// Returns DelayMovement::undone_us. It must precede the other updates for `value_us`.
  double measure_return(double value_us);
  /// It must precede the update of `previous_us_`.
  void update_run(double value_us, double elapsed_s, double noise_us);

  double value_count_ = 0;
  /// The first value plus the changes that have counted.
  double counted_us_ = 0;
  double previous_us_ = 0;
  double noise_us_ = 0;
  double slope_ppm_ = 0;
  /// Of the latest values on one side of `counted_us_`: their smallest excess, and their duration.
  double run_us_ = 0;
  double run_duration_s_ = 0;
  /// Of the latest values that each moved toward `counted_us_`: their number, and the movement that
  /// has not been reported. They are not saved.
  int return_value_count_ = 0;
  double return_us_ = 0;
  /// Of the values of about a minute before `previous_us_`, the newest first. They are not saved.
  std::array<double, 8> residuals_us_{};
};

}  // namespace curlew::point::carried
