#include "stream/packed_queue.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "stamp_format/records.h"

namespace curlew {
namespace {

using stamp_format::PackedEvents;

constexpr std::size_t kMaxSmallBlockEventCount = 128;
/// A chunk's memory is freed only with its last event.
constexpr std::size_t kMaxExtendedChunkEventCount = 1024;

/// Returns the first word of an event, or std::nullopt if `stamp` is too far from `base`.
std::optional<std::uint64_t> pack_stamp(const Stamp& stamp, const PackedEvents::Base& base) {
  const auto [time_ns, earliest_ns, latest_ns] = stamp;
  const std::uint64_t time = time_ns - base.time_ns;
  const std::uint64_t earliest = get_distance_ns(earliest_ns, time_ns) - base.earliest_distance_ns;
  const std::uint64_t latest = get_distance_ns(time_ns, latest_ns) - base.latest_distance_ns;
  if (time > PackedEvents::kTimeMask ||
      ((earliest - PackedEvents::kMinOffset) | (latest - PackedEvents::kMinOffset)) >=
          2 * PackedEvents::kMinOffset) {
    return std::nullopt;
  }
  return time | earliest << PackedEvents::kEarliestShift | latest << PackedEvents::kLatestShift;
}

/// Overwrites `packed` with the longest prefix of `events` that it can hold.
void pack_prefix(std::span<const StampedEvent> events, PackedEvents& packed) {
  std::array<std::uint64_t, stamp_format::kMaxBlockEventCount> words;
  events = events.first(std::min(events.size(), words.size()));
  packed.words.clear();
  const Stamp first = events[0].stamp;
  if (std::max(get_distance_ns(first.earliest_ns, first.time_ns),
               get_distance_ns(first.time_ns, first.latest_ns)) >
      stamp_format::kMaxSynchronizedDistanceNs) {
    return;
  }
  const PackedEvents::Base base{
      static_cast<std::uint64_t>(first.time_ns),
      get_distance_ns(first.earliest_ns, first.time_ns) - PackedEvents::kInitialOffset,
      get_distance_ns(first.time_ns, first.latest_ns) - PackedEvents::kInitialOffset};
  const std::uint64_t first_id = events[0].payload;
  const std::uint64_t id_step = events.size() > 1 ? events[1].payload - first_id : 0;
  std::uint64_t id_difference_bits = 0;
  std::size_t count = 0;
  for (const StampedEvent& event : events) {
    const std::optional<std::uint64_t> word = pack_stamp(event.stamp, base);
    if (!word || (event.get_attribute_bits() & ~StampedEvent::kUncertainBit) !=
                     StampedEvent::kSynchronizedBit) {
      break;
    }
    id_difference_bits |= event.payload - first_id - count * id_step;
    words[count++] = *word | (event.is_uncertain ? PackedEvents::kUncertainBit : 0);
  }
  packed.base = base;
  packed.first_id = first_id;
  packed.id_step = id_step;
  packed.has_id_words = id_difference_bits != 0;
  if (!packed.has_id_words) {
    packed.words.assign(words.data(), words.data() + count);
    return;
  }
  packed.words.resize(2 * count);
  for (std::size_t index = 0; index < count; ++index) {
    packed.words[2 * index] = words[index];
    packed.words[2 * index + 1] = events[index].payload;
  }
}

/// `events` is not empty. It gets identifier words if `event_id` does not continue its step.
void append_packed_event(std::uint64_t word, std::uint64_t event_id, PackedEvents& events) {
  auto& words = events.words;
  if (!events.has_id_words && words.size() == 1) {
    events.id_step = event_id - events.first_id;
  }
  if (!events.has_id_words && event_id != events.get_event_id(words.size())) {
    words.resize(2 * words.size());
    for (std::size_t index = words.size() / 2; index-- > 0;) {
      words[2 * index + 1] = events.get_event_id(index);
      words[2 * index] = words[index];
    }
    events.has_id_words = true;
  }
  if (words.size() == words.capacity()) {
    // Each allocation takes the pool's lock.
    words.reserve(
        std::min(4 * words.size(), kMaxExtendedChunkEventCount << (events.has_id_words ? 1 : 0)));
  }
  words.push_back(word);
  if (events.has_id_words) {
    words.push_back(event_id);
  }
}

}  // namespace

std::size_t EventRun::skip_events_until(std::int64_t max_time_ns) {
  const std::size_t size = get_event_size();
  // A StampedEvent starts with its time.
  const bool is_packed = size != sizeof(StampedEvent);
  const std::uint64_t mask = is_packed ? PackedEvents::kTimeMask : UINT64_MAX;
  const auto is_included = [&](std::size_t index) {
    std::uint64_t word = 0;
    std::memcpy(&word, next + index * size, sizeof word);
    return static_cast<std::int64_t>(base.time_ns + (word & mask)) <= max_time_ns;
  };
  std::size_t first = 0;
  std::size_t count = is_packed ? 64 : 4;
  const std::size_t total_count = get_count();
  for (; first + count < total_count && is_included(first + count); count *= 2) {
    first += count;
  }
  for (count = std::min(count, total_count - first); count > 0; count /= 2) {
    first += std::size_t{is_included(first + count / 2)} * (count - count / 2);
  }
  next += first * size;
  next_id += first * id_step;
  return first;
}

std::size_t PackedQueue::extend_last_chunk(std::size_t begin_index, std::size_t end_index) {
  if (chunks_.empty()) {
    return 0;
  }
  auto& [end_number, number_offset, events] = chunks_.back();
  if (end_number - number_offset != events.get_count() ||
      events.get_count() + end_index - begin_index > kMaxExtendedChunkEventCount) {
    return 0;
  }
  std::size_t index = begin_index;
  for (; index < end_index; ++index) {
    const std::optional<std::uint64_t> word = pack_stamp(staged_.get_stamp(index), events.base);
    if (!word) {
      break;
    }
    append_packed_event(*word | (*staged_.get_words(index) & PackedEvents::kUncertainBit),
                        staged_.get_event_id(index), events);
  }
  end_number = end_number_ += index - begin_index;
  return index - begin_index;
}

void PackedQueue::push_staged_events(std::size_t begin_index, std::size_t end_index) {
  const bool is_small = staged_.get_count() <= kMaxSmallBlockEventCount;
  begin_index += is_small ? extend_last_chunk(begin_index, end_index) : 0;
  if (begin_index < end_index) {
    const std::size_t number_offset = end_number_ - begin_index;
    end_number_ += end_index - begin_index;
    chunks_.push_back({end_number_, number_offset, std::move(staged_)});
  } else if (!is_small) {
    staged_.words.clear();
    staged_.words.shrink_to_fit();
  }
}

std::size_t PackedQueue::push_events(std::span<const StampedEvent> events) {
  constexpr std::size_t kMinChunkEventCount = 16;
  std::size_t pushed_count = 0;
  while (pushed_count < events.size()) {
    pack_prefix(events.subspan(pushed_count), staged_);
    const std::size_t count = staged_.get_count();
    if (count < std::min(kMinChunkEventCount, events.size() - pushed_count)) {
      break;
    }
    push_staged_events(0, count);
    pushed_count += count;
  }
  return pushed_count;
}

void PackedQueue::pop_events(std::size_t count) {
  begin_number_ += count;
  if (count > 0) {
    chunks_.erase(chunks_.begin(),
                  std::ranges::upper_bound(chunks_, begin_number_, {}, &Chunk::end_number));
  }
}

std::vector<StampedEvent> PackedQueue::take_events() {
  std::vector<StampedEvent> events;
  for (const Chunk& chunk : std::exchange(chunks_, {})) {
    for (; begin_number_ < chunk.end_number; ++begin_number_) {
      const std::size_t index = begin_number_ - chunk.number_offset;
      events.push_back(
          {.stamp = chunk.events.get_stamp(index),
           .payload = chunk.events.get_event_id(index),
           .is_uncertain = (*chunk.events.get_words(index) & PackedEvents::kUncertainBit) != 0,
           .is_synchronized = true});
    }
  }
  return events;
}

const PackedQueue::Chunk& PackedQueue::find_chunk(std::size_t number) const {
  return *std::ranges::upper_bound(chunks_, number, {}, &Chunk::end_number);
}

std::int64_t PackedQueue::get_time_ns(std::size_t index) const {
  const Chunk& chunk = find_chunk(begin_number_ + index);
  return chunk.events.get_time_ns(begin_number_ + index - chunk.number_offset);
}

EventRun PackedQueue::get_run(std::size_t begin_index, std::size_t end_index) const {
  const auto& [chunk_end_number, number_offset, events] = find_chunk(begin_number_ + begin_index);
  const std::size_t first = begin_number_ + begin_index - number_offset;
  const std::size_t end_number = std::min(chunk_end_number, begin_number_ + end_index);
  return {
      .next = reinterpret_cast<const std::byte*>(events.get_words(first)),
      .end = reinterpret_cast<const std::byte*>(events.get_words(end_number - number_offset)),
      .base = events.base,
      .next_id = events.first_id + first * events.id_step,
      .id_step = events.id_step,
      .layout = events.has_id_words ? EventRun::Layout::kPackedWithIds : EventRun::Layout::kPacked};
}

}  // namespace curlew
