#include "bench/reference/radclock_path.h"

#include <cmath>
#include <limits>

namespace curlew::reference {
namespace {

using namespace std::chrono_literals;

constexpr double kInfinity = std::numeric_limits<double>::infinity();

// RADclock's defaults.
constexpr Duration kUpdateInterval = 16s;
constexpr Duration kWarmUpTime = 480s;  // 480 polls at the bench's rate.
constexpr Duration kShiftWindow = 1'500s;
constexpr double kShiftThresholdNs = 150e3;
constexpr double kLongPathShiftThresholdNs = 450e3;
constexpr double kLongPathRoundTripNs = 3e6;
constexpr double kMaxBaselinePointErrorNs = 45e3;
constexpr double kGoodBaselineError = 0.1e-6;
constexpr Duration kLocalDriftSpan = 5'120s;
constexpr double kMaxLocalDriftError = 0.8e-6;
constexpr double kMaxDriftChange = 1.5e-6;
constexpr Duration kOffsetWindow = 1'024s;
constexpr double kAgingRate = 0.2e-6;
constexpr double kWeightScaleNs = 150e3;
constexpr double kMaxTotalErrorNs = 450e3;
constexpr double kMaxOffsetChangeNs = 1.5e6;
constexpr double kMaxOffsetChangeRate = 10e-6;
constexpr double kBoundGrowthRate = 0.5e-6;
constexpr double kRoundTripPenaltyWeight = 0.2;
constexpr double kShiftPenaltyWeight = 0.5;

/// `samples` must not be empty.
Sample find_fastest_sample(std::span<const Sample> samples) {
  return std::ranges::min(samples, {}, &Sample::round_trip_ns);
}

}  // namespace

void RadclockPath::add_sample(const Sample& sample) {
  if (!history_.empty() && sample.counter <= history_.back().counter) {
    return;
  }
  if (!pending_sample_ || sample.round_trip_ns <= pending_sample_->round_trip_ns) {
    pending_sample_ = sample;
  }
  if (sample.counter >= next_update_counter_) {
    process_sample(*pending_sample_);
    pending_sample_.reset();
    // Early updates are more frequent, because the rate is still inaccurate.
    next_update_counter_ =
        sample.counter + std::clamp<Duration>(get_run_time() / 8, 500ms, kUpdateInterval);
  }
}

double RadclockPath::compute_penalty_ns(CounterTime now) const {
  if (!solution_) {
    return kInfinity;
  }
  const double recent_shift_ns = now - last_shift_counter_ < kLocalDriftSpan ? last_shift_ns_ : 0;
  return kRoundTripPenaltyWeight * min_round_trip_ns_ + kShiftPenaltyWeight * recent_shift_ns +
         solution_->max_offset_ns +
         kBoundGrowthRate * to_nanoseconds(now - solution_->clock.counter);
}

bool RadclockPath::is_warming_up() const { return !solution_ || get_run_time() < kWarmUpTime; }

void RadclockPath::process_sample(const Sample& sample) {
  history_.push_back(sample);
  if (!solution_) {
    start_counter_ = sample.counter;
    min_round_trip_ns_ = sample.round_trip_ns;
    start_sample_ = sample;
    solution_ = {{sample.counter, sample.time}, -min_round_trip_ns_ / 2, min_round_trip_ns_ / 2};
    return;
  }
  history_.erase(history_.begin(),
                 history_.end() - std::ssize(get_window(0s, kLocalDriftSpan + kOffsetWindow)));
  update_min_round_trip();
  if (is_warming_up()) {
    update_warm_up_drift();
  } else {
    update_baseline_drift();
    update_local_drift();
  }
  update_offset();
}

void RadclockPath::update_min_round_trip() {
  double new_minimum_ns = std::min(min_round_trip_ns_, history_.back().round_trip_ns);
  const double threshold_ns =
      new_minimum_ns < kLongPathRoundTripNs ? kShiftThresholdNs : kLongPathShiftThresholdNs;
  const double window_minimum_ns = find_fastest_sample(get_window(0s, kShiftWindow)).round_trip_ns;
  if (window_minimum_ns > new_minimum_ns + threshold_ns) {
    new_minimum_ns = window_minimum_ns;
  }
  if (const double shift_ns = std::abs(new_minimum_ns - min_round_trip_ns_);
      shift_ns > threshold_ns && !is_warming_up()) {
    last_shift_ns_ = shift_ns;
    last_shift_counter_ = history_.back().counter;
  }
  min_round_trip_ns_ = new_minimum_ns;
}

void RadclockPath::update_warm_up_drift() {
  const Duration run_time = get_run_time();
  start_sample_ = find_fastest_sample(get_window(run_time - run_time / 4, run_time));
  baseline_ = estimate_drift(start_sample_, find_fastest_sample(get_window(0s, run_time / 4)));
}

void RadclockPath::update_baseline_drift() {
  const DriftEstimate estimate = estimate_drift(start_sample_, history_.back());
  if (get_point_error_ns(history_.back()) < kMaxBaselinePointErrorNs &&
      estimate.error < std::max(baseline_.error, kGoodBaselineError) &&
      std::abs(estimate.drift - baseline_.drift) < kMaxDriftChange + baseline_.error) {
    baseline_ = estimate;
  }
}

void RadclockPath::update_local_drift() {
  const auto old_samples = get_window(kLocalDriftSpan, kLocalDriftSpan + kOffsetWindow);
  if (old_samples.empty()) {
    return;
  }
  const DriftEstimate estimate = estimate_drift(find_fastest_sample(old_samples),
                                                find_fastest_sample(get_window(0s, kOffsetWindow)));
  if (estimate.error < kMaxLocalDriftError &&
      std::abs(estimate.drift - local_drift_.value_or(baseline_.drift)) < kMaxDriftChange) {
    local_drift_ = estimate.drift;
  }
}

void RadclockPath::update_offset() {
  const CounterTime now = history_.back().counter;
  LinearClock clock = solution_->clock;
  const double max_change_ns =
      kMaxOffsetChangeNs + kMaxOffsetChangeRate * to_nanoseconds(now - clock.counter);
  clock.apply_correction(now, 0, local_drift_.value_or(baseline_.drift));

  double weighted_sum = 0;
  double total_weight = 0;
  double lowest_error_ns = kInfinity;
  double second_error_ns = kInfinity;
  for (const Sample& sample : get_window(0s, kOffsetWindow)) {
    const double error_ns =
        get_point_error_ns(sample) + kAgingRate * to_nanoseconds(now - sample.counter);
    const double weight = std::exp(-std::pow(error_ns / kWeightScaleNs, 2));
    weighted_sum += weight * clock.get_offset_ns(sample);
    total_weight += weight;
    second_error_ns = std::clamp(error_ns, lowest_error_ns, second_error_ns);
    lowest_error_ns = std::min(lowest_error_ns, error_ns);
  }
  if (lowest_error_ns >= kMaxTotalErrorNs || second_error_ns == kInfinity) {
    return;
  }
  const double offset_ns = weighted_sum / total_weight;
  if (is_warming_up() || std::abs(offset_ns) <= max_change_ns) {
    clock.apply_correction(now, offset_ns, clock.drift);
    solution_ = {clock, -second_error_ns, second_error_ns, kBoundGrowthRate};
  }
}

double RadclockPath::get_point_error_ns(const Sample& sample) const {
  // For a sample from before an upward shift, this is the change of the minimum.
  return std::abs(sample.round_trip_ns - min_round_trip_ns_);
}

std::span<const Sample> RadclockPath::get_window(Duration min_age, Duration max_age) const {
  const CounterTime now = history_.back().counter;
  return {std::ranges::lower_bound(history_, now - max_age, {}, &Sample::counter),
          std::ranges::upper_bound(history_, now - min_age, {}, &Sample::counter)};
}

RadclockPath::DriftEstimate RadclockPath::estimate_drift(const Sample& first,
                                                         const Sample& last) const {
  const double span_ns = to_nanoseconds(last.counter - first.counter);
  return {LinearClock{first.counter, first.time}.get_offset_ns(last) / span_ns,
          (get_point_error_ns(first) + get_point_error_ns(last)) / span_ns};
}

}  // namespace curlew::reference
