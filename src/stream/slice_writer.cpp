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

/// Turns the result of split_into_columns() into the stored values, and counts the events. Returns
/// the bitwise OR of each column.
CURLEW_SIMD_CLONES slice_format::ColumnBits convert_columns(slice_format::ChunkColumns& columns,
                                                            std::size_t count,
                                                            std::int64_t previous_ns,
                                                            SliceTotals& totals) {
  using namespace slice_format;
  ColumnBits bits{};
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

void EncodedSegment::clear_events() {
  entry = {};
  totals = {};
  bytes.clear();
}

void EncodedSegment::append_chunk(slice_format::ChunkColumns& columns, std::size_t row_count,
                                  const slice_format::ColumnBits& bits) {
  ByteWriter writer(bytes);
  for (std::size_t column = 0; column < bits.size(); ++column) {
    write_packed_column(columns[column], row_count, bits[column], writer);
  }
}

void EncodedSegment::seal_entry(SegmentGapMeter& gap_meter) {
  entry.event_count = static_cast<std::uint32_t>(totals.event_count);
  entry.size = static_cast<std::uint32_t>(bytes.size());
  entry.checksum = compute_crc32(bytes);
  gap_meter.finish_segment(entry, totals.uncertain_count < totals.event_count);
}

SliceWriter::SliceWriter(std::size_t file_count, const ByteWriteFunction& write_bytes,
                         std::span<const std::uint32_t> clock_indices)
    : write_bytes_(write_bytes),
      files_(file_count),
      gap_meter_(clock_indices),
      columns_(std::make_unique<slice_format::ChunkColumns>()) {}

void SliceWriter::finish_chunk() {
  using namespace slice_format;
  for (std::size_t row = 0; row < chunk_event_count_; row += SegmentGapMeter::kSampleStep) {
    if (const std::uint64_t attributes = (*columns_)[kFile].values[row];
        (attributes & StampedEvent::kSynchronizedBit) != 0) {
      gap_meter_.add_sample(static_cast<std::uint32_t>(attributes),
                            (*columns_)[kStatus].values[row] - segment_.entry.first_time_ns);
    }
  }
  segment_.append_chunk(
      *columns_, chunk_event_count_,
      convert_columns(*columns_, chunk_event_count_, chunk_start_ns_, segment_.totals));
  chunk_event_count_ = 0;
}

Result<> SliceWriter::finish_segment() {
  if (chunk_event_count_ > 0) {
    finish_chunk();
  }
  segment_.seal_entry(gap_meter_);
  for (slice_format::FileState& file : files_) {
    file = {.event_count = file.event_count};
  }
  CURLEW_RETURN_IF_ERROR(write_segment(segment_));
  segment_.clear_events();
  return {};
}

Result<> SliceWriter::write_segment(const EncodedSegment& segment) {
  segments_.push_back(segment.entry);
  for (const auto field : {&SliceTotals::event_count, &SliceTotals::uncertain_count,
                           &SliceTotals::unsynchronized_count, &SliceTotals::estimated_count}) {
    totals_.*field += segment.totals.*field;
  }
  return write_part(as_bytes(std::span(segment.bytes)));
}

void SliceWriter::count_file_events(std::span<const std::size_t> event_counts) {
  for (std::size_t index = 0; index < files_.size(); ++index) {
    files_[index].event_count += event_counts[index];
  }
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
    slice_format::Segment& entry = segment_.entry;
    if (chunk_event_count_ == 0) {
      if (segment_.totals.event_count == 0) {
        entry.first_time_ns = entry.last_time_ns = part.front().get_time_ns();
      }
      chunk_start_ns_ = entry.last_time_ns;
    }
    entry.last_time_ns = part.back().get_time_ns();
    chunk_event_count_ += part.size();
    if (chunk_event_count_ == slice_format::kChunkEventCount) {
      finish_chunk();
    }
    if (segment_.totals.event_count == slice_format::kMaxSegmentEventCount) {
      CURLEW_RETURN_IF_ERROR(finish_segment());
    }
    events = events.subspan(part.size());
  }
  return {};
}

Result<std::uint64_t> SliceWriter::finish_file(SliceDirectory& directory) {
  if (segment_.totals.event_count + chunk_event_count_ > 0) {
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
