#pragma once

#include <chrono>
#include <cstdint>

#include "curlew/clock_page.h"

namespace curlew {

/// While a page has no writer, a reader confirms this often that its file has not been deleted.
inline constexpr std::chrono::milliseconds kDeletionCheckInterval{5};
/// The writer of a new file starts this long after creating it. That leaves over 2 ms after the
/// last answer from a deleted file, which orders answers that are each within 1 ms of true time.
inline constexpr std::chrono::milliseconds kNewPageDelay = 2 * kDeletionCheckInterval;

[[nodiscard]] inline bool has_writer_exited(const ClockPage& page) {
  return (SharedMemory::load(page.writer_state) & kWriterExitedFlag) != 0;
}

/// Returns whether a writer keeps the SuspendRecord of `page`, the start of a mapped page file.
[[nodiscard]] inline bool has_suspend_record(const ClockPage& page) {
  return SharedMemory::load(page.head) / 2 <
         SharedMemory::load(get_suspend_record(page).end_sequence);
}

/// Calls `visit` with a pointer to each member of Segment.
template <typename Visit>
void visit_segment_fields(const Visit& visit) {
  const auto visit_each = [&](auto... fields) { (visit(fields), ...); };
  visit_each(&Segment::start_counter, &Segment::span_ticks, &Segment::slew_ticks,
             &Segment::start_time_ns, &Segment::slew_slope, &Segment::target_time_ns,
             &Segment::target_slope, &Segment::earliest_ns, &Segment::earliest_slope,
             &Segment::latest_ns, &Segment::latest_slope, &Segment::curvature,
             &Segment::fresh_ticks, &Segment::rate_ppb, &Segment::rate_bound_ppb,
             &Segment::rate_bound_ppb_per_tick, &Segment::flags, &Segment::checksum);
}

/// The segment that applies to a counter value.
struct SegmentRange {
  const Segment* segment = nullptr;  ///< Null if the ring no longer holds it.
  std::uint64_t end_counter = 0;     ///< The start of the next segment, if `has_end`.
  bool has_end = false;
};

/// Searches the ring as of `head`. The result is valid only if `page.head` is unchanged afterward.
template <typename Memory = SharedMemory>
[[nodiscard]] inline SegmentRange find_segment(const ClockPage& page, std::uint64_t head,
                                               std::uint64_t counter) noexcept {
  const std::uint64_t sequence = head / 2;
  SegmentRange range{.has_end = head % 2 == 1};
  if (range.has_end) {
    range.end_counter = Memory::load(page.get_segment(sequence + 1).start_counter);
  }
  const std::uint64_t max_age = sequence - Memory::load(page.first_sequence);
  // The writer prepares the next segment in the oldest slot.
  for (std::uint64_t age = 0; age <= max_age && age < kSegmentRingSize - 1; ++age) {
    const Segment& segment = page.get_segment(sequence - age);
    const std::uint64_t start_counter = Memory::load(segment.start_counter);
    if (!is_counter_before(counter, start_counter)) {
      range.segment = &segment;
      break;
    }
    // A segment that follows a counter disruption can start before its predecessor.
    if (!range.has_end || is_counter_before(start_counter, range.end_counter)) {
      range = {.end_counter = start_counter, .has_end = true};
    }
  }
  return range;
}

/// Evaluates the result of find_segment() at the same `counter`.
template <typename Memory = SharedMemory>
[[nodiscard]] inline Reading evaluate_range(const SegmentRange& range,
                                            std::uint64_t counter) noexcept {
  if (range.segment == nullptr ||
      (range.has_end && !is_counter_before(counter, range.end_counter))) {
    return {.counter = counter};
  }
  return evaluate_segment<Memory>(*range.segment, counter);
}

/// The complete read protocol; see try_read_stamp() for `counter`. It repeats only after the writer
/// made progress.
template <typename Memory = SharedMemory, typename Counter>
[[nodiscard]] inline Reading read_page(const ClockPage& page, std::uint64_t counter_key,
                                       const Counter& counter) noexcept {
  while (true) {
    const std::uint64_t head = Memory::load(page.head);
    const bool is_same_counter = Memory::load(page.counter_key) == counter_key;
    const std::uint64_t publish_counter = Memory::load(page.publish_counter);
    const std::uint64_t ticks = counter.read_ticks();
    // A counter that jumped backward must not select an older segment.
    const Reading reading =
        is_same_counter && !is_counter_before(ticks, publish_counter)
            ? evaluate_range<Memory>(find_segment<Memory>(page, head, ticks), ticks)
            : Reading{.counter = ticks};
    if (Memory::load(counter.order_load(page.head, ticks)) == head) {
      return reading;
    }
  }
}

/// A counter that stands at `ticks`.
struct FixedCounter {
  std::uint64_t ticks = 0;

  [[nodiscard]] std::uint64_t read_ticks() const noexcept { return ticks; }
  [[nodiscard]] static const std::uint64_t& order_load(const std::uint64_t& word,
                                                       std::uint64_t /*ticks*/) noexcept {
    return word;
  }
};

/// Returns what an application reads from `page` when the counter stands at `counter`.
[[nodiscard]] inline Reading read_page_at(const ClockPage& page, std::uint64_t counter) noexcept {
  return read_page(page, SharedMemory::load(page.counter_key), FixedCounter{counter});
}

/// Returns what an application read at the past value `counter`, or the status kTooOld.
template <typename Memory = SharedMemory>
[[nodiscard]] inline Reading convert_past_counter(const ClockPage& page,
                                                  std::uint64_t counter) noexcept {
  while (true) {
    const std::uint64_t head = Memory::load(page.head);
    const SegmentRange range = find_segment<Memory>(page, head, counter);
    const Reading reading = range.segment != nullptr
                                ? evaluate_range<Memory>(range, counter)
                                : Reading{.counter = counter, .status = ClockStatus::kTooOld};
    if (Memory::load(page.head) == head) {
      return reading;
    }
  }
}

}  // namespace curlew
