#include "audit/contradiction_finder.h"

#include <algorithm>
#include <utility>

#include "client/segment_builder.h"
#include "common/duration_text.h"
#include "history/bound_refiner.h"
#include "history/wide_proof.h"
#include "host/jump_guard.h"

namespace curlew {
namespace {

/// Returns the duration between `prefix` and `suffix`, if `alarm` has such a message. No release
/// records the size of a refused jump elsewhere.
std::optional<Duration> parse_refused_jump(const Alarm& alarm, std::string_view prefix,
                                           std::string_view suffix = "") {
  std::string_view text = alarm.message;
  if (!text.starts_with(prefix) || !text.substr(prefix.size()).ends_with(suffix)) {
    return std::nullopt;
  }
  text = text.substr(prefix.size(), text.size() - prefix.size() - suffix.size());
  const Result<Duration> jump = parse_duration(text);
  return jump ? std::optional{*jump} : std::nullopt;
}

}  // namespace

ContradictionFinder::ContradictionFinder(std::vector<LegacyCheckpoint> checkpoints,
                                         ExternalEvidence external_evidence,
                                         std::vector<QuietPeriod> quiet_periods)
    : checkpoints_(std::move(checkpoints)),
      external_evidence_(std::move(external_evidence)),
      tenure_tracker_(std::move(quiet_periods)) {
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
  end_unanswered_steps();
  mark_stepped_periods();
  for (const LegacyCheckpoint& checkpoint : checkpoints_) {
    for (const auto& [cause, period] : checkpoint.contradicted_periods) {
      cause == FailureCause::kFalseDeclarations ? add_period_and_holdover(period, cause)
                                                : periods_by_cause_[cause].add_period(period);
    }
    for (const DeclarationDisproof& disproof : checkpoint.disproofs) {
      mark_false_declarations(declaration_tracker_.apply_disproof(disproof));
    }
  }
  // A disproof also applies to the uses that follow it.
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
  HostEvidence evidence{steps_.get_steps(), tenure_tracker_.get_tenures(),
                        declaration_tracker_.get_disproofs(), declaration_tracker_.get_uses()};
  for (ServerStep& step : evidence.steps) {
    tenure_tracker_.move_abandoned_votes(step);
  }
  std::erase_if(evidence.uses, std::mem_fn(&RecordedUse::is_disproved));
  evidence.relay_tags = relay_tracker_.get_own_tags();
  evidence.contradicted_periods =
      evidence.relay_tags.empty() ? PeriodsByCause{} : periods_by_cause_;
  evidence.source_uses = relay_tracker_.get_uses();
  return evidence;
}

void ContradictionFinder::update_run(const HistoryBlock& block, BlockTransition transition) {
  // The blocks that complete the comparison have expired.
  if (transition == BlockTransition::kOmission && !has_contradiction_alarm_) {
    contradicted_segment_.reset();
  }
  tenure_tracker_.start_block(block);
  counter_change_tracker_.start_block(block, last_answering_segment_);
  if (transition >= BlockTransition::kCounterRestart) {
    end_unanswered_steps();
    if (!counter_change_tracker_.has_interval()) {
      steps_.end_pairing();
    }
    run_key_ = block.get_run_key();
    discontinuity_counter_.reset();
    if (last_answering_segment_.span_ticks != 0) {
      last_run_unconfirmed_period_ = get_unconfirmed_period();
    }
    last_answering_segment_ = last_fresh_segment_ = last_limited_segment_ = {};
    reference_proof_.reset();
    refusal_counter_.reset();
    anchor_counter_.reset();
    withheld_time_.reset();
    previous_boot_end_ = last_span_end_;
    boot_counter_ =
        !block.spans.empty() ? std::optional{block.spans.front().begin_counter} : std::nullopt;
    was_behind_served_time_ = false;
    contradicted_segment_.reset();
    last_fresh_time_.reset();
    max_fresh_ticks_ = 0;
  }
  if (transition >= BlockTransition::kReboot) {
    max_system_time_ = {};
  }
  if (boot_counter_) {
    max_system_time_ = std::max(max_system_time_, block.system_time);
    for (const ClockSample& sample : block.clock_samples) {
      max_system_time_ = std::max(max_system_time_, UnixTime{Duration{sample.system_time_ns}});
    }
  }
}

void ContradictionFinder::add_block(const HistoryBlock& block, const Segment& later_estimate) {
  const BlockTransition transition = dater_.start_block(block, later_estimate);
  if (transition == BlockTransition::kRepetition) {
    return;
  }
  if (transition != BlockTransition::kContinuation) {
    add_interruption();
  }
  is_last_block_continued_ = block.is_continued;
  update_run(block, transition);
  holdover_tracker_.start_block(block, transition);
  restore_trackers(block, transition);
  const Period block_period = dater_.visit_records(
      block, [this](const ServedSpan& span) { add_span(span); },
      [&](const AlarmRecord& record) { add_alarm(record); });
  // A run without an estimate gave no answer, and the system clock must not extend a use.
  const Period period = dater_.has_estimate() || !last_answer_period_
                            ? holdover_tracker_.include_recovered_answers(block_period)
                            : Period{last_answer_period_->end, last_answer_period_->end};
  tenure_tracker_.finish_block(block, transition, period, dater_);
  relay_tracker_.add_block(block, period);
  const std::vector<Period> false_periods =
      declaration_tracker_.add_block(block, transition, period);
  std::ranges::copy(false_periods, std::back_inserter(false_declaration_periods_));
  // A running daemon may have recorded a contradiction with that disproof.
  if (!false_periods.empty() && declaration_tracker_.has_inferred_disproof()) {
    periods_by_cause_[FailureCause::kFaultModel].add_period(interrupted_period_);
  }
  for (const Period& holdover : holdover_tracker_.get_block_holdovers()) {
    holdovers_.add_period(holdover);
  }
}

void ContradictionFinder::add_interruption() {
  if (const Period period = get_unconfirmed_period(); !period.is_empty()) {
    interrupted_period_ = period;
  }
  if (is_last_block_continued_) {
    unrefined_periods_.add_period({last_span_end_ - kRefinementHorizon, last_span_end_});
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

void ContradictionFinder::add_damaged_period(const Period& period) {
  periods_by_cause_[FailureCause::kMissingRecords].add_period(period);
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
  PeriodSet periods = unrefined_periods_;
  visit_periods([&](const Period& period, FailureCause /*cause*/) {
    const Period part = period.intersect_with(kAllTime);
    periods.add_period({part.begin - kMargin, part.end + kMargin});
  });
  return periods;
}

void ContradictionFinder::add_alarm(const AlarmRecord& record) {
  const Alarm& alarm = record.alarm;
  was_behind_served_time_ |= alarm.kind == AlarmKind::kBehindServedTime;
  if (!alarm.is_active) {
    return;
  }
  if (alarm.kind == AlarmKind::kContradiction) {
    mark_contradiction(FailureCause::kFaultModel);
    has_contradiction_alarm_ = true;
    contradicted_segment_ = contradicted_segment_.value_or(last_fresh_segment_);
  } else if (alarm.kind == AlarmKind::kCounterDiscontinuity) {
    mark_contradiction(FailureCause::kCounterDiscontinuity);
    discontinuity_counter_ = record.counter;
  } else if (const auto jump = parse_refused_jump(alarm, "refused a forward jump of ")) {
    add_refused_jump(record.counter, *jump);
  } else if (const auto wait =
                 parse_refused_jump(alarm, "the servers are ", " behind the saved ceiling");
             wait && boot_counter_ && unanswered_steps_.get_steps().empty()) {
    // The ceiling is the system time at a daemon's start, or leads the host's time at its last
    // save. If that save followed the last record, the step is larger than this shows.
    const UnixTime latest_ceiling = std::max(previous_boot_end_ + kCeilingLead, max_system_time_);
    const UnixTime latest_time =
        add_to_time(latest_ceiling.time_since_epoch().count(), -to_nanoseconds(*wait));
    check_step_across_reboot(latest_time.time_since_epoch().count(), 0, unanswered_steps_);
  }
}

[[gnu::always_inline]] inline void ContradictionFinder::add_span(const ServedSpan& span) {
  if (span.has_answers()) [[likely]] {
    add_answer(span);
  } else if (has_limits(span.segment)) {
    add_wide_span(span);
  } else if (!withheld_time_) {
    withheld_time_ = dater_.estimate_time(span.begin_counter);
  }
  last_span_end_ = dater_.estimate_time(span.end_counter);
  last_end_counter_ = span.end_counter;
}

[[gnu::always_inline]] inline void ContradictionFinder::add_answer(const ServedSpan& span) {
  const Segment& segment = span.segment;
  holdover_tracker_.add_span(span, dater_);
  // A daemon that restarted without a calibration, or reacquired at once, raised no alarm here.
  if (are_answers_disjoint(last_answering_segment_, segment, span.begin_counter) ||
      (reference_proof_ &&
       are_proofs_disjoint(last_limited_segment_, segment, span.begin_counter))) {
    mark_contradiction(FailureCause::kFaultModel);
  }
  if (reference_proof_) [[unlikely]] {
    check_wide_step(segment);
    reference_proof_.reset();
  }
  const std::size_t step_count = steps_.get_steps().size();
  check_time_steps(segment);
  if (last_answering_segment_.span_ticks == 0) [[unlikely]] {
    check_step_across_runs(segment, steps_);
    counter_change_tracker_.end_interval();
    boot_counter_.reset();
  }
  if (!unanswered_steps_.get_steps().empty()) [[unlikely]] {
    commit_unanswered_steps(steps_.get_steps().size() != step_count);
  }
  if (segment.fresh_ticks != 0) {
    static constexpr Segment kNoSegment;
    tenure_tracker_.add_fresh_segment(last_fresh_time_ ? last_fresh_segment_ : kNoSegment, segment);
  }
  if (Stamp stamp; evaluate_recorded_stamp(segment, segment.start_counter, stamp)) {
    anchor_counter_ = segment.start_counter;
  }
  const bool is_first_answer = has_contradiction_alarm_ || last_fresh_segment_.span_ticks == 0;
  last_answering_segment_ = last_limited_segment_ = segment;
  has_contradiction_alarm_ = false;
  withheld_time_.reset();
  last_answer_period_ = {dater_.estimate_time(segment.start_counter),
                         dater_.estimate_time(span.end_counter)};
  first_answer_time_ = first_answer_time_.value_or(last_answer_period_->begin);
  if (segment.fresh_ticks != 0 || !last_fresh_time_ || is_first_answer) {
    last_fresh_segment_ = segment;
    max_fresh_ticks_ = std::max(max_fresh_ticks_, segment.fresh_ticks);
    mark_quorum(segment);
  }
}

void ContradictionFinder::add_wide_span(const ServedSpan& span) {
  const Segment proof = make_proof(span.segment);
  if (are_proofs_disjoint(last_limited_segment_, span.segment, span.begin_counter)) {
    mark_contradiction(FailureCause::kFaultModel);
  }
  if (last_answering_segment_.span_ticks == 0 && unanswered_steps_.get_steps().empty()) {
    check_step_across_runs(proof, unanswered_steps_);
  }
  check_wide_step(proof);
  last_limited_segment_ = span.segment;
  // A wide interval does not show whether its quorum is fresh, and confirms no narrower one.
  if (!last_fresh_time_) {
    tenure_tracker_.end_stable_period(kAllTime.end);
    mark_quorum(proof);
  }
}

[[gnu::always_inline]] inline void ContradictionFinder::mark_quorum(const Segment& proof) {
  last_fresh_time_ = add_to_time(proof.target_time_ns, 0);
  // The step that ends a series of contradictions is measured from the quorum before it.
  if (!contradicted_segment_ || contradicted_segment_->span_ticks == 0) {
    tenure_tracker_.mark_quorum(*last_fresh_time_);
  }
}

Period ContradictionFinder::get_unconfirmed_period() const {
  if (!last_fresh_time_) {
    return {};
  }
  const double lookback_ns =
      to_nanoseconds(kDetectionDelay) +
      static_cast<double>(max_fresh_ticks_) * get_ns_per_tick(last_limited_segment_);
  return {add_to_time(last_fresh_time_->time_since_epoch().count(), -lookback_ns),
          extrapolate_segment(last_limited_segment_, last_end_counter_)};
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
         check_interval({previous, elapsed_ns}, segment, has_alarm, steps_);
}

}  // namespace curlew
