#include "audit/stamp_refiner.h"

#include <algorithm>
#include <cmath>

#include "history/time_step.h"

namespace curlew {
namespace {

/// Several counter values can have one time, so the one that is found can be this far from the
/// stamp's.
constexpr std::int64_t kMaxInversionErrorNs = 3;

ValueRange find_span_times(const ServedSpan& span) {
  ValueRange range;
  if (has_estimate(span.segment)) {
    range.add_value(evaluate_estimate(span.segment, span.begin_counter));
    range.add_value(evaluate_estimate(span.segment, span.end_counter - 1));
  }
  return range;
}

/// Returns the counter value in `span` whose estimate is nearest to `time_ns`.
CounterTicks invert_estimate(const ServedSpan& span, std::int64_t time_ns) {
  const Segment& segment = span.segment;
  const CounterTicks slew_end = segment.start_counter + segment.slew_ticks;
  const double rise_ns = subtract_times(time_ns, extrapolate_estimate(segment, slew_end)) + 0.5;
  const auto slope = static_cast<double>(
      rise_ns < 0 && segment.slew_slope != 0 ? segment.slew_slope : segment.target_slope);
  const double ticks = rise_ns * (std::uint64_t{1} << kFractionBits) / std::max(slope, 1.0);
  constexpr auto kMaxTicks = static_cast<double>(kMaxSpanTicks);
  return std::clamp<CounterTicks>(slew_end + std::llrint(std::clamp(ticks, -kMaxTicks, kMaxTicks)),
                                  span.begin_counter, span.end_counter - 1);
}

}  // namespace

ValueRange find_served_times(const HistoryBlock& block) {
  ValueRange range;
  for (const ServedSpan& span : block.spans) {
    range.add_range(find_span_times(span));
  }
  return range;
}

void StampRefiner::add_block(const HistoryBlock& block) {
  for (const ServedSpan& span : block.spans) {
    if (const ValueRange times = find_span_times(span); times.overlaps_range(range_)) {
      if (run_keys_.empty() || !block.has_run_key(run_keys_.back())) {
        run_keys_.push_back(block.get_run_key());
      }
      spans_.push_back({times.min_value, span, run_keys_.size() - 1});
    }
  }
}

void StampRefiner::set_refined_history(std::shared_ptr<const RefinedHistory> history) {
  history_ = std::move(history);
  std::ranges::stable_sort(spans_, {}, &DatedSpan::begin_ns);
}

std::optional<Stamp> StampRefiner::refine_stamp(const Stamp& stamp, Cursor& cursor) const {
  auto& [span_index, limits] = cursor;
  if (spans_.empty() || stamp.time_ns < spans_.front().begin_ns) {
    return std::nullopt;
  }
  if (stamp.time_ns < spans_[span_index].begin_ns ||
      (span_index + 1 < spans_.size() && stamp.time_ns >= spans_[span_index + 1].begin_ns)) {
    span_index = std::ranges::upper_bound(spans_, stamp.time_ns, {}, &DatedSpan::begin_ns) -
                 spans_.begin() - 1;
    limits = {};
  }
  const DatedSpan& dated = spans_[span_index];
  const CounterTicks counter = invert_estimate(dated.span, stamp.time_ns);
  const RecordedTime served = evaluate_recorded_time(dated.span.segment, counter);
  const auto is_near = [](std::int64_t left_ns, std::int64_t right_ns) {
    return get_distance_ns(left_ns, right_ns) + kMaxInversionErrorNs <= 2 * kMaxInversionErrorNs;
  };
  if (!served.has_interval() || !is_near(served.time_ns, stamp.time_ns) ||
      !is_near(served.earliest_ns, stamp.earliest_ns) ||
      !is_near(served.latest_ns, stamp.latest_ns)) {
    return std::nullopt;
  }
  if (!limits.contains(counter)) {
    limits = history_->find_limits(run_keys_[dated.run_index], counter, limits.hint);
  }
  const RecordedTime refined = history_->refine_time(limits, served, counter);
  // An unchanged end stays as the stamp has it.
  constexpr std::int64_t kMarginNs = 2 * kMaxInversionErrorNs;
  return Stamp{stamp.time_ns, std::max(stamp.earliest_ns, refined.earliest_ns - kMarginNs),
               std::min(stamp.latest_ns, refined.latest_ns + kMarginNs)};
}

}  // namespace curlew
