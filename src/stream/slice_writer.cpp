#include "stream/slice_writer.h"

#include <algorithm>

#include "common/checksum.h"

namespace curlew {

SliceWriter::SliceWriter(std::size_t file_count, const ByteWriteFunction& write_bytes)
    : write_bytes_(write_bytes),
      files_(file_count),
      columns_(std::make_unique<slice_format::ChunkColumns>()) {}

void SliceWriter::append_to_chunk(std::span<const StampedEvent> events) {
  using namespace slice_format;
  ChunkColumns& columns = *columns_;
  FileState* const files = files_.data();
  std::int64_t previous_ns = segment_.last_time_ns;
  std::uint64_t certain_count = 0;
  for (std::size_t index = chunk_event_count_; const StampedEvent& event : events) {
    const Stamp stamp = event.stamp;
    const std::uint64_t event_id = event.payload;
    FileState& file = files[event.source_index];
    std::uint64_t earliest_distance_ns = get_distance_ns(stamp.earliest_ns, stamp.time_ns);
    std::uint64_t latest_distance_ns = get_distance_ns(stamp.time_ns, stamp.latest_ns);
    std::uint64_t status = event.is_uncertain ? kUncertainStatus : kCertainStatus;
    certain_count += status;
    if (!event.is_synchronized) [[unlikely]] {
      status = kFirstUnsynchronizedStatus + static_cast<std::uint64_t>(event.estimate_kind);
      ++totals_.unsynchronized_count;
      totals_.estimated_count += event.has_own_time() ? 1 : 0;
      if (event.estimate_kind != EstimateKind::kProved) {
        earliest_distance_ns = latest_distance_ns = 0;
      }
    }
    const FileState previous = std::exchange(
        file, {earliest_distance_ns, latest_distance_ns, event_id + 1, file.event_count + 1});
    columns[kFile].values[index] = event.source_index;
    columns[kTime].values[index] = get_distance_ns(previous_ns, stamp.time_ns);
    columns[kStatus].values[index] = status;
    columns[kEarliest].values[index] =
        encode_zigzag(earliest_distance_ns - previous.earliest_distance_ns);
    columns[kLatest].values[index] =
        encode_zigzag(latest_distance_ns - previous.latest_distance_ns);
    columns[kEventId].values[index] = encode_zigzag(event_id - previous.next_event_id);
    previous_ns = stamp.time_ns;
    ++index;
  }
  segment_.last_time_ns = previous_ns;
  segment_.event_count += static_cast<std::uint32_t>(events.size());
  chunk_event_count_ += events.size();
  totals_.event_count += events.size();
  totals_.uncertain_count += events.size() - certain_count;
}

void SliceWriter::finish_chunk() {
  ByteWriter writer(segment_bytes_);
  for (ColumnValues& column : *columns_) {
    write_packed_column(column, chunk_event_count_, writer);
  }
  chunk_event_count_ = 0;
}

Result<> SliceWriter::finish_segment() {
  if (chunk_event_count_ > 0) {
    finish_chunk();
  }
  segment_.size = static_cast<std::uint32_t>(segment_bytes_.size());
  segment_.checksum = compute_crc32(segment_bytes_);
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
    if (segment_.event_count == 0) {
      segment_.first_time_ns = segment_.last_time_ns = events[0].get_time_ns();
    }
    const std::size_t count =
        std::min(events.size(), slice_format::kChunkEventCount - chunk_event_count_);
    append_to_chunk(events.first(count));
    events = events.subspan(count);
    if (segment_.event_count == slice_format::kMaxSegmentEventCount) {
      CURLEW_RETURN_IF_ERROR(finish_segment());
    } else if (chunk_event_count_ == slice_format::kChunkEventCount) {
      finish_chunk();
    }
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
