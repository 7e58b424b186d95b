#include "stream/record_file_identity.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <charconv>

#include "stamp_format/file_name.h"
#include "stream/input_formats.h"

namespace curlew {
namespace {

InputOrigin infer_origin_from_ordinal(const std::string& path, std::uint64_t ordinal) {
  const auto name = parse_rotated_path(strip_compression_extension(path));
  if (name && ((name->file_number + 1) & RecordFileId::kMaxOrdinal) == ordinal) {
    return {name->writer_path, name->file_number};
  }
  return {path, ordinal == 0 ? std::nullopt : std::optional{ordinal - 1}};
}

void set_writer_keys(const RecordFileIdentity& identity, std::uint64_t writer_id,
                     InputOrigin& origin) {
  origin.writer_key = fmt::format("{} {}", identity.get_host_key(), writer_id);
  origin.series_writer_key = fmt::format("{} {}", identity.boot_id, writer_id);
  origin.successor_key = fmt::format("{} {}", identity.get_host_key(), get_successor_id(writer_id));
}

}  // namespace

RecordFileIdentity RecordFileIdentity::from_metadata(const StampFileMetadata& metadata) {
  RecordFileIdentity identity;
  identity.is_series_continued = metadata.host_name.back() == StampFileMetadata::kSeriesContinues;
  const auto name = std::span(metadata.host_name)
                        .first(metadata.host_name.size() - (identity.is_series_continued ? 1 : 0));
  identity.host_name = {name.begin(), std::ranges::find(name, '\0')};
  if (identity.host_name.size() < StampFileMetadata::kWriterIdIndex) {
    const char* const digits = &metadata.host_name[StampFileMetadata::kWriterIdIndex];
    std::from_chars(digits, digits + StampFileMetadata::kWriterIdSize, identity.writer_id, 16);
  }
  if (metadata.boot_id != StampFileMetadata{}.boot_id) {
    identity.boot_id = fmt::format("{:02x}", fmt::join(metadata.boot_id, ""));
  }
  return identity;
}

InputOrigin RecordFileIdentity::infer_origin(const std::string& path,
                                             const StampRecord& first_record,
                                             const StampRecord& last_record) const {
  const auto file_id = std::bit_cast<RecordFileId>(last_record.time_ns);
  if (last_record.earliest_distance_ns != StampRecord::kEnd || file_id.writer_id == 0) {
    InputOrigin origin = infer_stamp_file_origin(path);
    if (origin.file_number && writer_id != 0) {
      set_writer_keys(*this, writer_id, origin);
    }
    return origin;
  }
  InputOrigin origin = infer_origin_from_ordinal(path, file_id.ordinal);
  set_writer_keys(*this, file_id.writer_id, origin);
  // The 36 bits of `writer_id` collide among 100,000 writers.
  origin.fingerprint = fmt::format("{} {} {} {}", origin.writer_key, std::uint64_t{file_id.ordinal},
                                   first_record.time_ns, first_record.event_id);
  if (file_id.ordinal == 0) {  // The writer does not rotate.
    origin.writer_key = origin.fingerprint;
    origin.successor_key.clear();
  }
  origin.is_series_continued = is_series_continued;
  return origin;
}

}  // namespace curlew
