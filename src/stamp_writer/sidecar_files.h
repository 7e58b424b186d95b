#pragma once

#include <filesystem>
#include <string>

#include "stamp_format/writer_record.h"

// Reads the hidden files that describe one writer, beside its stamp files.

namespace curlew {

[[nodiscard]] std::string format_placement_name(std::uint64_t writer_id);

/// Reads what the publisher of `directory` has chosen for a writer. Returns 0 or an error number,
/// which is EBADMSG for a damaged file. Without a file, `placement` has no value.
[[nodiscard]] int read_placement(const std::filesystem::path& directory, std::uint64_t writer_id,
                                 stamp_format::Placement& placement);

/// Returns the record of the file with `header`, or std::nullopt if no valid one can be read.
[[nodiscard]] std::optional<stamp_format::WriterRecord> find_writer_record(
    const std::filesystem::path& directory, const stamp_format::FileHeader& header);

}  // namespace curlew
