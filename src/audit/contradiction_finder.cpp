#include "audit/contradiction_finder.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "client/segment_builder.h"

namespace curlew {
namespace {

/// How long an error may exceed the bound while a fresh quorum still agrees with it. See
/// journal/fleet-audit.md.
constexpr Duration kDetectionDelay = std::chrono::seconds{30};
/// Four times the change of rate in a cooling fault. A faster change of time is a step.
constexpr double kMaxOscillatorError = 100e-6;
/// That error is allowed for as long as a host usually takes to notice it and to answer again.
constexpr double kMaxOscillatorFaultNs = 3e9;

bool are_disjoint(const Reading& left, const Reading& right) {
  return left.has_time() && right.has_time() &&
         (left.latest_ns < right.earliest_ns || right.latest_ns < left.earliest_ns);
}

double subtract_times(std::int64_t left_ns, std::int64_t right_ns) {
  std::int64_t difference_ns = 0;
  return __builtin_sub_overflow(left_ns, right_ns, &difference_ns)
             ? static_cast<double>(left_ns) - static_cast<double>(right_ns)
             : static_cast<double>(difference_ns);
}

double get_width_ns(const Segment& segment) {
  return subtract_times(segment.latest_ns, segment.earliest_ns);
}

/// Returns whether `period` is near enough to the end of a month to hold a leap second.
bool may_hold_leap_second(const Period& period) {
  constexpr Duration kMargin = std::chrono::seconds{2};
  const auto get_month = [](UnixTime time) {
    const std::chrono::year_month_day date{std::chrono::floor<std::chrono::days>(time)};
    return date.year() / date.month();
  };
  return get_month(period.begin - kMargin) != get_month(period.end + kMargin);
}

}  // namespace

/// A step forward is taken for a frozen machine only if it cannot be the correction of a step back.
void ContradictionFinder::push_step(TimeStep step, UnixTime previous_end) {
  const bool is_freeze = step.is_forward() && std::ranges::all_of(steps_, &TimeStep::is_forward);
  step.doubt_end = std::max(get_stepped_period().end, is_freeze ? kMinTime : previous_end);
  steps_.push_back(step);
  step_times_.insert(step.next_time);
}

void ContradictionFinder::close_forward_steps() {
  periods_by_cause_[FailureCause::kServerStep].add_period(get_stepped_period());
  std::erase_if(steps_, std::mem_fn(&TimeStep::is_forward));
}

void ContradictionFinder::update_run(const HistoryBlock& block, BlockTransition transition) {
  if (const CounterIdentity& identity = block.counter_identity;
      identity.machine_id != machine_id_) {
    if (!machine_id_.empty() && identity.boot_id != run_key_.boot_id) {
      close_forward_steps();
    }
    machine_id_ = identity.machine_id;
  }
  bool starts_run = transition >= BlockTransition::kCounterRestart;
  if (std::exchange(follows_checkpoint_, false)) {
    const bool is_same_run = block.get_run_key() == run_key_;
    starts_run = !is_same_run || block.end_counter < end_counter_;
    if (is_same_run && starts_run) {
      last_answer_period_.reset();  // A repetition of deleted blocks is no step back.
    }
  }
  counter_change_tracker_.start_block(block, last_answering_segment_);
  if (starts_run) {
    run_key_ = block.get_run_key();
    end_counter_ = 0;
    if (last_answering_segment_.span_ticks != 0) {
      last_run_unconfirmed_period_ = get_unconfirmed_period();
    }
    last_answering_segment_ = last_fresh_segment_ = {};
    boot_counter_ =
        !block.spans.empty() ? std::optional{block.spans.front().begin_counter} : std::nullopt;
    was_behind_served_time_ = false;
    contradicted_segment_.reset();
    last_fresh_time_.reset();
    restored_holdover_begin_.reset();
    max_fresh_ticks_ = 0;
  }
}

void ContradictionFinder::add_block(const HistoryBlock& block, const Segment& later_estimate) {
  apply_discontinuities(block);
  // A restarted daemon's first block may be empty, which must not discard a checkpoint.
  if (block.spans.empty() && block.end_counter < end_counter_ && block.get_run_key() == run_key_) {
    return;
  }
  const BlockTransition transition = dater_.start_block(block, later_estimate);
  if (transition == BlockTransition::kRepetition) {
    return;
  }
  update_run(block, transition);
  holdover_tracker_.start_block(block, transition);
  restore_trackers(block, transition);
  const Period block_period = dater_.visit_records(
      block,
      [this](const ServedSpan& span) {
        // A restarted daemon may repeat spans that the checkpoint covers.
        if (span.end_counter > end_counter_) {
          add_span(span);
        }
      },
      [this](const AlarmRecord& record) {
        if (record.alarm.is_active && record.alarm.kind == AlarmKind::kContradiction) {
          mark_contradiction(FailureCause::kFaultModel);
          has_contradiction_alarm_ = true;
          contradicted_segment_ = contradicted_segment_.value_or(last_fresh_segment_);
        } else if (record.alarm.kind == AlarmKind::kBehindServedTime) {
          was_behind_served_time_ = true;
        } else if (record.alarm.is_active &&
                   record.alarm.kind == AlarmKind::kCounterDiscontinuity) {
          mark_contradiction(FailureCause::kCounterDiscontinuity);
        }
      });
  end_counter_ = block.end_counter;
  // A run without an estimate gave no answer, and the system clock must not extend a use.
  check_declarations(block, transition,
                     dater_.has_estimate() || !last_answer_period_
                         ? holdover_tracker_.include_recovered_answers(block_period)
                         : Period{last_answer_period_->end, last_answer_period_->end});
}

/// A contradicted period that reaches into a holdover lasts until its end. Either can be the first
/// that the history shows.
void ContradictionFinder::check_declarations(const HistoryBlock& block, BlockTransition transition,
                                             const Period& period) {
  const std::vector<Period> overlaps = declaration_tracker_.add_block(block, transition, period);
  if (!declaration_tracker_.has_use() && !overflow_doubt_end_) {
    return;
  }
  PeriodSet& contradicted_periods = periods_by_cause_[FailureCause::kFalseDeclarations];
  for (const Period& holdover : holdover_tracker_.get_block_holdovers()) {
    holdovers_.add_period(holdover);
    if (const auto contradicted = contradicted_periods.find_next_period(holdover.begin)) {
      contradicted_periods.add_period({contradicted->begin, holdover.end});
    }
  }
  mark_false_declarations(overlaps);
}

void ContradictionFinder::mark_false_declarations(const std::vector<Period>& overlaps) {
  for (const Period& overlap : overlaps) {
    const std::optional<Period> holdover = holdovers_.find_next_period(overlap.end);
    periods_by_cause_[FailureCause::kFalseDeclarations].add_period(
        {overlap.begin, holdover && holdover->begin <= overlap.end ? holdover->end : overlap.end});
  }
}

void ContradictionFinder::add_periods(const ContradictionFinder& other) {
  other.visit_periods([this](const Period& period, FailureCause cause) {
    periods_by_cause_[cause].add_period(period);
  });
}

bool ContradictionFinder::is_contradicted(UnixTime served_time) const {
  return served_time < get_stepped_period().end ||
         std::ranges::any_of(periods_by_cause_, [served_time](const auto& entry) {
           return entry.second.contains(served_time);
         });
}

void ContradictionFinder::visit_periods(
    const std::function<void(const Period&, FailureCause)>& handle_period) const {
  if (const Period period = get_stepped_period(); !period.is_empty()) {
    handle_period(period, FailureCause::kServerStep);
  }
  for (const auto& entry : periods_by_cause_) {
    entry.second.visit_periods([&](const Period& period) { handle_period(period, entry.first); });
  }
}

[[gnu::always_inline]] inline void ContradictionFinder::add_span(const ServedSpan& span) {
  if (const Segment& segment = span.segment; segment.span_ticks != 0) {
    holdover_tracker_.add_span(span, dater_);
    // A daemon that restarted without a calibration, or reacquired at once, raised no alarm here.
    if (are_disjoint(evaluate_recorded_segment(last_answering_segment_, span.begin_counter),
                     evaluate_recorded_segment(segment, span.begin_counter))) {
      mark_contradiction(FailureCause::kFaultModel);
    }
    check_time_steps(segment);
    if (last_answering_segment_.span_ticks == 0 && check_step_across_counter_change(segment)) {
      boot_counter_.reset();
    }
    if (boot_counter_) [[unlikely]] {
      check_step_across_reboot(segment);
    }
    last_answering_segment_ = segment;
    has_contradiction_alarm_ = false;
    last_answer_period_ = {dater_.estimate_time(segment.start_counter),
                           dater_.estimate_time(span.end_counter)};
    first_answer_time_ = first_answer_time_.value_or(last_answer_period_->begin);
    if (segment.fresh_ticks != 0 || !last_fresh_time_) {
      last_fresh_segment_ = segment;
      last_fresh_time_ = dater_.estimate_time(segment.start_counter);
      max_fresh_ticks_ = std::max(max_fresh_ticks_, segment.fresh_ticks);
    }
  }
  last_span_end_ = dater_.estimate_time(span.end_counter);
}

Period ContradictionFinder::get_unconfirmed_period() const {
  if (!last_fresh_time_) {
    return {};
  }
  const double lookback_ns =
      to_nanoseconds(kDetectionDelay) +
      static_cast<double>(max_fresh_ticks_) * get_ns_per_tick(last_answering_segment_);
  return {add_to_time(last_fresh_time_->time_since_epoch().count(), -lookback_ns), last_span_end_};
}

void ContradictionFinder::mark_contradiction(FailureCause cause) {
  periods_by_cause_[cause].add_period(get_unconfirmed_period());
  last_fresh_time_.reset();
}

/// The wide bounds of a holdover, or of the first answers after a contradiction, can each overlap
/// both sides of a step.
void ContradictionFinder::check_time_steps(const Segment& segment) {
  bool has_step = false;
  if (contradicted_segment_) [[unlikely]] {
    if (has_contradiction_alarm_ || 2 * get_width_ns(segment) < get_width_ns(compared_segment_)) {
      compared_segment_ = segment;
      has_step = check_time_step(*contradicted_segment_, segment, true);
    }
    if (has_step || subtract_times(segment.target_time_ns, compared_segment_.target_time_ns) >
                        to_nanoseconds(kDetectionDelay)) {
      contradicted_segment_.reset();
    }
  }
  if (!has_step &&
      check_time_step(has_contradiction_alarm_ ? last_fresh_segment_ : last_answering_segment_,
                      segment, has_contradiction_alarm_)) {
    contradicted_segment_.reset();
  }
}

bool ContradictionFinder::check_time_step(const Segment& previous, const Segment& segment,
                                          bool has_alarm) {
  if (previous.span_ticks == 0 || segment.start_counter <= previous.start_counter) {
    return false;
  }
  const auto elapsed_ticks = static_cast<double>(segment.start_counter - previous.start_counter);
  return check_interval({previous, elapsed_ticks * get_ns_per_tick(previous)}, segment, has_alarm);
}

/// A frozen machine explains a step forward. Only the servers explain a step backward, and nothing
/// shows since when they were ahead, unless it undoes the previous step.
bool ContradictionFinder::check_interval(const SegmentInterval& interval, const Segment& segment,
                                         bool has_alarm) {
  const Segment& previous = interval.first_segment;
  const double elapsed_ns = interval.elapsed_ns;
  const double elapsed_ticks = elapsed_ns > 0 ? elapsed_ns / get_ns_per_tick(previous) : 0;
  // The alarm shows that no change of rate within the oscillator's envelope is the explanation.
  const double rate_change =
      has_alarm ? 0 : previous.rate_bound_ppb_per_tick * elapsed_ticks * 1e-9 / 2;
  const double rate_error = previous.rate_bound_ppb * 1e-9;
  const double max_drift_ns = elapsed_ns * std::max(kMaxOscillatorError, rate_error);
  const double drift_ns = std::min(max_drift_ns, kMaxOscillatorError * kMaxOscillatorFaultNs +
                                                     elapsed_ns * (rate_error + rate_change));
  TimeStep step{
      .size_ns = subtract_times(segment.target_time_ns, previous.target_time_ns) - elapsed_ns,
      .uncertainty_ns =
          get_width_ns(previous) + get_width_ns(segment) + drift_ns + interval.uncertainty_ns};
  if (!(std::abs(step.size_ns) > step.uncertainty_ns) ||
      (interval.is_lower_limit && step.size_ns > 0)) [[likely]] {
    return false;
  }
  step.next_time = add_to_time(segment.target_time_ns, 0);
  if (std::abs(std::abs(step.size_ns) - 1e9) <= step.uncertainty_ns - drift_ns + max_drift_ns &&
      may_hold_leap_second({add_to_time(previous.target_time_ns, 0), step.next_time})) {
    return false;
  }
  mark_contradiction(FailureCause::kFaultModel);
  if (!steps_.empty() && std::abs(steps_.back().size_ns + step.size_ns) <=
                             steps_.back().uncertainty_ns + step.uncertainty_ns) {
    periods_by_cause_[FailureCause::kServerStep].add_period(
        {steps_.back().next_time, last_span_end_});
    steps_.pop_back();
    step_times_.insert(step.next_time);
    return true;
  }
  push_step(step, last_span_end_);
  return true;
}

bool ContradictionFinder::check_step_across_counter_change(const Segment& segment) {
  const std::optional<SegmentInterval> interval = counter_change_tracker_.take_interval(segment);
  if (!interval || !last_answer_period_) {
    return false;
  }
  // Without a calibration, the new counter's answers can start below the last of the old one.
  last_span_end_ = std::max(last_span_end_, last_answer_period_->end);
  if (!check_interval(*interval, segment, false)) {
    return false;
  }
  periods_by_cause_[FailureCause::kFaultModel].add_period(last_run_unconfirmed_period_);
  return true;
}

/// The downtime is unknown, so a step shows only if the boot began before the last one ended.
void ContradictionFinder::check_step_across_reboot(const Segment& segment) {
  constexpr double kMaxRateError = 1e-3;
  const CounterTicks boot_counter = *std::exchange(boot_counter_, std::nullopt);
  const double elapsed_ns =
      static_cast<double>(segment.start_counter - std::min(boot_counter, segment.start_counter)) *
      get_ns_per_tick(segment);
  UnixTime latest_boot_time =
      add_to_time(segment.target_time_ns, 2 * kMaxBoundNs - elapsed_ns * (1 - kMaxRateError));
  if (may_hold_leap_second({latest_boot_time, add_to_time(segment.target_time_ns, 0)})) {
    latest_boot_time += std::chrono::seconds{1};
  }
  // A restored backup can put earlier boots after the first files of a later one.
  if (last_answer_period_ && latest_boot_time < last_answer_period_->begin &&
      (was_behind_served_time_ || latest_boot_time >= first_answer_time_)) {
    // No later step undoes one of unknown size.
    push_step({.next_time = last_answer_period_->end}, last_answer_period_->end);
  }
}

UnixTime ContradictionFinder::find_unknown_step_doubt_end() const {
  UnixTime doubt_end = kMinTime;
  for (auto step = std::ranges::find_if(steps_, is_unknown_step); step != steps_.end(); ++step) {
    doubt_end = step->is_forward() ? step->doubt_end : doubt_end;
  }
  return doubt_end;
}

Period ContradictionFinder::get_stepped_period() const {
  return {kMinTime, steps_.empty() ? kMinTime : steps_.back().doubt_end};
}

}  // namespace curlew
