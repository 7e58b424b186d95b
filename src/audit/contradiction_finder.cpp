#include "audit/contradiction_finder.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "client/segment_builder.h"
#include "history/bound_refiner.h"

namespace curlew {
namespace {

/// How long an error may exceed the bound while a fresh quorum still agrees with it. See
/// journal/fleet-audit.md.
constexpr Duration kDetectionDelay = std::chrono::seconds{30};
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

ContradictionFinder::ContradictionFinder(std::vector<LegacyCheckpoint> checkpoints,
                                         ExternalEvidence external_evidence)
    : checkpoints_(std::move(checkpoints)), external_evidence_(std::move(external_evidence)) {
  for (const LegacyCheckpoint& checkpoint : checkpoints_) {
    for (const RecordedUse& use : checkpoint.declaration_uses) {
      declaration_tracker_.restore_use(use);
    }
  }
}

void ContradictionFinder::restore_trackers(const HistoryBlock& block, BlockTransition transition) {
  if (transition != BlockTransition::kFirstBlock) {
    return;
  }
  for (const LegacyCheckpoint& checkpoint : checkpoints_) {
    if (checkpoint.holdover_begin && checkpoint.run_key == run_key_) {
      holdover_tracker_.restore_holdover_begin(*checkpoint.holdover_begin);
    }
  }
  if (std::ranges::count(checkpoints_, run_key_, &LegacyCheckpoint::run_key) == 0 &&
      (block.spans.empty() || !block.spans.front().is_start_of_page())) {
    declaration_tracker_.mark_lost_blocks();
  }
}

void ContradictionFinder::finish_history() {
  close_open_steps();
  for (const LegacyCheckpoint& checkpoint : checkpoints_) {
    for (const auto& [cause, period] : checkpoint.contradicted_periods) {
      cause == FailureCause::kFalseDeclarations ? add_period_and_holdover(period, cause)
                                                : periods_by_cause_[cause].add_period(period);
    }
    for (const DeclarationDisproof& disproof : checkpoint.disproofs) {
      mark_false_declarations(declaration_tracker_.apply_disproof(disproof));
    }
  }
  // A backup that an earlier release restored can follow the disproof of its declarations.
  for (const DeclarationDisproof& disproof : declaration_tracker_.get_disproofs()) {
    mark_false_declarations(declaration_tracker_.apply_disproof(disproof));
  }
  for (const DeclarationDisproof& disproof : external_evidence_.disproofs) {
    mark_false_declarations(declaration_tracker_.apply_external_disproof(disproof));
  }
  external_evidence_.stepped_periods.visit_periods(
      [this](const Period& period) { add_period_and_holdover(period, FailureCause::kServerStep); });
  for (const auto& entry : external_evidence_.relayed_periods) {
    entry.second.visit_periods(
        [&](const Period& period) { add_period_and_holdover(period, entry.first); });
  }
  mark_false_declarations(std::exchange(false_declaration_periods_, {}));
}

HostEvidence ContradictionFinder::make_evidence() const {
  HostEvidence evidence{closed_steps_, tenure_tracker_.get_tenures(),
                        declaration_tracker_.get_disproofs(), declaration_tracker_.get_uses()};
  std::erase_if(evidence.uses, std::mem_fn(&RecordedUse::is_disproved));
  evidence.relay_tags = relay_tracker_.get_own_tags();
  evidence.contradicted_periods =
      evidence.relay_tags.empty() ? PeriodsByCause{} : periods_by_cause_;
  evidence.source_uses = relay_tracker_.get_uses();
  return evidence;
}

void ContradictionFinder::push_step(OpenStep open_step, UnixTime previous_end) {
  open_step.step.doubted_period = {kAllTime.begin, previous_end};
  open_steps_.push_back(std::move(open_step));
  // The deleted step may be the one that this step undoes.
  if (std::ranges::any_of(checkpoints_, &LegacyCheckpoint::has_open_step)) {
    close_open_steps();
  }
}

void ContradictionFinder::close_open_steps() {
  for (OpenStep& open_step : std::exchange(open_steps_, {})) {
    ServerStep& step = closed_steps_.emplace_back(std::move(open_step.step));
    periods_by_cause_[FailureCause::kServerStep].add_period(step.doubted_period);
    // Another host may have followed the servers until just before this one noticed.
    step.doubted_period = step.doubted_period.extend_over(step.interval);
  }
}

void ContradictionFinder::update_run(const HistoryBlock& block, BlockTransition transition) {
  if (const CounterIdentity& identity = block.counter_identity;
      !is_same_text(identity.machine_id, machine_id_)) {
    if (identity.boot_id != run_key_.boot_id) {
      close_open_steps();
    }
    machine_id_ = identity.machine_id;
  }
  // The blocks that complete the comparison have expired.
  if (transition == BlockTransition::kOmission && !has_contradiction_alarm_) {
    contradicted_segment_.reset();
  }
  tenure_tracker_.start_block(block);
  counter_change_tracker_.start_block(block, last_answering_segment_);
  if (transition >= BlockTransition::kCounterRestart) {
    run_key_ = block.get_run_key();
    discontinuity_counter_.reset();
    if (last_answering_segment_.span_ticks != 0) {
      last_run_unconfirmed_period_ = get_unconfirmed_period();
    }
    last_answering_segment_ = last_fresh_segment_ = {};
    boot_counter_ =
        !block.spans.empty() ? std::optional{block.spans.front().begin_counter} : std::nullopt;
    was_behind_served_time_ = false;
    contradicted_segment_.reset();
    last_fresh_time_.reset();

    max_fresh_ticks_ = 0;
  }
}

void ContradictionFinder::add_block(const HistoryBlock& block, const Segment& later_estimate) {
  const BlockTransition transition = dater_.start_block(block, later_estimate);
  if (transition == BlockTransition::kRepetition) {
    return;
  }
  update_run(block, transition);
  holdover_tracker_.start_block(block, transition);
  restore_trackers(block, transition);
  const Period block_period = dater_.visit_records(
      block, [this](const ServedSpan& span) { add_span(span); },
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
          discontinuity_counter_ = record.counter;
        }
      });
  // A run without an estimate gave no answer, and the system clock must not extend a use.
  const Period period = dater_.has_estimate() || !last_answer_period_
                            ? holdover_tracker_.include_recovered_answers(block_period)
                            : Period{last_answer_period_->end, last_answer_period_->end};
  tenure_tracker_.add_period(period);
  relay_tracker_.add_block(block, period);
  std::ranges::copy(declaration_tracker_.add_block(block, transition, period),
                    std::back_inserter(false_declaration_periods_));
  for (const Period& holdover : holdover_tracker_.get_block_holdovers()) {
    holdovers_.add_period(holdover);
  }
}

void ContradictionFinder::add_period_and_holdover(const Period& period, FailureCause cause) {
  const std::optional<Period> holdover = holdovers_.find_next_period(period.end);
  periods_by_cause_[cause].add_period(
      {period.begin, holdover && holdover->begin <= period.end ? holdover->end : period.end});
}

void ContradictionFinder::mark_false_declarations(const std::vector<Period>& periods) {
  for (const Period& period : periods) {
    add_period_and_holdover(period, FailureCause::kFalseDeclarations);
  }
}

void ContradictionFinder::add_periods(const ContradictionFinder& other) {
  other.visit_periods([this](const Period& period, FailureCause cause) {
    periods_by_cause_[cause].add_period(period);
  });
}

bool ContradictionFinder::is_contradicted(UnixTime served_time) const {
  return std::ranges::any_of(periods_by_cause_, [served_time](const auto& entry) {
    return entry.second.contains(served_time);
  });
}

void ContradictionFinder::visit_periods(
    const std::function<void(const Period&, FailureCause)>& handle_period) const {
  for (const auto& entry : periods_by_cause_) {
    entry.second.visit_periods([&](const Period& period) { handle_period(period, entry.first); });
  }
}

PeriodSet ContradictionFinder::list_unrefined_periods() const {
  constexpr Duration kMargin = kRefinementHorizon + std::chrono::seconds{1};
  PeriodSet periods;
  visit_periods([&](const Period& period, FailureCause /*cause*/) {
    const Period part = period.intersect_with(kAllTime);
    periods.add_period({part.begin - kMargin, part.end + kMargin});
  });
  return periods;
}

[[gnu::always_inline]] inline void ContradictionFinder::add_span(const ServedSpan& span) {
  const UnixTime end_time = dater_.estimate_time(span.end_counter);
  if (const Segment& segment = span.segment; segment.span_ticks != 0) {
    holdover_tracker_.add_span(span, dater_);
    // A daemon that restarted without a calibration, or reacquired at once, raised no alarm here.
    if (are_answers_disjoint(last_answering_segment_, segment, span.begin_counter)) {
      mark_contradiction(FailureCause::kFaultModel);
    }
    check_time_steps(segment);
    if (last_answering_segment_.span_ticks == 0 && check_step_across_counter_change(segment)) {
      boot_counter_.reset();
    }
    if (boot_counter_) [[unlikely]] {
      check_step_across_reboot(segment);
    }
    if (segment.fresh_ticks != 0) {
      static constexpr Segment kNoSegment;
      tenure_tracker_.add_fresh_segment(last_fresh_time_ ? last_fresh_segment_ : kNoSegment,
                                        segment);
    }
    tenure_tracker_.mark_answer();
    last_answering_segment_ = segment;
    has_contradiction_alarm_ = false;
    last_answer_period_ = {dater_.estimate_time(segment.start_counter), end_time};
    first_answer_time_ = first_answer_time_.value_or(last_answer_period_->begin);
    if (segment.fresh_ticks != 0 || !last_fresh_time_) {
      last_fresh_segment_ = segment;
      last_fresh_time_ = last_answer_period_->begin;
      max_fresh_ticks_ = std::max(max_fresh_ticks_, segment.fresh_ticks);
    }
  }
  last_span_end_ = end_time;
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
  const Period period = get_unconfirmed_period();
  periods_by_cause_[cause].add_period(period);
  tenure_tracker_.end_stable_period(period.begin);
  last_fresh_time_.reset();
}

/// The wide bounds of a holdover, or of the first answers after a contradiction, can each overlap
/// both sides of a step.
[[gnu::always_inline]] inline void ContradictionFinder::check_time_steps(const Segment& segment) {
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

[[gnu::always_inline]] inline bool ContradictionFinder::check_time_step(const Segment& previous,
                                                                        const Segment& segment,
                                                                        bool has_alarm) {
  if (previous.span_ticks == 0 || segment.start_counter <= previous.start_counter) {
    return false;
  }
  const double elapsed_ns = get_elapsed_ns(previous, segment);
  return !is_change_within_bounds(previous, segment, elapsed_ns) &&
         check_interval({previous, elapsed_ns}, segment, has_alarm);
}

/// Nothing shows since when the servers were wrong before a step, unless it undoes the previous
/// one. A freeze of the machine looks like a step forward, and counts as one without other
/// evidence.
bool ContradictionFinder::check_interval(const SegmentInterval& interval, const Segment& segment,
                                         bool has_alarm) {
  const Segment& previous = interval.first_segment;
  TimeChange change = measure_time_change(previous, segment, interval.elapsed_ns, has_alarm);
  change.uncertainty_ns += interval.uncertainty_ns;
  if (!change.is_step() || (interval.is_lower_limit && change.size_ns > 0)) [[likely]] {
    return false;
  }
  const UnixTime previous_time = add_to_time(previous.target_time_ns, 0);
  const UnixTime next_time = add_to_time(segment.target_time_ns, 0);
  if (std::abs(std::abs(change.size_ns) - 1e9) <=
          change.uncertainty_ns + interval.elapsed_ns * kMaxOscillatorError &&
      may_hold_leap_second({previous_time, next_time})) {
    return false;
  }
  mark_contradiction(FailureCause::kFaultModel);
  ServerStep step{
      .size_ns = change.size_ns,
      .interval = {std::min(previous_time, next_time), std::max(previous_time, next_time)},
      .servers = tenure_tracker_.find_kept_servers()};
  if (change.size_ns > 0 && (discontinuity_counter_ >= previous.start_counter ||
                             external_evidence_.freeze_times.contains(step.interval.end))) {
    return true;
  }
  if (open_steps_.empty() || open_steps_.back().uncertainty_ns < 0 ||
      std::abs(open_steps_.back().step.size_ns + change.size_ns) >
          open_steps_.back().uncertainty_ns + change.uncertainty_ns) {
    push_step({std::move(step), change.uncertainty_ns, next_time}, last_span_end_);
    return true;
  }
  OpenStep& undone = open_steps_.back();
  periods_by_cause_[FailureCause::kServerStep].add_period({undone.next_time, last_span_end_});
  step.doubted_period = {undone.step.interval.begin - kDetectionDelay, step.interval.end};
  undone.step.doubted_period = {};
  closed_steps_.push_back(std::move(undone.step));
  closed_steps_.push_back(std::move(step));
  open_steps_.pop_back();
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
    const UnixTime previous_end = last_answer_period_->end;
    ServerStep step{.size_ns = -to_nanoseconds(last_answer_period_->begin - latest_boot_time),
                    .interval = {latest_boot_time,
                                 std::max(previous_end, add_to_time(segment.target_time_ns, 0))},
                    .servers = tenure_tracker_.find_kept_servers()};
    push_step({.step = std::move(step), .uncertainty_ns = -1}, previous_end);
  }
}

}  // namespace curlew
