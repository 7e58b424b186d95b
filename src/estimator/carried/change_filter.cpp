#include "estimator/carried/change_filter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace curlew::point::carried {
namespace {

/// Longer than most bursts of a queue, and than the period of a TCP flow's sawtooth.
constexpr double kLastingTimeS = 60;
/// The steadiest paths have this much noise.
constexpr double kMinDelayNoiseUs = 0.5;
/// The noise is a mean over this many values, each counted as at most kMaxNoiseRatio times that
/// mean.
constexpr double kNoiseValueCount = 10;
constexpr double kMaxNoiseRatio = 4;
/// A deviation below this share of the noise suggests that a queue has ended, so the mean is then
/// over fewer values.
constexpr double kQuietNoiseShare = 0.03;
constexpr double kQuietValueCount = 3;
/// At fast polls, short queues look like steps. One within this multiple of the noise must last.
constexpr double kMinStepPerNoise = 10;
/// The slope is a mean over this time.
constexpr double kSlopeTimeS = 35;
/// Noise rarely moves this many values in a row toward the counted level from one side.
constexpr int kMinReturnValueCount = 6;

/// A change that is far beyond the noise needs less time to count.
bool is_lasting_change(double change_us, double duration_s, double noise_us) {
  return duration_s * (1 + std::abs(change_us) / (kMaxNoiseRatio * noise_us)) >= kLastingTimeS;
}

}  // namespace

double ChangeFilter::measure_return(double value_us) {
  const double distance_us = counted_us_ - previous_us_;
  const double movement_us = clamp_number(value_us - previous_us_, select_min(0.0, distance_us),
                                          select_max(0.0, distance_us));
  return_us_ += movement_us;
  return_value_count_ += movement_us == 0 ? 0 : 1;
  const double undone_us =
      return_value_count_ >= kMinReturnValueCount ? std::exchange(return_us_, 0) : 0;
  if (movement_us == 0 || movement_us == distance_us) {
    return_value_count_ = 0;
    return_us_ = 0;
  }
  return undone_us;
}

void ChangeFilter::update_run(double value_us, double elapsed_s, double noise_us) {
  const auto get_excess_us = [&](double delay_us) {
    return delay_us -
           clamp_number(delay_us, counted_us_ - noise_us / 2, counted_us_ + noise_us / 2);
  };
  const double excess_us = get_excess_us(value_us);
  const auto get_common_excess_us = [&](double other_us) {
    return clamp_number(other_us, select_min(0.0, excess_us), select_max(0.0, excess_us));
  };
  const bool continues_run = excess_us * run_us_ > 0;
  run_us_ = continues_run ? get_common_excess_us(run_us_) : excess_us;
  run_duration_s_ = continues_run ? run_duration_s_ + elapsed_s : 0;

  // The step detector of a new process misses a step since the save. Two values that agree on such
  // a step replace the run, whose small excess from before the step would delay it by a minute.
  const double step_us = get_common_excess_us(get_excess_us(previous_us_));
  if (std::abs(step_us - run_us_) > kMinStepPerNoise * noise_us &&
      std::abs(value_us - previous_us_) <= kMaxNoiseRatio * noise_us &&
      is_lasting_change(step_us, elapsed_s, noise_us)) {
    run_us_ = step_us;
    run_duration_s_ = elapsed_s;
  }
}

DelayMovement ChangeFilter::add_value(double value_us, double elapsed_s, bool has_stepped,
                                      double max_slope_change_ppm) {
  if (value_count_++ == 0) {
    counted_us_ = previous_us_ = value_us;
    return {};
  }
  std::shift_right(residuals_us_.begin(), residuals_us_.end(), 1);
  residuals_us_.front() = previous_us_ - counted_us_;
  const double undone_us = measure_return(value_us);
  const double noise_us = noise_us_ + kMinDelayNoiseUs;
  const double max_noise_us = kMaxNoiseRatio * noise_us;
  const bool is_step =
      has_stepped && std::abs(value_us - counted_us_) > kMinStepPerNoise * noise_us;
  update_run(value_us, elapsed_s, noise_us);
  double change_us = 0;
  if (is_step || is_lasting_change(run_us_, run_duration_s_, noise_us)) {
    change_us = is_step ? value_us - counted_us_ : run_us_;
    counted_us_ += change_us;
    run_us_ = 0;
    for (double& residual_us : residuals_us_) {
      residual_us -= select_min(0.0, change_us);
    }
  }

  const double increase_us = value_us - std::exchange(previous_us_, value_us);
  const double deviation_us = increase_us - slope_ppm_ * elapsed_s;
  const double max_us = value_count_ > 3 || is_step ? kMaxNoiseRatio * noise_us : kInfinity;
  const double mean_value_count =
      std::abs(deviation_us) < kQuietNoiseShare * noise_us ? kQuietValueCount : kNoiseValueCount;
  noise_us_ += (select_min(std::abs(deviation_us), max_us) - noise_us_) /
               select_min(mean_value_count, value_count_ - 1);
  slope_ppm_ +=
      clamp_number(clamp_number(deviation_us, -max_us, max_us) / select_max(kSlopeTimeS, elapsed_s),
                   -max_slope_change_ppm, max_slope_change_ppm);
  return {.change_us = change_us,
          .residual_us = value_us - counted_us_,
          .min_residual_us = select_min(value_us - counted_us_, std::ranges::min(residuals_us_)),
          .noise_us = noise_us_ + kMinDelayNoiseUs,
          .slope_ppm = slope_ppm_,
          .max_noise_us = max_noise_us,
          .jump_us = select_max(0.0, std::abs(deviation_us) - max_noise_us),
          .undone_us = undone_us,
          .increase_us = increase_us};
}

}  // namespace curlew::point::carried
