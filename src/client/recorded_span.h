#pragma once

#include <cstdint>
#include <optional>

#include "client/recorded_time.h"
#include "curlew/clock_page.h"

namespace curlew {

/// A copy of the segment that gives the recorded times of a range of past counter values.
struct RecordedSpan {
  /// Starts after the range if the range is backdated. Has no estimate if the page has none.
  Segment segment;
  std::uint64_t begin_counter = 0;
  std::uint64_t tick_count = 0;
  /// Stronger evidence of `segment` does not apply to the range.
  TimeEvidence max_evidence = TimeEvidence::kAnswer;

  /// Valid only for a `counter` that had passed when the span was copied.
  [[nodiscard]] bool contains(std::uint64_t counter) const {
    return counter - begin_counter < tick_count;
  }

  [[nodiscard]] RecordedTime evaluate_counter(std::uint64_t counter) const {
    if (max_evidence == TimeEvidence::kAnswer) [[likely]] {
      return evaluate_recorded_time(segment, counter);
    }
    if (max_evidence == TimeEvidence::kNone) {
      return {};
    }
    const RecordedTime time = evaluate_wide_time(segment, counter);
    return time.evidence < max_evidence
               ? RecordedTime{.evidence = max_evidence, .time_ns = time.time_ns}
               : time;
  }
};

/// From `begin_counter` on, a page gives no stronger evidence than `max_evidence`.
struct EvidenceLimit {
  std::uint64_t begin_counter = 0;
  TimeEvidence max_evidence = TimeEvidence::kAnswer;
};

/// Returns a span that contains the past value `counter`. If the ring has no estimate for it, the
/// span has the next later one. Never waits for the page's writer.
[[nodiscard]] RecordedSpan find_recorded_span(const ClockPage& page, std::uint64_t counter,
                                              std::optional<EvidenceLimit> limit = std::nullopt);

/// Has an answer exactly where convert_past_counter() has one, and then the same.
[[nodiscard]] inline RecordedTime find_recorded_time(const ClockPage& page, std::uint64_t counter) {
  return find_recorded_span(page, counter).evaluate_counter(counter);
}

}  // namespace curlew
