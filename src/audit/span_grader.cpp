#include "audit/span_grader.h"

#include <algorithm>
#include <numeric>

namespace curlew {
namespace {

/// A convex bound passes each grade twice at most, and rounding repeats a crossing a few times. The
/// rest of a segment that oscillates more, which no writer produces, is reported as a gap.
constexpr int kMaxPartCount = 256;

std::optional<Duration> evaluate_bound(const Segment& segment, CounterTicks counter) {
  const Reading reading = evaluate_segment(segment, counter);
  return reading.has_time() ? std::optional{Duration{reading.get_bound_ns()}} : std::nullopt;
}

/// Returns the first value in [begin, end) for which `predicate` is false, or `end`.
CounterTicks find_partition_point(CounterTicks begin, CounterTicks end, const auto& predicate) {
  if (begin >= end || !predicate(begin)) {
    return begin;
  }
  if (predicate(end - 1)) {
    return end;
  }
  while (end - begin > 1) {
    const CounterTicks middle = std::midpoint(begin, end);
    (predicate(middle) ? begin : end) = middle;
  }
  return end;
}

FailureCauses find_server_causes(const StatusRecord& status) {
  FailureCauses causes;
  // A host that is acquiring time counts every server as silent until its next reply.
  if (status.limit == ServiceLimit::kContradiction ||
      std::ranges::count(status.verdicts, ServerVerdict::kSilent) == std::ssize(status.verdicts)) {
    return causes;
  }
  for (const ServerVerdict verdict : status.verdicts) {
    if (verdict == ServerVerdict::kOutlier || verdict == ServerVerdict::kFalseticker ||
        verdict == ServerVerdict::kSelfContradictory) {
      causes |= to_causes(FailureCause::kWrongServer);
    } else if (verdict != ServerVerdict::kAccepted && verdict != ServerVerdict::kDuplicate) {
      causes |= to_causes(FailureCause::kUnavailableServer);
    }
  }
  return causes;
}

/// Sets the limits and causes recorded in [begin_counter, end_counter) that can explain the grade.
void explain_entry(const HistoryBlock& block, CounterTicks begin_counter, CounterTicks end_counter,
                   GradedPeriod& entry) {
  for (const StatusRecord& status : block.statuses) {
    if (status.counter <= begin_counter) {
      entry.limits.reset();
      entry.causes.reset();
    }
    if (status.counter >= end_counter) {
      continue;
    }
    entry.causes |= find_server_causes(status);
    if (status.limit != ServiceLimit::kNone &&
        (status.limit >= ServiceLimit::kNoQuorum) == (entry.grade == Grade::kUnsynchronized)) {
      entry.limits.set(static_cast<std::size_t>(status.limit));
    }
  }
}

}  // namespace

void SpanGrader::add_span(const HistoryBlock& block, const ServedSpan& span) {
  const Segment& segment = span.segment;
  const CounterTicks slew_end = segment.start_counter + segment.slew_ticks;
  add_convex_span(block, segment, span.begin_counter, std::min(span.end_counter, slew_end));
  add_convex_span(block, segment, std::max(span.begin_counter, slew_end), span.end_counter);
}

/// Divides a span where its grade changes. The bound is convex on each side of the slew's end, so
/// no counter value in a part has a worse grade than the part's ends.
void SpanGrader::add_convex_span(const HistoryBlock& block, const Segment& segment,
                                 CounterTicks begin_counter, CounterTicks end_counter) {
  if (begin_counter >= end_counter) {
    return;
  }
  Period period{dater_.estimate_time(begin_counter), dater_.estimate_time(end_counter)};
  if (period.begin < requested_period_.begin || period.end > requested_period_.end) {
    const auto find_time = [&](UnixTime time) {
      return find_partition_point(begin_counter, end_counter, [&](CounterTicks counter) {
        return dater_.estimate_time(counter) < time;
      });
    };
    end_counter = find_time(requested_period_.end);
    begin_counter = find_time(requested_period_.begin);
    period = period.intersect_with(requested_period_);
  }
  const std::optional<Duration> final_bound = evaluate_bound(segment, end_counter - 1);
  for (int part_count = 0; begin_counter < end_counter && part_count < kMaxPartCount;
       ++part_count) {
    const std::optional<Duration> first_bound = evaluate_bound(segment, begin_counter);
    GradedPeriod entry{period, grade_bound(segment, first_bound)};
    CounterTicks part_end = end_counter;
    std::optional<Duration> last_bound = final_bound;
    if (grade_bound(segment, final_bound) != entry.grade) {
      part_end = find_partition_point(begin_counter, end_counter, [&](CounterTicks counter) {
        return grade_bound(segment, evaluate_bound(segment, counter)) == entry.grade;
      });
      last_bound = evaluate_bound(segment, part_end - 1);
      entry.period.end =
          std::max(period.begin, std::min(dater_.estimate_time(part_end), period.end));
    }
    entry.max_bound = std::max(first_bound, last_bound).value_or(Duration::zero());
    if (entry.grade >= Grade::kAboveTolerance) {
      explain_entry(block, begin_counter, part_end, entry);
    }
    add_entry(entry);
    begin_counter = part_end;
    period.begin = entry.period.end;
  }
}

void SpanGrader::add_entry(GradedPeriod entry) {
  if (last_period_end_ && is_adjacent(*last_period_end_, entry.period.begin)) {
    entry.period.begin = *last_period_end_;
  }
  if (entry.period.is_empty()) {
    return;
  }
  last_period_end_ = entry.period.end;
  recorded_period_ = recorded_period_.value_or(entry.period).extend_over(entry.period);
  timeline_.add_period(entry);
}

Grade SpanGrader::grade_bound(const Segment& segment, std::optional<Duration> bound) const {
  if (!bound) {
    return Grade::kUnsynchronized;
  }
  if (*bound > tolerance_) {
    return Grade::kAboveTolerance;
  }
  return (segment.flags & kRouteCompensatedFlag) != 0 ? Grade::kRouteCompensated : Grade::kProved;
}

}  // namespace curlew
