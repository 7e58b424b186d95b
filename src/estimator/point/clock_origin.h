#pragma once

#include <algorithm>
#include <cmath>

#include "estimator/estimate.h"
#include "estimator/exchange.h"
#include "estimator/point/clock_filter.h"

// Converts exchanges and bounds to the local clock's coordinates, and its offset to an estimate.
namespace curlew::point {

/// Limits on the offset, from the bound.
struct OffsetRange {
  double min_us = -kInfinity;
  double max_us = kInfinity;
};

/// At `counter`, a clock with phase zero shows `time`, and Sample::time_s has the value `time_s`,
/// which continues across reboots.
struct Origin {
  CounterTime counter;
  UnixTime time;
  double time_s = 0;

  [[nodiscard]] double get_time_s(CounterTime at_counter) const {
    return time_s + to_seconds(at_counter - counter);
  }

  [[nodiscard]] Sample make_sample(const Exchange& exchange, const Trajectory& trajectory) const {
    const Duration send = exchange.counter_send - counter;
    const Duration receive = exchange.counter_receive - counter;
    const double half_duration_s = to_seconds(receive - send) / 2;
    const double middle_s = get_time_s(exchange.counter_send) + half_duration_s;
    const double phase_us = trajectory.get_phase_us(middle_s);
    const double half_gain_us = trajectory.slope_ppm * half_duration_s;
    return {
        middle_s,
        {to_microseconds(exchange.server_receive - time - send) - phase_us + half_gain_us,
         to_microseconds(receive - (exchange.server_transmit - time)) + phase_us + half_gain_us},
        phase_us,
        to_microseconds(exchange.root_distance)};
  }

  [[nodiscard]] OffsetRange get_offset_range(const Bound& bound, double phase_us) const {
    const double min_us =
        to_microseconds(bound.earliest - time - (bound.counter - counter)) - phase_us;
    return {min_us, min_us + to_microseconds(bound.latest - bound.earliest)};
  }
};

[[nodiscard]] inline Rate to_rate(double slope_ppm) {
  return {-1e3 * slope_ppm / (1 + 1e-6 * slope_ppm)};
}
[[nodiscard]] inline double to_slope_ppm(Rate rate) {
  return -1e-3 * rate.ppb / (1 + 1e-9 * rate.ppb);
}

[[nodiscard]] inline Estimate make_estimate(const Bound& bound, OffsetRange range, double offset_us,
                                            Rate rate) {
  const double position_ns = clamp_number(1e3 * (offset_us - range.min_us), 0,
                                          to_nanoseconds(bound.latest - bound.earliest));
  return {std::min(bound.earliest + round_to_duration(position_ns), bound.latest),
          {clamp_number(rate.ppb, bound.min_rate.ppb, bound.max_rate.ppb)},
          bound};
}

/// An exchange is a lie if it misses the `range` of `range_time_s` by more than a drift at
/// `slope_error_ppm` explains.
[[nodiscard]] inline bool is_plausible(const Sample& sample, OffsetRange range, double range_time_s,
                                       double slope_error_ppm) {
  const double tolerance_us =
      sample.root_distance_us + slope_error_ppm * std::abs(sample.time_s - range_time_s);
  return !(sample.delays_us[kForward] + tolerance_us < range.min_us) &&
         !(-sample.delays_us[kReverse] - tolerance_us > range.max_us);
}

}  // namespace curlew::point
