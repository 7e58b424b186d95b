#include "audit/system_clock_grader.h"

#include <algorithm>

#include "client/segment_builder.h"

namespace curlew {

void SystemClockGrader::add_span(const HistoryBlock& block, const ServedSpan& span) {
  const auto add_covered_sample = [&](CounterTicks counter, std::int64_t system_time_ns) {
    if (counter > span.begin_counter && counter <= span.end_counter) {
      add_sample(span.segment, counter, std::clamp(system_time_ns, -kMaxTimeNs, kMaxTimeNs));
    }
  };
  for (const ClockSample& sample : block.clock_samples) {
    add_covered_sample(sample.counter.get_midpoint(), sample.system_time_ns);
  }
  if (!block.declarations) {
    // A version 1 block has only this reading, which has no bracket.
    add_covered_sample(block.end_counter, block.system_time.time_since_epoch().count());
  }
}

void SystemClockGrader::add_sample(const Segment& segment, CounterTicks counter,
                                   std::int64_t system_time_ns) {
  const UnixTime time = dater_.estimate_time(counter);
  GradedPeriod sample{{time, time}, Grade::kUnsynchronized};
  if (const Reading reading = evaluate_segment(segment, counter); reading.has_time()) {
    const Duration offset{std::clamp(reading.time_ns, -kMaxTimeNs, kMaxTimeNs) - system_time_ns};
    sample.max_bound = std::chrono::abs(offset) + Duration{reading.get_bound_ns()};
    sample.grade = sample.max_bound <= tolerance_ ? Grade::kProved : Grade::kAboveTolerance;
    if (time >= requested_period_.begin && time < requested_period_.end) {
      const OffsetRange range = offset_range_.value_or(OffsetRange{offset, offset});
      offset_range_ = {std::min(range.min, offset), std::max(range.max, offset)};
    }
  }
  const GradedPeriod previous = std::exchange(last_sample_, sample).value_or(sample);
  const Period period{previous.period.end, time};
  if (const Period part = period.intersect_with(requested_period_);
      !part.is_empty() && period.get_duration() <= kMaxClockSampleInterval) {
    timeline_.add_period({part, std::max(previous.grade, sample.grade),
                          std::max(previous.max_bound, sample.max_bound)});
  }
}

SystemClockSummary SystemClockGrader::summarize_period(const Period& period) const {
  SystemClockSummary summary{.offset = offset_range_};
  timeline_.visit_periods(period, [&summary, &period](const GradedPeriod& part) {
    const bool is_before_or_after_samples =
        part.grade == Grade::kGap && part.period.get_duration() <= kMaxClockSampleInterval &&
        (part.period.begin == period.begin) != (part.period.end == period.end);
    if (!is_before_or_after_samples) {
      summary.durations.add_duration(part.grade, part.period.get_duration());
      summary.max_error = std::max(summary.max_error, part.max_bound);
    }
  });
  return summary;
}

}  // namespace curlew
