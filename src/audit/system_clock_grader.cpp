#include "audit/system_clock_grader.h"

#include <algorithm>

#include "client/segment_builder.h"

namespace curlew {

void SystemClockGrader::start_block(const HistoryBlock& block, BlockTransition transition) {
  if (transition >= BlockTransition::kCounterRestart) {
    last_sample_.reset();
  }
  pending_samples_ = block.clock_samples;
  if (!block.declarations) {
    // A version 1 block has only this reading, which has no bracket.
    version_1_sample_ = {{block.end_counter, block.end_counter},
                         block.system_time.time_since_epoch().count()};
    pending_samples_ = {&version_1_sample_, 1};
  }
}

[[gnu::flatten]] void SystemClockGrader::add_span(const ServedSpan& span) {
  for (; !pending_samples_.empty(); pending_samples_ = pending_samples_.subspan(1)) {
    const ClockSample& sample = pending_samples_.front();
    const CounterTicks counter = sample.counter.get_midpoint();
    if (counter > span.end_counter) {
      return;
    }
    if (counter > span.begin_counter) {
      add_sample(span, counter, std::clamp(sample.system_time_ns, -kMaxTimeNs, kMaxTimeNs));
    }
  }
}

void SystemClockGrader::add_sample(const ServedSpan& span, CounterTicks counter,
                                   std::int64_t system_time_ns) {
  const UnixTime time = dater_.estimate_time(counter);
  Grade grade = Grade::kUnsynchronized;
  Duration max_error{};
  Grade undeclared_grade = Grade::kContradicted;
  Duration max_undeclared_error{};
  if (Stamp stamp; evaluate_recorded_stamp(span.segment, counter, stamp)) {
    const Duration offset{std::clamp(stamp.time_ns, -kMaxTimeNs, kMaxTimeNs) - system_time_ns};
    max_error = std::chrono::abs(offset) + get_bound(stamp);
    grade = max_error <= tolerance_ ? Grade::kProved : Grade::kAboveTolerance;
    if (const auto& margins = span.undeclared_margins) {
      max_undeclared_error = max_error + Duration{std::max(margins->lower_ns, margins->upper_ns)};
      undeclared_grade =
          max_undeclared_error <= tolerance_ ? Grade::kProved : Grade::kAboveTolerance;
    }
    if (time >= requested_period_.begin && time < requested_period_.end) {
      OffsetRange& range =
          offset_range_ ? *offset_range_ : offset_range_.emplace(OffsetRange{offset, offset});
      range = {std::min(range.min, offset), std::max(range.max, offset)};
    }
  }
  if (last_sample_) {
    const Period period{last_sample_->time, time};
    if (const Period part = period.intersect_with(requested_period_);
        !part.is_empty() && period.get_duration() <= kMaxClockSampleInterval) {
      timeline_.add_period(
          {.period = part,
           .grade = std::max(last_sample_->grade, grade),
           .max_bound = std::max(last_sample_->max_error, max_error),
           .is_dated_by_system_clock = !dater_.has_estimate(),
           .undeclared_grade = std::max(last_sample_->undeclared_grade, undeclared_grade),
           .max_undeclared_bound =
               std::max(last_sample_->max_undeclared_error, max_undeclared_error)});
    }
  }
  last_sample_ = {time, grade, max_error, undeclared_grade, max_undeclared_error};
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
