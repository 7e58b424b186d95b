#include "stream/slice_reader.h"

#include <algorithm>

#include "common/checksum.h"

namespace curlew {
namespace {

/// Writes `events` as if all were synchronized. Returns the union of their statuses' bits, or
/// std::nullopt if a file index is out of range.
CURLEW_SIMD_CLONES std::optional<std::uint64_t> assemble_chunk(
    slice_format::ChunkColumns& columns, std::span<slice_format::FileState> files,
    std::int64_t previous_ns, std::span<StampedEvent> events) {
  using namespace slice_format;
  std::uint64_t status_bits = 0;
  std::uint64_t range_bits = 0;  // The highest is set by an index that is out of range.
  for (std::size_t index = 0; index < events.size(); ++index) {
    std::uint64_t& attributes = columns[kFile].values[index];
    const std::uint64_t status = columns[kStatus].values[index];
    range_bits |= attributes | (files.size() - 1 - attributes);
    status_bits |= status;
    attributes |=
        StampedEvent::kSynchronizedBit | (~status & kCertainStatus) * StampedEvent::kUncertainBit;
    for (const Column column : {kEarliest, kLatest, kEventId}) {
      columns[column].values[index] = decode_zigzag(columns[column].values[index]);
    }
  }
  if (static_cast<std::int64_t>(range_bits) < 0) {
    return std::nullopt;
  }
  Lanes times = Lanes{} + static_cast<std::uint64_t>(previous_ns);
  visit_rows(
      {columns[kTime].values.data(), columns[kEarliest].values.data(),
       columns[kLatest].values.data(), columns[kEventId].values.data()},
      events.size(), [&](const Lanes& row, std::size_t index) __attribute__((always_inline)) {
        const std::uint64_t attributes = columns[kFile].values[index];
        FileState* const file = &files[static_cast<std::uint32_t>(attributes)];
        Lanes values;
        load_lanes(file, values);
        values += row;
        store_lanes(values + Lanes{0, 0, 0, 1}, file);
        times += __builtin_shufflevector(row, row, 0, 0, 0, 0);
        store_stamp(times, values, &events[index]);
        events[index].set_attribute_bits(attributes);
      });
  return status_bits;
}

struct OpenSliceFile : SliceReader::Metadata {
  /// Reads `size` bytes at `offset` into `bytes`.
  Result<> load_part(std::uint64_t offset, std::size_t size, std::uint32_t checksum,
                     std::string_view part, Bytes& bytes) const;
  Result<> load_directory();
  [[nodiscard]] tl::unexpected<Error> make_content_error(std::uint64_t offset,
                                                         std::string_view part) const {
    return make_input_error("{}: byte {}: the {} has invalid contents", name, offset, part);
  }

  std::string name;
  RangeReadFunction read_range;
  std::vector<std::uint64_t> segment_offsets;
};

Result<> OpenSliceFile::load_part(std::uint64_t offset, std::size_t size, std::uint32_t checksum,
                                  std::string_view part, Bytes& bytes) const {
  bytes.resize(size);
  CURLEW_RETURN_IF_ERROR(read_range(offset, as_writable_bytes(std::span(bytes))));
  if (compute_crc32(bytes) != checksum) {
    return make_input_error("{}: byte {}: the {} has a wrong checksum", name, offset, part);
  }
  return {};
}

Result<> OpenSliceFile::load_directory() {
  slice_format::Header header;
  slice_format::Trailer trailer;
  if (file_size < sizeof header + sizeof trailer) {
    return make_input_error("{}: a slice file cannot have only {} bytes", name, file_size);
  }
  CURLEW_RETURN_IF_ERROR(read_range(0, as_writable_bytes(std::span(&header, 1))));
  if (header.magic != slice_format::Header{}.magic) {
    return make_input_error("{}: byte 0: the file is not a slice file", name);
  }
  if (header.version == 0 || header.version > slice_format::kVersion) {
    return make_input_error("{}: byte 8: the slice file's version must be 1 to {}, got {}", name,
                            slice_format::kVersion, header.version);
  }
  const std::uint64_t trailer_offset = file_size - sizeof trailer;
  CURLEW_RETURN_IF_ERROR(read_range(trailer_offset, as_writable_bytes(std::span(&trailer, 1))));
  if (trailer.directory_size >
      std::min(trailer_offset - sizeof header, 2 * slice_format::kMaxDirectorySize)) {
    return make_content_error(trailer_offset, "trailer");
  }
  const std::uint64_t directory_offset = trailer_offset - trailer.directory_size;
  Bytes bytes;
  CURLEW_RETURN_IF_ERROR(load_part(directory_offset, trailer.directory_size,
                                   trailer.directory_checksum, "directory", bytes));
  const bool is_valid = decode_directory(bytes, header.version, directory, segments);
  std::uint64_t offset = sizeof header;
  for (const slice_format::Segment& segment : segments) {
    segment_offsets.push_back(std::exchange(offset, offset + segment.size));
  }
  if (!is_valid || offset != directory_offset) {
    return make_content_error(directory_offset, "directory");
  }
  return {};
}

class SliceFileDecoder final : public SliceReader::Decoder {
 public:
  explicit SliceFileDecoder(std::shared_ptr<const OpenSliceFile> file) : file_(std::move(file)) {}

  [[nodiscard]] std::unique_ptr<Decoder> clone_decoder() const override {
    return std::make_unique<SliceFileDecoder>(file_);
  }
  void seek_time(std::int64_t time_ns) override;
  Result<bool> read_batch(EventBatch& batch) override;

 private:
  /// Returns false at the end.
  Result<bool> load_next_segment();
  /// `events` has the size of the next chunk. Returns false if that is malformed.
  bool decode_chunk(std::span<StampedEvent> events, bool& has_unsynchronized_events);

  slice_format::ChunkColumns columns_;
  std::shared_ptr<const OpenSliceFile> file_;
  std::int64_t min_time_ns_ = std::numeric_limits<std::int64_t>::min();
  std::size_t next_segment_index_ = 0;
  // Of the current segment.
  Bytes bytes_;
  ByteReader reader_{{}};
  std::size_t unread_count_ = 0;
  std::int64_t time_ns_ = 0;
  std::vector<slice_format::FileState> files_;
};

Result<bool> SliceFileDecoder::load_next_segment() {
  while (next_segment_index_ < is_segment_skipped.size() &&
         is_segment_skipped[next_segment_index_]) {
    ++next_segment_index_;
  }
  if (next_segment_index_ >= file_->segments.size()) {
    return false;
  }
  const slice_format::Segment& segment = file_->segments[next_segment_index_];
  CURLEW_RETURN_IF_ERROR(file_->load_part(file_->segment_offsets[next_segment_index_], segment.size,
                                          segment.checksum, "segment", bytes_));
  ++next_segment_index_;
  reader_ = ByteReader(bytes_);
  unread_count_ = segment.event_count;
  time_ns_ = segment.first_time_ns;
  files_.assign(file_->directory.files.size(), {});
  return true;
}

bool SliceFileDecoder::decode_chunk(std::span<StampedEvent> events,
                                    bool& has_unsynchronized_events) {
  using namespace slice_format;
  for (ColumnValues& column : columns_) {
    read_packed_column(reader_, events.size(), column);
  }
  if (reader_.has_failed()) {
    return false;
  }
  const std::int64_t last_time_ns = file_->segments[next_segment_index_ - 1].last_time_ns;
  std::uint64_t remaining_ns = get_distance_ns(time_ns_, last_time_ns);
  for (const std::uint64_t gap_ns : std::span(columns_[kTime].values).first(events.size())) {
    if (__builtin_sub_overflow(remaining_ns, gap_ns, &remaining_ns)) {
      return false;
    }
  }
  const std::optional<std::uint64_t> status_bits =
      assemble_chunk(columns_, files_, time_ns_, events);
  if (!status_bits) {
    return false;
  }
  for (std::size_t index = 0; *status_bits > kCertainStatus && index < events.size(); ++index) {
    if (const std::uint64_t status = columns_[kStatus].values[index];
        status >= kFirstUnsynchronizedStatus) {
      if (status - kFirstUnsynchronizedStatus >= kEstimateKindNames.size()) {
        return false;
      }
      has_unsynchronized_events = events[index].is_uncertain = true;
      events[index].is_synchronized = false;
      events[index].estimate_kind = static_cast<EstimateKind>(status - kFirstUnsynchronizedStatus);
    }
  }
  time_ns_ = static_cast<std::int64_t>(last_time_ns - remaining_ns);
  unread_count_ -= events.size();
  return unread_count_ > 0 || (remaining_ns == 0 && reader_.get_remaining_size() == 0);
}

void SliceFileDecoder::seek_time(std::int64_t time_ns) {
  const auto& segments = file_->segments;
  min_time_ns_ = time_ns;
  unread_count_ = 0;
  next_segment_index_ =
      std::ranges::lower_bound(segments, time_ns, {}, &slice_format::Segment::last_time_ns) -
      segments.begin();
}

Result<bool> SliceFileDecoder::read_batch(EventBatch& batch) {
  constexpr std::size_t kBatchEventCount = 4 * slice_format::kChunkEventCount;
  auto& events = batch.events;
  batch.text.clear();
  batch.may_have_unsynchronized_events = false;
  do {
    if (unread_count_ == 0) {
      events.clear();
      if (Result<bool> has_segment = load_next_segment(); has_segment != true) {
        return has_segment;
      }
    }
    events.resize(std::min(unread_count_, kBatchEventCount));
    for (std::span rest(events); !rest.empty();) {
      const auto chunk = rest.first(std::min(rest.size(), slice_format::kChunkEventCount));
      if (!decode_chunk(chunk, batch.may_have_unsynchronized_events)) {
        events.clear();
        unread_count_ = 0;  // A further call repeats the segment, and so the error.
        return file_->make_content_error(file_->segment_offsets[--next_segment_index_], "segment");
      }
      rest = rest.subspan(chunk.size());
    }
    events.erase(events.begin(), std::ranges::lower_bound(events, min_time_ns_, {}, kGetTimeNs));
  } while (events.empty());
  return true;
}

}  // namespace

Result<SliceReader> SliceReader::open_slice(std::string name, std::uint64_t file_size,
                                            RangeReadFunction read_range) {
  const auto file = std::make_shared<OpenSliceFile>();
  file->name = std::move(name);
  file->read_range = std::move(read_range);
  file->file_size = file_size;
  CURLEW_RETURN_IF_ERROR(file->load_directory());
  return SliceReader(file, std::make_unique<SliceFileDecoder>(file));
}

}  // namespace curlew
