#pragma once

#include <cstdint>
#include <optional>

#include "audit/history_block.h"
#include "audit/timeline.h"

namespace curlew {

/// Consecutive estimates differ by at most two bounds. A smaller mismatch is not a gap.
[[nodiscard]] inline bool is_adjacent(UnixTime previous_end, UnixTime begin) {
  return std::chrono::abs(begin - previous_end) <= Duration{2 * kMaxBoundNs};
}

/// Dates the served spans of a history and grades them against a tolerance.
class SpanGrader {
 public:
  /// Ignores the times outside `requested_period`.
  SpanGrader(const Period& requested_period, Duration tolerance)
      : requested_period_(requested_period), tolerance_(tolerance) {}

  /// Call before the first block of each run of the counter.
  void start_run();
  /// Call before the spans of each block.
  void start_block(const HistoryBlock& block);
  /// Spans of one run are added in order, and do not overlap.
  void add_span(const HistoryBlock& block, const ServedSpan& span);
  /// Marks the answers that a violation of the fault model, detected in the last span, puts in
  /// doubt.
  void mark_contradiction();
  void mark_contradicted_period(const Period& period);

  /// Maps a counter value near the last span to UTC, also where the host was unsynchronized.
  [[nodiscard]] UnixTime estimate_time(CounterTicks counter) const;
  [[nodiscard]] Period clip_period(CounterTicks begin_counter, CounterTicks end_counter) const {
    return requested_period_.intersect_with(
        {estimate_time(begin_counter), estimate_time(end_counter)});
  }

  [[nodiscard]] const Timeline& get_timeline() const { return timeline_; }
  /// From the earliest to the latest graded time; unset if there is none.
  [[nodiscard]] const std::optional<Period>& get_recorded_period() const {
    return recorded_period_;
  }
  [[nodiscard]] Duration get_max_bound() const { return max_bound_; }

 private:
  void adopt_reference(const Segment& segment);
  void add_convex_span(const HistoryBlock& block, const Segment& segment,
                       CounterTicks begin_counter, CounterTicks end_counter);
  void add_entry(GradedPeriod entry);
  [[nodiscard]] Grade grade_bound(const Segment& segment, std::optional<Duration> bound) const;

  Period requested_period_;
  Duration tolerance_;
  Timeline timeline_;
  std::optional<Period> recorded_period_;
  std::optional<UnixTime> last_period_end_;
  Duration max_bound_{};

  // The current run of the counter.
  CounterTicks reference_counter_ = 0;
  std::int64_t reference_time_ns_ = 0;
  double reference_ns_per_tick_ = 1;
  bool has_estimated_reference_ = false;
  Segment last_answering_segment_;
  /// The start of the last segment with a fresh quorum, or else of the first that answered.
  std::optional<UnixTime> last_fresh_time_;
  /// The longest that an exchange has counted as fresh.
  CounterTicks max_fresh_ticks_ = 0;
};

}  // namespace curlew
