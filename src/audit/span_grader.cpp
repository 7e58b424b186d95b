#include "audit/span_grader.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "audit/served_distances.h"

namespace curlew {
namespace {

/// A convex bound passes each grade twice at most, and rounding repeats a crossing a few times. The
/// rest of a segment that oscillates more, which no writer produces, is reported as a gap.
constexpr int kMaxPartCount = 256;

/// Exceeds every bound of an answer.
constexpr Duration kNoBound = Duration::max();

[[gnu::always_inline]] inline Duration evaluate_bound(const Segment& segment,
                                                      CounterTicks counter) {
  Stamp stamp;
  return evaluate_recorded_stamp(segment, counter, stamp) ? get_bound(stamp) : kNoBound;
}

/// Returns the largest distance from the served time to a limit that rests on no declaration.
/// `span` has margins, and answers in [begin_counter, end_counter).
Duration find_max_undeclared_bound(const ServedSpan& span, CounterTicks begin_counter,
                                   CounterTicks end_counter) {
  const UndeclaredMargins margins = span.undeclared_margins.value_or(UndeclaredMargins{});
  const CounterTicks slew_end =
      std::max(begin_counter,
               std::min(span.segment.start_counter + span.segment.slew_ticks, end_counter - 1));
  std::int64_t bound_ns = 0;
  for (const CounterTicks counter : {begin_counter, slew_end, end_counter - 1}) {
    Stamp stamp;
    if (!evaluate_recorded_stamp(span.segment, counter, stamp)) {
      stamp = {};
    }
    bound_ns = std::max({bound_ns, stamp.time_ns - stamp.earliest_ns + margins.lower_ns,
                         stamp.latest_ns - stamp.time_ns + margins.upper_ns});
  }
  return Duration{bound_ns};
}

bool exceeds_throughout(const Segment& segment, Duration tolerance) {
  const ServedDistances distances = find_served_distances(segment);
  return std::max(distances.min_lower_ns, distances.min_upper_ns) > to_nanoseconds(tolerance);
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
    // A branch on the result would be mispredicted every second time.
    const CounterTicks middle = begin + (end - begin) / 2;
    const CounterTicks mask = -CounterTicks{predicate(middle)};
    begin += (middle - begin) & mask;
    end = middle + ((end - middle) & mask);
  }
  return end;
}

/// Returns the value in [begin, end] at which a slew moves the served time across the middle of its
/// limits, where the bound is lowest, or `end`. The curvatures of the two limits cancel.
CounterTicks find_centered_counter(const Segment& segment, CounterTicks begin, CounterTicks end) {
  const auto is_before_center = [&segment](CounterTicks counter) {
    const CounterTicks ticks = counter - segment.start_counter;
    return evaluate_time<UnsharedMemory>(segment, ticks) <
           std::midpoint(evaluate_line(segment.earliest_ns, segment.earliest_slope, ticks),
                         evaluate_line(segment.latest_ns, segment.latest_slope, ticks));
  };
  return find_partition_point(begin, end, [&](CounterTicks counter) {
    return is_before_center(counter) == is_before_center(begin);
  });
}

/// Returns a value in [begin, end] at which the bound ceases to have `grade`, that of `begin`.
[[gnu::flatten, gnu::noinline]] CounterTicks find_end_of_grade(const Segment& segment,
                                                               CounterTicks begin, CounterTicks end,
                                                               Grade grade, Duration tolerance) {
  // The bounds with `grade` are those up to `range_ns` above `min_ns`.
  std::uint64_t min_ns = 0;
  std::uint64_t range_ns = std::min(tolerance.count(), kMaxBoundNs);
  if (grade == Grade::kAboveTolerance) {
    min_ns = std::max<std::int64_t>(tolerance.count() + 1, 0);
    range_ns = kMaxBoundNs - min_ns;
  } else if (grade == Grade::kUnsynchronized) {
    min_ns = kNoBound.count();
    range_ns = 0;
  }
  return find_partition_point(begin, end, [&](CounterTicks counter) {
    return evaluate_bound(segment, counter).count() - min_ns <= range_ns;
  });
}

}  // namespace

[[gnu::flatten]] void SpanGrader::add_span(const ServedSpan& span) {
  const Segment& segment = span.segment;
  const CounterTicks slew_end = segment.start_counter + segment.slew_ticks;
  // Most spans have one grade throughout, and need no division.
  Duration max_bound = std::max(evaluate_bound(segment, span.begin_counter),
                                evaluate_bound(segment, span.end_counter - 1));
  if (span.begin_counter < slew_end && slew_end < span.end_counter) {
    max_bound = std::max(
        {max_bound, evaluate_bound(segment, slew_end - 1), evaluate_bound(segment, slew_end)});
  }
  const Period period{dater_.estimate_time(span.begin_counter),
                      dater_.estimate_time(span.end_counter)};
  if (period.begin >= requested_period_.begin && period.end <= requested_period_.end) {
    GradedPeriod entry{period, grade_bound(segment, max_bound), max_bound};
    const bool is_always_above =
        entry.grade == Grade::kAboveTolerance && exceeds_throughout(segment, tolerance_);
    if (is_always_above) {
      explainer_.explain_entry(span.begin_counter, span.end_counter, entry);
    }
    if (is_always_above || entry.grade < Grade::kAboveTolerance) {
      add_part(span, span.begin_counter, span.end_counter, entry);
      return;
    }
  }
  const CounterTicks slewed_end = std::min(span.end_counter, slew_end);
  const CounterTicks centered_counter =
      find_centered_counter(segment, span.begin_counter, slewed_end);
  add_convex_span(span, span.begin_counter, centered_counter);
  add_convex_span(span, centered_counter, slewed_end);
  add_convex_span(span, std::max(span.begin_counter, slew_end), span.end_counter);
}

/// Divides a span where its grade changes. The bound must be monotonic in the span, so that each
/// counter value in a part has the grade of the part's ends.
[[gnu::flatten, gnu::noinline]] void SpanGrader::add_convex_span(const ServedSpan& span,
                                                                 CounterTicks begin_counter,
                                                                 CounterTicks end_counter) {
  const Segment& segment = span.segment;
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
  const Duration final_bound = evaluate_bound(segment, end_counter - 1);
  for (int part_count = 0; begin_counter < end_counter && part_count < kMaxPartCount;
       ++part_count) {
    const Duration first_bound = evaluate_bound(segment, begin_counter);
    GradedPeriod entry{period, grade_bound(segment, first_bound)};
    CounterTicks part_end = end_counter;
    Duration last_bound = final_bound;
    if (grade_bound(segment, final_bound) != entry.grade) {
      part_end = find_end_of_grade(segment, begin_counter, end_counter, entry.grade, tolerance_);
      last_bound = evaluate_bound(segment, part_end - 1);
      entry.period.end =
          std::max(period.begin, std::min(dater_.estimate_time(part_end), period.end));
    }
    entry.max_bound = entry.grade == Grade::kUnsynchronized ? Duration::zero()
                                                            : std::max(first_bound, last_bound);
    if (entry.grade >= Grade::kAboveTolerance) {
      explainer_.explain_entry(begin_counter, part_end, entry);
    }
    add_part(span, begin_counter, part_end, entry);
    begin_counter = part_end;
    period.begin = entry.period.end;
  }
}

/// Divides a part that outlasts a regular update where the bound without declarations passes the
/// tolerance, so that the grade of an instant does not depend on the part's end.
[[gnu::always_inline]] inline void SpanGrader::add_part(const ServedSpan& span,
                                                        CounterTicks begin_counter,
                                                        CounterTicks end_counter,
                                                        GradedPeriod entry) {
  constexpr Duration kMaxRegularDuration = std::chrono::seconds{2};
  if (entry.period.get_duration() > kMaxRegularDuration && entry.grade < Grade::kAboveTolerance &&
      span.undeclared_margins) [[unlikely]] {
    const CounterTicks counter =
        find_partition_point(begin_counter, end_counter, [&](CounterTicks last_counter) {
          return find_max_undeclared_bound(span, begin_counter, last_counter + 1) <= tolerance_;
        });
    if (const UnixTime time = dater_.estimate_time(counter);
        entry.period.begin < time && time < entry.period.end) {
      GradedPeriod first_entry = entry;
      first_entry.period.end = entry.period.begin = time;
      add_entry(span, std::exchange(begin_counter, counter), counter, first_entry);
    }
  }
  add_entry(span, begin_counter, end_counter, entry);
}

[[gnu::always_inline]] inline void SpanGrader::add_entry(const ServedSpan& span,
                                                         CounterTicks begin_counter,
                                                         CounterTicks end_counter,
                                                         GradedPeriod entry) {
  if (last_period_end_ && is_adjacent(*last_period_end_, entry.period.begin)) {
    // An estimate that steps back must not swallow a short part with a worse grade.
    if (entry.period.end <= *last_period_end_ && entry.grade > last_grade_) [[unlikely]] {
      constexpr Duration kMaxKeptDuration = std::chrono::microseconds{1};
      entry.period.end =
          std::min(requested_period_.end,
                   *last_period_end_ + std::min(entry.period.get_duration(), kMaxKeptDuration));
    }
    entry.period.begin = *last_period_end_;
  }
  if (entry.period.is_empty()) {
    return;
  }
  entry.is_dated_by_system_clock = !dater_.has_estimate();
  last_period_end_ = entry.period.end;
  last_grade_ = entry.grade;
  recorded_period_ = recorded_period_.value_or(entry.period).extend_over(entry.period);
  if (initial_outage_duration_ && entry.is_dated_by_system_clock) {
    *initial_outage_duration_ +=
        std::min(entry.period.get_duration(), Duration{kMaxTimeNs} - *initial_outage_duration_);
  } else if (const auto duration = std::exchange(initial_outage_duration_, std::nullopt)) {
    // A system clock that was ahead must not hide the earlier entries inside later ones.
    recorded_period_->begin = std::min(
        recorded_period_->begin,
        add_to_time(entry.period.begin.time_since_epoch().count(), -to_nanoseconds(*duration)));
  }
  if (span.undeclared_margins && entry.grade != Grade::kUnsynchronized) {
    entry.max_undeclared_bound = span.undeclared_margins == UndeclaredMargins{}
                                     ? entry.max_bound
                                     : find_max_undeclared_bound(span, begin_counter, end_counter);
    entry.undeclared_grade =
        entry.max_undeclared_bound <= tolerance_ ? Grade::kProved : Grade::kAboveTolerance;
  }
  if (entry.grade == Grade::kRouteCompensated || entry.grade == Grade::kAboveTolerance) {
    refined_grader_.add_answers(span.segment, begin_counter, end_counter, entry.period);
  }
  timeline_.add_period(entry);
}

Grade SpanGrader::grade_bound(const Segment& segment, Duration bound) const {
  if (bound == kNoBound) {
    return Grade::kUnsynchronized;
  }
  if (bound > tolerance_) {
    return Grade::kAboveTolerance;
  }
  return (segment.flags & kRouteCompensatedFlag) != 0 ? Grade::kRouteCompensated : Grade::kProved;
}

}  // namespace curlew
