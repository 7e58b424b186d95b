#include "stream/segment_sorter.h"

#include <algorithm>
#include <utility>

#include "common/prefetch.h"
#include "stream/merge_options.h"
#include "stream/slice_format.h"
#include "stream/time_sort.h"

namespace curlew {
namespace {

using slice_format::encode_zigzag;
using stamp_format::PackedEvents;

// journal/merge-segments.md has the measurements.
constexpr std::size_t kEventsPerCursor = 12;
constexpr std::size_t kMinRangeEventCount = 16'384;
constexpr std::size_t kKeyVectorSize = 8;

// The arrays of `key_memory_`. The first has the gathered keys.
constexpr std::size_t kScratchArray = 1;
constexpr std::size_t kEventIdArray = 2;
constexpr std::size_t kKeyArrayCount = 3;

static_assert(slice_format::kMaxSegmentEventCount <= RowKey::kEscapeBit);

/// Makes the keys of a prefix of the `words` with times up to `max_offset_ns`, and returns its
/// size. That is all of them, unless few events follow or one may need an escape. Reads the event
/// before `words`, and overwrites up to `count` keys. With a `kStride` of 2, each event has an
/// identifier word, whose stored value goes to `event_ids`.
template <std::size_t kStride>
[[gnu::always_inline]] inline std::size_t encode_row_keys(
    const std::uint64_t* words, std::size_t count, std::uint64_t max_offset_ns,
    std::uint64_t common_bits, unsigned time_shift, std::uint64_t* keys, std::uint64_t* event_ids) {
  using Fields [[gnu::vector_size(sizeof(Lanes))]] = std::uint16_t;
  using SignedFields [[gnu::vector_size(sizeof(Lanes))]] = std::int16_t;
  constexpr std::uint64_t kExcessBits = (PackedEvents::kDistanceMask - RowKey::kDistanceMask) *
                                        (std::uint64_t{1} << PackedEvents::kEarliestShift |
                                         std::uint64_t{1} << PackedEvents::kLatestShift);
  const auto is_included = [&](std::size_t index) {
    return std::size_t{(words[kStride * index] & PackedEvents::kTimeMask) <= max_offset_ns};
  };
  Lanes all_bits{};
  const auto load_events =
      [](const std::uint64_t* input, Lanes& stamps, Lanes& ids) __attribute__((always_inline)) {
    load_lanes(input, stamps);
    if constexpr (kStride == 2) {
      Lanes second;
      load_lanes(input + kLaneCount, second);
      ids = __builtin_shufflevector(stamps, second, 1, 3, 5, 7);
      stamps = __builtin_shufflevector(stamps, second, 0, 2, 4, 6);
    }
  };
  const auto encode_lanes = [&](std::size_t index) __attribute__((always_inline)) {
    Lanes current;
    Lanes previous;
    Lanes ids;
    Lanes previous_ids;
    load_events(words + kStride * index, current, ids);
    load_events(words + kStride * index - kStride, previous, previous_ids);
    if constexpr (kStride == 2) {
      ids -= previous_ids + 1;
      store_lanes((ids << 1) ^ (0 - (ids >> 63)), event_ids + index);
    }
    const Fields differences =
        reinterpret_cast<Fields>(current) - reinterpret_cast<Fields>(previous);
    const auto signs = reinterpret_cast<Fields>(reinterpret_cast<SignedFields>(differences) >> 15);
    const auto stored = reinterpret_cast<Lanes>((differences + differences) ^ signs);
    all_bits |= stored;
    store_lanes(((current & PackedEvents::kTimeMask) << time_shift) + common_bits +
                    (stored >> PackedEvents::kEarliestShift & RowKey::kDistanceMask) +
                    (stored >> PackedEvents::kLatestShift << RowKey::kDistanceBitCount),
                keys + index);
  };
  std::size_t index = 0;
  for (; index + kKeyVectorSize < count; index += kKeyVectorSize) {
    encode_lanes(index);
    encode_lanes(index + kLaneCount);
    if (is_included(index + kKeyVectorSize) == 0) {
      index += 4 * is_included(index + 4);
      index += 2 * is_included(index + 2);
      index += is_included(index + 1);
      index += is_included(index);
      break;
    }
  }
  all_bits |= __builtin_shufflevector(all_bits, all_bits, 2, 3, 0, 1);
  return ((all_bits[0] | all_bits[1]) & kExcessBits) == 0 ? index : 0;
}

EscapedRow make_escaped_row(const StampedEvent& event, const StampedEvent& previous) {
  const auto [time_ns, earliest_ns, latest_ns] = event.stamp;
  return {event.is_synchronized ? slice_format::kUncertainStatus
                                : slice_format::kFirstUnsynchronizedStatus +
                                      static_cast<std::uint64_t>(event.estimate_kind),
          encode_zigzag(get_distance_ns(earliest_ns, time_ns) -
                        get_distance_ns(previous.stamp.earliest_ns, previous.stamp.time_ns)),
          encode_zigzag(get_distance_ns(time_ns, latest_ns) -
                        get_distance_ns(previous.stamp.time_ns, previous.stamp.latest_ns)),
          encode_zigzag(event.payload - previous.payload - 1)};
}

bool has_consecutive_ids(const SettledRun& run) {
  return run.get_events().layout == EventRun::Layout::kPacked && run.get_events().id_step == 1;
}

}  // namespace

SegmentSorter::SegmentSorter(std::size_t file_count, std::pmr::memory_resource& pool)
    : first_cursors_(file_count), pool_(pool), next_indices_(file_count) {
  range_.layout.time_shift += static_cast<unsigned>(std::bit_width(file_count));
}

void SegmentSorter::start_segment(std::span<const SettledRun> runs, const RunPositions& begin,
                                  const RunPositions& end) {
  runs_ = runs;
  cursors_.clear();
  spans_.clear();
  remaining_count_ = 0;
  std::size_t irregular_id_count = 0;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    if (const std::uint32_t count = end[index] - begin[index]; count > 0) {
      const SettledRun& run = runs[index];
      if (cursors_.empty() || cursors_.back().file_index != run.get_file_index()) {
        first_cursors_[run.get_file_index()] = static_cast<std::uint32_t>(cursors_.size());
      }
      cursors_.push_back(
          {.remaining_count = count,
           .file_index = run.get_file_index(),
           .has_id_words = run.get_events().layout == EventRun::Layout::kPackedWithIds});
      spans_.push_back({&run, begin[index], end[index], has_consecutive_ids(run)});
      remaining_count_ += count;
      irregular_id_count += has_consecutive_ids(run) ? 0 : count;
    }
  }
  // An escape costs about eight times as much as a listed identifier.
  lists_event_ids_ = irregular_id_count > remaining_count_ / 8;
  next_time_ns_ = TimeSlice::kMaxNs;
  last_time_ns_ = TimeSlice::kMinNs;
  for (std::size_t index = 0; index < spans_.size(); ++index) {
    auto& [run, begin_index, end_index, has_predicted_ids] = spans_[index];
    has_predicted_ids |= lists_event_ids_;
    cursors_[index].time_ns = run->get_time_ns(begin_index);
    next_time_ns_ = std::min(next_time_ns_, cursors_[index].time_ns);
    last_time_ns_ = std::max(last_time_ns_, run->get_time_ns(end_index - 1));
  }
  mean_gap_ns_ = static_cast<double>(get_distance_ns(next_time_ns_, last_time_ns_)) /
                 static_cast<double>(remaining_count_);
  if (remaining_count_ > key_capacity_) {
    // Only the pages that a range reaches become resident.
    key_capacity_ = remaining_count_;
    const std::size_t size = kKeyArrayCount * key_capacity_ * sizeof(std::uint64_t);
    key_memory_.reset(static_cast<std::uint64_t*>(pool_.allocate(size)),
                      [this, size](std::uint64_t* memory) { pool_.deallocate(memory, size); });
  }
}

StampedEvent SegmentSorter::get_predecessor(std::size_t cursor_index, std::uint32_t index) const {
  if (const RunSpan& span = spans_[cursor_index]; index > span.begin_index) {
    return span.run->get_event(index - 1);
  }
  if (cursor_index == first_cursors_[cursors_[cursor_index].file_index]) {
    return {.payload = UINT64_MAX};
  }
  const RunSpan& previous = spans_[cursor_index - 1];
  return previous.run->get_event(previous.end_index - 1);
}

std::int64_t SegmentSorter::gather_events(std::size_t cursor_index, std::int64_t max_time_ns,
                                          std::uint64_t* keys) {
  Cursor& cursor = cursors_[cursor_index];
  const auto [run_pointer, begin_index, end_index, has_predicted_ids] = spans_[cursor_index];
  const SettledRun run = *run_pointer;  // The stores cannot change a copy.
  const bool has_keys = run.is_packed() && has_predicted_ids;
  const std::uint64_t file_bits = std::uint64_t{cursor.file_index} << RowKey::kFileShift;
  const std::uint64_t min_time_ns = range_.min_time_ns;
  const unsigned time_shift = range_.layout.time_shift;
  const std::uint32_t first_index = get_position(cursor_index);
  const std::uint32_t stop_index = has_keys && !cursor.is_vectorized ? first_index + 1 : end_index;
  std::uint32_t index = first_index;
  for (std::int64_t time_ns = 0;
       index < stop_index && (time_ns = run.get_time_ns(index)) <= max_time_ns; ++index) {
    const std::uint64_t key = (time_ns - min_time_ns) << time_shift | file_bits;
    if (lists_event_ids_) {
      keys[kEventIdArray * key_capacity_] =
          encode_zigzag(run.get_event_id(index) - 1 -
                        (index > begin_index ? run.get_event_id(index - 1)
                                             : get_predecessor(cursor_index, index).payload));
    }
    if (has_keys && index > begin_index) {
      const auto get_stored_value = [&](unsigned shift) {
        return encode_zigzag((*run.get_words(index) >> shift & PackedEvents::kDistanceMask) -
                             (*run.get_words(index - 1) >> shift & PackedEvents::kDistanceMask));
      };
      const std::uint64_t earliest = get_stored_value(PackedEvents::kEarliestShift);
      const std::uint64_t latest = get_stored_value(PackedEvents::kLatestShift);
      if ((earliest | latest) <= RowKey::kDistanceMask) [[likely]] {
        *keys++ = key | latest << RowKey::kDistanceBitCount | earliest;
        continue;
      }
    }
    *keys++ = key | RowKey::kEscapeBit | range_.escaped_rows.size();
    range_.escaped_rows.push_back(
        make_escaped_row(run.get_event(index), get_predecessor(cursor_index, index)));
  }
  const std::int64_t next_ns = index < end_index ? run.get_time_ns(index) : TimeSlice::kMaxNs;
  cursor.taken_count += index - first_index;
  cursor.remaining_count = end_index - index;
  cursor.next_word = run.get_words(index);
  cursor.is_vectorized = has_keys && index < end_index;
  cursor.time_ns =
      cursor.is_vectorized ? static_cast<std::int64_t>(run.get_events().base.time_ns) : next_ns;
  return next_ns;
}

CURLEW_SIMD_CLONES std::size_t SegmentSorter::gather_keys(std::int64_t max_time_ns) {
  constexpr std::size_t kPrefetchDistance = 12;
  constexpr std::size_t kPrefetchedLineCount = 4;
  const bool lists_event_ids = lists_event_ids_;
  const std::span cursors(cursors_);
  const std::uint64_t min_time_ns = range_.min_time_ns;
  const unsigned time_shift = range_.layout.time_shift;
  std::uint64_t* keys = key_memory_.get();
  std::int64_t next_ns = TimeSlice::kMaxNs;
  for (std::size_t index = 0; index < cursors.size(); ++index) {
    const Cursor& later = cursors[std::min(index + kPrefetchDistance, cursors.size() - 1)];
    for (std::size_t line = 0; line < kPrefetchedLineCount; ++line) {
      prefetch_offset(later.next_word, line * kCacheLineSize);
      if (lists_event_ids) {
        prefetch_offset(later.next_word, (kPrefetchedLineCount + line) * kCacheLineSize);
      }
    }
    Cursor& cursor = cursors[index];
    cursor.taken_count = 0;
    std::int64_t time_ns = cursor.time_ns;
    if (!cursor.is_vectorized && time_ns <= max_time_ns && cursor.remaining_count > 0) {
      time_ns = gather_events(index, max_time_ns, keys);
    }
    if (cursor.is_vectorized) {
      const std::uint64_t max_offset_ns = get_distance_ns(cursor.time_ns, max_time_ns);
      const std::uint64_t common_bits = ((cursor.time_ns - min_time_ns) << time_shift) +
                                        (std::uint64_t{cursor.file_index} << RowKey::kFileShift);
      std::uint64_t* const output = keys + cursor.taken_count;
      std::uint64_t* const event_ids = output + kEventIdArray * key_capacity_;
      const auto count = static_cast<std::uint32_t>(
          cursor.has_id_words
              ? encode_row_keys<2>(cursor.next_word, cursor.remaining_count, max_offset_ns,
                                   common_bits, time_shift, output, event_ids)
              : encode_row_keys<1>(cursor.next_word, cursor.remaining_count, max_offset_ns,
                                   common_bits, time_shift, output, event_ids));
      if (lists_event_ids && !cursor.has_id_words) {
        std::fill_n(event_ids, count, encode_zigzag(spans_[index].run->get_events().id_step - 1));
      }
      cursor.next_word += std::size_t{count} << (cursor.has_id_words ? 1 : 0);
      cursor.remaining_count -= count;
      cursor.taken_count += count;
      time_ns =
          cursor.time_ns + static_cast<std::int64_t>(*cursor.next_word & PackedEvents::kTimeMask);
      if (time_ns <= max_time_ns) [[unlikely]] {
        time_ns = gather_events(index, max_time_ns, keys + cursor.taken_count);
      }
    }
    next_ns = std::min(next_ns, time_ns);
    keys += cursor.taken_count;
  }
  next_time_ns_ = next_ns;
  return keys - key_memory_.get();
}

bool SegmentSorter::sort_next_range() {
  if (remaining_count_ == 0) {
    return false;
  }
  const auto expected_count =
      static_cast<double>(std::max(kMinRangeEventCount, kEventsPerCursor * cursors_.size()));
  const auto max_width_ns = static_cast<double>(UINT64_MAX >> range_.layout.time_shift);
  const std::uint64_t width_ns =
      std::min(static_cast<std::uint64_t>(std::min(expected_count * mean_gap_ns_, max_width_ns)),
               get_distance_ns(next_time_ns_, last_time_ns_));
  range_.min_time_ns = next_time_ns_;
  range_.escaped_rows.clear();
  order_.clear();
  const std::size_t count = gather_keys(add_saturating(next_time_ns_, width_ns));
  remaining_count_ -= count;
  constexpr double kMaxGapGrowth = 4;
  mean_gap_ns_ = static_cast<double>(width_ns + 1) /
                 std::max(static_cast<double>(count), expected_count / kMaxGapGrowth);
  range_.keys = sort_by_bits(
      {key_memory_.get(), count}, {key_memory_.get() + kScratchArray * key_capacity_, count},
      range_.layout.time_shift, static_cast<unsigned>(std::bit_width(width_ns)));
  range_.event_ids.resize(lists_event_ids_ ? count : 0);
  if (lists_event_ids_) {
    const std::uint64_t* const event_ids = key_memory_.get() + kEventIdArray * key_capacity_;
    std::ranges::transform(list_order(), range_.event_ids.begin(),
                           [event_ids](std::uint32_t index) { return event_ids[index]; });
  }
  return true;
}

std::span<const std::uint32_t> SegmentSorter::list_order() {
  if (order_.empty()) {
    auto next_index = static_cast<std::uint32_t>(range_.keys.size());
    for (std::size_t index = cursors_.size(); index-- > 0;) {
      next_indices_[cursors_[index].file_index] = next_index -= cursors_[index].taken_count;
    }
    order_.resize(range_.keys.size());
    const RowKey layout = range_.layout;
    std::ranges::transform(range_.keys, order_.begin(), [&](std::uint64_t key) {
      return next_indices_[layout.get_file_index(key)]++;
    });
  }
  return order_;
}

std::span<StampedEvent> SegmentSorter::expand_events() {
  events_.resize(std::max(events_.size(), range_.keys.size()));
  StampedEvent* output = events_.data();
  for (std::size_t cursor_index = 0; cursor_index < cursors_.size(); ++cursor_index) {
    const SettledRun run = *spans_[cursor_index].run;
    const std::uint32_t end_index = get_position(cursor_index);
    for (std::uint32_t index = end_index - cursors_[cursor_index].taken_count; index < end_index;
         ++index) {
      *output++ = run.get_event(index);
    }
  }
  return {events_.data(), output};
}

StampedEvent SegmentSorter::find_event(std::size_t index) const {
  const std::int64_t time_ns = range_.get_time_ns(index);
  std::size_t cursor_index = first_cursors_[range_.layout.get_file_index(range_.keys[index])];
  while (spans_[cursor_index].run->get_time_ns(spans_[cursor_index].end_index - 1) < time_ns) {
    ++cursor_index;
  }
  const SettledRun& run = *spans_[cursor_index].run;
  return run.get_event(run.count_events_until(time_ns, get_position(cursor_index) - 1) - 1);
}

void SegmentSorter::update_positions(RunPositions& begin, RunPositions& end) const {
  for (std::size_t index = 0; index < cursors_.size(); ++index) {
    const std::size_t run_index = spans_[index].run - runs_.data();
    end[run_index] = get_position(index);
    begin[run_index] = end[run_index] - cursors_[index].taken_count;
  }
}

}  // namespace curlew
