#include "client/recorded_span.h"

#include <algorithm>

#include "client/page_reader.h"

namespace curlew {
namespace {

/// The length of a span that has no begin or no end on the page.
constexpr std::uint64_t kOpenSpanTicks = std::uint64_t{1} << 62;

Segment copy_segment(const Segment& shared) {
  Segment copy;
  visit_segment_fields([&](auto field) { copy.*field = SharedMemory::load(shared.*field); });
  return copy;
}

/// Returns the oldest segment as of `head` that starts after `counter` and has an estimate.
Segment find_later_estimate(const ClockPage& page, std::uint64_t head, std::uint64_t counter) {
  Segment found;
  const std::uint64_t max_age = head / 2 - SharedMemory::load(page.first_sequence);
  for (std::uint64_t age = 0; age <= max_age && age < kSegmentRingSize - 1; ++age) {
    const Segment segment = copy_segment(page.get_segment(head / 2 - age));
    if (!is_counter_before(counter, segment.start_counter)) {
      break;
    }
    if (has_estimate(segment)) {
      found = segment;
    }
  }
  return found;
}

/// Reduces `span` to its part on the same side of the limit as `counter`.
void apply_limit(const EvidenceLimit& limit, std::uint64_t counter, RecordedSpan& span) {
  const std::uint64_t limit_ticks = limit.begin_counter - span.begin_counter;
  if (is_counter_before(counter, limit.begin_counter)) {
    span.tick_count = std::min(span.tick_count, limit_ticks);
    return;
  }
  if (limit_ticks < span.tick_count) {
    span.begin_counter = limit.begin_counter;
    span.tick_count -= limit_ticks;
  }
  span.max_evidence = std::max(span.max_evidence, limit.max_evidence);
}

/// The result is valid only if `page.head` is still `head` afterward.
RecordedSpan copy_span(const ClockPage& page, std::uint64_t head, std::uint64_t counter) {
  const SegmentRange range = find_segment(page, head, counter);
  RecordedSpan span{.begin_counter = counter - kOpenSpanTicks};
  if (range.segment != nullptr) {
    span.segment = copy_segment(*range.segment);
    span.begin_counter = span.segment.start_counter;
  }
  span.tick_count = counter + kOpenSpanTicks - span.begin_counter;
  if (range.has_end) {
    // An unfinished commit has ended the answers, but the proof holds until it is replaced.
    apply_limit({range.end_counter, TimeEvidence::kWideInterval}, counter, span);
  }
  if (!has_estimate(span.segment)) {
    span.segment = find_later_estimate(page, head, counter);
  }
  return span;
}

}  // namespace

RecordedSpan find_recorded_span(const ClockPage& page, std::uint64_t counter,
                                std::optional<EvidenceLimit> limit) {
  while (true) {
    const std::uint64_t head = SharedMemory::load(page.head);
    RecordedSpan span = copy_span(page, head, counter);
    if (limit) {
      apply_limit(*limit, counter, span);
    }
    if (SharedMemory::load(page.head) == head) {
      return span;
    }
  }
}

}  // namespace curlew
