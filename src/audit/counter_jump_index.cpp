#include "audit/counter_jump_index.h"

#include <algorithm>
#include <utility>

namespace curlew {

void CounterJumpIndex::add_block(const HistoryBlock& block) {
  if (source_name_ != block.counter_identity.source_name) {
    source_name_ = block.counter_identity.source_name;
    last_sample_.reset();
    last_pair_.reset();
    alarm_counters_.clear();
  }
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
    check_last_pair(ticks_per_second);
  }
  if (!block.clock_samples.empty()) {
    alarm_counters_.erase(alarm_counters_.begin(), alarm_counters_.begin() + earlier_alarm_count);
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
  // The jump may have come just after the first sample, or just before the last.
  return std::ranges::any_of(jumps_,
                             [value = static_cast<double>(counter)](const SamplePair& jump) {
                               return jump.last_counter - jump.max_advance <= value &&
                                      value <= jump.first_counter + jump.max_advance;
                             });
}

}  // namespace curlew
