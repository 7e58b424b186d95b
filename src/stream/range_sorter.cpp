#include "stream/range_sorter.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/prefetch.h"
#include "stream/time_sort.h"

namespace curlew {
namespace {

using stamp_format::PackedEvents;

/// Limits the room that the buffers need for one run.
constexpr std::size_t kMaxRunCount = 4096;

/// Where the next gathered event and its key go.
struct GatherOutput {
  TimeScale scale;
  StampedEvent* events;
  SortKey* keys;
  std::size_t count;
};

// These copy the events of `run` with times up to `max_time_ns`.

template <bool kHasIdWords>
[[gnu::always_inline]] inline void copy_packed_events(EventRun& run,
                                                      std::int64_t max_time_ns, GatherOutput& output) {
  static_assert(PackedEvents::kUncertainBit << 1 == StampedEvent::kUncertainBit);
  const PackedEvents::Base base = run.base;
  const std::uint64_t attributes = run.source_index | StampedEvent::kSynchronizedBit;
  std::uint64_t event_id = run.next_id;
  const auto* words = reinterpret_cast<const std::uint64_t*>(run.next);
  for (; words != reinterpret_cast<const std::uint64_t*>(run.end); words += kHasIdWords ? 2 : 1) {
    const std::uint64_t word = words[0];
    if (base.get_time_ns(word) > max_time_ns) {
      break;
    }
    StampedEvent& event = output.events[output.count];
    event.stamp = base.get_stamp(word);
    event.payload = kHasIdWords ? words[1] : std::exchange(event_id, event_id + run.id_step);
    event.set_attribute_bits(attributes | (word & PackedEvents::kUncertainBit) << 1);
    output.keys[output.count] = output.scale.make_key(base.get_time_ns(word), output.count);
    ++output.count;
  }
  run.next_id = event_id;
  run.next = reinterpret_cast<const std::byte*>(words);
}

/// Returns the attribute bits that all the events have.
[[gnu::always_inline]] inline std::uint64_t copy_unpacked_events(EventRun& run,
                                                                 std::int64_t max_time_ns,
                                                                 GatherOutput& output) {
  std::uint64_t common_bits = UINT64_MAX;
  const auto* event = reinterpret_cast<const StampedEvent*>(run.next);
  for (; event != reinterpret_cast<const StampedEvent*>(run.end) && event->get_time_ns() <= max_time_ns; ++event) {
    const std::uint64_t attributes = event->get_attribute_bits();
    common_bits &= attributes;
    output.keys[output.count] = output.scale.make_key(event->get_time_ns(), output.count);
    StampedEvent& copy = output.events[output.count++];
    copy.stamp = event->stamp;
    copy.payload = event->payload;
    copy.set_attribute_bits(attributes | run.source_index);
  }
  run.next = reinterpret_cast<const std::byte*>(event);
  return common_bits;
}

struct GatherBuffers {
  std::vector<StampedEvent> events;
  std::vector<SortKey> keys;
  std::vector<SortKey> scratch;
};

}  // namespace

/// The events of one range, source after source. Thousands of sources exceed the TLB, so they are
/// read once, into buffers that stay in cache.
struct RangeSorter::GatheredEvents {
  /// Makes room for `added_count` further events.
  void reserve_events(std::size_t added_count) {
    if (const std::size_t size = output.count + added_count; size > buffers.events.size()) {
      buffers.events.resize(size + size / 4);
      buffers.keys.resize(buffers.events.size());
      buffers.scratch.resize(buffers.events.size());
    }
    output.events = buffers.events.data();
    output.keys = buffers.keys.data();
  }

  /// Takes the text of `events`, which is part of `text`.
  void append_text(const std::string& text, std::span<StampedEvent> events) {
    const std::uint64_t first_offset = events.front().payload;
    texts.emplace_back(&text[first_offset], events.back().payload + events.back().text_size - first_offset);
    for (StampedEvent& event : events) {
      event.payload += text_size - first_offset;
    }
    text_size += texts.back().size();
  }

  GatherBuffers& buffers;
  GatherOutput output;
  std::size_t expected_run_count;  ///< Of the events of one source.
  std::vector<std::string_view> texts;
  std::size_t text_size = 0;
  std::uint64_t common_bits = UINT64_MAX;
};

RangeSorter::RangeSorter(std::span<const MergeSource> sources, std::vector<SourceInterval> intervals)
    : sources_(sources), runs_(intervals.size()), rests_(std::move(intervals)) {
  for (std::size_t index = 0; index < runs_.size(); ++index) {
    load_run(index);
  }
}

void RangeSorter::load_run(std::size_t index) {
  auto& [source_index, begin_index, end_index] = rests_[index];
  EventRun& run = runs_[index];
  run = begin_index < end_index
            ? sources_[source_index].get_run(begin_index, std::min(end_index, begin_index + kMaxRunCount))
            : EventRun{};
  begin_index += run.get_count();
  run.source_index = source_index;
  run.is_last = begin_index == end_index;
}

void RangeSorter::gather_events(std::size_t first_index, std::size_t end_index,
                                std::int64_t max_time_ns, GatheredEvents& gathered) {
  static const std::size_t kPrefetchDistance = getenv("PD") ? atoi(getenv("PD")) : 16;
  constexpr std::size_t kMaxPrefetchCount = 12;
  const std::size_t prefetch_count = std::min(gathered.expected_run_count * 3 / 2 + 2, kMaxPrefetchCount);
  GatherOutput output = gathered.output;  // A copy stays in registers.
  std::size_t capacity = 0;
  EventRun* const runs = runs_.data();
  for (std::size_t index = first_index; index < end_index; ++index) {
    if (index + kPrefetchDistance < end_index) {
      const EventRun& later = runs[index + kPrefetchDistance];
      __builtin_prefetch(later.next);
      __builtin_prefetch(later.next + 64);
      if (later.layout != EventRun::Layout::kPacked) {
        prefetch_range(std::span(later.next + 128, std::max<std::size_t>(prefetch_count * later.get_event_size(), 128) - 128));
      }
    }
    for (EventRun& run = runs[index];; load_run(index)) {
      if (output.count + kMaxRunCount > capacity) [[unlikely]] {
        gathered.output = output;
        gathered.reserve_events(kMaxRunCount);
        output = gathered.output;
        capacity = gathered.buffers.events.size();
      }
      if (run.layout == EventRun::Layout::kPacked) [[likely]] {
        copy_packed_events<false>(run, max_time_ns, output);
      } else if (run.layout == EventRun::Layout::kPackedWithIds) {
        copy_packed_events<true>(run, max_time_ns, output);
      } else {
        const std::size_t previous_count = output.count;
        gathered.common_bits &= copy_unpacked_events(run, max_time_ns, output);
        if (run.layout == EventRun::Layout::kUnpackedWithText && output.count > previous_count) {
          gathered.append_text(sources_[run.source_index].get_text(),
                               {output.events + previous_count, output.events + output.count});
        }
      }
      if (run.next != run.end || run.is_last) [[likely]] {
        break;
      }
    }
  }
  gathered.output = output;
}

EventBatch RangeSorter::merge_range(std::int64_t min_time_ns, const EventKey& last_key,
                                    std::size_t expected_count) {
  thread_local GatherBuffers buffers;
  const auto [last_ns, last_source_index, last_event_index] = last_key;
  GatheredEvents gathered{buffers, {TimeScale(min_time_ns, last_ns, expected_count)}, expected_count / runs_.size()};
  // At `last_ns`, the range has all events of the sources before the last key's, and none after.
  const std::size_t last_run =
      std::ranges::lower_bound(rests_, last_source_index, {}, &SourceInterval::source_index) - rests_.begin();
  gather_events(0, last_run, last_ns, gathered);
  SourceInterval& rest = rests_[last_run];
  rest.begin_index -= runs_[last_run].get_count();
  const std::size_t end_index = std::exchange(rest.end_index, last_event_index + 1);
  load_run(last_run);
  gather_events(last_run, last_run + 1, last_ns, gathered);
  rest.end_index = end_index;
  load_run(last_run);
  if (last_ns != TimeSlice::kMinNs) {
    gather_events(last_run + 1, runs_.size(), last_ns - 1, gathered);
  }

  const auto [scale, events, keys, count] = gathered.output;
  const auto sorted = sort_keys({keys, count}, std::span(buffers.scratch).first(count), scale, events) |
                      std::views::transform([first = events](SortKey key) -> const StampedEvent& {
                        return first[get_event_index(key)];
                      });
  EventBatch batch{.events = {sorted.begin(), sorted.end()},
                   .may_have_unsynchronized_events = (gathered.common_bits & StampedEvent::kSynchronizedBit) == 0};
  batch.text.reserve(gathered.text_size);
  for (const std::string_view text : gathered.texts) {
    batch.text += text;
  }
  return batch;
}

}  // namespace curlew
