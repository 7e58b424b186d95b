#include "stream/slice_writer.h"

#include <algorithm>

#include "common/checksum.h"

namespace curlew {
namespace {

/// Stores, from `first_index` on, each event's attribute bits in kFile, its time in kStatus, and
/// the differences from its file's previous event in their own columns.
CURLEW_SIMD_CLONES void split_into_columns(std::span<const StampedEvent> events,
                                           slice_format::FileState* files,
                                           slice_format::ChunkColumns& columns,
                                           std::size_t first_index) {
  using namespace slice_format;
  constexpr std::size_t kPrefetchDistance = 16;
  const auto make_row = [&](std::size_t index, Lanes & row) __attribute__((always_inline)) {
    const std::uint64_t attributes = events[index].get_attribute_bits();
    FileState* const file = files + static_cast<std::uint32_t>(attributes);
    columns[kFile].values[first_index + index] = attributes;
    Lanes fields;
    Lanes previous;
    load_lanes(&events[index], fields);
    load_lanes(file, previous);
    const Lanes signs{0, UINT64_MAX, 0, 0};
    const Lanes times = __builtin_shufflevector(fields, fields, 0, 0, 0, 0);
    // The time, the two distances and the identifier.
    const Lanes values =
        ((fields - __builtin_shufflevector(times, Lanes{}, 4, 1, 2, 7)) ^ signs) - signs;
    store_lanes(__builtin_shufflevector(previous, values, 0, 5, 6, 7) + Lanes{1, 0, 0, 1}, file);
    row = values - __builtin_shufflevector(Lanes{}, previous, 0, 5, 6, 7);
  };
  std::size_t index = 0;
  for (; index + kLaneCount <= events.size(); index += kLaneCount) {
    Lanes first;
    Lanes second;
    Lanes third;
    Lanes fourth;
    if (index + kPrefetchDistance + kLaneCount <= events.size()) {
      for (const StampedEvent& later : events.subspan(index + kPrefetchDistance, kLaneCount)) {
        __builtin_prefetch(files + later.source_index, 1);
      }
    }
    make_row(index, first);
    make_row(index + 1, second);
    make_row(index + 2, third);
    make_row(index + 3, fourth);
    transpose_lanes(first, second, third, fourth);
    store_lanes(first, &columns[kStatus].values[first_index + index]);
    store_lanes(second, &columns[kEarliest].values[first_index + index]);
    store_lanes(third, &columns[kLatest].values[first_index + index]);
    store_lanes(fourth, &columns[kEventId].values[first_index + index]);
  }
  for (; index < events.size(); ++index) {
    Lanes row;
    make_row(index, row);
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
      columns[kStatus + lane].values[first_index + index] = row[lane];
    }
  }
}

// The state of a run is one word: the distance bytes of its previous key, two flags, the step of
// its identifiers, and in the high half its file.
constexpr std::uint64_t kStateDistanceMask = 0xffff;
constexpr std::uint64_t kStateFirstBit = 1 << 16;
constexpr std::uint64_t kStateUnpredictableBit = 1 << 17;
constexpr unsigned kStateStepShift = 18;

bool is_predictable(const RangeEvents::RunBase& base) {
  return !base.has_id_words && base.id_step <= UINT32_MAX >> kStateStepShift;
}

std::uint64_t make_run_state(const RangeEvents::RunBase& base) {
  return is_predictable(base) ? std::uint64_t{base.source_index} << 32 |
                                    base.id_step << kStateStepShift | kStateFirstBit
                              : kStateUnpredictableBit;
}

/// Stores what split_into_columns() would, for each key that follows another of a predictable run.
/// Lists the indices of the others in `other_rows`, and returns their number.
CURLEW_SIMD_CLONES std::size_t predict_rows(std::span<const SortKey> keys,
                                            std::uint64_t min_time_ns, std::uint64_t* run_states,
                                            slice_format::ChunkColumns& columns,
                                            std::size_t first_index, std::size_t* other_rows) {
  using namespace slice_format;
  std::array<std::uint64_t, RangeEvents::kExpandedCount> states;
  std::size_t other_count = 0;
#pragma GCC unroll 4
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const SortKey key = keys[index];
    std::uint64_t state = kStateUnpredictableBit;
    if ((key & RangeEvents::kUnpackedBit) == 0) [[likely]] {
      std::uint64_t& stored = run_states[RangeEvents::get_run_index(key)];
      state = stored;
      stored = (state & ~(kStateDistanceMask | kStateFirstBit)) | (key & kStateDistanceMask);
    }
    states[index] = state;
    if ((state & (kStateFirstBit | kStateUnpredictableBit)) != 0) [[unlikely]] {
      other_rows[other_count++] = index;
    }
  }
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const SortKey key = keys[index];
    const std::uint64_t state = states[index];
    const std::size_t row = first_index + index;
    columns[kFile].values[row] =
        state >> 32 | StampedEvent::kSynchronizedBit | StampedEvent::kUncertainBit;
    columns[kStatus].values[row] = min_time_ns + (key >> kIndexBitCount);
    columns[kEarliest].values[row] = (key & 0xff) - (state & 0xff);
    columns[kLatest].values[row] = (key >> 8 & 0xff) - (state >> 8 & 0xff);
    columns[kEventId].values[row] = ((state & UINT32_MAX) >> kStateStepShift) - 1;
  }
  return other_count;
}

/// Advances `file` from the first event of a predictable run to its last.
void skip_to_run_end(const RangeEvents::RunBase& base, RangeEvents::RunSpan span,
                     slice_format::FileState& file) {
  constexpr std::uint64_t kFirstByte = RangeEvents::kInitialOffset;
  file.event_count += span.event_count - 1;
  file.earliest_distance_ns += (span.last_distances & 0xff) - kFirstByte;
  file.latest_distance_ns += (span.last_distances >> 8) - kFirstByte;
  file.next_event_id += (span.event_count - 1) * base.id_step;
}

/// Turns the result of split_into_columns() into the stored values, and counts the events. Returns
/// the bitwise OR of each column.
CURLEW_SIMD_CLONES std::array<std::uint64_t, slice_format::kColumnCount> convert_columns(
    slice_format::ChunkColumns& columns, std::size_t count, std::int64_t previous_ns,
    SliceTotals& totals) {
  using namespace slice_format;
  std::array<std::uint64_t, kColumnCount> bits{};
  auto& statuses = columns[kStatus].values;
  bits[kTime] = columns[kTime].values[0] = statuses[0] - previous_ns;
  for (std::size_t index = 1; index < count; ++index) {
    bits[kTime] |= columns[kTime].values[index] = statuses[index] - statuses[index - 1];
  }
  constexpr std::uint64_t kUsualBits = StampedEvent::kSynchronizedBit | StampedEvent::kUncertainBit;
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint64_t attributes = columns[kFile].values[index];
    bits[kFile] |= columns[kFile].values[index] = attributes & UINT32_MAX;
    // For a synchronized event, this is its status.
    bits[kStatus] |= statuses[index] = (attributes ^ kUsualBits) / StampedEvent::kUncertainBit;
    for (const Column column : {kEarliest, kLatest, kEventId}) {
      bits[column] |= columns[column].values[index] = encode_zigzag(columns[column].values[index]);
    }
  }
  totals.event_count += count;
  totals.uncertain_count += count;
  if (std::exchange(bits[kStatus], 0) != kUncertainStatus) {
    for (std::uint64_t& status : std::span(statuses).first(count)) {
      if (status > kCertainStatus) {
        StampedEvent event{};
        event.set_attribute_bits(status * StampedEvent::kUncertainBit ^ kUsualBits);
        status = kFirstUnsynchronizedStatus + static_cast<std::uint64_t>(event.estimate_kind);
        ++totals.unsynchronized_count;
        totals.estimated_count += event.has_own_time() ? 1 : 0;
      }
      totals.uncertain_count -= status == kCertainStatus ? 1 : 0;
      bits[kStatus] |= status;
    }
  }
  return bits;
}

}  // namespace

SliceWriter::SliceWriter(std::size_t file_count, const ByteWriteFunction& write_bytes,
                         std::span<const std::uint32_t> clock_indices)
    : write_bytes_(write_bytes),
      files_(file_count),
      gap_meter_(clock_indices),
      columns_(std::make_unique<slice_format::ChunkColumns>()) {}

Result<> SliceWriter::commit_rows(std::size_t event_count, std::int64_t first_ns,
                                  std::int64_t last_ns) {
  if (segment_.event_count == 0) {
    segment_.first_time_ns = segment_.last_time_ns = first_ns;
  }
  if (chunk_event_count_ == 0) {
    chunk_start_ns_ = segment_.last_time_ns;
  }
  segment_.last_time_ns = last_ns;
  segment_.event_count += static_cast<std::uint32_t>(event_count);
  chunk_event_count_ += event_count;
  if (chunk_event_count_ == slice_format::kChunkEventCount) {
    finish_chunk();
  }
  return segment_.event_count == slice_format::kMaxSegmentEventCount ? finish_segment()
                                                                     : Result<>{};
}

void SliceWriter::finish_chunk() {
  gap_meter_.add_events(
      segment_, std::span((*columns_)[slice_format::kFile].values).first(chunk_event_count_),
      (*columns_)[slice_format::kStatus].values.data());
  const std::uint64_t certain_count = totals_.event_count - totals_.uncertain_count;
  const auto bits = convert_columns(*columns_, chunk_event_count_, chunk_start_ns_, totals_);
  if (totals_.event_count - totals_.uncertain_count != certain_count) {
    gap_meter_.add_certain_event();
  }
  ByteWriter writer(segment_bytes_);
  for (std::size_t column = 0; column < bits.size(); ++column) {
    write_packed_column((*columns_)[column], chunk_event_count_, bits[column], writer);
  }
  chunk_event_count_ = 0;
}

Result<> SliceWriter::finish_segment() {
  if (chunk_event_count_ > 0) {
    finish_chunk();
  }
  segment_.size = static_cast<std::uint32_t>(segment_bytes_.size());
  segment_.checksum = compute_crc32(segment_bytes_);
  gap_meter_.finish_segment(segment_);
  segments_.push_back(std::exchange(segment_, {}));
  for (slice_format::FileState& file : files_) {
    file = {.event_count = file.event_count};
  }
  CURLEW_RETURN_IF_ERROR(write_part(as_bytes(std::span(segment_bytes_))));
  segment_bytes_.clear();
  return {};
}

Result<> SliceWriter::write_part(stamp_format::Bytes bytes) {
  if (const slice_format::Header header; file_size_ == 0) {
    CURLEW_RETURN_IF_ERROR(write_bytes_(as_bytes(std::span(&header, 1))));
    file_size_ = sizeof header;
  }
  file_size_ += bytes.size();
  return write_bytes_(bytes);
}

Result<> SliceWriter::write_events(std::span<const StampedEvent> events) {
  while (!events.empty()) {
    const auto part =
        events.first(std::min(events.size(), slice_format::kChunkEventCount - chunk_event_count_));
    split_into_columns(part, files_.data(), *columns_, chunk_event_count_);
    CURLEW_RETURN_IF_ERROR(
        commit_rows(part.size(), part.front().get_time_ns(), part.back().get_time_ns()));
    events = events.subspan(part.size());
  }
  return {};
}

void SliceWriter::store_key_rows(RangeEvents& range, std::span<const SortKey> keys) {
  std::array<std::size_t, RangeEvents::kExpandedCount> rows;
  std::array<SortKey, RangeEvents::kExpandedCount> expanded_keys;
  const std::size_t count = predict_rows(keys, range.min_time_ns, run_states_.data(), *columns_,
                                         chunk_event_count_, rows.data());
  for (std::size_t index = 0; index < count; ++index) {
    expanded_keys[index] = keys[rows[index]];
  }
  std::array<StampedEvent, RangeEvents::kExpandedCount> events;
  range.expand_events(std::span(expanded_keys).first(count), std::span(events).first(count),
                      events.data());
  for (std::size_t index = 0; index < count; ++index) {
    events[index].is_uncertain = true;
    split_into_columns({&events[index], 1}, files_.data(), *columns_,
                       chunk_event_count_ + rows[index]);
    const std::size_t run = RangeEvents::get_run_index(expanded_keys[index]);
    if ((expanded_keys[index] & RangeEvents::kUnpackedBit) == 0 &&
        is_predictable(range.bases[run])) {
      skip_to_run_end(range.bases[run], range.spans[run], files_[events[index].source_index]);
    }
  }
}

Result<> SliceWriter::write_uncertain_range(RangeEvents& range) {
  std::size_t predicted_count = 0;
  run_states_.resize(range.bases.size());
  for (std::size_t run = 0; run < range.bases.size(); ++run) {
    run_states_[run] = make_run_state(range.bases[run]);
    predicted_count += is_predictable(range.bases[run]) ? range.spans[run].event_count - 1 : 0;
  }
  // A new segment starts without predictions, and many exceptions are slower than none.
  const bool predicts_rows =
      segment_.event_count + range.keys.size() <= slice_format::kMaxSegmentEventCount &&
      predicted_count > range.keys.size() / 2;
  std::array<StampedEvent, RangeEvents::kExpandedCount> buffer;
  for (std::span<const SortKey> keys = range.keys; !keys.empty();) {
    const std::size_t count =
        std::min({keys.size(), buffer.size(), slice_format::kChunkEventCount - chunk_event_count_});
    if (predicts_rows) {
      store_key_rows(range, keys.first(count));
      CURLEW_RETURN_IF_ERROR(commit_rows(count, range.peek_event(keys[0]).get_time_ns(),
                                         range.peek_event(keys[count - 1]).get_time_ns()));
    } else {
      const auto events = std::span(buffer).first(count);
      range.expand_events(keys, events, events.data());
      for (StampedEvent& event : events) {
        event.set_attribute_bits(event.get_attribute_bits() | StampedEvent::kUncertainBit);
      }
      CURLEW_RETURN_IF_ERROR(write_events(events));
    }
    keys = keys.subspan(count);
  }
  return {};
}

Result<std::uint64_t> SliceWriter::finish_file(SliceDirectory& directory) {
  if (segment_.event_count > 0) {
    CURLEW_RETURN_IF_ERROR(finish_segment());
  }
  totals_.max_earliest_distance_ns = directory.totals.max_earliest_distance_ns;
  totals_.max_latest_distance_ns = directory.totals.max_latest_distance_ns;
  directory.totals = totals_;
  for (std::size_t index = 0; index < files_.size(); ++index) {
    directory.files[index].event_count = files_[index].event_count;
  }
  CURLEW_ASSIGN_OR_RETURN(const Bytes bytes, encode_directory(directory, segments_));
  const slice_format::Trailer trailer{static_cast<std::uint32_t>(bytes.size()),
                                      compute_crc32(bytes)};
  CURLEW_RETURN_IF_ERROR(write_part(as_bytes(std::span(bytes))));
  CURLEW_RETURN_IF_ERROR(write_part(as_bytes(std::span(&trailer, 1))));
  return file_size_;
}

}  // namespace curlew
