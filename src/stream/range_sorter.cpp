#include "stream/range_sorter.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "common/prefetch.h"

namespace curlew {
namespace {

constexpr std::size_t kMaxInsertionSortSize = 24;

void sort_by_insertion(std::span<StampedEvent> events) {
  for (std::size_t next_index = 1; next_index < events.size(); ++next_index) {
    if (events[next_index].stamp.time_ns < events[next_index - 1].stamp.time_ns) {
      const StampedEvent event = events[next_index];
      std::size_t index = next_index;
      for (; index > 0 && event.stamp.time_ns < events[index - 1].stamp.time_ns; --index) {
        events[index] = events[index - 1];
      }
      events[index] = event;
    }
  }
}

/// A stable bucket sort with about one bucket for each event. Dense times need a single pass.
// NOLINTNEXTLINE(misc-no-recursion): each level consumes at least five of the 64 bits of a time.
void sort_by_buckets(std::span<const StampedEvent> input, std::span<StampedEvent> output,
                     std::int64_t min_time_ns, std::int64_t max_time_ns) {
  const std::uint64_t span_ns = get_distance_ns(min_time_ns, max_time_ns);
  const auto shift = std::bit_width(span_ns >> std::bit_width(input.size()));
  const auto find_bucket = [=](const StampedEvent& event) {
    return get_distance_ns(min_time_ns, event.stamp.time_ns) >> shift;
  };
  std::vector<std::uint32_t> offsets((span_ns >> shift) + 1);
  for (const StampedEvent& event : input) {
    ++offsets[find_bucket(event)];
  }
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
  for (const StampedEvent& event : input) {
    output[offsets[find_bucket(event)]++] = event;
  }
  if (shift == 0) {
    return;
  }
  std::size_t begin_index = 0;
  for (const std::size_t end_index : offsets) {
    if (end_index - begin_index > kMaxInsertionSortSize) {
      const auto bucket = output.first(end_index).subspan(begin_index);
      const auto [first, last] = std::ranges::minmax(bucket, {}, &StampedEvent::get_time_ns);
      sort_by_buckets(std::vector(bucket.begin(), bucket.end()), bucket, first.get_time_ns(),
                      last.get_time_ns());
    }
    begin_index = end_index;
  }
  sort_by_insertion(output);
}

}  // namespace

EventBatch merge_runs(std::span<const EventRun> runs) {
  constexpr std::size_t kPrefetchDistance = 6;
  constexpr std::size_t kMaxPrefetchCount = 16;
  // Thousands of runs exceed the TLB, so they are read once, into a buffer that stays in cache.
  thread_local std::vector<StampedEvent> gathered_events;
  gathered_events.resize(
      std::transform_reduce(runs.begin(), runs.end(), std::size_t{0}, std::plus(),
                            [](const EventRun& run) { return run.events.size(); }));
  auto next_event = gathered_events.begin();
  std::vector<std::string_view> texts;
  std::size_t text_size = 0;
  std::int64_t min_time_ns = runs[0].events[0].get_time_ns();
  std::int64_t max_time_ns = min_time_ns;
  bool are_synchronized = true;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    const auto later_events = runs[std::min(index + kPrefetchDistance, runs.size() - 1)].events;
    prefetch_range(later_events.first(std::min(later_events.size(), kMaxPrefetchCount)));
    const EventRun& run = runs[index];
    const StampedEvent& first = run.events.front();
    const StampedEvent& last = run.events.back();
    min_time_ns = std::min(min_time_ns, first.get_time_ns());
    max_time_ns = std::max(max_time_ns, last.get_time_ns());
    std::uint64_t text_shift = 0;
    if (first.text_size != 0) {
      text_shift = text_size - first.payload;
      texts.emplace_back(&run.buffer->text[first.payload],
                         last.payload + last.text_size - first.payload);
      text_size += texts.back().size();
    }
    for (const StampedEvent& event : run.events) {
      StampedEvent& copy = *next_event++ = event;
      copy.payload = event.payload + text_shift;
      copy.source_index = event.get_interface_bits() | run.source_index;
      are_synchronized &= event.is_synchronized;
    }
  }

  EventBatch batch{.events = std::vector<StampedEvent>(gathered_events.size()),
                   .may_have_unsynchronized_events = !are_synchronized};
  sort_by_buckets(gathered_events, batch.events, min_time_ns, max_time_ns);
  batch.text.reserve(text_size);
  for (const std::string_view text : texts) {
    batch.text += text;
  }
  return batch;
}

}  // namespace curlew
