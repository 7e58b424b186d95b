#include "stream/merge_round.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <array>
#include <limits>
#include <random>
#include <tuple>
#include <utility>

#include "common/prefetch.h"
#include "stream/range_sorter.h"

namespace curlew {
namespace {

/// Enough time ranges to occupy the threads; few enough that each has a run from every source.
constexpr std::size_t kRangeCount = 64;
constexpr std::size_t kSamplesPerRange = 32;
constexpr std::size_t kMaxScanPrefetchCount = 512;

/// The buffered events of one source that no unread event can precede.
struct ReadyEvents {
  std::uint32_t source_index;
  std::span<const StampedEvent> events;
  /// Range r has the events from index [r] up to index [r + 1].
  std::array<std::uint32_t, kRangeCount + 1> boundaries{};

  [[nodiscard]] std::span<const StampedEvent> get_range(std::size_t range) const {
    return events.first(boundaries[range + 1]).subspan(boundaries[range]);
  }

  /// Returns the position of an event in the total order.
  [[nodiscard]] auto get_sort_key(std::size_t index) const {
    return std::tuple{events[index].stamp.time_ns, source_index, index};
  }
};

/// Omits the sources that have none.
std::vector<ReadyEvents> find_ready_events(std::span<const MergeSource> sources) {
  std::pair horizon{std::numeric_limits<std::int64_t>::max(), sources.size()};
  for (std::size_t index = 0; index < sources.size(); ++index) {
    if (sources[index].has_unread_input()) {
      horizon = std::min(horizon, {sources[index].get_settled_time_ns(), index});
    }
  }
  std::vector<ReadyEvents> ready;
  ready.reserve(sources.size());
  const auto is_ready = [&](const StampedEvent& event, std::size_t source_index) {
    return std::pair{event.get_time_ns(), source_index} <= horizon;
  };
  for (std::uint32_t index = 0; index < sources.size(); ++index) {
    if (const auto events = sources[index].get_events();
        !events.empty() && is_ready(events.front(), index)) {
      ready.push_back({index, events});
    }
  }
  tbb::parallel_for(std::size_t{0}, ready.size(), [&](std::size_t index) {
    auto& events = ready[index].events;
    events = {events.begin(), std::ranges::partition_point(events, [&](const auto& event) {
                return is_ready(event, ready[index].source_index);
              })};
  });
  return ready;
}

/// Divides the total order into ranges of about equal size.
void split_into_ranges(std::span<ReadyEvents> ready) {
  std::size_t event_count = 0;
  for (const ReadyEvents& source : ready) {
    event_count += source.events.size();
  }
  const std::size_t stride = event_count / (kRangeCount * kSamplesPerRange) + 1;
  std::vector<decltype(ready[0].get_sort_key(0))> samples;
  std::minstd_rand random;
  std::size_t next_index = 0;
  for (const ReadyEvents& source : ready) {
    // A random step keeps equally long sources from all being sampled at the same index.
    for (; next_index < source.events.size(); next_index += 1 + random() % (2 * stride)) {
      samples.push_back(source.get_sort_key(next_index));
    }
    next_index -= source.events.size();
  }
  std::ranges::sort(samples);

  tbb::parallel_for(std::size_t{0}, ready.size(), [&](std::size_t ready_index) {
    ReadyEvents& source = ready[ready_index];
    // A scan beats a binary search here: the events are not in cache, and ranges are short.
    prefetch_range(source.events.first(std::min(source.events.size(), kMaxScanPrefetchCount)));
    std::uint32_t index = 0;
    for (std::size_t range = 1; range < kRangeCount; ++range) {
      const auto start = samples[range * samples.size() / kRangeCount];
      while (index < source.events.size() && source.get_sort_key(index) < start) {
        ++index;
      }
      source.boundaries[range] = index;
    }
    source.boundaries.back() = static_cast<std::uint32_t>(source.events.size());
  });
}

std::vector<EventRun> list_runs(std::span<const MergeSource> sources,
                                std::span<const ReadyEvents> ready, std::size_t range) {
  std::vector<EventRun> runs;
  runs.reserve(ready.size());
  for (const ReadyEvents& source : ready) {
    if (const auto events = source.get_range(range); !events.empty()) {
      runs.push_back({events, &sources[source.source_index].get_buffer(), source.source_index});
    }
  }
  return runs;
}

}  // namespace

std::vector<OverlapMarker::MarkedBatch> merge_buffered_events(std::span<MergeSource> sources,
                                                              const OverlapMarker& marker) {
  auto ready = find_ready_events(sources);
  if (ready.empty()) {
    return {};
  }
  split_into_ranges(ready);
  std::vector<OverlapMarker::MarkedBatch> batches(kRangeCount);
  tbb::parallel_for(std::size_t{0}, kRangeCount, [&](std::size_t range) {
    if (const auto runs = list_runs(sources, ready, range); !runs.empty()) {
      batches[range] = marker.mark_batch(merge_runs(runs));  // While it is in this core's cache.
    }
  });
  std::erase_if(batches, [](const auto& marked) { return marked.batch.events.empty(); });
  const StampedEvent& last = batches.back().batch.events.back();
  auto next_ready = ready.begin();
  for (std::size_t index = 0; index < sources.size(); ++index) {
    const bool is_ready = next_ready != ready.end() && next_ready->source_index == index;
    sources[index].consume_events(is_ready ? next_ready++->events.size() : 0);
    sources[index].set_merged_time_ns(add_saturating(
        last.stamp.time_ns, index < last.source_index % StampedEvent::kMaxSourceCount ? 1 : 0));
  }
  return batches;
}

}  // namespace curlew
