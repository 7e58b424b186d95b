#include "client/recorded_span.h"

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

/// The result is valid only if `page.head` is still `head` afterward.
RecordedSpan copy_span(const ClockPage& page, std::uint64_t head, std::uint64_t counter) {
  const SegmentRange range = find_segment(page, head, counter);
  RecordedSpan span{.begin_counter = counter - kOpenSpanTicks};
  std::uint64_t end_counter = range.has_end ? range.end_counter : counter + kOpenSpanTicks;
  if (range.segment != nullptr) {
    span.segment = copy_segment(*range.segment);
    span.begin_counter = span.segment.start_counter;
  }
  if (!is_counter_before(counter, end_counter)) {
    // An unfinished commit has ended the answers, but the proof holds until it is replaced.
    span.begin_counter = end_counter;
    span.max_evidence = TimeEvidence::kWideInterval;
    end_counter = counter + kOpenSpanTicks;
  }
  span.tick_count = end_counter - span.begin_counter;
  if (!has_estimate(span.segment)) {
    span.segment = find_later_estimate(page, head, counter);
  }
  return span;
}

}  // namespace

RecordedSpan find_recorded_span(const ClockPage& page, std::uint64_t counter) {
  while (true) {
    const std::uint64_t head = SharedMemory::load(page.head);
    const RecordedSpan span = copy_span(page, head, counter);
    if (SharedMemory::load(page.head) == head) {
      return span;
    }
  }
}

}  // namespace curlew
