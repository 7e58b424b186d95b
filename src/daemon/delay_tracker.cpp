#include "daemon/delay_tracker.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kRoundTripIndex = 0;
constexpr std::size_t kForwardIndex = 1;
constexpr std::size_t kReverseIndex = 2;

constexpr Duration kBlockDuration = 8s;
constexpr std::size_t kMinBlockSize = 5;
/// Limits a block's size, and the weight of a burst of requests.
constexpr Duration kMinSampleSpacing = 200ms;
/// A sample that follows its predecessor by more starts a new block.
constexpr Duration kMaxSampleSpacing = 5min;
/// With an error of 2 ppm in the rate, the one-way delays drift by 120 us in this time.
constexpr Duration kMaxReferenceAge = 1min;
/// About an hour of blocks.
constexpr double kMaxBaselineWeight = 450;
/// An older increase becomes the baseline, as for SourceDiagnostics::route_increase.
constexpr Duration kMaxIncreaseAge = 24h;
/// The estimator knows the route's increase after about this many blocks.
constexpr std::size_t kStartupBlockCount = 3;

}  // namespace

void DelayTracker::add_sample(DelaySample sample, Duration threshold,
                              const SourceDiagnostics& source) {
  remove_clock_steps(sample, to_microseconds(threshold));
  if (!samples_.empty()) {
    const Duration spacing = sample.counter - samples_.back().counter;
    if (std::chrono::abs(spacing) > kMaxSampleSpacing) {
      samples_.clear();
    } else if (spacing < kMinSampleSpacing) {
      return;
    }
  }
  samples_.push_back(sample);
  if (samples_.size() >= kMinBlockSize &&
      sample.counter - samples_.front().counter >= kBlockDuration) {
    add_block(summarize_samples(), to_microseconds(threshold), source);
    samples_.clear();
  }
}

std::vector<PathFault> DelayTracker::list_faults(CounterTime now) const {
  std::vector<PathFault> faults;
  for (const Increase& increase : increases_) {
    faults.emplace_back(increase.fault).age = std::max(now - increase.begin, Duration::zero());
  }
  return faults;
}

/// A one-way delay lies between zero and the round trip, so a larger change is a clock's. If the
/// round trip has changed too, nothing shows in which direction.
void DelayTracker::remove_clock_steps(DelaySample& sample, double threshold_us) {
  sample.forward_us -= clock_steps_us_;
  const DelaySample previous = previous_sample_.value_or(sample);
  const double change_us = sample.forward_us - previous.forward_us;
  if (std::abs(change_us) > sample.round_trip_us + previous.round_trip_us &&
      std::abs(sample.round_trip_us - previous.round_trip_us) < threshold_us) {
    const double step_us = change_us - (sample.round_trip_us - previous.round_trip_us) / 2;
    clock_steps_us_ += step_us;
    sample.forward_us -= step_us;
  }
  previous_sample_ = sample;
}

DelayTracker::Block DelayTracker::summarize_samples() const {
  Block block{samples_.front().counter};
  std::vector<double> delays_us(samples_.size());
  // The quantiles from 60% to 90%, and never the largest sample.
  const auto first_rank = static_cast<std::ptrdiff_t>(samples_.size() * 6 / 10);
  const auto end_rank = static_cast<std::ptrdiff_t>(samples_.size() * 9 / 10);
  for (const std::size_t index : {kRoundTripIndex, kForwardIndex, kReverseIndex}) {
    std::ranges::transform(samples_, delays_us.begin(), [index](const DelaySample& sample) {
      return Delays{sample.round_trip_us, sample.forward_us,
                    sample.round_trip_us - sample.forward_us}[index];
    });
    std::ranges::sort(delays_us);
    block.min_us[index] = delays_us.front();
    const double level_us =
        std::accumulate(delays_us.begin() + first_rank, delays_us.begin() + end_rank, 0.0) /
        static_cast<double>(end_rank - first_rank);
    block.spread_us[index] = level_us - delays_us.front();
  }
  return block;
}

void DelayTracker::add_block(const Block& block, double min_threshold_us,
                             const SourceDiagnostics& source) {
  if (blocks_.size() == 3) {
    blocks_.erase(blocks_.begin());
  }
  blocks_.push_back(block);
  const auto get_excess_us = [this](const Block& other) {
    return other.get_level_us() - baseline_.get_level_us();
  };
  const bool has_inherited_detour_ended =
      inherited_increase_us_ > 0 && get_excess_us(block) < inherited_increase_us_ / 2;
  if (baseline_weight_ == 0 || get_excess_us(block) < -min_threshold_us ||
      has_inherited_detour_ended ||
      (!increases_.empty() && block.begin - increases_.front().begin > kMaxIncreaseAge)) {
    baseline_weight_ = inherited_increase_us_ = 0;
    increases_.clear();
    blocks_ = {block};
    update_baseline(block);
  }
  if (++block_count_ <= kStartupBlockCount) {
    adopt_earlier_route(block, source, min_threshold_us);
  }
  const double threshold_us = std::max(min_threshold_us, 2 * baseline_.spread_us[kRoundTripIndex]);
  attribute_step(block, threshold_us);

  const auto is_raised = [&](const Block& other) { return get_excess_us(other) >= threshold_us; };
  const auto is_low = [&](const Block& other) { return get_excess_us(other) < threshold_us / 2; };
  if (increases_.empty() ? is_raised(block) && std::ranges::count_if(blocks_, is_raised) >= 2
                         : !is_low(block)) {
    update_increases(std::ranges::find_if_not(blocks_, is_low)->begin, threshold_us);
  } else if (increases_.empty() ? !is_raised(block) : is_low(blocks_.rbegin()[1])) {
    increases_.clear();
    update_baseline(block);
  }
}

/// The baseline may be from the new route, or from both routes. The estimator's shortest round trip
/// is that of a whole day, and on a busy path well below a block's. So it takes twice the
/// threshold, and the baseline is learned anew after the detour.
void DelayTracker::adopt_earlier_route(const Block& block, const SourceDiagnostics& source,
                                       double min_threshold_us) {
  const double shortest_us =
      to_microseconds(source.min_round_trip.value_or(Duration{}) - source.route_increase);
  const double increase_us =
      std::min(block.min_us[kRoundTripIndex] - shortest_us, to_microseconds(source.route_increase));
  if (increase_us < 2 * min_threshold_us) {
    return;
  }
  inherited_increase_us_ = increase_us;
  baseline_.min_us[kRoundTripIndex] = std::min(baseline_.min_us[kRoundTripIndex], shortest_us);
  for (double& spread_us : baseline_.spread_us) {
    spread_us = std::min(spread_us, block.spread_us[kRoundTripIndex]);
  }
}

void DelayTracker::update_baseline(const Block& block) {
  baseline_weight_ = std::min(baseline_weight_ + 1, kMaxBaselineWeight);
  const auto add_value = [this](double& mean, double value) {
    mean += (value - mean) / baseline_weight_;
  };
  add_value(baseline_.min_us[kRoundTripIndex], block.min_us[kRoundTripIndex]);
  for (std::size_t index = 0; index < block.spread_us.size(); ++index) {
    add_value(baseline_.spread_us[index],
              std::min(block.spread_us[index], block.spread_us[kRoundTripIndex]));
  }
}

void DelayTracker::attribute_step(const Block& block, double threshold_us) {
  const auto get_sum_us = [](const Block& other) {
    return other.min_us[kForwardIndex] + other.min_us[kReverseIndex];
  };
  // The two minimums are from both sides of a step of a clock.
  if (block.min_us[kRoundTripIndex] - get_sum_us(block) >
      block.spread_us[kRoundTripIndex] + threshold_us / 2) {
    return;
  }
  const Block reference = reference_.value_or(block);
  const double forward_us = block.min_us[kForwardIndex] - reference.min_us[kForwardIndex];
  const double reverse_us = block.min_us[kReverseIndex] - reference.min_us[kReverseIndex];
  const double step_us = forward_us + reverse_us;
  const double increase_us = block.min_us[kRoundTripIndex] - baseline_.min_us[kRoundTripIndex];
  // The part of the two changes that cancels in the round trip.
  const double shift_us = (std::abs(forward_us) + std::abs(reverse_us) - std::abs(step_us)) / 2;
  const bool has_shifted = shift_us > std::max(threshold_us / 2, std::abs(step_us) / 4);
  const bool has_stepped = std::abs(step_us) >= threshold_us / 4;
  if (increase_us < threshold_us / 4) {
    steps_us_ = {};
  } else if (has_shifted) {
    // A clock has stepped, or the detour has changed its direction. The latter cannot shift the
    // delays by more than the detour.
    if (shift_us < 2 * increase_us) {
      steps_us_ = {};
    }
  } else if (has_stepped) {
    steps_us_[kForwardIndex] += forward_us;
    steps_us_[kReverseIndex] += reverse_us;
  }
  if (!reference_ || has_shifted || has_stepped ||
      block.begin - reference.begin > kMaxReferenceAge) {
    reference_ = block;
  }
}

void DelayTracker::update_increases(CounterTime begin, double threshold_us) {
  // A step within a block widens its spread, so the median of three blocks is needed.
  const auto get_queueing_us = [this](std::size_t index) {
    std::array<double, 3> values_us{};
    std::ranges::transform(blocks_, values_us.begin(), [&](const Block& block) {
      return std::min(block.spread_us[index], block.spread_us[kRoundTripIndex]) -
             baseline_.spread_us[index];
    });
    std::ranges::sort(values_us);
    return std::max(values_us[1], 0.0);
  };
  const double step_us = blocks_.back().min_us[kRoundTripIndex] - baseline_.min_us[kRoundTripIndex];
  const double unattributed_us = step_us - steps_us_[kForwardIndex] - steps_us_[kReverseIndex];
  const double total_us = step_us + get_queueing_us(kRoundTripIndex);
  std::vector<Increase> increases;
  const auto add_increase = [&](std::size_t index, double min_increase_us) {
    const double queueing_us = get_queueing_us(index);
    const double increase_us = std::max(min_increase_us, 0.0) + queueing_us;
    const auto direction = static_cast<PathDirection>(index);
    const auto earlier = std::ranges::find(
        increases_, direction, [](const Increase& other) { return other.fault.direction; });
    const bool is_new = earlier == increases_.end();
    if (increase_us < (is_new && !increases_.empty() ? threshold_us : threshold_us / 2)) {
      return;
    }
    const bool is_congested = queueing_us >= std::max(threshold_us / 2, min_increase_us / 4);
    increases.push_back({{is_congested ? PathFaultKind::kCongestion : PathFaultKind::kDetour,
                          direction, round_to_duration(1e3 * increase_us)},
                         !is_new              ? earlier->begin
                         : increases_.empty() ? begin
                                              : blocks_.back().begin});
  };
  if (std::abs(unattributed_us) <= std::max(total_us / 2, threshold_us)) {
    for (const auto& [index, other_index] :
         {std::pair(kForwardIndex, kReverseIndex), std::pair(kReverseIndex, kForwardIndex)}) {
      // The round trip measures a step of only one direction without the clocks' errors.
      const bool is_only_step =
          steps_us_[index] >= threshold_us && steps_us_[other_index] < threshold_us;
      add_increase(index, is_only_step ? step_us : steps_us_[index]);
    }
  }
  if (increases.empty() && std::abs(unattributed_us) > threshold_us / 2 &&
      (increases_.empty() || std::abs(unattributed_us) > threshold_us)) {
    add_increase(kRoundTripIndex, step_us);
  }
  if (!increases.empty()) {
    increases_ = std::move(increases);
  }
}

}  // namespace curlew
