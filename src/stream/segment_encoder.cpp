#include "stream/segment_encoder.h"

#include <algorithm>

namespace curlew {
namespace {

/// Fills four columns from `first_row` on, as if no key were escaped. The first key's time is left
/// to the caller. Returns the bitwise OR of the keys.
CURLEW_SIMD_CLONES std::uint64_t split_row_keys(std::span<const std::uint64_t> keys, RowKey layout,
                                                slice_format::ChunkColumns& columns,
                                                std::size_t first_row,
                                                slice_format::ColumnBits& bits) {
  using namespace slice_format;
  const std::uint64_t* __restrict const input = keys.data();
  std::uint64_t* __restrict const files = &columns[kFile].values[first_row];
  std::uint64_t* __restrict const times = &columns[kTime].values[first_row];
  std::uint64_t* __restrict const earliest = &columns[kEarliest].values[first_row];
  std::uint64_t* __restrict const latest = &columns[kLatest].values[first_row];
  const std::uint64_t file_mask = layout.get_file_index(UINT64_MAX);
  std::uint64_t key_bits = 0;
  std::uint64_t time_bits = 0;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const std::uint64_t key = input[index];
    key_bits |= key;
    files[index] = key >> RowKey::kFileShift & file_mask;
    earliest[index] = key & RowKey::kDistanceMask;
    latest[index] = key >> RowKey::kDistanceBitCount & RowKey::kDistanceMask;
  }
  for (std::size_t index = 1; index < keys.size(); ++index) {
    time_bits |= times[index] =
        layout.get_time_offset_ns(input[index]) - layout.get_time_offset_ns(input[index - 1]);
  }
  bits[kFile] |= layout.get_file_index(key_bits);
  bits[kTime] |= time_bits;
  return key_bits;
}

CURLEW_SIMD_CLONES std::uint64_t combine_bits(std::span<const std::uint64_t> values) {
  std::uint64_t bits = 0;
  for (const std::uint64_t value : values) {
    bits |= value;
  }
  return bits;
}

}  // namespace

bool SegmentEncoder::is_range_covered() {
  const SortedRange& range = sorter_.get_range();
  const std::size_t count = range.keys.size();
  const auto is_covered = [&](std::size_t index) {
    return covering_ends_.reaches_time_twice(range.get_time_ns(index));
  };
  for (std::size_t next = 0; !is_covered(count - 1);) {
    for (std::size_t end = count - 1; next < end;) {
      const std::size_t middle = next + (end - next) / 2;
      std::tie(next, end) =
          is_covered(middle) ? std::pair{middle + 1, end} : std::pair{next, middle};
    }
    const auto add_event = [&](std::size_t index) {
      // An event can be added twice, so it must not count as a group of its own.
      if (const StampedEvent event = sorter_.find_event(index);
          event.is_synchronized && event.stamp.earliest_ns <= range.get_time_ns(next)) {
        covering_ends_.add_end(event.stamp.latest_ns, clock_indices_[event.source_index]);
      }
    };
    add_event(next);
    for (std::size_t distance = 1; !is_covered(next); distance *= 2) {
      if (distance >= count) {
        return false;
      }
      add_event(next - std::min(distance, next));
      add_event(std::min(next + distance, count - 1));
    }
  }
  return true;
}

void SegmentEncoder::mark_range(const SliceRound& round,
                                std::optional<std::int64_t>& certain_latest_ns) {
  const std::span<StampedEvent> events = sorter_.expand_events();
  const std::span<const std::uint32_t> order = sorter_.list_order();
  sorter_.update_positions(range_begin_, range_end_);
  round.mark_events(range_begin_, range_end_, order, events);
  certain_flags_.resize(order.size());
  std::int64_t latest_ns = TimeSlice::kMinNs;
  std::uint8_t has_certain_event = 0;
  for (std::uint8_t* flag = certain_flags_.data(); const std::uint32_t index : order) {
    const StampedEvent& event = events[index];
    has_certain_event |= * flag++ = event.is_uncertain ? 0 : 1;
    latest_ns = std::max(latest_ns, event.is_uncertain ? TimeSlice::kMinNs : event.stamp.latest_ns);
  }
  if (has_certain_event != 0) {
    certain_latest_ns = std::max(certain_latest_ns.value_or(latest_ns), latest_ns);
  }
}

void SegmentEncoder::append_rows(std::size_t first_index, std::size_t count,
                                 EncodedSegment& segment) {
  using namespace slice_format;
  SliceTotals& totals = segment.totals;
  const SortedRange& range = sorter_.get_range();
  const auto keys = range.keys.subspan(first_index, count);
  const auto get_rows = [&](Column column) {
    return std::span(columns_[column].values).subspan(row_count_, count);
  };
  const std::uint64_t key_bits =
      split_row_keys(keys, range.layout, columns_, row_count_, column_bits_);
  column_bits_[kTime] |= get_rows(kTime)[0] =
      get_distance_ns(previous_time_ns_, range.get_time_ns(first_index));
  previous_time_ns_ = range.get_time_ns(first_index + count - 1);
  if (!certain_flags_.empty()) {
    static_assert(kUncertainStatus == 0 && kCertainStatus == 1);
    const auto flags = std::span(certain_flags_).subspan(first_index, count);
    std::ranges::copy(flags, get_rows(kStatus).begin());
    const auto certain_count = static_cast<std::uint64_t>(std::ranges::count(flags, 1));
    totals.uncertain_count -= certain_count;
    column_bits_[kStatus] |= certain_count > 0 ? kCertainStatus : 0;
  }
  if ((key_bits & RowKey::kEscapeBit) == 0) {
    column_bits_[kEarliest] |= key_bits & RowKey::kDistanceMask;
    column_bits_[kLatest] |= key_bits >> RowKey::kDistanceBitCount & RowKey::kDistanceMask;
  } else {
    for (std::size_t index = 0; index < count; ++index) {
      if ((keys[index] & RowKey::kEscapeBit) != 0) [[unlikely]] {
        const EscapedRow row = range.escaped_rows[keys[index] % RowKey::kEscapeBit];
        get_rows(kEarliest)[index] = row.earliest;
        get_rows(kLatest)[index] = row.latest;
        column_bits_[kEventId] |= get_rows(kEventId)[index] = row.event_id;
        column_bits_[kStatus] |= get_rows(kStatus)[index] |= row.status;
        totals.unsynchronized_count += row.status >= kFirstUnsynchronizedStatus ? 1 : 0;
        static_assert(EstimateKind::kNone == EstimateKind{});
        totals.estimated_count += row.status > kFirstUnsynchronizedStatus ? 1 : 0;
      }
    }
    column_bits_[kEarliest] |= combine_bits(get_rows(kEarliest));
    column_bits_[kLatest] |= combine_bits(get_rows(kLatest));
  }
  if (!range.event_ids.empty()) {
    std::ranges::copy(std::span(range.event_ids).subspan(first_index, count),
                      get_rows(kEventId).begin());
    column_bits_[kEventId] |= combine_bits(get_rows(kEventId));
  }
  constexpr std::size_t kStep = SegmentGapMeter::kSampleStep;
  for (std::size_t index = (0 - row_count_) % kStep; index < count; index += kStep) {
    if (column_bits_[kStatus] == 0 || get_rows(kStatus)[index] < kFirstUnsynchronizedStatus) {
      gap_meter_.add_sample(
          range.layout.get_file_index(keys[index]),
          get_distance_ns(segment.entry.first_time_ns, range.get_time_ns(first_index + index)));
    }
  }
  totals.event_count += count;
  totals.uncertain_count += count;
  row_count_ += count;
}

void SegmentEncoder::finish_chunk(EncodedSegment& segment) {
  segment.append_chunk(columns_, row_count_, column_bits_);
  for (const slice_format::Column column : {slice_format::kStatus, slice_format::kEventId}) {
    if (column_bits_[column] != 0) {
      columns_[column] = {};
    }
  }
  column_bits_ = {};
  row_count_ = 0;
}

std::optional<std::int64_t> SegmentEncoder::encode_segment(const SliceRound& round,
                                                           const RunPositions& begin,
                                                           const RunPositions& end,
                                                           EncodedSegment& segment) {
  segment.clear_events();
  std::optional<std::int64_t> certain_latest_ns;
  range_begin_ = range_end_ = begin;
  covering_ends_ = {};
  sorter_.start_segment(round.runs, begin, end);
  while (sorter_.sort_next_range()) {
    const SortedRange& range = sorter_.get_range();
    if (segment.totals.event_count == 0) {
      segment.entry.first_time_ns = previous_time_ns_ = range.get_time_ns(0);
    }
    certain_flags_.clear();
    if (!is_range_covered()) {
      mark_range(round, certain_latest_ns);
    }
    for (std::size_t index = 0; index < range.keys.size();) {
      const std::size_t count =
          std::min(range.keys.size() - index, slice_format::kChunkEventCount - row_count_);
      append_rows(index, count, segment);
      index += count;
      if (row_count_ == slice_format::kChunkEventCount) {
        finish_chunk(segment);
      }
    }
  }
  if (row_count_ > 0) {
    finish_chunk(segment);
  }
  segment.entry.last_time_ns = previous_time_ns_;
  segment.seal_entry(gap_meter_);
  return certain_latest_ns;
}

}  // namespace curlew
