#include "estimator/point/step_detector.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

#include "common/min_max.h"

namespace curlew::point {
namespace {

/// A path that queues half of its packets shows its minimum in all but 1 of 65,000 such groups.
constexpr std::size_t kStepGroupSize = 16;
/// Servers and host latency move the minimum by less than this.
constexpr double kMinStepUs = 12;
/// A step exceeds this many times the minimum's usual variation, which correlated queues raise.
constexpr double kVariationFactor = 6;
/// Weight of one group in the minimum's variation.
constexpr double kVariationGain = 0.125;
/// Fewer delays agree by chance too often.
constexpr std::size_t kMinRunLength = 4;
/// A run is a step if queueing explains it with a probability below exp(-kMinEvidence), or 1e-5.
constexpr double kMinEvidence = 11.5;

/// Returns the upper median. Counting is faster than sorting here, because it has no branches.
float find_median(std::span<const float> values) {
  float median = -std::numeric_limits<float>::infinity();
  for (const float candidate : values) {
    unsigned lower_count = 0;
    for (const float value : values) {
      lower_count += value < candidate ? 1 : 0;
    }
    median = select_max(median, lower_count <= values.size() / 2 ? candidate : median);
  }
  return median;
}

}  // namespace

bool StepDetector::add_delay(double delay_us, double drift_us) {
  const double min_us = select_min(group_min_us_, previous_group_min_us_);
  const double threshold_us =
      kMinStepUs + kVariationFactor * variation_us_ + drift_us * kStepGroupSize;
  if (delay_us > min_us + threshold_us) {
    run_excesses_us_[run_length_++] = static_cast<float>(delay_us - min_us);
    return run_length_ >= kMinRunLength && evaluate_run(min_us, threshold_us);
  }
  if (delay_us < min_us - threshold_us && previous_group_min_us_ != kInfinity) {
    start_route(delay_us);
    return true;
  }
  group_size_ += std::exchange(run_length_, 0);
  extend_minimum(delay_us);
  return false;
}

void StepDetector::extend_minimum(double delay_us) {
  group_min_us_ = select_min(group_min_us_, delay_us);
  if (++group_size_ < kStepGroupSize) {
    return;
  }
  if (previous_group_min_us_ != kInfinity) {
    variation_us_ +=
        kVariationGain * (std::abs(group_min_us_ - previous_group_min_us_) - variation_us_);
  }
  previous_group_min_us_ = std::exchange(group_min_us_, kInfinity);
  group_size_ = 0;
}

bool StepDetector::evaluate_run(double min_us, double threshold_us) {
  // Queued packets just before a step are part of the run, so the step can be at any index from
  // which the excess stays more than twice that of the delay before it.
  const std::span run = std::span(run_excesses_us_).first(run_length_);
  double step_us = kInfinity;
  for (std::size_t count = 1; count <= run.size(); ++count) {
    const std::size_t first = run.size() - count;
    step_us = select_min<double>(step_us, run[first]);
    if (count < kMinRunLength || (first > 0 && run[first - 1] > step_us / 2)) {
      continue;
    }
    // Exponential waits with an unknown mean all exceed step_us with probability
    // (1 + step_us / mean_wait_us)^-(count - 1). The median makes the mean robust to heavy tails.
    const double mean_wait_us =
        (find_median(run.subspan(first)) - step_us) / std::log(2.0) + threshold_us / 8;
    if (static_cast<double>(count - 1) * std::log1p(step_us / mean_wait_us) > kMinEvidence) {
      start_route(min_us + step_us);
      return true;
    }
  }
  if (run_length_ == kMaxRunLength) {
    // A queue hides the minimum, so the lowest delay of the run replaces it.
    previous_group_min_us_ = min_us;
    group_min_us_ = kInfinity;
    group_size_ = std::exchange(run_length_, 0);
    extend_minimum(min_us + step_us);
  }
  return false;
}

void StepDetector::start_route(double min_us) {
  group_min_us_ = previous_group_min_us_ = min_us;
  group_size_ = 0;
  run_length_ = 0;
}

}  // namespace curlew::point
