#include "audit/span_grader.h"

#include <algorithm>
#include <numeric>

#include "client/segment_builder.h"

namespace curlew {
namespace {

/// A convex bound passes each grade twice at most, and rounding repeats a crossing a few times. The
/// rest of a segment that oscillates more, which no writer produces, is reported as a gap.
constexpr int kMaxPartCount = 256;

/// How long an error may exceed the bound while a fresh quorum still agrees with it. See
/// journal/fleet-audit.md.
constexpr Duration kDetectionDelay = std::chrono::seconds{30};

std::optional<Duration> evaluate_bound(const Segment& segment, CounterTicks counter) {
  const Reading reading = evaluate_segment(segment, counter);
  return reading.has_time() ? std::optional{Duration{reading.get_bound_ns()}} : std::nullopt;
}

bool are_disjoint(const Reading& left, const Reading& right) {
  return left.has_time() && right.has_time() &&
         (left.latest_ns < right.earliest_ns || right.latest_ns < left.earliest_ns);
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

/// Returns the limits recorded in [begin_counter, end_counter) that can explain `grade`.
std::bitset<kServiceLimitCount> find_limits(const HistoryBlock& block, CounterTicks begin_counter,
                                            CounterTicks end_counter, Grade grade) {
  std::bitset<kServiceLimitCount> limits;
  for (const StatusRecord& status : block.statuses) {
    if (status.counter <= begin_counter) {
      limits.reset();
    }
    if (status.counter < end_counter && status.limit != ServiceLimit::kNone &&
        (status.limit >= ServiceLimit::kNoQuorum) == (grade == Grade::kUnsynchronized)) {
      limits.set(static_cast<std::size_t>(status.limit));
    }
  }
  return limits;
}

/// Saturates at kMaxTimeNs on each side.
UnixTime add_to_time(std::int64_t time_ns, double offset_ns) {
  constexpr auto kMaxOffsetNs = static_cast<double>(kMaxTimeNs);
  const std::int64_t sum_ns =
      std::clamp(time_ns, -kMaxTimeNs, kMaxTimeNs) +
      static_cast<std::int64_t>(std::clamp(offset_ns, -kMaxOffsetNs, kMaxOffsetNs));
  return UnixTime{Duration{std::clamp(sum_ns, -kMaxTimeNs, kMaxTimeNs)}};
}

}  // namespace

void SpanGrader::start_run() {
  has_estimated_reference_ = false;
  last_answering_segment_ = {};
  last_fresh_time_.reset();
  max_fresh_ticks_ = 0;
}

/// Before a run's first estimate, uses the block's first estimate, or else the system clock.
void SpanGrader::start_block(const HistoryBlock& block) {
  for (auto span = block.spans.begin(); !has_estimated_reference_ && span != block.spans.end();
       ++span) {
    adopt_reference(span->segment);
  }
  if (!has_estimated_reference_) {
    reference_counter_ = block.end_counter;
    reference_time_ns_ = block.system_time.time_since_epoch().count();
    reference_ns_per_tick_ =
        1e9 / static_cast<double>(block.counter_identity.nominal_ticks_per_second);
  }
}

void SpanGrader::add_span(const HistoryBlock& block, const ServedSpan& span) {
  const Segment& segment = span.segment;
  if (segment.span_ticks != 0) {
    // A daemon that restarted without a calibration, or reacquired at once, raised no alarm here.
    if (are_disjoint(evaluate_segment(last_answering_segment_, span.begin_counter),
                     evaluate_segment(segment, span.begin_counter))) {
      mark_contradiction();
    }
    last_answering_segment_ = segment;
    adopt_reference(segment);
    if (segment.fresh_ticks != 0 || !last_fresh_time_) {
      last_fresh_time_ = estimate_time(segment.start_counter);
      max_fresh_ticks_ = std::max(max_fresh_ticks_, segment.fresh_ticks);
    }
  }
  const CounterTicks slew_end = segment.start_counter + segment.slew_ticks;
  add_convex_span(block, segment, span.begin_counter, std::min(span.end_counter, slew_end));
  add_convex_span(block, segment, std::max(span.begin_counter, slew_end), span.end_counter);
}

void SpanGrader::mark_contradiction() {
  if (!last_fresh_time_ || !last_period_end_) {
    return;
  }
  const double lookback_ns = to_nanoseconds(kDetectionDelay) +
                             static_cast<double>(max_fresh_ticks_) * reference_ns_per_tick_;
  mark_contradicted_period(
      {add_to_time(last_fresh_time_->time_since_epoch().count(), -lookback_ns), *last_period_end_});
  last_fresh_time_.reset();
}

void SpanGrader::mark_contradicted_period(const Period& period) {
  if (const Period part = requested_period_.intersect_with(period); !part.is_empty()) {
    timeline_.add_period({part, Grade::kContradicted});
  }
}

UnixTime SpanGrader::estimate_time(CounterTicks counter) const {
  const double ticks = counter >= reference_counter_
                           ? static_cast<double>(counter - reference_counter_)
                           : -static_cast<double>(reference_counter_ - counter);
  return add_to_time(reference_time_ns_, ticks * reference_ns_per_tick_);
}

void SpanGrader::adopt_reference(const Segment& segment) {
  if (segment.span_ticks != 0) {
    has_estimated_reference_ = true;
    reference_counter_ = segment.start_counter;
    reference_time_ns_ = segment.target_time_ns;
    reference_ns_per_tick_ = static_cast<double>(segment.target_slope) /
                             static_cast<double>(std::uint64_t{1} << kFractionBits);
  }
}

/// Divides a span where its grade changes. The bound is convex on each side of the slew's end, so
/// no counter value in a part has a worse grade than the part's ends.
void SpanGrader::add_convex_span(const HistoryBlock& block, const Segment& segment,
                                 CounterTicks begin_counter, CounterTicks end_counter) {
  if (begin_counter >= end_counter) {
    return;
  }
  Period period{estimate_time(begin_counter), estimate_time(end_counter)};
  if (period.begin < requested_period_.begin || period.end > requested_period_.end) {
    const auto find_time = [&](UnixTime time) {
      return find_partition_point(begin_counter, end_counter, [&](CounterTicks counter) {
        return estimate_time(counter) < time;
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
      entry.period.end = std::max(period.begin, std::min(estimate_time(part_end), period.end));
    }
    entry.max_bound = std::max(first_bound, last_bound).value_or(Duration::zero());
    if (entry.grade >= Grade::kAboveTolerance) {
      entry.limits = find_limits(block, begin_counter, part_end, entry.grade);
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
  max_bound_ = std::max(max_bound_, entry.max_bound);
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
