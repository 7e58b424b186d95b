#include "stream/packed_queue.h"

#include <algorithm>
#include <bit>
#include <optional>
#include <utility>

#include "stamp_format/records.h"

namespace curlew {
namespace {

using stamp_format::PackedEvents;

constexpr std::size_t kMaxSmallBlockEventCount = 512;
/// A larger block with a constant step of its identifiers does not repay identifier words.
constexpr std::size_t kMaxWidenedBlockEventCount = 128;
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

/// Returns what moves the first words of `source`, which is not empty, to the base of `target`, or
/// std::nullopt if one of them would leave its range.
std::optional<std::uint64_t> find_word_offset(const PackedEvents& source,
                                              const PackedEvents::Base& target) {
  constexpr std::uint64_t kMinOffset = PackedEvents::kMinOffset;
  const std::uint64_t time = source.base.time_ns - target.time_ns;
  const std::uint64_t earliest = source.base.earliest_distance_ns - target.earliest_distance_ns;
  const std::uint64_t latest = source.base.latest_distance_ns - target.latest_distance_ns;
  const std::uint64_t last_word = *source.get_words(source.get_count() - 1);
  // Within these limits, no field carries into its neighbor.
  if (time > PackedEvents::kTimeMask - (last_word & PackedEvents::kTimeMask) ||
      ((earliest + kMinOffset) | (latest + kMinOffset)) >= 2 * kMinOffset) {
    return std::nullopt;
  }
  const std::uint64_t offset =
      time + (earliest << PackedEvents::kEarliestShift) + (latest << PackedEvents::kLatestShift);
  // A distance is in its range if its two highest bits differ.
  constexpr std::uint64_t kRangeBits =
      kMinOffset << PackedEvents::kEarliestShift | kMinOffset << PackedEvents::kLatestShift;
  std::uint64_t range_bits = kRangeBits;
  const auto check_words = [&](std::size_t stride) __attribute__((always_inline)) {
    for (std::size_t index = 0; index < source.words.size(); index += stride) {
      const std::uint64_t word = source.words[index] + offset;
      range_bits &= word ^ word >> 1;
    }
  };
  source.has_id_words ? check_words(2) : check_words(1);
  return range_bits == kRangeBits ? std::optional{offset} : std::nullopt;
}

void add_id_words(PackedEvents& events) {
  auto& words = events.words;
  words.resize(2 * words.size());
  for (std::size_t index = words.size() / 2; index-- > 0;) {
    words[2 * index + 1] = events.get_event_id(index);
    words[2 * index] = words[index];
  }
  events.has_id_words = true;
}

/// Appends `count` uninitialized events, and returns their words.
std::uint64_t* append_words(PackedEvents& events, std::size_t count) {
  auto& words = events.words;
  const unsigned shift = events.has_id_words ? 1 : 0;
  const std::size_t size = words.size() + (count << shift);
  if (size > words.capacity()) {
    // The sizes of the pool's blocks are powers of two.
    words.reserve(std::min(std::bit_ceil(2 * size), kMaxExtendedChunkEventCount << shift));
  }
  words.resize(size);
  return &words[size - (count << shift)];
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

bool PackedQueue::extend_last_chunk(std::size_t begin_index, std::size_t end_index) {
  if (chunks_.empty()) {
    return false;
  }
  auto& [end_number, number_offset, events] = chunks_.back();
  const std::size_t count = end_index - begin_index;
  if (end_number - number_offset != events.get_count() ||
      events.get_count() + count > kMaxExtendedChunkEventCount) {
    return false;
  }
  const std::uint64_t first_id = staged_.get_event_id(begin_index);
  if (events.words.size() == 1) {
    events.id_step = first_id - events.first_id;
  }
  const bool continues_step = !events.has_id_words && !staged_.has_id_words &&
                              first_id == events.get_event_id(events.get_count()) &&
                              (count == 1 || staged_.id_step == events.id_step);
  const std::optional<std::uint64_t> offset =
      continues_step || staged_.has_id_words || count <= kMaxWidenedBlockEventCount
          ? find_word_offset(staged_, events.base)
          : std::nullopt;
  if (!offset) {
    return false;
  }
  if (continues_step) {
    std::ranges::transform(std::span(staged_.words).subspan(begin_index, count),
                           append_words(events, count),
                           [offset = *offset](std::uint64_t word) { return word + offset; });
  } else {
    if (!events.has_id_words) {
      add_id_words(events);
    }
    std::uint64_t* words = append_words(events, count);
    for (std::size_t index = begin_index; index < end_index; ++index) {
      *words++ = *staged_.get_words(index) + *offset;
      *words++ = staged_.get_event_id(index);
    }
  }
  end_number = end_number_ += count;
  return true;
}

void PackedQueue::push_staged_events(std::size_t begin_index, std::size_t end_index) {
  const bool is_small = staged_.get_count() <= kMaxSmallBlockEventCount;
  if (begin_index < end_index && !(is_small && extend_last_chunk(begin_index, end_index))) {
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
