#include "audit/refined_grader.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <utility>

#include "audit/served_distances.h"

namespace curlew {
namespace {

/// A part of some answers, in fractions of their duration.
struct FractionRange {
  double begin = 0;
  double end = 0;

  [[nodiscard]] bool is_empty() const { return !(begin < end); }
};

/// Returns where in [0, 1] the concave function first + (last - first) x + bulge x (1 - x) is
/// positive. `bulge` is not negative.
FractionRange find_positive_range(double first, double last, double bulge) {
  if (first > 0 && last > 0) {
    return {0, 1};
  }
  const double slope = last - first + bulge;
  const double discriminant = slope * slope + 4 * bulge * first;
  if (std::max(first, last) + bulge / 4 <= 0 || discriminant <= 0) {
    return {};
  }
  // This form of the roots has no cancellation.
  const double half_sum = (slope + std::copysign(std::sqrt(discriminant), slope)) / 2;
  const auto [begin, end] = std::minmax({-first / half_sum, half_sum / bulge});
  return {first > 0 ? 0 : std::max(begin, 0.0), last > 0 ? 1 : std::min(end, 1.0)};
}

UnixTime interpolate_time(const Period& period, double fraction) {
  return fraction >= 1 ? period.end
                       : period.begin + Duration{static_cast<std::int64_t>(
                                            fraction * to_nanoseconds(period.get_duration()))};
}

}  // namespace

[[gnu::noinline]] void RefinedGrader::add_answers(const Segment& segment,
                                                  CounterTicks begin_counter,
                                                  CounterTicks end_counter, const Period& period) {
  if (PendingAnswers* last =
          graded_count_ < pending_answers_.size() ? &pending_answers_.back() : nullptr;
      last != nullptr && last->end_counter == begin_counter && last->period.end == period.begin &&
      last->segment.start_counter == segment.start_counter &&
      last->segment.checksum == segment.checksum) {
    last->end_counter = end_counter;
    last->period.end = period.end;
  } else {
    pending_answers_.push_back({segment, begin_counter, end_counter, period});
  }
}

void RefinedGrader::add_block(const HistoryBlock& block) {
  refiner_.add_block(block);
  grade_answers_before(refiner_.get_final_counter());
  refiner_.discard_limits(refiner_.get_final_counter());
}

void RefinedGrader::finish_run() {
  grade_answers_before(std::numeric_limits<CounterTicks>::max());
  refiner_ = {};
}

[[gnu::flatten]] void RefinedGrader::grade_answers_before(CounterTicks end_counter) {
  RefinedLimits limits;
  for (; graded_count_ < pending_answers_.size() &&
         pending_answers_[graded_count_].begin_counter < end_counter;
       ++graded_count_) {
    const PendingAnswers& answers = pending_answers_[graded_count_];
    if (!limits.contains(answers.begin_counter)) {
      limits = refiner_.find_limits(answers.begin_counter, search_hint_);
      search_hint_ = limits.hint;
    }
    if (answers.end_counter <= limits.end_counter) {
      grade_answers(answers, limits);
    } else {
      add_failure(answers.period);
    }
  }
  if (4 * graded_count_ >= 3 * pending_answers_.size()) {
    pending_answers_.erase(
        pending_answers_.begin(),
        pending_answers_.begin() + static_cast<std::ptrdiff_t>(std::exchange(graded_count_, 0)));
  }
}

void RefinedGrader::grade_answers(const PendingAnswers& answers, const RefinedLimits& limits) {
  const Segment& segment = answers.segment;
  // Most answers have one grade throughout, which their distances from the estimate's line show.
  if (limits.lower && limits.upper) {
    const ServedDistances served = find_served_distances(segment);
    const double tolerance_ns = to_nanoseconds(tolerance_);
    const std::int64_t first_ns = extrapolate_estimate(segment, answers.begin_counter);
    const std::int64_t last_ns = extrapolate_estimate(segment, answers.end_counter);
    const auto ticks =
        static_cast<double>(static_cast<std::int64_t>(answers.end_counter - answers.begin_counter));
    bool is_passed = true;
    bool is_failed = false;
    const auto check_side = [&](const ProofChord& chord, int sign, double outward_ns,
                                double inward_ns, double min_served_ns) {
      const auto [min_ns, max_ns] = std::minmax(
          {sign * subtract_times(sign * chord.evaluate_limit(answers.begin_counter), first_ns),
           sign * subtract_times(sign * chord.evaluate_limit(answers.end_counter), last_ns)});
      is_passed &= max_ns + chord.curvature * ticks * ticks / 4 + outward_ns <= tolerance_ns;
      is_failed |= std::min(min_ns - inward_ns, min_served_ns) > tolerance_ns;
    };
    check_side(*limits.lower, -1, served.max_lead_ns, served.max_lag_ns, served.min_lower_ns);
    check_side(*limits.upper, 1, served.max_lag_ns, served.max_lead_ns, served.min_upper_ns);
    if (is_failed) {
      add_failure(answers.period);
    }
    if (is_passed || is_failed) {
      return;
    }
  }
  const CounterTicks slew_end = std::clamp(segment.start_counter + segment.slew_ticks,
                                           answers.begin_counter, answers.end_counter);
  const UnixTime slew_end_time = interpolate_time(
      answers.period, static_cast<double>(slew_end - answers.begin_counter) /
                          static_cast<double>(answers.end_counter - answers.begin_counter));
  if (answers.begin_counter < slew_end) {
    grade_linear_answers(
        {segment, answers.begin_counter, slew_end, {answers.period.begin, slew_end_time}}, limits);
  }
  if (slew_end < answers.end_counter) {
    grade_linear_answers(
        {segment, slew_end, answers.end_counter, {slew_end_time, answers.period.end}}, limits);
  }
}

void RefinedGrader::grade_linear_answers(const PendingAnswers& answers,
                                         const RefinedLimits& limits) {
  const Segment& segment = answers.segment;
  const CounterTicks last_counter = answers.end_counter - 1;
  const Reading first = evaluate_recorded_segment(segment, answers.begin_counter);
  const Reading last = evaluate_recorded_segment(segment, last_counter);
  const auto ticks = static_cast<double>(last_counter - answers.begin_counter);
  // Between its ends, a limit or a time is up to 1 ns from its exact curve.
  const double tolerance_ns = to_nanoseconds(tolerance_) - 2;

  // A side fails where both its chord and its served end are too far from the served time.
  std::array<FractionRange, 4> failures;
  std::size_t failure_count = 0;
  const auto add_side = [&](const std::optional<ProofChord>& chord, std::int64_t Reading::*end,
                            int sign) {
    const auto get_excess_ns = [&](std::int64_t limit_ns, const Reading& reading) {
      return sign * subtract_times(limit_ns, reading.time_ns) - tolerance_ns;
    };
    const FractionRange failed =
        chord
            ? find_positive_range(get_excess_ns(sign * chord->evaluate_limit(first.counter), first),
                                  get_excess_ns(sign * chord->evaluate_limit(last.counter), last),
                                  chord->curvature * ticks * ticks)
            : FractionRange{0, 1};
    if (failed.is_empty()) {
      return;
    }
    // The served end is convex, so it is below its own chord.
    const FractionRange passed = first.route_compensated
                                     ? FractionRange{}
                                     : find_positive_range(-get_excess_ns(first.*end, first),
                                                           -get_excess_ns(last.*end, last), 0);
    if (passed.is_empty()) {
      failures[failure_count++] = failed;
    } else {
      failures[failure_count++] = {failed.begin, std::min(failed.end, passed.begin)};
      failures[failure_count++] = {std::max(failed.begin, passed.end), failed.end};
    }
  };
  if (first.has_time() && last.has_time()) {
    add_side(limits.lower, &Reading::earliest_ns, -1);
    add_side(limits.upper, &Reading::latest_ns, 1);
  } else {
    failures[failure_count++] = {0, 1};
  }

  std::ranges::sort(failures, {}, &FractionRange::begin);
  for (const FractionRange& range : failures) {
    if (range.is_empty()) {
      continue;
    }
    add_failure({interpolate_time(answers.period, range.begin),
                 interpolate_time(answers.period, range.end)});
  }
}

void RefinedGrader::add_failure(const Period& failure) {
  if (!failures_.empty() && failures_.back().begin <= failure.begin &&
      failure.begin <= failures_.back().end) {
    failures_.back().end = std::max(failures_.back().end, failure.end);
  } else if (!failure.is_empty()) {
    failures_.push_back(failure);
  }
}

}  // namespace curlew
