#include "audit/counter_jump_index.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "history/time_step.h"

namespace curlew {

void CounterJumpIndex::add_block(const HistoryBlock& block) {
  if (source_ranges_.empty() || boot_id_ != block.counter_identity.boot_id ||
      source_name_ != block.counter_identity.source_name) {
    if (boot_id_ != block.counter_identity.boot_id) {
      source_ranges_.clear();
    }
    source_ranges_.push_back({block.get_begin_counter(), block.end_counter});
    boot_id_ = block.counter_identity.boot_id;
    source_name_ = block.counter_identity.source_name;
    last_answer_ = {};
    downtime_.reset();
    last_sample_.reset();
    last_pair_.reset();
    alarm_counters_.clear();
  }
  extend_source_range(block);
  const std::ptrdiff_t earlier_alarm_count = std::ssize(alarm_counters_);
  for (const AlarmRecord& record : block.alarms) {
    if (record.alarm.is_active && record.alarm.kind == AlarmKind::kCounterDiscontinuity) {
      alarm_counters_.push_back(static_cast<double>(record.counter));
    }
  }
  const auto ticks_per_second =
      static_cast<double>(block.counter_identity.nominal_ticks_per_second);
  const auto to_ticks = [ticks_per_second](std::int64_t duration_ns) {
    return to_seconds(Duration{duration_ns}) * ticks_per_second;
  };
  check_last_pair(ticks_per_second);
  for (const ClockSample& sample : block.clock_samples) {
    const std::optional<ClockSample> previous = std::exchange(last_sample_, sample);
    last_pair_.reset();
    // A restored backup can follow newer blocks.
    if (!previous || sample.monotonic_time_ns < previous->monotonic_time_ns) {
      continue;
    }
    const std::int64_t elapsed_ns = sample.monotonic_time_ns - previous->monotonic_time_ns;
    // A restart in another time namespace advances CLOCK_MONOTONIC alone.
    const std::int64_t min_elapsed_ns =
        std::clamp<std::int64_t>(sample.system_time_ns - previous->system_time_ns, 0, elapsed_ns);
    last_pair_ = {.first_counter = static_cast<double>(previous->counter.earliest),
                  .last_counter = static_cast<double>(sample.counter.latest),
                  .min_advance = to_ticks(min_elapsed_ns) * (1 - kMaxShorteningFraction),
                  .max_advance = to_ticks(elapsed_ns) * (1 + kMaxSlewFraction) +
                                 static_cast<double>(previous->counter.get_width()) +
                                 static_cast<double>(sample.counter.get_width())};
    if (Duration{elapsed_ns} > kMaxClockSampleInterval || block.follows_restart(end_counter_)) {
      downtime_ = {downtime_.value_or(*last_pair_).first_counter, last_pair_->last_counter};
    }
    check_last_pair(ticks_per_second);
  }
  check_downtimes(block);
  end_counter_ = block.end_counter;
  if (!block.clock_samples.empty()) {
    alarm_counters_.erase(alarm_counters_.begin(), alarm_counters_.begin() + earlier_alarm_count);
  }
}

void CounterJumpIndex::extend_source_range(const HistoryBlock& block) {
  CounterRange& range = source_ranges_.back();
  range = {std::min(range.earliest, block.get_begin_counter()),
           std::max(range.latest, block.end_counter)};
  // A running daemon goes on after its last record, and the page of a stopped one for a while.
  unrecorded_end_counter_ = std::numeric_limits<CounterTicks>::max();
  if (!block.is_continued) {
    unrecorded_end_counter_ =
        block.end_counter + (block.spans.empty() ? 0 : block.spans.back().segment.span_ticks);
  }
}

void CounterJumpIndex::check_downtimes(const HistoryBlock& block) {
  for (const ServedSpan& span : block.spans) {
    const Segment& segment = span.segment;
    const Segment& previous = last_answer_.segment;
    // A restarted daemon first continues the estimate from before the downtime.
    if (!span.has_answers() || segment.fresh_ticks == 0) {
      continue;
    }
    if (downtime_ && last_answer_.has_answers() && segment.start_counter > previous.start_counter) {
      if (const TimeChange change =
              measure_time_change(previous, segment, get_elapsed_ns(previous, segment));
          change.is_step() && change.size_ns > 0) {
        downtime_->max_advance =
            downtime_->last_counter - downtime_->first_counter +
            (change.size_ns + change.uncertainty_ns) / get_ns_per_tick(previous);
        jumps_.push_back(*downtime_);
      }
    }
    if (downtime_ && static_cast<double>(segment.start_counter) > downtime_->last_counter) {
      downtime_.reset();
    }
    last_answer_ = span;
  }
}

void CounterJumpIndex::check_last_pair(double ticks_per_second) {
  if (!last_pair_) {
    return;
  }
  const SamplePair pair = *last_pair_;
  // An event that the jump interrupted takes its sample before the next event raises the alarm.
  const bool has_alarm = std::ranges::any_of(alarm_counters_, [&](double counter) {
    return pair.first_counter <= counter && counter <= pair.last_counter + ticks_per_second;
  });
  // Without an alarm, a loss counts only if it is 1 ms more than any slew explains.
  if (pair.last_counter - pair.first_counter <
      (has_alarm ? pair.max_advance : pair.min_advance - ticks_per_second / 1000)) {
    jumps_.push_back(pair);
    last_pair_.reset();
  }
}

bool CounterJumpIndex::may_repeat_value(CounterTicks counter) const {
  const auto has_value = [&](const CounterRange& range) {
    return range.earliest <= counter &&
           (counter < range.latest ||
            (&range == &source_ranges_.back() && counter < unrecorded_end_counter_));
  };
  if (source_ranges_.size() > 1 && std::ranges::count_if(source_ranges_, has_value) > 1) {
    return true;
  }
  // The jump may have come just after the first sample, or just before the last.
  return std::ranges::any_of(jumps_,
                             [value = static_cast<double>(counter)](const SamplePair& jump) {
                               return jump.last_counter - jump.max_advance <= value &&
                                      value <= jump.first_counter + jump.max_advance;
                             });
}

}  // namespace curlew
