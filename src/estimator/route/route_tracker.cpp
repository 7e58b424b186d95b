#include "estimator/route/route_tracker.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

#include "common/min_max.h"

namespace curlew {
namespace {

/// A path that queues half of its packets shows its edge in all but 1 of 65,000 such blocks.
constexpr std::size_t kBlockSize = 16;
/// Servers and host latency move the edge by less than this.
constexpr double kMinStepUs = 12;
/// A step exceeds this many times the edge's usual variation, which correlated queues raise.
constexpr double kVariationFactor = 6;
/// Weight of one block in the edge's variation.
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

std::optional<RouteStep> StepDetector::add_delay(CounterTime counter, double change_us,
                                                 double drift_us) {
  delay_us_ += change_us;
  const double edge_us = std::min(block_min_us_, previous_block_min_us_);
  const double threshold_us =
      kMinStepUs + kVariationFactor * edge_variation_us_ + drift_us * kBlockSize;
  if (delay_us_ > edge_us + threshold_us) {
    run_counters_[run_length_] = counter;
    run_excesses_us_[run_length_++] = static_cast<float>(delay_us_ - edge_us);
    return run_length_ < kMinRunLength ? std::nullopt : evaluate_run(edge_us, threshold_us);
  }
  if (delay_us_ < edge_us - threshold_us && previous_block_min_us_ != kUnknown) {
    return start_route(counter, 1, edge_us, delay_us_);
  }
  block_size_ += std::exchange(run_length_, 0);
  extend_edge(delay_us_);
  return std::nullopt;
}

void StepDetector::extend_edge(double delay_us) {
  block_min_us_ = std::min(block_min_us_, delay_us);
  if (++block_size_ < kBlockSize) {
    return;
  }
  if (previous_block_min_us_ != kUnknown) {
    edge_variation_us_ +=
        kVariationGain * (std::abs(block_min_us_ - previous_block_min_us_) - edge_variation_us_);
  }
  previous_block_min_us_ = std::exchange(block_min_us_, kUnknown);
  block_size_ = 0;
}

std::optional<RouteStep> StepDetector::evaluate_run(double edge_us, double threshold_us) {
  // Queued packets just before a step are part of the run, so the step can be at any index from
  // which the excess stays more than twice that of the delay before it.
  const std::span run = std::span(run_excesses_us_).first(run_length_);
  double step_us = kUnknown;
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
      return start_route(run_counters_[first], count, edge_us, edge_us + step_us);
    }
  }
  if (run_length_ == kMaxRunLength) {
    // A queue hides the edge, so the lowest delay of the run replaces it.
    previous_block_min_us_ = edge_us;
    block_min_us_ = kUnknown;
    block_size_ = std::exchange(run_length_, 0);
    extend_edge(edge_us + step_us);
  }
  return std::nullopt;
}

RouteStep StepDetector::start_route(CounterTime start, std::size_t exchange_count,
                                    double old_edge_us, double new_edge_us) {
  // Moving the origin keeps the precision after a server has stepped by years.
  delay_us_ -= new_edge_us;
  block_min_us_ = 0;
  previous_block_min_us_ = 0;
  block_size_ = 0;
  run_length_ = 0;
  return {start, exchange_count, round_to_duration(1e3 * (new_edge_us - old_edge_us))};
}

RouteChange RouteTracker::add_exchange(const Exchange& exchange, Rate rate, Rate rate_error) {
  const Exchange& previous = previous_ ? *previous_ : exchange;
  const auto get_gain_us = [rate](Duration server_interval, Duration counter_interval) {
    const double excess = 1e-9 * rate.ppb;
    return to_microseconds(server_interval - counter_interval) +
           to_microseconds(counter_interval) * excess * (1 - excess);
  };
  const Duration send_interval = exchange.counter_send - previous.counter_send;
  const double drift_us = 1e-3 * rate_error.ppb * std::abs(to_seconds(send_interval));
  const RouteChange change{
      forward_.add_delay(
          exchange.counter_send,
          get_gain_us(exchange.server_receive - previous.server_receive, send_interval), drift_us),
      reverse_.add_delay(exchange.counter_send,
                         -get_gain_us(exchange.server_transmit - previous.server_transmit,
                                      exchange.counter_receive - previous.counter_receive),
                         drift_us)};
  previous_ = exchange;
  return change;
}

}  // namespace curlew
