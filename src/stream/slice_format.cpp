#include "stream/slice_format.h"

#include <zstd.h>

#include <algorithm>
#include <memory>

namespace curlew::slice_format {
namespace {

constexpr std::array kTotalFields{&SliceTotals::event_count,
                                  &SliceTotals::uncertain_count,
                                  &SliceTotals::unsynchronized_count,
                                  &SliceTotals::estimated_count,
                                  &SliceTotals::max_earliest_distance_ns,
                                  &SliceTotals::max_latest_distance_ns};

void write_optional_time(ByteWriter& writer, std::optional<std::int64_t> time_ns) {
  writer.write_number<std::uint8_t>(time_ns ? 1 : 0);
  writer.write_number(time_ns.value_or(0));
}

std::optional<std::int64_t> read_optional_time(ByteReader& reader) {
  const bool has_value = reader.read_number<std::uint8_t>() != 0;
  const auto time_ns = reader.read_number<std::int64_t>();
  return has_value ? std::optional{time_ns} : std::nullopt;
}

SliceSource read_file_entry(ByteReader& reader) {
  SliceSource file{.source = reader.read_string()};
  const ByteView header = reader.read_bytes(sizeof file.header);
  std::ranges::copy(header, reinterpret_cast<std::uint8_t*>(&file.header));
  file.clock_id = reader.read_number<std::uint32_t>();
  file.event_count = reader.read_number<std::uint64_t>();
  file.last_time_ns = reader.read_number<std::int64_t>();
  file.latest_before_ns = read_optional_time(reader);
  file.earliest_after_ns = read_optional_time(reader);
  return file;
}

void read_segments(ByteReader& reader, std::uint64_t version, const SliceDirectory& directory,
                   std::vector<Segment>& segments) {
  std::int64_t previous_ns = directory.from_ns;
  std::uint64_t event_count = 0;
  for (auto count = reader.read_number<std::uint32_t>(); count > 0 && !reader.has_failed();
       --count) {
    const Segment& segment = segments.emplace_back(
        Segment{reader.read_number<std::int64_t>(), reader.read_number<std::int64_t>(),
                reader.read_number<std::uint32_t>(), reader.read_number<std::uint32_t>(),
                reader.read_number<std::uint32_t>(),
                version == 1 ? kUnknownGapNs : reader.read_number<std::uint32_t>()});
    reader.require_valid(
        previous_ns <= segment.first_time_ns && segment.first_time_ns <= segment.last_time_ns &&
        segment.last_time_ns < directory.to_ns && segment.event_count > 0 &&
        segment.event_count <= kMaxSegmentEventCount && segment.size <= kMaxSegmentSize);
    previous_ns = segment.last_time_ns;
    event_count += segment.event_count;
  }
  reader.require_valid(event_count == directory.totals.event_count);
}

}  // namespace

Result<Bytes> encode_directory(const SliceDirectory& directory, std::span<const Segment> segments) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_number(directory.from_ns);
  writer.write_number(directory.to_ns);
  for (const auto field : kTotalFields) {
    writer.write_number(directory.totals.*field);
  }
  writer.write_number(static_cast<std::uint32_t>(directory.files.size()));
  for (const SliceSource& file : directory.files) {
    writer.write_string(file.source);
    writer.write_bytes({reinterpret_cast<const std::uint8_t*>(&file.header), sizeof file.header});
    writer.write_number(file.clock_id);
    writer.write_number(file.event_count);
    writer.write_number(file.last_time_ns);
    write_optional_time(writer, file.latest_before_ns);
    write_optional_time(writer, file.earliest_after_ns);
  }
  writer.write_number(static_cast<std::uint32_t>(segments.size()));
  for (const Segment& segment : segments) {
    writer.write_number(segment.first_time_ns);
    writer.write_number(segment.last_time_ns);
    writer.write_number(segment.event_count);
    writer.write_number(segment.size);
    writer.write_number(segment.checksum);
    writer.write_number(segment.max_gap_ns);
  }
  if (bytes.size() > kMaxDirectorySize) {
    return make_input_error("a slice's directory must have at most {} bytes, got {}",
                            kMaxDirectorySize, bytes.size());
  }
  Bytes frame(ZSTD_compressBound(bytes.size()));
  const std::size_t size = ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), 1);
  if (ZSTD_isError(size) != 0) {
    return make_failure("cannot compress a slice's directory: {}", ZSTD_getErrorName(size));
  }
  frame.resize(size);
  return frame;
}

bool decode_directory(ByteView bytes, std::uint64_t version, SliceDirectory& directory,
                      std::vector<Segment>& segments) {
  const auto size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  if (size > kMaxDirectorySize) {  // Also true of Zstandard's error values.
    return false;
  }
  const auto contents = std::make_unique_for_overwrite<std::uint8_t[]>(size);
  if (ZSTD_decompress(contents.get(), size, bytes.data(), bytes.size()) != size) {
    return false;
  }
  ByteReader reader({contents.get(), size});
  directory.from_ns = reader.read_number<std::int64_t>();
  directory.to_ns = reader.read_number<std::int64_t>();
  for (const auto field : kTotalFields) {
    directory.totals.*field = reader.read_number<std::uint64_t>();
  }
  const auto file_count = reader.read_number<std::uint32_t>();
  reader.require_valid(file_count <= StampedEvent::kMaxSourceCount);
  while (directory.files.size() < file_count && !reader.has_failed()) {
    directory.files.push_back(read_file_entry(reader));
  }
  reader.require_valid(std::ranges::is_sorted(directory.files, {}, get_file_order<SliceSource>));
  read_segments(reader, version, directory, segments);
  return !reader.has_failed() && reader.get_remaining_size() == 0;
}

}  // namespace curlew::slice_format
