#include "stream/slice_reader.h"

#include <algorithm>

#include "common/checksum.h"
#include "stream/slice_format.h"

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

}  // namespace

struct SliceReader::State {
  /// Reads `size` bytes at `offset` into `bytes`.
  Result<> load_part(std::uint64_t offset, std::size_t size, std::uint32_t checksum,
                     std::string_view part);
  Result<> load_directory(std::uint64_t file_size);
  Result<> load_next_segment();
  /// `events` has the size of the next chunk. Returns false if that is malformed.
  bool decode_chunk(std::span<StampedEvent> events, bool& has_unsynchronized_events);
  [[nodiscard]] tl::unexpected<Error> make_content_error(std::uint64_t offset,
                                                         std::string_view part) const {
    return make_input_error("{}: byte {}: the {} has invalid contents", name, offset, part);
  }

  slice_format::ChunkColumns columns;
  std::string name;
  RangeReadFunction read_range;
  SliceDirectory directory;
  std::vector<slice_format::Segment> segments;
  std::vector<std::uint64_t> segment_offsets;
  std::int64_t min_time_ns = std::numeric_limits<std::int64_t>::min();
  std::size_t next_segment_index = 0;
  // Of the current segment.
  Bytes bytes;
  ByteReader reader{{}};
  std::size_t unread_count = 0;
  std::int64_t time_ns = 0;
  std::vector<slice_format::FileState> files;
};

Result<> SliceReader::State::load_part(std::uint64_t offset, std::size_t size,
                                       std::uint32_t checksum, std::string_view part) {
  bytes.resize(size);
  CURLEW_RETURN_IF_ERROR(read_range(offset, as_writable_bytes(std::span(bytes))));
  if (compute_crc32(bytes) != checksum) {
    return make_input_error("{}: byte {}: the {} has a wrong checksum", name, offset, part);
  }
  return {};
}

Result<> SliceReader::State::load_directory(std::uint64_t file_size) {
  slice_format::Header header;
  slice_format::Trailer trailer;
  if (file_size < sizeof header + sizeof trailer) {
    return make_input_error("{}: a slice file cannot have only {} bytes", name, file_size);
  }
  CURLEW_RETURN_IF_ERROR(read_range(0, as_writable_bytes(std::span(&header, 1))));
  if (header.magic != slice_format::Header{}.magic) {
    return make_input_error("{}: byte 0: the file is not a slice file", name);
  }
  if (header.version != slice_format::kVersion) {
    return make_input_error("{}: byte 8: the slice file's version must be {}, got {}", name,
                            slice_format::kVersion, header.version);
  }
  const std::uint64_t trailer_offset = file_size - sizeof trailer;
  CURLEW_RETURN_IF_ERROR(read_range(trailer_offset, as_writable_bytes(std::span(&trailer, 1))));
  if (trailer.directory_size >
      std::min(trailer_offset - sizeof header, 2 * slice_format::kMaxDirectorySize)) {
    return make_content_error(trailer_offset, "trailer");
  }
  const std::uint64_t directory_offset = trailer_offset - trailer.directory_size;
  CURLEW_RETURN_IF_ERROR(
      load_part(directory_offset, trailer.directory_size, trailer.directory_checksum, "directory"));
  const bool is_valid = decode_directory(bytes, directory, segments);
  std::uint64_t offset = sizeof header;
  for (const slice_format::Segment& segment : segments) {
    segment_offsets.push_back(std::exchange(offset, offset + segment.size));
  }
  if (!is_valid || offset != directory_offset) {
    return make_content_error(directory_offset, "directory");
  }
  return {};
}

Result<> SliceReader::State::load_next_segment() {
  const slice_format::Segment& segment = segments[next_segment_index];
  CURLEW_RETURN_IF_ERROR(
      load_part(segment_offsets[next_segment_index], segment.size, segment.checksum, "segment"));
  ++next_segment_index;
  reader = ByteReader(bytes);
  unread_count = segment.event_count;
  time_ns = segment.first_time_ns;
  files.assign(directory.files.size(), {});
  return {};
}

bool SliceReader::State::decode_chunk(std::span<StampedEvent> events,
                                      bool& has_unsynchronized_events) {
  using namespace slice_format;
  for (ColumnValues& column : columns) {
    read_packed_column(reader, events.size(), column);
  }
  if (reader.has_failed()) {
    return false;
  }
  const std::int64_t last_time_ns = segments[next_segment_index - 1].last_time_ns;
  std::uint64_t remaining_ns = get_distance_ns(time_ns, last_time_ns);
  for (const std::uint64_t gap_ns : std::span(columns[kTime].values).first(events.size())) {
    if (__builtin_sub_overflow(remaining_ns, gap_ns, &remaining_ns)) {
      return false;
    }
  }
  const std::optional<std::uint64_t> status_bits = assemble_chunk(columns, files, time_ns, events);
  if (!status_bits) {
    return false;
  }
  for (std::size_t index = 0; *status_bits > kCertainStatus && index < events.size(); ++index) {
    if (const std::uint64_t status = columns[kStatus].values[index];
        status >= kFirstUnsynchronizedStatus) {
      if (status - kFirstUnsynchronizedStatus >= kEstimateKindNames.size()) {
        return false;
      }
      has_unsynchronized_events = events[index].is_uncertain = true;
      events[index].is_synchronized = false;
      events[index].estimate_kind = static_cast<EstimateKind>(status - kFirstUnsynchronizedStatus);
    }
  }
  time_ns = static_cast<std::int64_t>(last_time_ns - remaining_ns);
  unread_count -= events.size();
  return unread_count > 0 || (remaining_ns == 0 && reader.get_remaining_size() == 0);
}

SliceReader::SliceReader(std::unique_ptr<State> state) : state_(std::move(state)) {}
SliceReader::SliceReader(SliceReader&&) noexcept = default;
SliceReader& SliceReader::operator=(SliceReader&&) noexcept = default;
SliceReader::~SliceReader() = default;

Result<SliceReader> SliceReader::open_slice(std::string name, std::uint64_t file_size,
                                            RangeReadFunction read_range) {
  auto state = std::make_unique<State>();
  state->name = std::move(name);
  state->read_range = std::move(read_range);
  CURLEW_RETURN_IF_ERROR(state->load_directory(file_size));
  return SliceReader(std::move(state));
}

const SliceDirectory& SliceReader::get_directory() const { return state_->directory; }

void SliceReader::seek_time(std::int64_t time_ns) {
  const auto& segments = state_->segments;
  state_->min_time_ns = time_ns;
  state_->unread_count = 0;
  state_->next_segment_index =
      std::ranges::lower_bound(segments, time_ns, {}, &slice_format::Segment::last_time_ns) -
      segments.begin();
}

Result<bool> SliceReader::read_batch(EventBatch& batch) {
  constexpr std::size_t kBatchEventCount = 4 * slice_format::kChunkEventCount;
  State& state = *state_;
  auto& events = batch.events;
  batch.text.clear();
  batch.may_have_unsynchronized_events = false;
  do {
    if (state.unread_count == 0) {
      events.clear();
      if (state.next_segment_index == state.segments.size()) {
        return false;
      }
      CURLEW_RETURN_IF_ERROR(state.load_next_segment());
    }
    events.resize(std::min(state.unread_count, kBatchEventCount));
    for (std::span rest(events); !rest.empty();) {
      const auto chunk = rest.first(std::min(rest.size(), slice_format::kChunkEventCount));
      if (!state.decode_chunk(chunk, batch.may_have_unsynchronized_events)) {
        events.clear();
        state.unread_count = 0;  // A further call repeats the segment, and so the error.
        return state.make_content_error(state.segment_offsets[--state.next_segment_index],
                                        "segment");
      }
      rest = rest.subspan(chunk.size());
    }
    events.erase(events.begin(),
                 std::ranges::lower_bound(events, state.min_time_ns, {}, kGetTimeNs));
  } while (events.empty());
  return true;
}

}  // namespace curlew
