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
/// It lasts up to this time while the lowest round trips hold this much queueing.
constexpr double kMaxAcquisitionDurationS = 110;
constexpr double kCongestionUs = 200;
/// Acquisition keeps this many exchanges for each server: two minutes at 8 polls a second.
constexpr std::size_t kMaxAcquisitionSampleCount = 1024;
/// A fit reads every exchange, so it is repeated only when one in this many is new.
constexpr std::size_t kExchangesPerNewExchange = 32;
/// Standard deviation of the slope of an uncalibrated crystal.
constexpr double kTypicalSlopePpm = 30;
/// The error of the last tracked slope grows with the downtime at this rate.
constexpr double kSlopeErrorGrowthPpmPerS = 0.003;
/// The spread of fewer than about this many delays can be small by chance.
constexpr double kReliableSampleCount = 10;
/// Servers that may all be liars move a calibrated slope by at most this.
constexpr double kMaxUnconfirmedChangePpm = 1;
/// Without levels, the earlier clock's offset is as unknown as this.
constexpr double kUnalignedErrorUs = 1e6;
/// An extrapolation matches a one-way detour within this error, and this share of the detour.
constexpr double kMaxHoldoverErrorUs = 50;
constexpr double kMaxHoldoverErrorShare = 0.125;

struct DelayPoint {
  double time_s;
  double delay_us;
};

double compute_slope_ppm(DelayPoint first, DelayPoint second) {
  return (second.delay_us - first.delay_us) / (second.time_s - first.time_s);
}

std::vector<DelayPoint> find_lower_hull(std::span<const Sample> samples, std::size_t direction) {
  std::vector<DelayPoint> hull;
  for (const Sample& sample : samples) {
    const DelayPoint point{sample.time_s, sample.delays_us[direction]};
    if (!hull.empty() && point.time_s <= hull.back().time_s) {
      continue;
    }
    while (hull.size() > 1 && compute_slope_ppm(hull.end()[-2], hull.back()) >=
                                  compute_slope_ppm(hull.back(), point)) {
      hull.pop_back();
    }
    hull.push_back(point);
  }
  return hull;
}

/// Returns the sum of both directions' lowest delays, as a clock with `slope_ppm` measures them.
double find_margin_us(const std::array<std::vector<DelayPoint>, 2>& hulls, double slope_ppm) {
  std::array lowest_us{kInfinity, kInfinity};
  for (const std::size_t direction : kDirections) {
    for (const auto [time_s, delay_us] : hulls[direction]) {
      lowest_us[direction] = std::min(lowest_us[direction],
                                      delay_us - kDirectionSigns[direction] * slope_ppm * time_s);
    }
  }
  return lowest_us[kForward] + lowest_us[kReverse];
}

/// Returns the slope of the line that separates requests from replies with the maximum margin. No
/// exchange needs to be unqueued in both directions. The error covers the slopes whose margin is
/// smaller by what may be queueing: the median round trip's excess, and at most half of the margin.
UncertainValue fit_margin_slope(std::span<const Sample> samples, const Parameters& parameters) {
  const std::array hulls{find_lower_hull(samples, kForward), find_lower_hull(samples, kReverse)};
  if (hulls[kForward].size() < 2) {
    return {};
  }
  std::pair best{-kInfinity, 0.0};
  for (const std::size_t direction : kDirections) {
    for (std::size_t index = 1; index < hulls[direction].size(); ++index) {
      const double slope_ppm =
          kDirectionSigns[direction] *
          compute_slope_ppm(hulls[direction][index - 1], hulls[direction][index]);
      best = std::max(best, {find_margin_us(hulls, slope_ppm), slope_ppm});
    }
  }
  const auto [margin_us, slope_ppm] = best;
  std::vector<double> round_trips_us(samples.size());
  std::ranges::transform(samples, round_trips_us.begin(), &Sample::get_round_trip_us);
  std::ranges::nth_element(round_trips_us, round_trips_us.begin() + std::ssize(samples) / 2);
  const double min_margin_us =
      margin_us -
      std::min(std::abs(margin_us) / 2, round_trips_us[samples.size() / 2] - margin_us) -
      parameters.min_noise_us * (1 + kReliableSampleCount / static_cast<double>(samples.size()));
  double min_ppm = -kInfinity;
  double max_ppm = kInfinity;
  for (const DelayPoint& request : hulls[kForward]) {
    for (const DelayPoint& reply : hulls[kReverse]) {
      const double limit_ppm =
          compute_slope_ppm({reply.time_s, min_margin_us - reply.delay_us}, request);
      min_ppm = request.time_s < reply.time_s ? std::max(min_ppm, limit_ppm) : min_ppm;
      max_ppm = request.time_s > reply.time_s ? std::min(max_ppm, limit_ppm) : max_ppm;
    }
  }
  return {slope_ppm,
          2 * parameters.error_share * std::max(max_ppm - slope_ppm, slope_ppm - min_ppm)};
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
    // Two exchanges cannot tell a slope from a step, so they must not overrule a calibration.
    if (!is_calibrated || samples[index].size() > 2) {
      server_slopes_ppm[index] = fit_margin_slope(samples[index], parameters);
    }
  }
  consensus.add_votes(server_slopes_ppm, votes);
  UncertainValue slope_ppm = consensus.find_value(min_ppm, max_ppm);
  if (is_calibrated && min_ppm <= prior_ppm.value && prior_ppm.value <= max_ppm) {
    slope_ppm = confirm_slope(slope_ppm, prior_ppm.value, server_slopes_ppm, votes);
  }
  return {slope_ppm.value, std::min(slope_ppm.error, max_ppm - min_ppm)};
}

/// Returns the lowest delays of `samples`, as a clock with `slope_ppm` measures them at `time_s`.
Block acquire_block(std::span<const Sample> samples, double time_s, double slope_ppm) {
  Block block;
  if (samples.empty()) {
    return block;
  }
  for (const Sample& sample : samples) {
    block.add_sample(sample);
  }
  for (const std::size_t direction : kDirections) {
    std::vector<double> delays_us;
    for (const Sample& sample : samples) {
      delays_us.push_back(sample.delays_us[direction] +
                          (time_s - sample.time_s) * kDirectionSigns[direction] * slope_ppm);
    }
    block.delays_us[direction] = std::ranges::min(delays_us);
    if (static_cast<double>(samples.size()) >= kReliableSampleCount) {
      const auto quartile_index = std::max<std::ptrdiff_t>(3, std::ssize(samples) / 4);
      std::ranges::nth_element(delays_us, delays_us.begin() + quartile_index);
      block.jitters_us[direction] =
          static_cast<float>(delays_us[quartile_index] - block.delays_us[direction]);
    }
  }
  return block;
}

/// Returns the advance of the clock that puts the delays of `blocks` at the levels of an earlier
/// local clock, and so continues that clock. New delay counts as symmetric, unless the advance
/// `predicted_us` leaves one direction at its level, or its maximum error rules that out.
UncertainValue align_with_levels(std::span<const Block> blocks, std::span<const PathLevels> paths,
                                 UncertainValue predicted_us, const VoteMap& votes,
                                 const Parameters& parameters) {
  std::vector<UncertainValue> advances_us(paths.size());
  for (std::size_t index = 0; index < paths.size(); ++index) {
    if (blocks[index].is_empty() || !paths[index].has_levels()) {
      continue;
    }
    const auto& [forward, reverse] = paths[index].levels;
    const double forward_excess_us = blocks[index].delays_us[kForward] - forward.get_level_us();
    const double reverse_excess_us = blocks[index].delays_us[kReverse] - reverse.get_level_us();
    double advance_us = (forward_excess_us - reverse_excess_us) / 2;
    double error_us = std::abs(forward_excess_us + reverse_excess_us) / 2;
    if (std::abs(advance_us - predicted_us.value) > predicted_us.error &&
        -reverse_excess_us < forward_excess_us) {
      advance_us = std::clamp(predicted_us.value, -reverse_excess_us, forward_excess_us);
      error_us = std::min(error_us, parameters.error_share * predicted_us.error);
    }
    const double tolerance_us = std::min(
        kMaxHoldoverErrorUs, kMaxHoldoverErrorShare * (forward_excess_us + reverse_excess_us));
    for (const double one_way_us : {forward_excess_us, -reverse_excess_us}) {
      if (predicted_us.is_known() && std::abs(predicted_us.value - one_way_us) < tolerance_us) {
        advance_us = one_way_us;
      }
    }
    advances_us[index] = {advance_us, parameters.min_noise_us + error_us +
                                          (forward.get_noise_us() + reverse.get_noise_us()) / 2};
  }
  Consensus consensus(parameters.outlier_density_per_us);
  consensus.add_votes(advances_us, votes);
  const UncertainValue advance_us = consensus.find_value();
  return {advance_us.value, std::min(advance_us.error, kUnalignedErrorUs)};
}

Estimate extrapolate_estimate(const Estimate& estimate, const Bound& bound) {
  const Origin origin{estimate.bound.counter, estimate.time};
  const double phase_us = to_slope_ppm(estimate.rate) * origin.get_time_s(bound.counter);
  return make_estimate(bound, origin.get_offset_range(bound, phase_us), 0, estimate.rate);
}

}  // namespace

void PointEstimator::add_first_exchange(const Exchange& exchange) {
  first_exchanges_.push_back({exchange});
  ++unfitted_count_;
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
  if (unfitted_count_ < first_exchanges_.size() / kExchangesPerNewExchange) {
    return extrapolate_estimate(acquired_estimate_, bound);
  }
  unfitted_count_ = 0;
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
  const UncertainValue slope_ppm = acquire_slope(
      samples, get_prior_slope(downtime_s), min_slope_ppm_, max_slope_ppm_, votes_, *parameters_);
  set_rate(slope_ppm);

  // The stored exchanges are still valid for a clock that continues the earlier one.
  std::vector<Block> blocks(histories_.size());
  std::ranges::transform(samples, blocks.begin(), [&](const std::vector<Sample>& path_samples) {
    return acquire_block(path_samples, origin.time_s, slope_ppm.value);
  });
  const UncertainValue phase_us =
      origin_ ? align_with_levels(blocks, clock_.get_paths(), predict_phase_us(bound, slope_ppm),
                                  votes_, *parameters_)
              : UncertainValue{0, 0};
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
  offset_us_ = find_offset(histories, offsets, range_, drift_variance_us2, 0).value;
  acquired_estimate_ = make_estimate(bound, range_, offset_us_, rate_);

  const auto is_complete = [&](std::size_t index) {
    const std::vector<Sample>& path_samples = samples[index];
    return path_samples.size() >= kAcquisitionSampleCount &&
           path_samples.back().time_s - path_samples.front().time_s >= kAcquisitionDurationS;
  };
  // The levels of the local clock settle only slowly while no exchange is unqueued in both
  // directions, so the batch fit is more precise.
  const auto is_congested = [&](std::size_t index) {
    const auto [forward_us, reverse_us] = blocks[index].delays_us;
    return blocks[index].round_trip_us > forward_us + reverse_us + kCongestionUs;
  };
  if ((votes_.has_quorum(is_complete) &&
       (acquired_s > kMaxAcquisitionDurationS || !votes_.has_quorum(is_congested))) ||
      first_exchanges_.size() == kMaxAcquisitionSampleCount * histories_.size()) {
    drift_variance_us2_ = drift_variance_us2;
    start_tracking(origin,
                   {origin.time_s - acquired_s, phase_us.value - slope_ppm.value * acquired_s,
                    slope_ppm.value},
                   slope_ppm.error);
  }
  return acquired_estimate_;
}

UncertainValue PointEstimator::predict_phase_us(const Bound& bound,
                                                UncertainValue slope_ppm) const {
  if (!is_holdover_valid_) {
    return {};
  }
  const double time_s = origin_->get_time_s(bound.counter);
  const Trajectory trajectory =
      clock_.get_filter().predict_trajectory(time_s, get_long_term_slope_ppm());
  const OffsetRange range = origin_->get_offset_range(bound, trajectory.get_phase_us(time_s));
  // A drift needs a change of the slope, which lasts or has been too brief to matter.
  const double gap_s = time_s - clock_.get_trajectory().time_s;
  const double slope_change_ppm = std::abs(slope_ppm.value - trajectory.get_slope_ppm(time_s)) +
                                  slope_ppm.error + get_prior_slope(gap_s).error;
  return {-(range.min_us + range.max_us) / 2, kMaxHoldoverErrorUs + slope_change_ppm * gap_s};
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
  if (listener_ != nullptr) {
    listener_->handle_tracking_start(trajectory.time_s);
  }
  slope_correction_ppm_ = 0;
  origin_ = origin;
  clock_ = LocalClock(*parameters_, votes_, std::vector<PathLevels>(histories_.size()), trajectory,
                      slope_error_ppm);
  run_start_s_ = block_start_s_ = block_end_s_ = trajectory.time_s;
  next_review_time_s_ = origin.time_s;
  block_interval_s_ = (origin.time_s - trajectory.time_s) / kAcquisitionSampleCount;
  for (const auto& [exchange, bound] : std::exchange(first_exchanges_, {})) {
    track_exchange(exchange);
    if (bound && listener_ != nullptr) {
      const OffsetRange range = origin.get_offset_range(
          *bound, clock_.get_trajectory().get_phase_us(origin.get_time_s(bound->counter)));
      listener_->handle_earlier_bound(origin.get_time_s(bound->counter), range);
    }
  }
}

}  // namespace curlew::point
