#pragma once

#include <cstdint>
#include <string>

#include "stream/record_stamp_format.h"
#include "stream/stamp_reader.h"

namespace curlew {

/// What the header of a stamp file of version 1 or 2 tells about its writer.
struct RecordFileIdentity {
  std::string host_name;
  std::string boot_id;          ///< In hexadecimal, or empty if it is unknown.
  std::uint64_t writer_id = 0;  ///< 0 if the header has none.
  bool is_series_continued = false;

  [[nodiscard]] static RecordFileIdentity from_metadata(const StampFileMetadata& metadata);

  [[nodiscard]] std::string get_host_key() const { return boot_id + host_name; }

  /// Sets every member but `content_key`. `last_record` may be an event, in an unfinished file.
  [[nodiscard]] InputOrigin infer_origin(const std::string& path, const StampRecord& first_record,
                                         const StampRecord& last_record) const;
};

}  // namespace curlew
