// The members of Timekeeper that decide what the page serves, and when it is updated.

#include <algorithm>

#include "host/timekeeper.h"

namespace curlew {
namespace {

/// In steady state, the first exchange after this interval updates the page: about once a second.
constexpr Duration kUpdateInterval = std::chrono::milliseconds{900};
/// A shorter interval would leave too little margin for a late timer.
constexpr Duration kMinUpdateInterval = std::chrono::milliseconds{100};
/// Without exchanges, a wide interval is renewed this often. The estimator's limits grow more
/// slowly than those of a segment.
constexpr Duration kWideUpdateTimeout = std::chrono::seconds{10};

/// Returns whether `page_time` has an interval that includes `earliest` and `latest`.
bool includes_limits(const RecordedTime& page_time, UnixTime earliest, UnixTime latest) {
  return page_time.has_interval() && UnixTime{Duration{page_time.earliest_ns}} <= earliest &&
         latest <= UnixTime{Duration{page_time.latest_ns}};
}

}  // namespace

void Timekeeper::update_page() {
  // Unless the page ends up with a lasting answer, each exchange is a chance to get one.
  exchange_deadline_ = pacing_end_ = now_;
  timer_deadline_ = CounterTime::max();
  if (has_inherited_segment_) [[unlikely]] {
    end_inherited_segment_at_ceiling();
  }
  std::optional<Estimate> estimate = estimator_->update_estimate(now_);
  if (!estimate) {
    handle_missing_estimate();
    return;
  }
  declaration_monitor_.record_proved_bound(estimate->proved_bound);
  if (now_ >= declaration_review_counter_) {
    review_declarations();
  }
  if (resumed_rate_ && !resumed_rate_->has_expired(now_)) {
    estimate->rate = resumed_rate_->limit_rate(*estimate);
  }
  is_contradicted_ = false;
  alarms_.clear_alarm(AlarmKind::kContradiction);
  alarms_.clear_alarm(AlarmKind::kCounterDiscontinuity);
  if (estimate->bound.fresh_until >= now_) {
    alarms_.clear_alarm(AlarmKind::kQuorumLost);
  }
  // This precedes the guards, because a bound that they withhold also crosses month ends.
  if (!leap_tracker_.update_state(*estimate, now_)) {
    // The host's own bound would side with the servers that ignore a leap second.
    invalidate_saved_bound();
    estimator_->handle_time_scale_step();
    declaration_monitor_.forget_proved_bound();
    withhold_time(ServiceLimit::kLeapSecond);
    return;
  }
  check_unattended_page(estimate->proved_bound);
  if (!apply_guards(estimate->time)) {
    return;
  }
  if (has_inherited_segment_ && !ignores_leap_second(publisher_.get_segment()) &&
      (withdrawal_deadline_ ? defer_withdrawal(*estimate)
                            : is_inherited_segment_better(*estimate))) {
    schedule_update(withdrawal_deadline_.value_or(now_ + kUpdateTimeout) - now_);
  } else {
    publish_estimate(*estimate);
  }
}

void Timekeeper::handle_missing_estimate() {
  check_contradictions(estimator_->get_diagnostics(now_));
  if (alarms_.is_active(AlarmKind::kContradiction)) {
    leap_tracker_.forget_month_end();
    withhold_time(ServiceLimit::kContradiction);
  } else if (const CounterTime deadline = withdrawal_deadline_.value_or(CounterTime::max());
             has_inherited_segment_ && now_ < deadline) {
    withholding_limit_ = ServiceLimit::kNoQuorum;
    timer_deadline_ = deadline;
  } else {
    if (published_estimate_) {
      alarms_.raise_alarm(AlarmKind::kQuorumLost, get_description(ServiceLimit::kNoQuorum));
    }
    withhold_time(ServiceLimit::kNoQuorum);
  }
}

/// The previous daemon may not have had `durable_ceiling`.
void Timekeeper::end_inherited_segment_at_ceiling() {
  // The ceiling is 0 until a calibration has been read or saved.
  const UnixTime ceiling = jump_guard_.get_answer_ceiling().value_or(UnixTime{});
  if (ceiling == UnixTime{} || !has_answer()) {
    return;
  }
  const Segment& segment = publisher_.get_segment();
  const UnixTime page_ceiling = leap_tracker_.to_utc(ceiling);
  if (get_end_time(segment) <= page_ceiling) {
    return;
  }
  // The page, not a timer, holds that end, so that it also applies after a crash.
  if (const CounterTicks end_counter =
          segment.start_counter + find_span_until(segment, page_ceiling.time_since_epoch().count());
      is_counter_before(now_ticks_, end_counter)) {
    publisher_.shorten_segment(end_counter);
  } else {
    withhold_time(ServiceLimit::kNoQuorum);
  }
}

/// Without answers, a narrower interval can wait for the next regular update.
bool Timekeeper::is_update_redundant(const Estimate& estimate) const {
  return now_ >= acquisition_end_ && !has_inherited_segment_ && !withdrawal_deadline_ &&
         !can_answer_after(estimate, {}) && published_estimate_ &&
         !can_answer_after(*published_estimate_, {}) && !has_answer() &&
         now_ < scale_.to_counter_time(publisher_.get_segment().start_counter) + kUpdateInterval &&
         includes_limits(publisher_.predict_wide_time(now_ticks_),
                         leap_tracker_.to_utc(estimate.proved_bound.earliest),
                         leap_tracker_.to_utc(estimate.proved_bound.latest));
}

/// Call after each publication of an estimate. The wait must cost neither an answer nor its
/// freshness. Liars' replies can use up the budget, so it must hardly widen the bound either.
void Timekeeper::pace_updates(const Bound& bound) {
  constexpr double kMaxWidening = 0.03;
  const Duration wait = publication_budget_.record_publication(now_);
  if (wait == Duration::zero() || now_ < acquisition_end_ ||
      !publisher_.predict_reading(now_ticks_, 2 * wait).has_time()) {
    return;
  }
  const double max_wait_s = kMaxWidening * to_nanoseconds(bound.latest - bound.earliest) /
                            std::max(bound.max_rate.ppb - bound.min_rate.ppb, 1.0);
  const Duration fresh_duration = std::max(bound.fresh_until, now_) - now_;
  pacing_end_ =
      now_ + std::min({wait, fresh_duration * 2 / 3, round_to_duration(1e9 * max_wait_s)});
}

void Timekeeper::publish_estimate(const Estimate& estimate) {
  if (!published_estimate_) {
    acquisition_end_ = now_ + kAcquisitionDuration;
  }
  const bool is_redundant = is_update_redundant(estimate);
  published_estimate_ = estimate;
  has_inherited_segment_ = false;
  withdrawal_deadline_.reset();
  if (can_answer_after(estimate, {})) {
    jump_guard_.require_saved_anchor({now_, estimate.time});
  }
  if (!is_redundant) {
    report_undeclared_bound();
    publisher_.publish_estimate(estimate, leap_tracker_.get_state(),
                                jump_guard_.get_answer_ceiling(), now_ticks_,
                                find_relay_state(estimate));
    pace_updates(estimate.bound);
  }
  const bool is_awaiting_save =
      is_at_answer_ceiling(estimate.time) && can_answer_after(estimate, {});
  if (is_awaiting_save) {
    jump_guard_.raise_ceiling(estimate.time);
  }
  // The host saves nothing before this is set.
  if (!first_published_rate_ && (is_awaiting_save || publisher_.get_segment().span_ticks != 0)) {
    first_published_rate_ = publisher_.to_page_rate(estimate.rate);
  }

  if (estimate.bound.fresh_until < now_ && now_ >= acquisition_end_) {
    alarms_.raise_alarm(AlarmKind::kQuorumLost, get_description(ServiceLimit::kNoQuorum));
  }
  // A segment ends at a leap second, and its successor must be published after that.
  if (const std::optional<UnixTime> leap_start = leap_tracker_.get_leap_start();
      leap_start && estimate.bound.earliest <= *leap_start) {
    schedule_update(*leap_start - estimate.bound.earliest + kWaitMargin);
  }
  if (publisher_.get_segment().span_ticks == 0) {
    schedule_update(kWideUpdateTimeout);
    return;
  }
  record_segment(publisher_.get_segment());
  schedule_update(kUpdateTimeout);

  const bool has_lasting_answer =
      publisher_.predict_reading(now_ticks_, 2 * kUpdateTimeout).has_time();
  if (has_lasting_answer && resumed_rate_) {
    resumed_rate_->record_lasting_answer(now_);
  }
  if (const Duration fresh_duration = estimate.bound.fresh_until - now_;
      now_ >= acquisition_end_ && fresh_duration > Duration::zero()) {
    const Duration interval =
        fresh_duration >= kUpdateTimeout ? kUpdateInterval : fresh_duration / 4;
    if (has_lasting_answer) {
      exchange_deadline_ = now_ + interval;
    } else {
      schedule_update_before_expiry(interval);
    }
  }
  if (!has_lasting_answer && find_limit(now_ticks_) == ServiceLimit::kBehindServedTime) {
    alarms_.raise_alarm(AlarmKind::kBehindServedTime,
                        get_description(ServiceLimit::kBehindServedTime));
  } else {
    alarms_.clear_alarm(AlarmKind::kBehindServedTime);
  }
}

std::optional<RelayState> Timekeeper::find_relay_state(const Estimate& estimate) {
  if (!is_relay_) {
    return std::nullopt;
  }
  const Bound& proved = estimate.proved_bound;
  const std::optional<Bound> undeclared = estimator_->find_undeclared_bound();
  return RelayState{
      .leap_seconds = leap_tracker_.get_state().direction,
      .rests_on_declaration = !undeclared || undeclared->earliest < proved.earliest ||
                              undeclared->latest > proved.latest ||
                              undeclared->min_rate < proved.min_rate ||
                              undeclared->max_rate > proved.max_rate,
      .has_provisional_denial = leap_tracker_.has_provisional_denial(estimate.time, now_)};
}

std::optional<Duration> Timekeeper::find_time_until_undecided_month_end() const {
  const std::optional<UnixTime> expiry_time = leap_tracker_.get_state().get_expiry_time();
  if (!expiry_time || !published_estimate_) {
    return std::nullopt;
  }
  return *expiry_time - published_estimate_->time - get_elapsed_time(now_);
}

void Timekeeper::withhold_time(ServiceLimit limit) {
  withholding_limit_ = limit;
  published_estimate_.reset();
  has_inherited_segment_ = false;
  withdrawal_deadline_.reset();
  disagreeing_servers_.reset();
  if (limit == ServiceLimit::kCommitWait) {
    unattended_page_.reset();
    publisher_.end_estimate();
  } else {
    publisher_.publish_unsynchronized();
  }
}

void Timekeeper::schedule_update(Duration delay) {
  timer_deadline_ = std::min(timer_deadline_, now_ + delay);
}

/// Defers the next update by `max_interval`, or by at most half of the time for which the page
/// still answers. Below kMinUpdateInterval, each exchange updates the page instead.
void Timekeeper::schedule_update_before_expiry(Duration max_interval) {
  for (Duration interval = max_interval; interval >= kMinUpdateInterval; interval /= 2) {
    if (publisher_.predict_reading(now_ticks_, 2 * interval).has_time()) {
      exchange_deadline_ = now_ + interval;
      schedule_update(interval);
      return;
    }
  }
}

/// Returns whether `segment` runs through a leap second that was announced after it.
bool Timekeeper::ignores_leap_second(const Segment& segment) const {
  const UnixTime start_time = get_start_time(segment);
  const std::optional<UnixTime> leap_start = leap_tracker_.get_leap_start();
  const SegmentStart end =
      find_successor_start(segment, segment.start_counter + segment.span_ticks);
  return leap_start && start_time < *leap_start &&
         *leap_start < start_time + Duration{end.min_time_ns - segment.start_time_ns};
}

bool Timekeeper::agrees_with_page(const Bound& bound) const {
  const Reading reading = publisher_.predict_reading(now_ticks_);
  // The reading is for a later counter value if the segment has not started yet.
  const UnixTime time{Duration{reading.time_ns} - (scale_.to_counter_time(reading.counter) - now_)};
  return reading.has_time() && time >= leap_tracker_.to_utc(bound.earliest) &&
         time <= leap_tracker_.to_utc(bound.latest);
}

bool Timekeeper::can_answer_after(const Estimate& estimate, Duration delay) {
  const Bound& bound = estimate.bound;
  return to_nanoseconds(std::max(estimate.time - bound.earliest, bound.latest - estimate.time)) +
             (bound.max_rate.ppb - bound.min_rate.ppb) / 2 * to_seconds(delay) <=
         kMaxBoundNs;
}

/// After a restart without a saved bound, the old segment knows the rate better than the first
/// estimates do. It stays while it agrees with `estimate` and has the only answer, the narrower
/// one, or the only fresh quorum.
bool Timekeeper::is_inherited_segment_better(const Estimate& estimate) const {
  const Bound& bound = estimate.bound;
  const Reading current = publisher_.predict_reading(now_ticks_);
  const Reading future = publisher_.predict_reading(now_ticks_, kUpdateTimeout);
  const double rate_width_ppb = bound.max_rate.ppb - bound.min_rate.ppb;
  const double future_width_ns =
      to_nanoseconds(bound.latest - bound.earliest) + rate_width_ppb * to_seconds(kUpdateTimeout);
  const bool is_calibrated_and_fresh =
      has_restored_bound_ && bound.fresh_until >= now_ && future_width_ns < kMaxBoundNs;
  if (!can_answer_after(estimate, future.has_time() ? kUpdateTimeout : Duration{}) ||
      is_at_answer_ceiling(estimate.time)) {
    return agrees_with_page(bound);
  }
  return !is_calibrated_and_fresh && agrees_with_page(bound) && future.has_time() &&
         (static_cast<double>(future.latest_ns - future.earliest_ns) < future_width_ns ||
          (current.status == ClockStatus::kSynchronized && bound.fresh_until < now_));
}

}  // namespace curlew
