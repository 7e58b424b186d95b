#include "stream/range_sorter.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "common/prefetch.h"

// A bucket sort with about one bucket for each event. It copies each event once, from its source's
// buffer to nearly its final index.

namespace curlew {
namespace {

constexpr std::size_t kMaxInsertionSortSize = 24;

/// Counts, and then assigns output indices to, times in equally wide buckets.
class TimeBuckets {
 public:
  TimeBuckets(std::int64_t min_time_ns, std::int64_t max_time_ns, std::size_t event_count)
      : min_time_ns_(min_time_ns) {
    const std::uint64_t span_ns = get_distance_ns(min_time_ns, max_time_ns);
    shift_ = std::bit_width(span_ns >> std::bit_width(event_count));
    offsets_.resize((span_ns >> shift_) + 1);
  }

  void count_event(const StampedEvent& event) { ++offsets_[find_bucket(event)]; }
  void finish_counting() {
    std::exclusive_scan(offsets_.begin(), offsets_.end(), offsets_.begin(), 0U);
  }
  [[nodiscard]] std::size_t assign_index(const StampedEvent& event) {
    return offsets_[find_bucket(event)]++;
  }

  /// Finishes the sort of `events`, which are at their assigned indices.
  void sort_buckets(std::span<StampedEvent> events) const;

 private:
  [[nodiscard]] std::size_t find_bucket(const StampedEvent& event) const {
    return get_distance_ns(min_time_ns_, event.stamp.time_ns) >> shift_;
  }

  std::int64_t min_time_ns_;
  std::uint64_t shift_;
  std::vector<std::uint32_t> offsets_;
};

// NOLINTNEXTLINE(misc-no-recursion): each level consumes at least five of the 64 bits of a time.
void TimeBuckets::sort_buckets(std::span<StampedEvent> events) const {
  if (shift_ == 0) {
    return;
  }
  std::size_t begin_index = 0;
  for (const std::size_t end_index : offsets_) {
    if (end_index - begin_index > kMaxInsertionSortSize) {
      const auto bucket = events.first(end_index).subspan(begin_index);
      const std::vector<StampedEvent> unsorted(bucket.begin(), bucket.end());
      const auto [first, last] = std::ranges::minmax(unsorted, {}, &StampedEvent::get_time_ns);
      TimeBuckets buckets(first.get_time_ns(), last.get_time_ns(), bucket.size());
      for (const StampedEvent& event : unsorted) {
        buckets.count_event(event);
      }
      buckets.finish_counting();
      for (const StampedEvent& event : unsorted) {
        bucket[buckets.assign_index(event)] = event;
      }
      buckets.sort_buckets(bucket);
    }
    begin_index = end_index;
  }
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

std::string_view get_run_text(const EventRun& run) {
  const StampedEvent& first = run.events.front();
  const StampedEvent& last = run.events.back();
  return first.text_size == 0 ? ""
                              : std::string_view(&run.buffer->text[first.payload],
                                                 last.payload + last.text_size - first.payload);
}

[[gnu::always_inline]] inline void prefetch_run(const EventRun& run) {
  constexpr std::size_t kMaxPrefetchCount = 16;
  prefetch_range(run.events.first(std::min(run.events.size(), kMaxPrefetchCount)));
}

}  // namespace

EventBatch merge_runs(std::span<const EventRun> runs) {
  constexpr std::size_t kPrefetchDistance = 6;
  std::size_t event_count = 0;
  std::size_t text_size = 0;
  std::int64_t min_time_ns = runs[0].events[0].get_time_ns();
  std::int64_t max_time_ns = min_time_ns;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    prefetch_run(runs[std::min(index + kPrefetchDistance, runs.size() - 1)]);
    const auto events = runs[index].events;
    event_count += events.size();
    text_size += get_run_text(runs[index]).size();
    min_time_ns = std::min(min_time_ns, events.front().get_time_ns());
    max_time_ns = std::max(max_time_ns, events.back().get_time_ns());
  }
  TimeBuckets buckets(min_time_ns, max_time_ns, event_count);
  bool is_synchronized = true;
  for (const EventRun& run : runs) {
    for (const StampedEvent& event : run.events) {
      buckets.count_event(event);
      is_synchronized &= event.is_synchronized;
    }
  }
  buckets.finish_counting();

  EventBatch batch{.events = std::vector<StampedEvent>(event_count),
                   .may_have_unsynchronized_events = !is_synchronized};
  batch.text.reserve(text_size);
  for (const EventRun& run : runs) {
    std::uint64_t text_shift = 0;
    if (const std::string_view text = get_run_text(run); !text.empty()) {
      text_shift = batch.text.size() - run.events.front().payload;
      batch.text += text;
    }
    for (const StampedEvent& event : run.events) {
      StampedEvent& copy = batch.events[buckets.assign_index(event)] = event;
      copy.payload = event.payload + text_shift;
      copy.source_index = run.source_index;
    }
  }
  buckets.sort_buckets(batch.events);
  return batch;
}

}  // namespace curlew
