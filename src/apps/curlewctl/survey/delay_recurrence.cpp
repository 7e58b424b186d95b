#include "apps/curlewctl/survey/delay_recurrence.h"

#include <algorithm>
#include <map>

namespace curlew {
namespace {

// A train is fast if its last packet, for which everything is awake, has the minimum delay.
// journal/delay-survey.md has the measurements behind these limits.

/// This many ports must each have two fast trains.
constexpr int kMinRepeatPortCount = 3;
/// Of the other trains on the port of a fast train, this share must be fast too.
constexpr double kMinRepeatShare = 0.1;
/// The fast trains must span this share of the survey.
constexpr double kMinSpanShare = 1.0 / 3;

}  // namespace

bool does_minimum_recur(std::span<const SurveyedDelay> samples, Duration resolution) {
  const Duration max_delay =
      std::ranges::min(samples, {}, &SurveyedDelay::delay).delay + resolution;
  CounterTime first_fast_time = samples.back().time;
  CounterTime last_fast_time = samples.front().time;
  // For each port, whether each of its trains is fast.
  std::map<std::uint32_t, std::map<std::uint32_t, bool>> ports;
  for (const SurveyedDelay& sample : samples) {
    const bool is_fast = sample.delay <= max_delay;
    ports[sample.port_index][sample.train_index] = is_fast;
    if (is_fast) {
      first_fast_time = std::min(first_fast_time, sample.time);
      last_fast_time = sample.time;
    }
  }

  int repeat_port_count = 0;
  double pair_count = 0;
  double fast_pair_count = 0;
  for (const auto& [port_index, trains] : ports) {
    const auto fast_count = static_cast<double>(
        std::ranges::count_if(trains, [](const auto& train) { return train.second; }));
    repeat_port_count += fast_count > 1 ? 1 : 0;
    pair_count += fast_count * static_cast<double>(trains.size() - 1);
    fast_pair_count += fast_count * (fast_count - 1);
  }
  return repeat_port_count >= kMinRepeatPortCount &&
         fast_pair_count >= kMinRepeatShare * pair_count &&
         last_fast_time - first_fast_time >=
             kMinSpanShare * (samples.back().time - samples.front().time);
}

}  // namespace curlew
