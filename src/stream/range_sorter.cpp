#include "stream/range_sorter.h"

#include <algorithm>
#include <utility>

#include "common/prefetch.h"
#include "stamp_format/simd_lanes.h"

namespace curlew {
namespace {

/// Limits the room that the buffers need for one run.
constexpr std::size_t kMaxRunSize = stamp_format::kMaxBlockEventCount;

using stamp_format::PackedEvents;

/// Makes the keys of packed events of one RunBase. `Word` is std::uint64_t, or Lanes for four.
struct KeyEncoder {
  /// Sets `excess` to 0 if the distances fit in their bytes. Otherwise `key` is invalid.
  template <typename Word>
  [[gnu::always_inline]] void encode_key(const Word& word, Word& key, Word& excess) const {
    // One subtraction gives both bytes. A borrow, like any excess, shows in the high bytes.
    const Word bytes = (word >> PackedEvents::kEarliestShift) - reference_distances;
    excess = bytes & 0xff00'ff00;
    key = common_bits + (word << kIndexBitCount) +
          ((word & PackedEvents::kUncertainBit) >> (31 - RangeEvents::kFlagShift)) +
          ((bytes | bytes >> 8) & 0xffff);
  }

  /// Encodes a prefix of the `words` with times up to `max_offset_ns`, and returns its size. That
  /// is usually all of them. Overwrites up to `words.size()` keys.
  [[gnu::always_inline]] std::size_t encode_keys(std::span<const std::uint64_t> words,
                                                 std::uint64_t max_offset_ns, SortKey* keys) const {
    const auto is_included = [&](std::size_t index) {
      return std::size_t{(words[index] & PackedEvents::kTimeMask) <= max_offset_ns};
    };
    std::size_t index = 0;
    for (; index + kLaneCount <= words.size(); index += kLaneCount) {
      Lanes lanes;
      Lanes lane_keys;
      Lanes excess;
      load_lanes(&words[index], lanes);
      encode_key(lanes, lane_keys, excess);
      excess |= __builtin_shufflevector(excess, excess, 2, 3, 0, 1);
      if ((excess[0] | excess[1]) != 0) [[unlikely]] {
        break;
      }
      store_lanes(lane_keys, keys + index);
      if (is_included(index + 3) == 0) {
        return index + is_included(index) + is_included(index + 1) + is_included(index + 2);
      }
    }
    return index;
  }

  std::uint64_t reference_distances;
  SortKey common_bits;
};

}  // namespace

void SourceCursor::load_run(const MergeSource& source, std::size_t max_end_index) {
  max_end_index = std::min(max_end_index, source.get_settled_count());
  run = end_index < max_end_index
            ? source.get_run(end_index, std::min(max_end_index, end_index + kMaxRunSize))
            : EventRun{};
  end_index += run.get_count();
  is_last_run = end_index == max_end_index;
}

void SourceCursor::skip_events(const MergeSource& source, const EventKey& key) {
  const auto [time_ns, key_source_index, event_index] = key;
  if (source_index == key_source_index) {
    end_index = event_index + 1;
    load_run(source);
  } else if (source_index < key_source_index || time_ns != TimeSlice::kMinNs) {
    const std::int64_t max_time_ns = source_index < key_source_index ? time_ns : time_ns - 1;
    for (run.skip_events_until(max_time_ns); run.next == run.end && !is_last_run;) {
      load_run(source);
      run.skip_events_until(max_time_ns);
    }
  }
}

template <bool kHasIdWords>
bool RangeSorter::gather_into_keys(SourceCursor& cursor, std::int64_t max_time_ns) {
  EventRun& run = cursor.run;
  const auto* const first = reinterpret_cast<const std::uint64_t*>(run.next);
  const auto* const end = reinterpret_cast<const std::uint64_t*>(run.end);
  const PackedEvents::Base base = run.base;
  if (first == end || base.get_time_ns(*first) > max_time_ns) {
    return false;
  }
  const Stamp stamp = base.get_stamp(*first);
  const std::uint64_t base_bits = range_.bases.size() << RangeEvents::kRunShift;
  range_.bases.push_back(
      {kHasIdWords ? range_.event_ids.size() : run.next_id, kHasIdWords ? 1 : run.id_step,
       static_cast<std::uint32_t>(stamp.time_ns - stamp.earliest_ns) - RangeEvents::kInitialOffset,
       static_cast<std::uint32_t>(stamp.latest_ns - stamp.time_ns) - RangeEvents::kInitialOffset,
       cursor.source_index, kHasIdWords});
  const KeyEncoder encoder{(*first >> PackedEvents::kEarliestShift) -
                               (RangeEvents::kInitialOffset << 16 | RangeEvents::kInitialOffset),
                           ((base.time_ns - scale_.min_time_ns) << kIndexBitCount) + base_bits};
  const std::uint64_t max_offset_ns = max_time_ns - base.time_ns;
  SortKey* const first_key = keys_.data() + gathered_count_;
  const std::size_t count =
      kHasIdWords ? 0 : encoder.encode_keys({first, end}, max_offset_ns, first_key);
  SortKey* key = first_key + count;
  const std::uint64_t* words = first + count;
  std::uint64_t excess = 0;
  for (; words != end && (*words & PackedEvents::kTimeMask) <= max_offset_ns;
       words += kHasIdWords ? 2 : 1, ++key) {
    encoder.encode_key(std::uint64_t{*words}, *key, excess);
    if (excess != 0) [[unlikely]] {
      break;
    }
    if constexpr (kHasIdWords) {
      range_.event_ids.push_back(words[1]);
    }
  }
  run.next_id += (key - first_key) * run.id_step;
  run.next = reinterpret_cast<const std::byte*>(words);
  gathered_count_ += key - first_key;
  return excess != 0;
}

void RangeSorter::add_unpacked_key(std::int64_t time_ns) {
  keys_[gathered_count_++] =
      scale_.make_key(time_ns, RangeEvents::kUnpackedBit | (range_.unpacked_events.size() - 1));
}

void RangeSorter::unpack_run(SourceCursor& cursor, std::int64_t max_time_ns) {
  for (EventRun& run = cursor.run; run.next != run.end; run.next += run.get_event_size()) {
    const auto* const words = reinterpret_cast<const std::uint64_t*>(run.next);
    if (run.base.get_time_ns(*words) > max_time_ns) {
      break;
    }
    StampedEvent& event = range_.unpacked_events.emplace_back();
    event.stamp = run.base.get_stamp(*words);
    event.payload = run.layout == EventRun::Layout::kPacked ? run.next_id : words[1];
    event.set_attribute_bits(
        cursor.source_index | StampedEvent::kSynchronizedBit |
        ((*words & PackedEvents::kUncertainBit) != 0 ? StampedEvent::kUncertainBit : 0));
    add_unpacked_key(event.get_time_ns());
    run.next_id += run.id_step;
  }
}

void RangeSorter::copy_unpacked_run(SourceCursor& cursor, std::int64_t max_time_ns) {
  EventRun& run = cursor.run;
  const auto* const first = reinterpret_cast<const StampedEvent*>(run.next);
  const auto* const end = reinterpret_cast<const StampedEvent*>(run.end);
  const StampedEvent* event = first;
  const bool has_text = run.layout == EventRun::Layout::kUnpackedWithText && first != end;
  const std::uint64_t text_shift = has_text ? text_size_ - first->payload : 0;
  std::uint64_t common_bits = UINT64_MAX;
  for (; event != end && event->get_time_ns() <= max_time_ns; ++event) {
    const std::uint64_t attributes = event->get_attribute_bits();
    common_bits &= attributes;
    StampedEvent& copy = range_.unpacked_events.emplace_back(*event);
    copy.payload = event->payload + text_shift;
    copy.set_attribute_bits(attributes | cursor.source_index);
    add_unpacked_key(event->get_time_ns());
  }
  if (has_text && event != first) {
    const std::size_t size = event[-1].payload + event[-1].text_size - first->payload;
    text_parts_.emplace_back(sources_[cursor.source_index].get_text().data() + first->payload,
                             size);
    text_size_ += size;
  }
  has_unsynchronized_events_ |= (common_bits & StampedEvent::kSynchronizedBit) == 0;
  run.next = reinterpret_cast<const std::byte*>(event);
}

void RangeSorter::gather_run(SourceCursor& cursor, std::int64_t max_time_ns) {
  if (const std::size_t size = gathered_count_ + kMaxRunSize; size > keys_.size()) [[unlikely]] {
    keys_.resize(size + kMaxRunSize);
    scratch_keys_.resize(keys_.size());
  }
  const EventRun::Layout layout = cursor.run.layout;
  if (layout > EventRun::Layout::kPackedWithIds) {
    copy_unpacked_run(cursor, max_time_ns);
  } else if (scale_.shift > 0 || range_.bases.size() + kMaxRunSize > RangeEvents::kMaxRunCount) {
    unpack_run(cursor, max_time_ns);
  } else {
    while (layout == EventRun::Layout::kPacked ? gather_into_keys<false>(cursor, max_time_ns)
                                               : gather_into_keys<true>(cursor, max_time_ns)) {
    }
  }
}

CURLEW_SIMD_CLONES [[gnu::flatten]] void RangeSorter::gather_events(std::size_t first_index,
                                                                    std::size_t end_index,
                                                                    std::int64_t max_time_ns) {
  constexpr std::size_t kPrefetchDistance = 6;
  constexpr std::size_t kExtraPrefetchSize = 64;
  for (std::size_t index = first_index; index < end_index; ++index) {
    if (index + kPrefetchDistance < end_index) {
      const EventRun& later = cursors_[index + kPrefetchDistance].run;
      prefetch_range(std::span(
          later.next,
          std::min<std::size_t>(prefetch_count_ * later.get_event_size() + kExtraPrefetchSize,
                                later.end - later.next)));
    }
    SourceCursor& cursor = cursors_[index];
    gather_run(cursor, max_time_ns);
    while (cursor.run.next == cursor.run.end && !cursor.is_last_run) [[unlikely]] {
        cursor.load_run(sources_[cursor.source_index]);
        gather_run(cursor, max_time_ns);
      }
  }
}

void RangeSorter::join_text_parts() {
  constexpr std::size_t kPrefetchDistance = 12;
  constexpr std::size_t kMaxPrefetchSize = 256;
  text_.reserve(text_size_);
  for (std::size_t index = 0; index < text_parts_.size(); ++index) {
    if (index + kPrefetchDistance < text_parts_.size()) {
      const std::string_view later = text_parts_[index + kPrefetchDistance];
      prefetch_range(later.substr(0, kMaxPrefetchSize));
      __builtin_prefetch(later.data() + later.size());
    }
    text_ += text_parts_[index];
  }
}

void RangeSorter::gather_range(std::int64_t min_time_ns, const EventKey& last_key,
                               std::size_t expected_count) {
  constexpr std::size_t kMaxPrefetchCount = 64;
  const auto [last_ns, last_source_index, last_event_index] = last_key;
  gathered_count_ = 0;
  range_.bases.clear();
  range_.event_ids.clear();
  range_.unpacked_events.clear();
  text_parts_.clear();
  text_size_ = 0;
  has_unsynchronized_events_ = false;
  scale_ = TimeScale(min_time_ns, last_ns, expected_count);
  prefetch_count_ = std::min(expected_count * 5 / 4 / cursors_.size(), kMaxPrefetchCount);

  // At `last_ns`, the range has all events of the sources before the last key's, and none after.
  const std::size_t last_run =
      std::ranges::lower_bound(cursors_, last_source_index, {}, &SourceCursor::source_index) -
      cursors_.begin();
  gather_events(0, last_run, last_ns);
  SourceCursor& cursor = cursors_[last_run];
  cursor.end_index = cursor.get_event_index();
  do {
    cursor.load_run(sources_[last_source_index], last_event_index + 1);
    gather_run(cursor, last_ns);
  } while (!cursor.is_last_run);
  cursor.load_run(sources_[last_source_index]);
  if (last_ns != TimeSlice::kMinNs) {
    gather_events(last_run + 1, cursors_.size(), last_ns - 1);
  }

  join_text_parts();
  range_.keys = std::span(keys_).first(gathered_count_);
  range_.min_time_ns = min_time_ns;
}

void RangeSorter::sort_range() {
  sorted_keys_ = range_.keys = sort_keys(
      range_.keys, std::span(scratch_keys_).first(gathered_count_), scale_,
      [this](std::uint32_t index) { return range_.unpacked_events[index].get_time_ns(); });
}

EventBatch RangeSorter::take_batch(std::size_t max_count) {
  const std::size_t count =
      text_.empty() ? std::min(max_count, sorted_keys_.size()) : sorted_keys_.size();
  EventBatch batch{.text = std::exchange(text_, {}),
                   .may_have_unsynchronized_events = has_unsynchronized_events_};
  batch.events.reserve(count);
  std::array<StampedEvent, RangeEvents::kExpandedCount> buffer;
  while (batch.events.size() < count) {
    const auto events =
        std::span(buffer).first(std::min(buffer.size(), count - batch.events.size()));
    range_.expand_events(sorted_keys_, events, batch.events.data() + batch.events.size());
    batch.events.insert(batch.events.end(), events.begin(), events.end());
    sorted_keys_ = sorted_keys_.subspan(events.size());
  }
  return batch;
}

}  // namespace curlew
