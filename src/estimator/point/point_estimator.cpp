#include "estimator/point/point_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "estimator/point/shortcuts.h"

namespace curlew::point {
namespace {

/// At the start of a run, a clean exchange can still move the offset far, so blocks are shorter.
constexpr double kShortBlockPeriodS = 90;
constexpr double kShortBlockShare = 0.6;
/// Requests to one server within this time are one poll.
constexpr double kMaxPairDurationS = 0.1;

/// Without a calibration, the rate can be wrong by many ppm for about this time.
constexpr double kRateSettlingS = 40;
/// The first fit after a pause is the least reliable, so the pause counts as at most this time.
constexpr double kMaxRateStepS = 5;
/// The stored exchanges are reviewed at this interval, and the local rate over this span.
constexpr double kReviewIntervalS = 60;
constexpr double kRateCheckSpanS = 400;

/// A smaller error that a minority has given the local clock ends without a new acquisition.
constexpr double kMinMinorityErrorUs = 50;
}  // namespace

PointEstimator::PointEstimator(const EstimatorSettings& settings, const Parameters& parameters)
    : parameters_(&parameters),
      votes_(settings),
      server_errors_(parameters, settings.server_count),
      min_delays_(settings.server_count),
      rate_error_(settings.envelope.max_nominal_error),
      clock_(parameters, votes_, std::vector<PathLevels>(settings.server_count), {}, 0),
      histories_(settings.server_count),
      excluded_histories_(settings.server_count),
      offsets_(settings.server_count) {}

void PointEstimator::add_exchange(const Exchange& exchange) {
  server_errors_.add_exchange(exchange);
  min_delays_[exchange.server_index] = exchange.min_delays;
  if (is_tracking_ && origin_->get_time_s(exchange.counter_receive) >
                          block_end_s_ + std::max(kMaxGapS, 3 * block_interval_s_)) {
    discard_offset();
    is_holdover_valid_ = true;
  }
  if (is_tracking_) {
    track_exchange(exchange);
  } else {
    add_first_exchange(exchange);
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
    if (has_followed_minority()) [[unlikely]] {
      restart_clock();
      add_first_exchange(exchange);
      return;
    }
    close_block();
  }
  const Sample sample = origin_->make_sample(exchange, clock_.get_trajectory());
  if (is_plausible(sample, range_, range_time_s_, max_slope_ppm_ - min_slope_ppm_)) {
    block_end_s_ = std::max(block_end_s_, time_s);
    histories_[index].add_sample(sample, 1e-3 * rate_error_.ppb);
  } else {
    excluded_histories_[index].add_sample(sample, 1e-3 * rate_error_.ppb);
  }
}

void PointEstimator::close_block() {
  const double elapsed_s = block_end_s_ - clock_.get_trajectory().time_s;
  block_interval_s_ = elapsed_s;
  block_start_s_ = block_end_s_;
  closed_blocks_.resize(histories_.size());
  for (std::size_t index = 0; index < histories_.size(); ++index) {
    const RecentBlock& block = histories_[index].get_open_block();
    closed_blocks_[index] = block.is_empty() ? excluded_histories_[index].get_open_block() : block;
    if (!excluded_histories_[index].get_open_block().is_empty()) {
      excluded_histories_[index] = {};
    }
  }
  const double advance_us = clock_.fit_blocks(
      closed_blocks_, block_end_s_, get_long_term_slope_ppm(), server_errors_.get_errors_us());
  if (votes_.has_quorum([&](std::size_t index) { return !closed_blocks_[index].is_empty(); })) {
    quorum_trajectory_ = clock_.get_trajectory();
  }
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
  if (listener_ != nullptr) {
    listener_->handle_fit(get_clock_view(), {block_end_s_, advance_us, slope_ppm,
                                             std::max(slope_ppm.value - min_slope_ppm_,
                                                      max_slope_ppm_ - slope_ppm.value)});
  }

  for (std::size_t index = 0; index < histories_.size(); ++index) {
    if (histories_[index].get_open_block().is_empty()) {
      continue;
    }
    std::array<float, 2> jitters_us;
    std::array<double, 2> levels_us;
    for (const std::size_t direction : kDirections) {
      const DelayLevel& level = clock_.get_paths()[index].levels[direction];
      jitters_us[direction] = static_cast<float>(level.get_jitter_us() + level.get_noise_us());
      levels_us[direction] = level.has_level() ? level.get_level_us() : kInfinity;
    }
    histories_[index].close_block(drift_variance_us2_, jitters_us, levels_us);
  }
  offset_us_ = find_offset(histories_, offsets_, range_, drift_variance_us2_, elapsed_s).value;
  if (listener_ != nullptr) {
    listener_->handle_stored_blocks(get_clock_view(), elapsed_s);
  }
}

UncertainValue PointEstimator::find_offset(std::span<const PathHistory> histories,
                                           std::span<PathOffset> offsets, OffsetRange range,
                                           double drift_variance_us2, double elapsed_s) {
  for (std::size_t index = 0; index < histories.size(); ++index) {
    PathOffset& offset = offsets[index];
    const std::span<const Block> blocks = histories[index].get_store().get_blocks();
    offset.current_us = offset.is_known_liar
                            ? WindowOffset{}
                            : estimate_path_offset(blocks, server_errors_.get_errors_us()[index],
                                                   min_delays_[index], *parameters_);
    const bool is_silent = !blocks.empty() && blocks.back().drift_variance_us2 < drift_variance_us2;
    offset.is_distrusted = is_silent || offset.is_known_liar ||
                           (is_tracking_ && clock_.get_paths()[index].is_outvoted);
  }
  const UncertainValue offset_us =
      vote_on_offset(offsets, votes_, range, drift_variance_us2, elapsed_s, *parameters_);
  const double clamped_us = clamp_number(offset_us.value, range.min_us, range.max_us);
  const auto find_correction_us = [&](double sign) {
    const double limit_us = votes_.find_honest_limit([&](std::size_t index) {
      const PathOffset& offset = offsets[index];
      return offset.current_us.is_known() && !offset.is_distrusted
                 ? sign * (offset.current_us.value - clamped_us)
                 : kInfinity;
    });
    return sign * select_min(0.0, limit_us);
  };
  supported_corrections_ = {find_correction_us(1), find_correction_us(-1)};
  return offset_us;
}

Estimate PointEstimator::update_estimate(const Bound& bound) {
  min_slope_ppm_ = to_slope_ppm(bound.max_rate);
  max_slope_ppm_ = to_slope_ppm(bound.min_rate);
  rate_lag_ppm_ = 0;
  Estimate estimate = is_tracking_ ? track_estimate(bound) : acquire_estimate(bound);
  // Queues can move the fitted rate faster than the oscillator can change.
  if (served_rate_) {
    const double max_change_ppb =
        bound.rate_change_limit_ppb_per_s *
        std::min(to_seconds(bound.counter - served_rate_->counter), kMaxRateStepS);
    const double limited_ppb =
        clamp_number(estimate.rate.ppb, served_rate_->rate.ppb - max_change_ppb,
                     served_rate_->rate.ppb + max_change_ppb);
    const double served_ppb = clamp_number(limited_ppb, bound.min_rate.ppb, bound.max_rate.ppb);
    rate_lag_ppm_ = 1e-3 * std::abs(estimate.rate.ppb - served_ppb);
    estimate.rate.ppb = served_ppb;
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
  range_ = origin_->get_offset_range(bound, trajectory.get_phase_us(range_time_s_));
  const Rate rate = to_rate(trajectory.get_slope_ppm(range_time_s_) + slope_correction_ppm_);
  const Estimate estimate = make_estimate(bound, range_, offset_us_, rate);
  if (listener_ != nullptr) {
    listener_->handle_estimate(range_time_s_, range_,
                               clamp_number(offset_us_, range_.min_us, range_.max_us));
  }
  // A local clock whose rate is far outside the bound has lost its levels.
  if (!(std::abs(rate_.ppb - clamp_number(rate_.ppb, bound.min_rate.ppb, bound.max_rate.ppb)) <
        1e3 * kMaxClockDriftPpm)) {
    discard_offset();
  } else if (block_end_s_ >= next_review_time_s_) {
    review_history();
  }
  return estimate;
}

ClockView PointEstimator::get_clock_view() const {
  return {.origin = is_tracking_ ? &*origin_ : nullptr,
          .time_s = clock_.get_trajectory().time_s,
          .offset_us = offset_us_,
          .drift_variance_us2 = drift_variance_us2_,
          .rate_lag_ppm = rate_lag_ppm_,
          .histories = histories_,
          .min_delays = min_delays_};
}

void PointEstimator::review_history() {
  next_review_time_s_ = block_end_s_ + kReviewIntervalS;
  discard_ended_shortcuts(histories_, offsets_, votes_, block_end_s_, *parameters_);
  baseline_ =
      update_baseline(baseline_, histories_, server_errors_.get_errors_us(), run_start_s_, votes_);
  if (baseline_ && block_end_s_ > run_start_s_ + kReviewIntervalS &&
      is_clock_following_queue(histories_, server_errors_.get_errors_us(),
                               std::max(run_start_s_, block_end_s_ - kRateCheckSpanS), votes_)) {
    restart_clock();
  }
}

// A detour does not move both directions of a path by the clock's own deviation, so it never starts
// an acquisition, which would take half of it.
bool PointEstimator::has_followed_minority() const {
  const Trajectory& trajectory = clock_.get_trajectory();
  if (!quorum_trajectory_ || quorum_trajectory_->time_s == trajectory.time_s) [[likely]] {
    return false;
  }
  const double deviation_us =
      trajectory.phase_us - quorum_trajectory_->phase_us -
      quorum_trajectory_->slope_ppm * (trajectory.time_s - quorum_trajectory_->time_s);
  const auto shows_deviation = [&](std::size_t index) {
    const PathLevels& path = clock_.get_paths()[index];
    const RecentBlock& block = histories_[index].get_open_block();
    return path.has_levels() && std::ranges::all_of(kDirections, [&](std::size_t direction) {
             const double excess_us =
                 block.lowest.delays_us[direction] - path.levels[direction].get_level_us();
             return std::abs(excess_us + kDirectionSigns[direction] * deviation_us) <
                    std::abs(deviation_us) / 2;
           });
  };
  return std::abs(deviation_us) > kMinMinorityErrorUs && votes_.has_quorum(shows_deviation);
}

void PointEstimator::restart_clock() {
  const Trajectory& trajectory = clock_.get_trajectory();
  clock_ = LocalClock(*parameters_, votes_, clock_.get_paths(),
                      {trajectory.time_s, trajectory.phase_us,
                       baseline_ ? baseline_->slope_ppm : trajectory.slope_ppm},
                      0);
  discard_offset();
}

double PointEstimator::get_long_term_slope_ppm() const {
  return baseline_ && baseline_->span_s > kMinLongTermSpanS ? baseline_->slope_ppm
                                                            : clock_.get_trajectory().slope_ppm;
}

void PointEstimator::set_rate(UncertainValue slope_ppm) {
  constexpr double kStandardErrorCount = 2;
  rate_ = to_rate(slope_ppm.value);
  rate_error_ = {kStandardErrorCount * 1e3 * slope_ppm.error};
}

void PointEstimator::discard_offset() {
  is_tracking_ = false;
  is_holdover_valid_ = false;
  quorum_trajectory_.reset();
  first_exchanges_.clear();
  if (listener_ != nullptr) {
    listener_->handle_tracking_end();
  }
  std::ranges::fill(excluded_histories_, PathHistory{});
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
    diagnostics.baseline_span = round_to_duration(1e9 * clamp_number(baseline_->span_s, 0, 1e9));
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
