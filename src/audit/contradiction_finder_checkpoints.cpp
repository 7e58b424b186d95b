// The members of ContradictionFinder that make checkpoints and continue after missing files.

#include <algorithm>
#include <utility>

#include "audit/contradiction_finder.h"

namespace curlew {
namespace {

/// Returns whether the page of `block` may have answered between `end_counter` and `block`.
bool may_follow_lost_answers(const HistoryBlock& block, CounterTicks end_counter) {
  return block.spans.empty() ? block.end_counter > end_counter
                             : block.spans.front().begin_counter > end_counter &&
                                   !block.spans.front().is_start_of_page();
}

}  // namespace

void ContradictionFinder::restore_checkpoints(const HistoryCheckpoints& checkpoints) {
  discontinuities_ = checkpoints.discontinuities;
  restore_contradictions(checkpoints.initial_checkpoint);
  restore_run(checkpoints.initial_checkpoint);
  for (const TimeStep& step : checkpoints.initial_checkpoint.steps) {
    push_step(step, kMinTime);  // The answers before it are deleted.
  }
}

void ContradictionFinder::restore_run(const StepCheckpoint& checkpoint) {
  if (checkpoint.end_counter == 0) {
    return;
  }
  follows_checkpoint_ = true;
  restored_holdover_begin_ = checkpoint.holdover_begin;
  run_key_ = checkpoint.run_key;
  end_counter_ = checkpoint.end_counter;
  last_answering_segment_ = compared_segment_ = checkpoint.last_answering_segment;
  contradicted_segment_ = checkpoint.contradicted_segment;
  last_fresh_segment_ = checkpoint.last_fresh_segment;
  has_contradiction_alarm_ = checkpoint.has_contradiction_alarm;
  last_fresh_time_.reset();
  if (last_fresh_segment_.span_ticks != 0 && !has_contradiction_alarm_) {
    last_fresh_time_ = add_to_time(last_fresh_segment_.target_time_ns, 0);
    max_fresh_ticks_ = std::max(max_fresh_ticks_, last_fresh_segment_.fresh_ticks);
    last_span_end_ = add_to_time(
        last_answering_segment_.target_time_ns,
        static_cast<double>(end_counter_ -
                            std::min(end_counter_, last_answering_segment_.start_counter)) *
            get_ns_per_tick(last_answering_segment_));
  }
  // Version 1 lacks the remaining members, and restored files may have supplied them.
  if (checkpoint.machine_id.empty() && !checkpoint.last_answer_period) {
    return;
  }
  boot_counter_ = checkpoint.boot_counter;
  counter_change_tracker_.restore_state(run_key_, end_counter_, checkpoint.counter_change_state);
  last_answer_period_ = checkpoint.last_answer_period;
  machine_id_ = checkpoint.machine_id;
}

void ContradictionFinder::restore_contradictions(const StepCheckpoint& checkpoint) {
  for (std::size_t index = 0; index < kCheckpointCauses.size(); ++index) {
    for (const Period& period : checkpoint.contradicted_periods[index]) {
      periods_by_cause_[kCheckpointCauses[index]].add_period(period);
    }
  }
  std::vector<Period> overlaps;
  if (checkpoint.overflow_doubt_end) {
    overflow_doubt_end_ = std::max(overflow_doubt_end_, checkpoint.overflow_doubt_end);
    overlaps.push_back({kMinTime, *checkpoint.overflow_doubt_end});
  }
  declaration_tracker_.restore_uses(checkpoint.declaration_uses);
  for (const DeclarationDisproof& disproof : checkpoint.disproofs) {
    declaration_tracker_.apply_disproof(disproof, overlaps);
  }
  mark_false_declarations(overlaps);
}

StepCheckpoint ContradictionFinder::make_checkpoint() const {
  decltype(StepCheckpoint::contradicted_periods) periods;
  for (std::size_t index = 0; index < kCheckpointCauses.size(); ++index) {
    if (const auto entry = periods_by_cause_.find(kCheckpointCauses[index]);
        entry != periods_by_cause_.end()) {
      entry->second.visit_periods([&](const Period& period) { periods[index].push_back(period); });
    }
  }
  const std::optional<UnixTime> holdover_begin =
      follows_checkpoint_ ? restored_holdover_begin_ : holdover_tracker_.get_holdover_begin();
  const UnixTime last_answer_end = last_answer_period_ ? last_answer_period_->end : kMinTime;
  return {run_key_,
          end_counter_,
          steps_,
          last_answering_segment_,
          contradicted_segment_,
          last_fresh_segment_,
          has_contradiction_alarm_,
          boot_counter_,
          counter_change_tracker_.get_state(),
          last_answer_period_,
          machine_id_,
          std::move(periods),
          declaration_tracker_.get_disproofs(),
          declaration_tracker_.list_uses_since(holdover_begin.value_or(last_answer_end)),
          holdover_begin,
          overflow_doubt_end_};
}

bool ContradictionFinder::has_all_steps(const StepCheckpoint& checkpoint) const {
  return !has_unknown_steps(steps_) &&
         std::ranges::all_of(checkpoint.steps, [this](const TimeStep& step) {
           return is_unknown_step(step) || step_times_.contains(step.next_time);
         });
}

void ContradictionFinder::check_missing_blocks(const StepCheckpoint& checkpoint) {
  Segment segment = checkpoint.last_fresh_segment;
  for (const TimeStep& step : checkpoint.steps) {
    if (!step.is_forward() || step.next_time < last_span_end_ ||
        step_times_.contains(step.next_time)) {
      continue;
    }
    segment.target_time_ns =
        add_to_time(segment.target_time_ns, -step.size_ns).time_since_epoch().count();
    segment.latest_ns = add_to_time(segment.latest_ns, std::max(0.0, step.uncertainty_ns))
                            .time_since_epoch()
                            .count();
    // Before version 3, a checkpoint lacks the period that the step contradicts.
    if (const auto period =
            periods_by_cause_[FailureCause::kFaultModel].find_next_period(last_span_end_);
        !period || period->begin > step.next_time) {
      mark_contradiction(FailureCause::kFaultModel);
    }
  }
  if (checkpoint.run_key == run_key_ && segment.span_ticks != 0) {
    check_time_steps(segment);
  }
}

/// Restored files can add doubt to the answers after a checkpoint, and remove only that of its
/// unknown steps, if none of them is missing.
void ContradictionFinder::skip_missing_blocks(const std::optional<StepCheckpoint>& checkpoint) {
  if (!checkpoint) {
    push_step(kUnknownSteps, kMinTime);
    return;
  }
  restore_contradictions(*checkpoint);
  const bool lacks_blocks =
      checkpoint->run_key != run_key_ || checkpoint->end_counter > end_counter_;
  if (lacks_blocks) {
    check_missing_blocks(*checkpoint);
  } else if (has_unknown_steps(checkpoint->steps) && has_all_steps(*checkpoint)) {
    return;
  }
  std::erase_if(steps_, [&checkpoint](const TimeStep& step) {
    return is_unknown_step(step) ||
           std::ranges::count(checkpoint->steps, step.next_time, &TimeStep::next_time) != 0;
  });
  // The missing blocks may have undone the steps that the checkpoint lacks.
  if (lacks_blocks && !steps_.empty()) {
    periods_by_cause_[FailureCause::kServerStep].add_period({kMinTime, last_span_end_});
  }
  close_forward_steps();
  for (const TimeStep& step : checkpoint->steps) {
    push_step(step, add_to_time(step.next_time.time_since_epoch().count(), -step.size_ns));
  }
  restore_run(*checkpoint);
}

void ContradictionFinder::apply_discontinuities(const HistoryBlock& block) {
  for (auto entry = discontinuities_.begin(); entry != discontinuities_.end();) {
    if (block.end_counter >= entry->end_counter && block.get_run_key() == entry->run_key) {
      skip_missing_blocks(entry->checkpoint);
      entry = discontinuities_.erase(entry);
    } else {
      ++entry;
    }
  }
}

void ContradictionFinder::restore_trackers(const HistoryBlock& block, BlockTransition transition) {
  if (const auto holdover_begin = std::exchange(restored_holdover_begin_, std::nullopt)) {
    holdover_tracker_.restore_holdover_begin(*holdover_begin);
  }
  if (transition == BlockTransition::kFirstBlock && has_unknown_steps(steps_) &&
      may_follow_lost_answers(block, end_counter_)) {
    declaration_tracker_.mark_lost_blocks();
  }
}

}  // namespace curlew
