#include "audit/span_dater.h"

namespace curlew {

/// Before a run's first estimate, uses that estimate, or the system clock if the run has none.
/// The system clock cannot date a run before the records that precede it.
BlockTransition SpanDater::start_block(const HistoryBlock& block, const Segment& later_estimate) {
  const BlockTransition transition = find_transition(block);
  if (transition == BlockTransition::kRepetition) {
    return transition;
  }
  if (transition >= BlockTransition::kCounterRestart) {
    if (has_estimated_reference_) {
      min_end_time_ = estimate_time(covered_counter_);
    }
    run_key_ = block.get_run_key();
    covered_counter_ = 0;
    has_estimated_reference_ = false;
  }
  adopt_reference(later_estimate);
  for (auto span = block.spans.begin(); !has_estimated_reference_ && span != block.spans.end();
       ++span) {
    adopt_reference(span->segment);
  }
  if (!has_estimated_reference_) {
    reference_counter_ = block.end_counter;
    reference_time_ns_ = block.system_time.time_since_epoch().count();
    reference_ns_per_tick_ =
        1e9 / static_cast<double>(block.counter_identity.nominal_ticks_per_second);
    if (min_end_time_) {
      const CounterTicks begin_counter =
          block.spans.empty()
              ? block.end_counter
              : std::clamp(block.spans.front().begin_counter, covered_counter_, block.end_counter);
      min_end_time_ = add_to_time(
          min_end_time_->time_since_epoch().count(),
          static_cast<double>(block.end_counter - begin_counter) * reference_ns_per_tick_);
      reference_time_ns_ = std::max(reference_time_ns_, min_end_time_->time_since_epoch().count());
    }
  }
  return transition;
}

BlockTransition SpanDater::find_transition(const HistoryBlock& block) const {
  if (!run_key_) {
    return BlockTransition::kFirstBlock;
  }
  if (!block.has_run_key(*run_key_)) {
    return block.counter_identity.boot_id != run_key_->boot_id ? BlockTransition::kReboot
                                                               : BlockTransition::kCounterRestart;
  }
  // A block without spans can end with its predecessor, and still have a disproof.
  if (block.end_counter < covered_counter_ ||
      (block.end_counter == covered_counter_ && !block.spans.empty())) {
    return BlockTransition::kRepetition;
  }
  if (block.spans.empty() || block.spans.front().begin_counter == covered_counter_) {
    return BlockTransition::kContinuation;
  }
  return block.follows_restart(covered_counter_) ? BlockTransition::kDaemonRestart
                                                 : BlockTransition::kOmission;
}

}  // namespace curlew
