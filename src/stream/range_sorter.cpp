#include "stream/range_sorter.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <ranges>
#include <utility>

#include "common/prefetch.h"

namespace curlew {
namespace {

/// The leading bits of an event's time within its range, above the event's index.
using SortKey = std::uint64_t;
constexpr unsigned kIndexBitCount = 32;
constexpr unsigned kMaxDigitBitCount = 12;
/// Up to this many events are sorted by comparison.
constexpr std::size_t kMaxComparedCount = 32;

std::uint32_t get_event_index(SortKey key) { return static_cast<std::uint32_t>(key); }

/// Maps the times of a range to the prefixes that one or two counting passes sort.
struct TimeScale {
  TimeScale(std::int64_t first_ns, std::int64_t last_ns, std::size_t event_count)
      : min_time_ns(first_ns) {
    const auto span_bit_count =
        static_cast<unsigned>(std::bit_width(get_distance_ns(first_ns, last_ns)));
    const unsigned digit_bit_count =
        std::clamp(static_cast<unsigned>(std::bit_width(event_count)), 4U, kMaxDigitBitCount);
    bit_count = std::min(span_bit_count, 2 * digit_bit_count);
    low_bit_count = bit_count <= digit_bit_count ? 0 : bit_count / 2;
    shift = span_bit_count - bit_count;
  }

  [[nodiscard]] SortKey make_key(std::int64_t time_ns, std::size_t index) const {
    return get_distance_ns(min_time_ns, time_ns) >> shift << kIndexBitCount | index;
  }

  std::int64_t min_time_ns;
  unsigned bit_count;      ///< Of a prefix.
  unsigned low_bit_count;  ///< Of its first digit; 0 if it has only one.
  unsigned shift;          ///< The bits of a time that the prefix omits.
};

/// A stable counting sort by `bit_count` bits of the prefix, from `first_bit` on.
void sort_by_digit(std::span<const SortKey> input, SortKey* output, unsigned first_bit,
                   unsigned bit_count) {
  std::array<std::uint32_t, std::size_t{1} << kMaxDigitBitCount> storage;
  const auto offsets = std::span(storage).first(std::size_t{1} << bit_count);
  const auto get_digit = [&](SortKey key) {
    return key >> (kIndexBitCount + first_bit) & (offsets.size() - 1);
  };
  std::ranges::fill(offsets, 0);
  for (const SortKey key : input) {
    ++offsets[get_digit(key)];
  }
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
  for (const SortKey key : input) {
    output[offsets[get_digit(key)]++] = key;
  }
}

/// Sorts `keys`, which are in the order of their indices, by their events' times. Returns `keys` or
/// `scratch`, whichever has the result.
// NOLINTNEXTLINE(misc-no-recursion): each level consumes at least twelve of the 64 bits of a time.
std::span<SortKey> sort_keys(std::span<SortKey> keys, std::span<SortKey> scratch,
                             const TimeScale& scale, const StampedEvent* events) {
  if (scale.low_bit_count > 0) {
    sort_by_digit(keys, scratch.data(), 0, scale.low_bit_count);
    std::swap(keys, scratch);
  }
  if (scale.bit_count > 0) {
    sort_by_digit(keys, scratch.data(), scale.low_bit_count, scale.bit_count - scale.low_bit_count);
    std::swap(keys, scratch);
  }
  const auto get_time_ns = [events](SortKey key) {
    return events[get_event_index(key)].get_time_ns();
  };
  const auto has_same_prefix = [](SortKey left, SortKey right) {
    return (left ^ right) >> kIndexBitCount == 0;
  };
  for (auto next = keys.begin();
       scale.shift > 0 &&
       (next = std::adjacent_find(next, keys.end(), has_same_prefix)) != keys.end();) {
    const std::span tied(next, std::find_if_not(next, keys.end(), [&](SortKey key) {
                           return has_same_prefix(key, *next);
                         }));
    next += std::ssize(tied);
    if (tied.size() <= kMaxComparedCount) {
      std::ranges::sort(tied, {}, [&](SortKey key) { return std::pair{get_time_ns(key), key}; });
      continue;
    }
    const auto [first, last] = std::ranges::minmax(tied, {}, get_time_ns);
    const TimeScale finer(get_time_ns(first), get_time_ns(last), tied.size());
    for (SortKey& key : tied) {
      key = finer.make_key(get_time_ns(key), get_event_index(key));
    }
    const auto sorted = sort_keys(tied, scratch.first(tied.size()), finer, events);
    std::memmove(tied.data(), sorted.data(), sorted.size_bytes());
  }
  return keys;
}

/// The events of one range, run after run. Thousands of runs exceed the TLB, so they are read once,
/// into this buffer, which stays in cache.
struct GatheredEvents {
  std::vector<StampedEvent> events;
  std::vector<SortKey> keys;
  std::vector<SortKey> scratch;
  std::vector<std::string_view> texts;
  std::size_t count = 0;
  std::size_t text_size = 0;
  bool are_synchronized = true;

  void grow_buffers() {
    const std::size_t size = events.size() + events.size() / 2 + 1024;
    events.resize(size);
    keys.resize(size);
    scratch.resize(size);
  }

  /// Takes the text of the events from `first_index` on, which are of `run`.
  void append_text(const EventRun& run, std::size_t first_index) {
    const std::uint64_t first_offset = events[first_index].payload;
    const StampedEvent& last = events[count - 1];
    texts.emplace_back(run.text + first_offset, last.payload + last.text_size - first_offset);
    for (std::size_t index = first_index; index < count; ++index) {
      events[index].payload += text_size - first_offset;
    }
    text_size += texts.back().size();
  }

  /// Takes events from the front of each run while `is_in_range` holds.
  void append_runs(std::span<EventRun> runs, const TimeScale scale, std::size_t prefetch_count,
                   const auto is_in_range) {
    constexpr std::size_t kPrefetchDistance = 12;
    std::uint64_t common_bits = UINT64_MAX;
    for (std::size_t run_index = 0; run_index < runs.size(); ++run_index) {
      if (run_index + kPrefetchDistance < runs.size()) {
        prefetch_range(std::span(runs[run_index + kPrefetchDistance].next, prefetch_count));
      }
      EventRun& run = runs[run_index];
      const std::size_t first_index = count;
      const std::uint64_t source_index = run.source_index;
      for (;; grow_buffers()) {
        const StampedEvent* event = run.next;
        const StampedEvent* const end =
            event + std::min<std::size_t>(run.end - event, events.size() - count);
        StampedEvent* const output = events.data();
        SortKey* const output_keys = keys.data();
        std::size_t index = count;
        for (; event != end && is_in_range(event); ++event, ++index) {
          const std::uint64_t attributes = event->get_attribute_bits();
          common_bits &= attributes;
          output_keys[index] = scale.make_key(event->get_time_ns(), index);
          std::memcpy(static_cast<void*>(&output[index]), event, offsetof(StampedEvent, source_index));
          output[index].set_attribute_bits(attributes | source_index);
        }
        run.next = event;
        count = index;
        if (count < events.size()) [[likely]] {
          break;
        }
      }
      if (run.text != nullptr && count > first_index) {
        append_text(run, first_index);
      }
    }
    are_synchronized &= (common_bits & StampedEvent::kSynchronizedBit) != 0;
  }
};

}  // namespace

void skip_events_before(std::span<EventRun> runs, const EventKey& key) {
  // The runs of a group are bisected in step, so that their cache misses overlap.
  constexpr std::size_t kGroupSize = 32;
  const auto [time_ns, source_index, address] = key;
  for (; !runs.empty(); runs = runs.subspan(std::min(runs.size(), kGroupSize))) {
    const auto group = runs.first(std::min(runs.size(), kGroupSize));
    std::array<std::size_t, kGroupSize> counts{};
    std::ranges::transform(group, counts.begin(), [](EventRun run) { return run.end - run.next; });
    for (bool is_searching = true; std::exchange(is_searching, false);) {
      for (std::size_t index = 0; index < group.size(); ++index) {
        if (std::size_t& count = counts[index]; count > 0) {
          EventRun& run = group[index];
          const StampedEvent* const middle = run.next + count / 2;
          const bool takes_ties =
              run.source_index == source_index ? middle < address : run.source_index < source_index;
          const std::size_t is_before = std::size_t{middle->get_time_ns() < time_ns} |
                                        (std::size_t{middle->get_time_ns() == time_ns} & takes_ties);
          run.next += is_before * (count - count / 2);
          count /= 2;
          __builtin_prefetch(run.next + count / 2);
          is_searching = true;
        }
      }
    }
  }
}

EventBatch merge_range(std::span<EventRun> runs, std::int64_t min_time_ns, const EventKey& last_key,
                       std::size_t expected_count) {
  constexpr std::size_t kMaxPrefetchCount = 12;
  thread_local GatheredEvents thread_buffers;
  GatheredEvents& gathered = thread_buffers;
  gathered.count = gathered.text_size = 0;
  gathered.texts.clear();
  gathered.are_synchronized = true;
  const auto [last_ns, last_source_index, last_event] = last_key;
  const TimeScale scale(min_time_ns, last_ns, expected_count);
  const std::size_t prefetch_count =
      std::min(expected_count * 3 / 2 / runs.size() + 2, kMaxPrefetchCount);
  const auto last_run =
      std::ranges::lower_bound(runs, last_source_index, {}, &EventRun::source_index);
  gathered.append_runs({runs.begin(), last_run}, scale, prefetch_count,
                       [limit_ns = last_ns](auto event) { return event->get_time_ns() <= limit_ns; });
  gathered.append_runs({last_run, 1}, scale, 0, [last = last_event](auto event) { return event <= last; });
  gathered.append_runs({last_run + 1, runs.end()}, scale, prefetch_count,
                       [limit_ns = last_ns](auto event) { return event->get_time_ns() < limit_ns; });

  const StampedEvent* const events = gathered.events.data();
  const auto sorted = sort_keys(std::span(gathered.keys).first(gathered.count),
                                std::span(gathered.scratch).first(gathered.count), scale, events) |
                      std::views::transform([events](SortKey key) -> const StampedEvent& {
                        return events[get_event_index(key)];
                      });
  EventBatch batch{.events = {sorted.begin(), sorted.end()},
                   .may_have_unsynchronized_events = !gathered.are_synchronized};
  batch.text.reserve(gathered.text_size);
  for (const std::string_view text : gathered.texts) {
    batch.text += text;
  }
  return batch;
}

}  // namespace curlew
