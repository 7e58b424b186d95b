#include "audit/holdover_tracker.h"

#include <utility>

namespace curlew {

void HoldoverTracker::start_block(const HistoryBlock& block, BlockTransition transition) {
  if (transition >= BlockTransition::kCounterRestart) {
    *this = {};
  }
  holdovers_.erase(holdovers_.begin(), holdovers_.end() - (is_holdover_open_ ? 1 : 0));
  if (!restart_counter_) {
    recovery_begin_.reset();
  }
  // After missing blocks, only a restarted daemon has answers from before its first status.
  if (transition != BlockTransition::kContinuation &&
      (transition != BlockTransition::kOmission || block.statuses.empty() ||
       block.statuses.front().counter > block.get_begin_counter())) {
    restart_counter_ = kUnknownCounter;
  }
  if (restart_counter_ == kUnknownCounter && !block.servers.empty()) {
    restart_counter_ = block.statuses.empty() ? 0 : block.statuses.front().counter;
  }
}

void HoldoverTracker::add_span(const ServedSpan& span, const SpanDater& dater) {
  const Segment& segment = span.segment;
  const CounterTicks answered_ticks =
      std::min(span.end_counter - segment.start_counter, segment.span_ticks);
  if (answered_ticks <= span.begin_counter - segment.start_counter) {
    return;
  }
  max_fresh_ticks_ = std::max(max_fresh_ticks_, segment.fresh_ticks);
  const bool is_carried = (segment.flags & kRouteCompensatedFlag) != 0;
  if (!is_carried && segment.fresh_ticks != 0 && span.begin_counter == segment.start_counter &&
      segment.start_counter >= restart_counter_.value_or(0)) {
    quorum_time_ =
        dater.estimate_time(segment.start_counter + segment.fresh_ticks - max_fresh_ticks_);
    restart_counter_.reset();
    is_holdover_open_ = false;
  }
  if (!is_carried && !restart_counter_ && answered_ticks <= segment.fresh_ticks) [[likely]] {
    return;
  }
  const Period period{dater.estimate_time(span.begin_counter),
                      dater.estimate_time(segment.start_counter + answered_ticks)};
  if (restart_counter_ && !recovery_begin_) {
    recovery_begin_ = period.begin;
  }
  if (!std::exchange(is_holdover_open_, true)) {
    holdovers_.push_back({quorum_time_.value_or(period.begin), period.end});
  }
  holdovers_.back() = holdovers_.back().extend_over(period);
}

}  // namespace curlew
