#include "host/timekeeper.h"

#include <algorithm>
#include <cmath>
#include <iterator>

#include "common/duration_text.h"
#include "host/bound_assumptions.h"

namespace curlew {
namespace {

/// Returns the times that `segment` serves, plus `offset`.
Interval<UnixTime> get_served_period(const Segment& segment, Duration offset) {
  const SegmentStart end =
      find_successor_start(segment, segment.start_counter + segment.span_ticks);
  return {UnixTime{Duration{segment.start_time_ns} + offset},
          UnixTime{Duration{end.min_time_ns} + offset}};
}

UnixTime extrapolate_time(const Estimate& estimate, CounterTime counter) {
  const Duration age = counter - estimate.bound.counter;
  return estimate.time + age - round_to_duration(to_seconds(age) * estimate.rate.ppb);
}

/// Falls back to the saved rate if the state is malformed, or has a later release's layout.
bool restore_estimator(Estimator& estimator, const ResumePlan& plan,
                       const StateIndexes& state_indexes, CounterTime now) {
  const Calibration& calibration = *plan.calibration;
  ByteReader reader(calibration.estimator_state);
  RestoreContext context{.is_same_boot = plan.has_current_state(),
                         .now = now,
                         .saved_server_indexes = state_indexes,
                         .format_version = calibration.format_version};
  std::ranges::transform(calibration.servers, std::back_inserter(context.min_delays),
                         get_used_delays);
  return (calibration.format_version <= kCalibrationVersion &&
          estimator.restore_state(reader, context)) ||
         (calibration.estimator_rate && estimator.restore_rate(*calibration.estimator_rate));
}

}  // namespace

Timekeeper::Timekeeper(const HostSettings& settings, const ResumePlan& plan, VoteTable votes,
                       const StateIndexes& state_indexes, PageWriter& page_writer,
                       HostObserver& observer, AlarmSet& alarms, CounterTicks now)
    : scale_(plan.ticks_per_second),
      now_ticks_(now),
      now_(scale_.to_counter_time(now)),
      exchange_deadline_(now_ + kCommitWait),
      timer_deadline_(exchange_deadline_),
      observer_(observer),
      epochs_(plan.epochs),
      votes_(std::move(votes)),
      alarms_(alarms),
      publisher_(page_writer, observer, scale_, settings.counter_identity.nominal_ticks_per_second),
      plausibility_guard_(settings.system_time, now_),
      leap_tracker_(votes_,
                    plan.calibration != nullptr ? plan.calibration->leap_state : LeapState{}) {
  set_relay(settings.is_relay);
  create_estimator(settings);
  if (plan.calibration != nullptr && plan.is_same_oscillator && !plan.has_outdated_rate()) {
    has_restored_estimator_ = restore_estimator(*estimator_, plan, state_indexes, now_);
  }
  if (const std::optional<Rate> rate = estimator_->get_diagnostics(now_).local_rate;
      rate && has_restored_estimator_) {
    resumed_rate_.emplace(*rate, now_);
  }
  const Interval<UnixTime> page_period =
      get_served_period(publisher_.get_segment(), leap_tracker_.get_state().offset);
  if (!has_restored_estimator_ || !plan.has_current_state()) {
    leap_tracker_.forget_month_end();
  } else if (plan.get_saved_epochs().bound != epochs_.bound ||
             is_saved_bound_superseded(plan.calibration->saved_counter)) {
    invalidate_saved_bound();
    discard_bound();
  } else {
    has_restored_bound_ = has_bound();
    if (const std::optional<Estimate> estimate = estimator_->update_estimate(now_)) {
      leap_tracker_.restore_decision(extrapolate_time(*estimate, plan.calibration->saved_counter),
                                     page_period, plan.calibration->has_final_denial);
    }
  }

  // The lost page may have shown an interruption, and this process may not have read every save.
  if (publisher_.is_page_new()) {
    invalidate_saved_bound();
  }
  has_inherited_segment_ = publisher_.get_segment().span_ticks != 0;
  // An unsynchronized segment has no flags.
  if (has_restored_bound_ && !has_inherited_segment_) {
    set_untraceable(plan.calibration->is_untraceable);
  }
  restore_guards(settings, plan);
}

bool Timekeeper::has_bound() const {
  return estimator_->get_diagnostics(now_).acquisition_state == AcquisitionState::kAcquired;
}

void Timekeeper::discard_bound() {
  has_restored_bound_ = false;
  estimator_->discard_bound();
  leap_tracker_.forget_month_end();
}

/// The page is newer than any file. It shows a contradiction or a suspend that followed the save,
/// by a segment without an interval or by another time. A new page starts with such a segment. The
/// segments that wait for an announced leap second do not count.
bool Timekeeper::is_saved_bound_superseded(CounterTime saved_counter) {
  const Segment* interruption = publisher_.find_newest_segment([this](const Segment& segment) {
    const std::optional<UnixTime> leap_start = leap_tracker_.get_leap_start();
    return !answers_at_start(segment) && !has_wide_interval(segment) &&
           !(leap_start &&
             std::chrono::abs(get_served_period(segment, leap_tracker_.get_state().offset).low -
                              *leap_start) <= kWaitMargin);
  });
  if (interruption != nullptr &&
      scale_.to_counter_time(interruption->start_counter) > saved_counter) {
    return true;
  }
  const std::optional<Estimate> estimate = estimator_->update_estimate(now_);
  // Even an expired segment shows a leap second that the saved state lacks.
  constexpr Duration kMinLeapDifference = std::chrono::milliseconds{500};
  if (const Segment& segment = publisher_.get_segment();
      estimate && (segment.span_ticks != 0 || has_wide_interval(segment))) {
    const UnixTime expected_time = leap_tracker_.to_utc(
        extrapolate_time(*estimate, scale_.to_counter_time(segment.start_counter)));
    if (std::chrono::abs(UnixTime{Duration{segment.target_time_ns}} - expected_time) >
        kMinLeapDifference) {
      return true;
    }
  }
  const RecordedTime page_time = publisher_.predict_wide_time(now_ticks_);
  return estimate && page_time.has_interval() &&
         (UnixTime{Duration{page_time.latest_ns}} <
              leap_tracker_.to_utc(estimate->bound.earliest) ||
          UnixTime{Duration{page_time.earliest_ns}} > leap_tracker_.to_utc(estimate->bound.latest));
}

void Timekeeper::handle_counter_discontinuity(Duration suspended_duration, CounterTicks now,
                                              Duration idle_duration) {
  const CounterTime last_counter = std::exchange(now_, scale_.to_counter_time(now));
  const CounterTicks last_ticks = std::exchange(now_ticks_, now);
  // Without a suspension, the counter may have jumped back and passed `last_counter` again.
  if (now_ < last_counter || suspended_duration == Duration::zero()) {
    publisher_.end_counter_run(last_ticks + scale_.to_ticks(idle_duration));
  }
  withhold_time(ServiceLimit::kCommitWait);
  invalidate_saved_bound();
  estimator_->handle_counter_discontinuity();
  declaration_monitor_.forget_proved_bound();
  declaration_review_counter_ = {};
  resumed_rate_.reset();
  leap_tracker_.handle_counter_discontinuity();
  jump_guard_.handle_counter_discontinuity(last_counter, now_, suspended_duration);
  plausibility_guard_.handle_counter_discontinuity(last_counter, now_, suspended_duration);
  exchange_deadline_ = timer_deadline_ = now_ + kCommitWait;
  if (!alarms_.is_active(AlarmKind::kCounterDiscontinuity)) {
    alarms_.raise_alarm(
        AlarmKind::kCounterDiscontinuity,
        fmt::format("the counter moved by {} and the machine was suspended for {}",
                    format_duration(now_ - last_counter), format_duration(suspended_duration)));
  }
}

void Timekeeper::update_calibration(Calibration& calibration) {
  const EstimatorDiagnostics diagnostics = estimator_->get_diagnostics(now_);
  // Finds a contradiction from which the estimator recovered within one update.
  check_contradictions(diagnostics);
  calibration.saved_counter = now_;
  calibration.epochs = epochs_;
  calibration.rate = calibration.estimator_rate = std::nullopt;
  // The decoder rejects a rate that is not finite, and the ceiling would be lost with it.
  if (diagnostics.local_rate &&
      std::isfinite(publisher_.to_page_rate(*diagnostics.local_rate).ppb)) {
    calibration.rate = publisher_.to_page_rate(*diagnostics.local_rate);
    calibration.estimator_rate = diagnostics.local_rate;
  }
  jump_guard_.save_state(calibration, now_);
  calibration.leap_state = leap_tracker_.get_state();
  calibration.has_final_denial = leap_tracker_.has_final_denial();
  calibration.is_contradicted = is_contradicted_;
  calibration.is_untraceable = is_untraceable();
}

void Timekeeper::save_state(Calibration& calibration, Bytes& output) {
  update_calibration(calibration);
  encode_calibration(calibration, output, estimator_.get());
}

void Timekeeper::restore_contradiction() {
  is_contradicted_ = true;
  estimator_->require_full_quorum();
}

void Timekeeper::check_contradictions(const EstimatorDiagnostics& diagnostics) {
  if (diagnostics.contradiction_count != contradiction_count_) {
    contradiction_count_ = diagnostics.contradiction_count;
    handle_contradiction();
  }
}

void Timekeeper::handle_contradiction() {
  is_contradicted_ = true;
  invalidate_saved_bound();
  declaration_monitor_.handle_contradiction(now_);
  declaration_review_counter_ = now_ + kDeclarationReviewInterval;
  alarms_.raise_alarm(AlarmKind::kContradiction, get_description(ServiceLimit::kContradiction));
}

}  // namespace curlew
