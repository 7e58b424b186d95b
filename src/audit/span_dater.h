#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <limits>
#include <optional>

#include "audit/timeline.h"
#include "client/segment_builder.h"
#include "history/history_block.h"
#include "history/time_step.h"

namespace curlew {

/// Every time that a history can give.
inline constexpr Period kAllTime{UnixTime{Duration{-kMaxTimeNs}}, UnixTime{Duration{kMaxTimeNs}}};

/// Consecutive estimates differ by at most two bounds. A smaller mismatch is not a gap.
[[nodiscard]] inline bool is_adjacent(UnixTime previous_end, UnixTime begin) {
  return std::chrono::abs(begin - previous_end) <= Duration{2 * kMaxBoundNs};
}

/// Saturates at kMaxTimeNs on each side.
[[nodiscard, gnu::cold]] inline UnixTime add_to_extreme_time(std::int64_t time_ns,
                                                             double offset_ns) {
  constexpr auto kMaxOffsetNs = static_cast<double>(kMaxTimeNs);
  const std::int64_t sum_ns =
      std::clamp(time_ns, -kMaxTimeNs, kMaxTimeNs) +
      static_cast<std::int64_t>(std::clamp(offset_ns, -kMaxOffsetNs, kMaxOffsetNs));
  return UnixTime{Duration{std::clamp(sum_ns, -kMaxTimeNs, kMaxTimeNs)}};
}

/// As add_to_extreme_time(), but faster wherever nothing can saturate.
[[nodiscard, gnu::always_inline]] inline UnixTime add_to_time(std::int64_t time_ns,
                                                              double offset_ns) {
  constexpr std::int64_t kMaxRegularOffsetNs = std::int64_t{1} << 56;
  if (static_cast<std::uint64_t>(time_ns) < kMaxTimeNs - kMaxRegularOffsetNs &&
      std::abs(offset_ns) < static_cast<double>(kMaxRegularOffsetNs)) [[likely]] {
    return UnixTime{Duration{time_ns + static_cast<std::int64_t>(offset_ns)}};
  }
  return add_to_extreme_time(time_ns, offset_ns);
}

/// Returns the estimate of `segment` at any `counter`.
[[nodiscard]] inline UnixTime extrapolate_segment(const Segment& segment, CounterTicks counter) {
  const auto ticks = static_cast<std::int64_t>(counter - segment.start_counter);
  return add_to_time(segment.target_time_ns, static_cast<double>(ticks) * get_ns_per_tick(segment));
}

/// How a block follows its predecessor.
enum class BlockTransition : std::uint8_t {
  /// The writer repeated the block after a failed write. The caller must skip it.
  kRepetition,
  kContinuation,
  /// Blocks of the same run are missing before it.
  kOmission,
  kDaemonRestart,
  /// These three start a new run of the counter.
  kCounterRestart,
  kReboot,
  kFirstBlock,
};

/// Walks the blocks of one machine in their stored order, and maps their counter values to UTC.
class SpanDater {
 public:
  /// `later_estimate` is from EstimateLookahead.
  [[nodiscard]] BlockTransition start_block(const HistoryBlock& block,
                                            const Segment& later_estimate);

  /// Returns false while the dates come from the system clock.
  [[nodiscard]] bool has_estimate() const { return has_estimated_reference_; }

  /// Call after start_block(). Visits the alarms, and the parts of the spans that no earlier block
  /// covers, in order. Returns the period of those parts.
  Period visit_records(const HistoryBlock& block, const auto& handle_span,
                       const auto& handle_alarm) {
    auto alarm = block.alarms.begin();
    const auto visit_alarms_before = [&](CounterTicks counter) {
      for (; alarm != block.alarms.end() && alarm->counter < counter; ++alarm) {
        handle_alarm(*alarm);
      }
    };
    std::optional<UnixTime> begin_time;
    std::optional<ServedSpan> uncovered_part;
    for (const ServedSpan& recorded_span : block.spans) {
      // A restarted daemon records the page's ring again.
      const bool is_repeated = recorded_span.begin_counter < covered_counter_;
      if (is_repeated) [[unlikely]] {
        uncovered_part.emplace(recorded_span).begin_counter = covered_counter_;
      }
      const ServedSpan& span = is_repeated ? *uncovered_part : recorded_span;
      if (span.begin_counter < span.end_counter) {
        visit_alarms_before(span.begin_counter);
        adopt_reference(span.segment);
        handle_span(span);
        if (!begin_time) {
          begin_time = estimate_time(span.begin_counter);
        }
      }
    }
    visit_alarms_before(std::numeric_limits<CounterTicks>::max());
    covered_counter_ = block.end_counter;
    const UnixTime end_time = estimate_time(block.end_counter);
    return {begin_time.value_or(end_time), end_time};
  }

  /// Maps a counter value near the last span to UTC, also where the host was unsynchronized.
  [[nodiscard, gnu::always_inline]] UnixTime estimate_time(CounterTicks counter) const {
    const auto ticks = static_cast<double>(static_cast<std::int64_t>(counter - reference_counter_));
    return add_to_time(reference_time_ns_, ticks * reference_ns_per_tick_);
  }

 private:
  [[nodiscard]] BlockTransition find_transition(const HistoryBlock& block) const;
  [[gnu::always_inline]] void adopt_reference(const Segment& segment) {
    if (segment.span_ticks != 0) {
      has_estimated_reference_ = true;
      reference_counter_ = segment.start_counter;
      reference_time_ns_ = segment.target_time_ns;
      reference_ns_per_tick_ = get_ns_per_tick(segment);
    }
  }

  /// The end of the last block with an estimate, plus the recorded duration of the later blocks.
  std::optional<UnixTime> min_end_time_;

  // The current run of the counter.
  std::optional<CounterRunKey> run_key_;
  CounterTicks covered_counter_ = 0;
  CounterTicks reference_counter_ = 0;
  std::int64_t reference_time_ns_ = 0;
  double reference_ns_per_tick_ = 1;
  bool has_estimated_reference_ = false;
};

}  // namespace curlew
