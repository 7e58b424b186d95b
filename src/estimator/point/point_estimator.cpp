#include "estimator/point/point_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "estimator/point/acquisition.h"
#include "estimator/point/offset_window.h"
#include "estimator/point/shortcuts.h"
#include "estimator/point/silent_paths.h"

namespace curlew::point {
namespace {

/// Acquisition ends when more servers than may lie have this many exchanges over this time.
constexpr std::size_t kAcquisitionSampleCount = 4;
constexpr double kAcquisitionDurationS = 16;
/// Acquisition keeps this many exchanges for each server: its duration at 16 polls a second.
constexpr std::size_t kMaxAcquisitionSampleCount = 256;
/// After a gap of this time and of three blocks, acquisition is safer than correcting the
/// extrapolation.
constexpr double kMaxGapS = 120;
/// Acquisition uses no older exchanges, unless slow polls make it need them.
constexpr double kMaxAcquisitionAgeS = 60;
/// At the start of a run, a clean exchange can still move the offset far, so blocks are shorter.
constexpr double kShortBlockPeriodS = 90;
constexpr double kShortBlockShare = 0.6;
/// Requests to one server within this time are one poll.
constexpr double kMaxPairDurationS = 0.1;

/// Standard deviation of the slope of an uncalibrated crystal.
constexpr double kTypicalSlopePpm = 30;
/// Error of the last tracked slope, and its growth with the downtime up to a limit.
constexpr double kTrackedSlopeErrorPpm = 0.03;
constexpr double kSlopeErrorGrowthPpmPerS = 0.003;
constexpr double kMaxSlopeErrorPpm = 3;
/// An oscillator inside the default envelope is no further from a long baseline.
constexpr double kMaxCalibratedSlopeErrorPpm = 30;
/// Without a calibration, the rate can be wrong by many ppm for about this time.
constexpr double kRateSettlingS = 40;
/// The first fit after a pause is the least reliable, so the pause counts as at most this time.
constexpr double kMaxRateStepS = 5;
/// A local clock whose rate is this far outside the bound has lost its levels.
constexpr double kMaxRateExcessPpb = 2000;
/// That rate is compared at this interval with the exchanges of this span.
constexpr double kRateCheckIntervalS = 45;
constexpr double kRateCheckSpanS = 400;

/// An exchange is a lie if it misses the latest bound by more than this constant and rate permit.
constexpr double kRangeToleranceUs = 20;
constexpr double kRangeGrowthPpm = 15;
/// Rounded timestamps can make a round trip this negative.
constexpr double kMinRoundTripUs = -2;

/// The baseline is fitted again after this share of the run, up to a limit.
constexpr double kBaselineIntervalShare = 0.1;
constexpr double kMaxBaselineIntervalS = 90;
/// One detour can tilt a shorter baseline by more than the local rate departs from a long one.
constexpr double kMinLongTermSpanS = 1800;

Rate to_rate(double slope_ppm) { return {-1e3 * slope_ppm / (1 + 1e-6 * slope_ppm)}; }
double to_slope_ppm(Rate rate) { return -1e-3 * rate.ppb / (1 + 1e-9 * rate.ppb); }

Estimate make_estimate(const Bound& bound, OffsetRange range, double offset_us, Rate rate) {
  const double position_ns = clamp_number(1e3 * (offset_us - range.min_us), 0,
                                          to_nanoseconds(bound.latest - bound.earliest));
  return {std::min(bound.earliest + round_to_duration(position_ns), bound.latest),
          {clamp_number(rate.ppb, bound.min_rate.ppb, bound.max_rate.ppb)},
          bound};
}

bool is_plausible(const Sample& sample, OffsetRange range, double tolerance_us) {
  const auto [forward_us, reverse_us] = sample.delays_us;
  return forward_us + tolerance_us >= range.min_us && -reverse_us - tolerance_us <= range.max_us &&
         forward_us + reverse_us >= kMinRoundTripUs;
}

}  // namespace

PointEstimator::PointEstimator(const EstimatorSettings& settings, const Parameters& parameters)
    : parameters_(&parameters),
      votes_(settings),
      max_curvature_ppm_per_s_(1e-3 * settings.envelope.rate_change_limit_ppb_per_s),
      server_errors_(parameters, settings.server_count),
      min_delays_(settings.server_count),
      rate_error_(settings.envelope.max_nominal_error),
      clock_(parameters, votes_, std::vector<PathLevels>(settings.server_count), {}, 0),
      histories_(settings.server_count),
      carried_(votes_, max_curvature_ppm_per_s_),
      offsets_(settings.server_count) {}

Sample PointEstimator::make_sample(const Exchange& exchange, const Origin& origin,
                                   const Trajectory& trajectory) {
  const Duration send = exchange.counter_send - origin.counter;
  const Duration receive = exchange.counter_receive - origin.counter;
  const double half_duration_s = to_seconds(receive - send) / 2;
  const double time_s = origin.get_time_s(exchange.counter_send) + half_duration_s;
  const double phase_us = trajectory.get_phase_us(time_s);
  const double half_gain_us = trajectory.slope_ppm * half_duration_s;
  return {time_s,
          {to_microseconds(exchange.server_receive - origin.time - send) - phase_us + half_gain_us,
           to_microseconds(receive - (exchange.server_transmit - origin.time)) + phase_us +
               half_gain_us},
          phase_us,
          to_microseconds(exchange.root_distance)};
}

OffsetRange PointEstimator::get_offset_range(const Bound& bound, const Origin& origin,
                                             double phase_us) {
  const double min_us =
      to_microseconds(bound.earliest - origin.time - (bound.counter - origin.counter)) - phase_us;
  return {min_us, min_us + to_microseconds(bound.latest - bound.earliest)};
}

void PointEstimator::add_exchange(const Exchange& exchange) {
  server_errors_.add_exchange(exchange);
  min_delays_[exchange.server_index] = exchange.min_delays;
  if (is_tracking_ && origin_->get_time_s(exchange.counter_receive) >
                          block_end_s_ + std::max(kMaxGapS, 3 * block_interval_s_)) {
    discard_offset();
  }
  if (is_tracking_) {
    track_exchange(exchange);
    return;
  }
  first_exchanges_.push_back({exchange});
  const auto get_max_count = [&] {
    const Duration age =
        exchange.counter_receive - first_exchanges_.front().exchange.counter_receive;
    return histories_.size() * (to_seconds(age) > kMaxAcquisitionAgeS ? 2 * kAcquisitionSampleCount
                                                                      : kMaxAcquisitionSampleCount);
  };
  while (first_exchanges_.size() > get_max_count()) {
    first_exchanges_.pop_front();
  }
}

void PointEstimator::track_exchange(const Exchange& exchange) {
  const std::size_t index = exchange.server_index;
  const double time_s = origin_->get_time_s(exchange.counter_receive);
  const double block_duration_s =
      parameters_->block_duration_s *
      (time_s - run_start_s_ < kShortBlockPeriodS ? kShortBlockShare : 1);
  // With slow polls, a block lasts until a server answers its second poll.
  if (const RecentBlock& block = histories_[index].get_open_block();
      time_s - block_start_s_ >= block_duration_s && !block.is_empty() &&
      time_s - block.lowest.start_s > kMaxPairDurationS) {
    close_block();
  }
  const Sample sample = make_sample(exchange, *origin_, clock_.get_trajectory());
  if (is_plausible(sample, range_,
                   to_microseconds(exchange.root_distance) + kRangeToleranceUs +
                       kRangeGrowthPpm * std::abs(time_s - range_time_s_))) {
    block_end_s_ = std::max(block_end_s_, time_s);
    histories_[index].add_sample(sample, 1e-3 * rate_error_.ppb);
  }
}

void PointEstimator::close_block() {
  const std::vector<double>& server_errors_us = server_errors_.update_errors_us();
  const double elapsed_s = block_end_s_ - clock_.get_trajectory().time_s;
  block_interval_s_ = elapsed_s;
  block_start_s_ = block_end_s_;
  const double advance_us =
      clock_.fit_blocks(histories_, block_end_s_, get_long_term_slope_ppm(), server_errors_us);
  const ClockFilter& filter = clock_.get_filter();
  const UncertainValue slope_ppm{filter.get_trajectory().slope_ppm,
                                 std::sqrt(filter.get_slope_variance_ppm2())};
  set_rate(slope_ppm);
  slope_correction_ppm_ = find_slope_correction_ppm(slope_ppm, get_long_term_slope_ppm());
  drift_variance_us2_ += parameters_->drift_per_s * filter.get_phase_variance_us2() * elapsed_s;
  range_ = {range_.min_us - advance_us, range_.max_us - advance_us};
  for (PathHistory& history : histories_) {
    history.shift_delays(advance_us);
  }
  carried_.add_blocks(histories_, block_end_s_, advance_us, slope_ppm,
                      std::max(slope_ppm.value - min_slope_ppm_, max_slope_ppm_ - slope_ppm.value));

  for (std::size_t index = 0; index < histories_.size(); ++index) {
    if (histories_[index].get_open_block().is_empty()) {
      continue;
    }
    std::array<float, 2> jitters_us;
    std::array<double, 2> levels_us;
    for (const std::size_t direction : kDirections) {
      const DelayLevel& level = clock_.get_paths()[index].levels[direction];
      jitters_us[direction] = static_cast<float>(
          level.get_jitter_us() + parameters_->noise_jitter_share * level.get_noise_us());
      levels_us[direction] = level.has_level() ? level.get_level_us() : kInfinity;
    }
    histories_[index].close_block(drift_variance_us2_, jitters_us, levels_us);
  }
  offset_us_ =
      find_offset(histories_, server_errors_us, offsets_, range_, drift_variance_us2_, elapsed_s)
          .value;

  if (block_end_s_ >= next_baseline_time_s_) {
    discard_ended_shortcuts(histories_, offsets_, votes_, block_end_s_, *parameters_);
    baseline_ = update_baseline(baseline_, histories_, server_errors_us, run_start_s_);
    next_baseline_time_s_ =
        block_end_s_ +
        std::min(kBaselineIntervalShare * (block_end_s_ - run_start_s_), kMaxBaselineIntervalS);
  }
}

UncertainValue PointEstimator::find_offset(std::span<const PathHistory> histories,
                                           std::span<const double> server_errors_us,
                                           std::span<PathOffset> offsets, OffsetRange range,
                                           double drift_variance_us2, double elapsed_s) {
  for (std::size_t index = 0; index < histories.size(); ++index) {
    offsets[index].current_us =
        offsets[index].is_known_liar
            ? UncertainValue{}
            : estimate_path_offset(histories[index].get_store().get_blocks(), drift_variance_us2,
                                   server_errors_us[index], min_delays_[index], *parameters_);
    offsets[index].is_outvoted =
        offsets[index].is_known_liar || (is_tracking_ && clock_.get_paths()[index].is_outvoted);
  }
  correct_silent_offsets(histories, offsets, votes_);
  return vote_on_offset(offsets, votes_, range, drift_variance_us2, elapsed_s, *parameters_);
}

Estimate PointEstimator::update_estimate(const Bound& bound) {
  min_slope_ppm_ = to_slope_ppm(bound.max_rate);
  max_slope_ppm_ = to_slope_ppm(bound.min_rate);
  carried_limits_ = {};
  Estimate estimate = is_tracking_ ? track_estimate(bound) : acquire_estimate(bound);
  // Queues can move the fitted rate faster than the oscillator can change.
  if (served_rate_) {
    const double max_change_ppb =
        bound.rate_change_limit_ppb_per_s *
        std::min(to_seconds(bound.counter - served_rate_->counter), kMaxRateStepS);
    const double limited_ppb =
        clamp_number(estimate.rate.ppb, served_rate_->rate.ppb - max_change_ppb,
                     served_rate_->rate.ppb + max_change_ppb);
    estimate.rate.ppb = clamp_number(limited_ppb, bound.min_rate.ppb, bound.max_rate.ppb);
  }
  if (served_rate_ || (is_tracking_ && baseline_ && baseline_->span_s > kRateSettlingS)) {
    served_rate_ = {bound.counter, estimate.rate};
  }
  return estimate;
}

Trajectory PointEstimator::get_served_trajectory() const {
  Trajectory trajectory = clock_.get_trajectory();
  trajectory.slope_ppm = served_rate_ ? to_slope_ppm(served_rate_->rate) : trajectory.slope_ppm;
  return trajectory;
}

void PointEstimator::handle_counter_discontinuity() {
  discard_offset();
  served_rate_.reset();
}

Estimate PointEstimator::track_estimate(const Bound& bound) {
  range_time_s_ = origin_->get_time_s(bound.counter);
  const Trajectory trajectory =
      clock_.get_filter().predict_trajectory(range_time_s_, get_long_term_slope_ppm());
  range_ = get_offset_range(bound, *origin_, trajectory.get_phase_us(range_time_s_));
  const Rate rate = to_rate(trajectory.get_slope_ppm(range_time_s_) + slope_correction_ppm_);
  const Estimate estimate = make_estimate(bound, range_, offset_us_, rate);
  carried_.add_proof(range_time_s_, {range_.max_us, -range_.min_us});
  carried_limits_ = carried_.get_limits(range_time_s_);
  const double offset_us = clamp_number(offset_us_, range_.min_us, range_.max_us);
  for (const std::size_t end : kDirections) {
    carried_limits_.limits_us[end] -= kDirectionSigns[end] * offset_us;
    carried_limits_.strict_limits_us[end] -= kDirectionSigns[end] * offset_us;
  }
  check_local_rate(bound);
  return estimate;
}

bool PointEstimator::is_declared() const {
  return std::ranges::any_of(min_delays_, [](MinDelays delays) { return delays != MinDelays{}; });
}

void PointEstimator::check_local_rate(const Bound& bound) {
  const double clamped_ppb = clamp_number(rate_.ppb, bound.min_rate.ppb, bound.max_rate.ppb);
  if (!(std::abs(rate_.ppb - clamped_ppb) < kMaxRateExcessPpb)) {
    discard_offset();
  }
  if (block_end_s_ < next_rate_check_s_) {
    return;
  }
  next_rate_check_s_ = block_end_s_ + kRateCheckIntervalS;
  if (baseline_ &&
      is_clock_following_queue(histories_, server_errors_.update_errors_us(),
                               std::max(run_start_s_, block_end_s_ - kRateCheckSpanS), votes_)) {
    const Trajectory& trajectory = clock_.get_trajectory();
    clock_ = LocalClock(*parameters_, votes_, clock_.get_paths(),
                        {trajectory.time_s, trajectory.phase_us, baseline_->slope_ppm}, 0);
    discard_offset();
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

  const OffsetRange unaligned_range = get_offset_range(bound, origin, 0);
  std::vector<std::vector<Sample>> samples(histories_.size());
  for (const auto& [exchange, unused_bound] : first_exchanges_) {
    const Sample sample = make_sample(exchange, origin, {});
    const double tolerance_us =
        to_microseconds(exchange.root_distance) +
        std::max(-min_slope_ppm_, max_slope_ppm_) * (origin.time_s - sample.time_s);
    if (is_plausible(sample, unaligned_range, tolerance_us)) {
      samples[exchange.server_index].push_back(sample);
    }
  }
  const std::vector<double>& server_errors_us = server_errors_.update_errors_us();
  const UncertainValue slope_ppm =
      acquire_slope(samples, server_errors_us, get_prior_slope(downtime_s), min_slope_ppm_,
                    max_slope_ppm_, votes_, *parameters_);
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
  range_ = get_offset_range(bound, origin, phase_us.value);
  range_time_s_ = origin.time_s;
  offset_us_ =
      find_offset(histories, server_errors_us, offsets, range_, drift_variance_us2, 0).value;
  if (!origin_) {
    offset_us_ =
        confirm_first_offset(offset_us_, range_, offsets, samples, blocks, votes_, *parameters_);
  }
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
  return {
      std::lerp(get_long_term_slope_ppm(), clock_.get_trajectory().slope_ppm,
                std::exp(-downtime_s / parameters_->slope_decay_s)),
      std::min(kTrackedSlopeErrorPpm + kSlopeErrorGrowthPpmPerS * downtime_s, kMaxSlopeErrorPpm)};
}

double PointEstimator::get_long_term_slope_ppm() const {
  return baseline_ && baseline_->span_s > kMinLongTermSpanS ? baseline_->slope_ppm
                                                            : clock_.get_trajectory().slope_ppm;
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
  next_baseline_time_s_ = origin.time_s;
  next_rate_check_s_ = origin.time_s + 2 * kRateCheckIntervalS;
  block_interval_s_ = (origin.time_s - trajectory.time_s) / kAcquisitionSampleCount;
  for (const auto& [exchange, bound] : std::exchange(first_exchanges_, {})) {
    track_exchange(exchange);
    if (bound) {
      const OffsetRange range = get_offset_range(
          *bound, origin, clock_.get_trajectory().get_phase_us(origin.get_time_s(bound->counter)));
      carried_.add_proof(origin.get_time_s(bound->counter), {range.max_us, -range.min_us});
    }
  }
}

void PointEstimator::set_rate(UncertainValue slope_ppm) {
  constexpr double kStandardErrorCount = 2;
  rate_ = to_rate(slope_ppm.value);
  rate_error_ = {kStandardErrorCount * 1e3 * slope_ppm.error};
}

void PointEstimator::discard_offset() {
  is_tracking_ = false;
  first_exchanges_.clear();
  for (PathHistory& history : histories_) {
    history = PathHistory(std::move(history.get_store()));
  }
}

void PointEstimator::extend_diagnostics(EstimatorDiagnostics& diagnostics) const {
  if (origin_) {
    diagnostics.local_rate = to_rate(get_served_trajectory().slope_ppm);
  }
  if (baseline_) {
    diagnostics.baseline_rate = to_rate(baseline_->slope_ppm);
    diagnostics.baseline_span = round_to_duration(1e9 * baseline_->span_s);
  }
  for (const auto& [exchange, unused_bound] : first_exchanges_) {
    std::optional<Duration>& round_trip = diagnostics.sources[exchange.server_index].min_round_trip;
    round_trip = std::min(round_trip.value_or(Duration::max()),
                          std::max(exchange.get_round_trip(), Duration{}));
  }
  for (std::size_t index = 0; index < diagnostics.sources.size(); ++index) {
    SourceDiagnostics& source = diagnostics.sources[index];
    if (source.verdict == SourceVerdict::kAccepted && is_tracking_ && offsets_[index].is_outlier) {
      source.verdict = SourceVerdict::kOutlier;
    }
    if (const BlockSummary& summary = histories_[index].get_summary();
        summary.block_count > 0 && source.verdict != SourceVerdict::kSilent) {
      source.min_round_trip = summary.route_round_trip;
      source.forward_queueing = summary.forward_queueing;
      source.reverse_queueing = summary.reverse_queueing;
      source.route_increase =
          std::max(summary.route_round_trip - summary.shortest_round_trip, Duration{});
    }
  }
}

}  // namespace curlew::point
