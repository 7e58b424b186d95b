#include "estimator/point/path_history.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace curlew::point {
namespace {

/// The third lowest of this many delays is their median.
constexpr std::size_t kMedianGroupSize = 5;
/// Timestamps are whole nanoseconds, so a smaller change of a delay shows no error of the slope.
constexpr double kDelayResolutionUs = 1e-3;

/// The limit keeps the delays of a liar, or of a forged calibration, in the range of a Duration.
Duration to_delay(double delay_us) {
  return round_to_duration(1e3 * clamp_number(delay_us, 0, 1e9));
}

}  // namespace

void PathHistory::add_sample(const Sample& sample, double slope_error_ppm) {
  const double drift_us = slope_error_ppm * select_max(0.0, sample.time_s - last_time_s_);
  block_.last_time_s = last_time_s_ = sample.time_s;
  for (const std::size_t index : kDirections) {
    const double delay_us = sample.delays_us[index];
    Direction& direction = directions_[index];
    DelayStatistics& statistics = block_.directions[index];
    if (direction.step_detector.add_delay(delay_us, drift_us)) {
      statistics = {.has_stepped = true, .step_interval_s = sample.time_s - direction.step_time_s};
      direction.step_time_s = sample.time_s;
      direction.group = {};
      direction.group_size = 0;
      route_round_trip_us_ = kInfinity;
    }
    const double change_us = delay_us - std::exchange(direction.previous_us, delay_us);
    statistics.rise_count +=
        (change_us > kDelayResolutionUs ? 1 : 0) - (change_us < -kDelayResolutionUs ? 1 : 0);
    statistics.min_time_s = delay_us < statistics.min_us ? sample.time_s : statistics.min_time_s;
    statistics.min_us = select_min(statistics.min_us, delay_us);
    direction.group.add_value(delay_us);
    if (++direction.group_size == kMedianGroupSize) {
      const LowestValues group = std::exchange(direction.group, {});
      direction.group_size = 0;
      statistics.median_sum_us += group.third;
      statistics.spread_sum_us += group.second - group.first;
      ++statistics.group_count;
    }
  }
  const double round_trip_us = sample.delays_us[kForward] + sample.delays_us[kReverse];
  route_round_trip_us_ = select_min(route_round_trip_us_, round_trip_us);
  block_.lowest.add_sample(sample);
  block_.root_distance_us = select_max(block_.root_distance_us, sample.root_distance_us);
  block_.last_root_distance_us = sample.root_distance_us;
  ++block_.exchange_count;
}

void PathHistory::shift_delays(double advance_us) {
  block_.lowest.shift_delays(advance_us);
  for (const std::size_t index : kDirections) {
    const double shift_us = -kDirectionSigns[index] * advance_us;
    DelayStatistics& statistics = block_.directions[index];
    statistics.min_us += shift_us;
    statistics.median_sum_us += statistics.group_count * shift_us;
    directions_[index].previous_us += shift_us;
    directions_[index].step_detector.shift_delays(shift_us);
  }
}

void PathHistory::close_block(double drift_variance_us2, const std::array<float, 2>& jitters_us,
                              const std::array<double, 2>& levels_us) {
  const auto& [forward, reverse] = block_.directions;
  summary_ = {
      .block_count = summary_.block_count + 1,
      .route_round_trip = to_delay(route_round_trip_us_),
      .shortest_round_trip = to_delay(
          select_min<double>(store_.find_min_round_trip_us(), block_.lowest.round_trip_us)),
      .forward_queueing =
          to_delay(forward.get_median_us() - select_min(levels_us[kForward], forward.min_us)),
      .reverse_queueing =
          to_delay(reverse.get_median_us() - select_min(levels_us[kReverse], reverse.min_us))};
  block_.lowest.drift_variance_us2 = drift_variance_us2;
  block_.lowest.jitters_us = jitters_us;
  store_.add_block(std::exchange(block_, {}).lowest);
}

}  // namespace curlew::point
