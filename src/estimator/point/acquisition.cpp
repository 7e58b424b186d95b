// Fits the first seconds of exchanges in a batch, before the local clock has levels to follow.

#include <algorithm>
#include <cmath>
#include <utility>

#include "estimator/point/consensus.h"
#include "estimator/point/point_estimator.h"

namespace curlew::point {
namespace {

/// Acquisition ends when more servers than may lie have this many exchanges over this time.
constexpr std::size_t kAcquisitionSampleCount = 4;
constexpr double kAcquisitionDurationS = 16;
/// Acquisition keeps this many exchanges for each server: its duration at 16 polls a second.
constexpr std::size_t kMaxAcquisitionSampleCount = 256;
/// Standard deviation of the slope of an uncalibrated crystal.
constexpr double kTypicalSlopePpm = 30;
/// The error of the last tracked slope grows with the downtime at this rate.
constexpr double kSlopeErrorGrowthPpmPerS = 0.003;
/// An oscillator inside the default envelope is no further from a long baseline.
constexpr double kMaxCalibratedSlopeErrorPpm = 30;
/// The spread of fewer than about this many delays can be small by chance.
constexpr double kReliableSampleCount = 10;
/// Without a calibration, the slope of one direction alone has this weight.
constexpr double kSingleEdgeWeight = 0.1;
/// Servers that may all be liars move a calibrated slope by at most this.
constexpr double kMaxUnconfirmedChangePpm = 1;
/// Without levels, the earlier clock's offset is as unknown as this.
constexpr double kUnalignedErrorUs = 1e6;

/// Returns the distance from the lowest of `values` to their lower quartile, or to the fourth.
double find_edge_spread(std::vector<double>& values) {
  std::ranges::sort(values);
  return values[std::min(values.size() - 1, std::max<std::size_t>(3, values.size() / 4))] -
         values[0];
}

/// Returns the slope of the lower convex hull of the delays at the middle of their period.
double find_hull_slope(std::span<const Sample> samples, std::size_t direction) {
  const auto get_slope = [direction](const Sample* first, const Sample* second) {
    return (second->delays_us[direction] - first->delays_us[direction]) /
           (second->time_s - first->time_s);
  };
  std::vector<const Sample*> hull{&samples.front()};
  for (const Sample& sample : samples) {
    if (sample.time_s <= hull.back()->time_s) {
      continue;
    }
    while (hull.size() > 1 &&
           get_slope(hull.end()[-2], hull.back()) >= get_slope(hull.back(), &sample)) {
      hull.pop_back();
    }
    hull.push_back(&sample);
  }
  const double middle_s = (samples.front().time_s + samples.back().time_s) / 2;
  const auto later =
      std::ranges::lower_bound(hull.begin() + 1, hull.end() - 1, middle_s, {}, &Sample::time_s);
  return get_slope(later[-1], *later);
}

UncertainValue fit_edge_slope(std::span<const Sample> samples, std::size_t direction,
                              bool is_calibrated, const Parameters& parameters) {
  if (samples.size() < (is_calibrated ? 3U : 2U) ||
      samples.back().time_s <= samples.front().time_s) {
    return {};
  }
  const double slope_ppm = find_hull_slope(samples, direction);
  std::vector<double> residuals_us;
  residuals_us.reserve(samples.size());
  for (const Sample& sample : samples) {
    residuals_us.push_back(sample.delays_us[direction] -
                           slope_ppm * (sample.time_s - samples.front().time_s));
  }
  // A few delays are better than no calibration, but must not overrule one.
  const double scarcity = kReliableSampleCount / static_cast<double>(samples.size());
  const double min_spread_us =
      parameters.min_noise_us * (1 + (is_calibrated ? square(scarcity) : scarcity));
  return {kDirectionSigns[direction] * slope_ppm,
          2 * (find_edge_spread(residuals_us) + min_spread_us) /
              (samples.back().time_s - samples.front().time_s)};
}

/// Returns the largest slope that one step of the midpoint, at a constant round trip, can fake.
double find_step_slope_ppm(std::span<const Sample> samples, double slope_ppm) {
  double step_us = 0;
  for (std::size_t index = 1; index < samples.size(); ++index) {
    const Sample& previous = samples[index - 1];
    const double drift_us = slope_ppm * (samples[index].time_s - previous.time_s);
    const double forward_us =
        samples[index].delays_us[kForward] - previous.delays_us[kForward] - drift_us;
    const double reverse_us =
        samples[index].delays_us[kReverse] - previous.delays_us[kReverse] + drift_us;
    step_us =
        std::max({step_us, std::min(forward_us, -reverse_us), std::min(-forward_us, reverse_us)});
  }
  return 2 * step_us / (samples.back().time_s - samples.front().time_s);
}

/// Returns the largest slope that the typical queueing of `samples` can fake.
double find_queueing_slope_ppm(std::span<const Sample> samples) {
  std::vector<double> round_trips_us;
  round_trips_us.reserve(samples.size());
  for (const Sample& sample : samples) {
    round_trips_us.push_back(sample.delays_us[kForward] + sample.delays_us[kReverse]);
  }
  std::ranges::sort(round_trips_us);
  return (round_trips_us[samples.size() / 2] - round_trips_us[0]) /
         (samples.back().time_s - samples.front().time_s);
}

/// Returns `fitted_ppm` if more servers than may lie can tell it from `prior_ppm` and prefer it.
/// Otherwise the result is near the prior, and its error includes the distance to the fit.
UncertainValue confirm_slope(UncertainValue fitted_ppm, double prior_ppm,
                             std::span<const UncertainValue> server_slopes_ppm,
                             const VoteMap& votes) {
  const auto is_confirming = [&](std::size_t index) {
    const UncertainValue slope_ppm = server_slopes_ppm[index];
    return std::abs(slope_ppm.value - prior_ppm) - std::abs(slope_ppm.value - fitted_ppm.value) >
           slope_ppm.error / 2;
  };
  if (votes.has_quorum(is_confirming)) {
    return fitted_ppm;
  }
  const double slope_ppm = std::clamp(fitted_ppm.value, prior_ppm - kMaxUnconfirmedChangePpm,
                                      prior_ppm + kMaxUnconfirmedChangePpm);
  return {slope_ppm, fitted_ppm.error + std::abs(fitted_ppm.value - slope_ppm)};
}

/// Returns the slope, in [min_ppm, max_ppm], on which `prior_ppm` and the lowest delays of each
/// server's `samples` agree. The samples are measured with a clock of slope zero.
UncertainValue acquire_slope(std::span<const std::vector<Sample>> samples, UncertainValue prior_ppm,
                             double min_ppm, double max_ppm, const VoteMap& votes,
                             const Parameters& parameters) {
  const bool is_calibrated = prior_ppm.error <= kMaxThermalDifferencePpm;
  Consensus consensus(kOutlierDensityPerPpm);
  consensus.add_voter({std::clamp(prior_ppm.value, min_ppm, max_ppm), prior_ppm.error});
  std::vector<UncertainValue> server_slopes_ppm(samples.size());
  for (std::size_t index = 0; index < samples.size(); ++index) {
    const UncertainValue forward =
        fit_edge_slope(samples[index], kForward, is_calibrated, parameters);
    const UncertainValue reverse =
        fit_edge_slope(samples[index], kReverse, is_calibrated, parameters);
    if (!forward.is_known()) {
      continue;
    }
    // A changing queue makes the two edges differ, and either can be the one that it tilts.
    const double mean_ppm = (forward.value + reverse.value) / 2;
    const UncertainValue mean{
        mean_ppm,
        find_queueing_slope_ppm(samples[index]) + find_step_slope_ppm(samples[index], mean_ppm) +
            (std::abs(forward.value - reverse.value) + forward.error + reverse.error) / 2};
    server_slopes_ppm[index] = mean;
    // One sharp edge is better than nothing, but it must not overrule a calibration.
    const UncertainValue sharper = std::ranges::min(forward, reverse, {}, &UncertainValue::error);
    consensus.add_voter(mean, !is_calibrated ? sharper : UncertainValue{}, kSingleEdgeWeight);
  }
  UncertainValue slope_ppm = consensus.find_value(min_ppm, max_ppm);
  if (is_calibrated && min_ppm <= prior_ppm.value && prior_ppm.value <= max_ppm) {
    slope_ppm = confirm_slope(slope_ppm, prior_ppm.value, server_slopes_ppm, votes);
  }
  return {slope_ppm.value, std::min(slope_ppm.error, max_ppm - min_ppm)};
}

/// Returns the lowest delays of `samples`, as a clock with `slope_ppm` measures them at `time_s`.
Block acquire_block(std::span<const Sample> samples, double time_s, UncertainValue slope_ppm) {
  Block block;
  if (samples.empty()) {
    return block;
  }
  for (const Sample& sample : samples) {
    block.add_sample(sample);
  }
  for (const std::size_t direction : kDirections) {
    std::vector<double> delays_us;
    double lowest_cost_us = kInfinity;
    for (const Sample& sample : samples) {
      const double age_s = time_s - sample.time_s;
      delays_us.push_back(sample.delays_us[direction] +
                          age_s * kDirectionSigns[direction] * slope_ppm.value);
      // An old exchange counts only if the slope's error cannot explain its advantage.
      if (const double cost_us = delays_us.back() + 2 * age_s * slope_ppm.error;
          cost_us < lowest_cost_us) {
        lowest_cost_us = cost_us;
        block.delays_us[direction] = delays_us.back();
      }
    }
    if (static_cast<double>(samples.size()) >= kReliableSampleCount) {
      block.jitters_us[direction] = static_cast<float>(find_edge_spread(delays_us));
    }
  }
  return block;
}

/// Returns the advance of the clock that puts the delays of `blocks` at the levels of an earlier
/// local clock, and so continues that clock.
UncertainValue align_with_levels(std::span<const Block> blocks, std::span<const PathLevels> paths,
                                 const Parameters& parameters) {
  Consensus consensus(parameters.outlier_density_per_us);
  for (std::size_t index = 0; index < paths.size(); ++index) {
    if (blocks[index].is_empty() || !paths[index].has_levels()) {
      continue;
    }
    const auto& [forward, reverse] = paths[index].levels;
    const double forward_excess_us = blocks[index].delays_us[kForward] - forward.get_level_us();
    const double reverse_excess_us = blocks[index].delays_us[kReverse] - reverse.get_level_us();
    consensus.add_voter(
        {(forward_excess_us - reverse_excess_us) / 2,
         parameters.min_noise_us + (std::abs(forward_excess_us + reverse_excess_us) +
                                    forward.get_noise_us() + reverse.get_noise_us()) /
                                       2});
  }
  const UncertainValue advance_us = consensus.find_value();
  return {advance_us.value, std::min(advance_us.error, kUnalignedErrorUs)};
}

}  // namespace

void PointEstimator::add_first_exchange(const Exchange& exchange) {
  first_exchanges_.push_back({exchange});
  const auto get_max_count = [&] {
    const Duration age =
        exchange.counter_receive - first_exchanges_.front().exchange.counter_receive;
    return histories_.size() *
           (to_seconds(age) > kMaxGapS ? 2 * kAcquisitionSampleCount : kMaxAcquisitionSampleCount);
  };
  while (first_exchanges_.size() > get_max_count()) {
    first_exchanges_.pop_front();
  }
}

Estimate PointEstimator::acquire_estimate(const Bound& bound) {
  if (!first_exchanges_.empty()) {
    first_exchanges_.back().bound = bound;
  }
  const UnixTime middle = bound.earliest + (bound.latest - bound.earliest) / 2;
  const double acquired_s =
      first_exchanges_.empty()
          ? 0
          : to_seconds(bound.counter - first_exchanges_.front().exchange.counter_send);
  const double downtime_s = std::max(get_downtime_s(middle), acquired_s);
  const Origin origin{bound.counter, middle, clock_.get_trajectory().time_s + downtime_s};

  const OffsetRange unaligned_range = origin.get_offset_range(bound, 0);
  std::vector<std::vector<Sample>> samples(histories_.size());
  for (const auto& [exchange, unused_bound] : first_exchanges_) {
    const Sample sample = origin.make_sample(exchange, {});
    if (is_plausible(sample, unaligned_range, origin.time_s,
                     std::max(-min_slope_ppm_, max_slope_ppm_))) {
      samples[exchange.server_index].push_back(sample);
    }
  }
  const std::vector<double>& server_errors_us = server_errors_.update_errors_us();
  const UncertainValue slope_ppm = acquire_slope(
      samples, get_prior_slope(downtime_s), min_slope_ppm_, max_slope_ppm_, votes_, *parameters_);
  set_rate(slope_ppm);

  // The stored exchanges are still valid for a clock that continues the earlier one.
  std::vector<Block> blocks(histories_.size());
  std::ranges::transform(samples, blocks.begin(), [&](const std::vector<Sample>& path_samples) {
    return acquire_block(path_samples, origin.time_s, slope_ppm);
  });
  const UncertainValue phase_us =
      origin_ ? align_with_levels(blocks, clock_.get_paths(), *parameters_) : UncertainValue{0, 0};
  const double drift_variance_us2 = drift_variance_us2_ + square(phase_us.error);
  std::vector<PathHistory> histories = histories_;
  for (std::size_t index = 0; index < histories.size(); ++index) {
    if (!blocks[index].is_empty()) {
      blocks[index].shift_delays(phase_us.value);
      blocks[index].drift_variance_us2 = drift_variance_us2;
      histories[index].get_store().add_block(blocks[index]);
    }
  }
  std::vector<PathOffset> offsets = offsets_;
  range_ = origin.get_offset_range(bound, phase_us.value);
  range_time_s_ = origin.time_s;
  offset_us_ =
      find_offset(histories, server_errors_us, offsets, range_, drift_variance_us2, 0).value;
  const Estimate estimate = make_estimate(bound, range_, offset_us_, rate_);

  const auto is_complete = [&](std::size_t index) {
    const std::vector<Sample>& path_samples = samples[index];
    return path_samples.size() >= kAcquisitionSampleCount &&
           path_samples.back().time_s - path_samples.front().time_s >= kAcquisitionDurationS;
  };
  if (votes_.has_quorum(is_complete) ||
      first_exchanges_.size() == kMaxAcquisitionSampleCount * histories_.size()) {
    drift_variance_us2_ = drift_variance_us2;
    start_tracking(origin,
                   {origin.time_s - acquired_s, phase_us.value - slope_ppm.value * acquired_s,
                    slope_ppm.value},
                   slope_ppm.error);
  }
  return estimate;
}

double PointEstimator::get_downtime_s(UnixTime time) const {
  const Trajectory& trajectory = clock_.get_trajectory();
  return origin_ ? to_seconds(time - origin_->time) - (trajectory.time_s - origin_->time_s) -
                       1e-6 * trajectory.phase_us
                 : 0;
}

UncertainValue PointEstimator::get_prior_slope(double downtime_s) const {
  if (!origin_) {
    return {0, kTypicalSlopePpm};
  }
  return {std::lerp(get_long_term_slope_ppm(), clock_.get_trajectory().slope_ppm,
                    std::exp(-downtime_s / parameters_->slope_decay_s)),
          std::min(kSavedSlopeErrorPpm + kSlopeErrorGrowthPpmPerS * downtime_s,
                   kMaxThermalDifferencePpm)};
}

void PointEstimator::start_tracking(const Origin& origin, const Trajectory& trajectory,
                                    double slope_error_ppm) {
  is_tracking_ = true;
  carried_ = CarriedInterval(
      votes_, max_curvature_ppm_per_s_, trajectory.time_s,
      baseline_ && baseline_->span_s > kMinLongTermSpanS
          ? kMaxCalibratedSlopeErrorPpm + std::abs(trajectory.slope_ppm - baseline_->slope_ppm)
          : kInfinity);
  slope_correction_ppm_ = 0;
  origin_ = origin;
  clock_ = LocalClock(*parameters_, votes_, std::vector<PathLevels>(histories_.size()), trajectory,
                      slope_error_ppm);
  run_start_s_ = block_start_s_ = block_end_s_ = trajectory.time_s;
  next_review_time_s_ = origin.time_s;
  block_interval_s_ = (origin.time_s - trajectory.time_s) / kAcquisitionSampleCount;
  for (const auto& [exchange, bound] : std::exchange(first_exchanges_, {})) {
    track_exchange(exchange);
    if (bound) {
      const OffsetRange range = origin.get_offset_range(
          *bound, clock_.get_trajectory().get_phase_us(origin.get_time_s(bound->counter)));
      carried_.add_proof(origin.get_time_s(bound->counter), {range.max_us, -range.min_us});
    }
  }
}

}  // namespace curlew::point
