#pragma once

#include <cstdint>
#include <filesystem>

#include "common/result.h"
#include "history/history_file.h"

namespace curlew {

/// Thins the oldest files in the directory of `open_file` to their evidence, until the files other
/// than `open_file` take at most `max_byte_count`. Evidence is never deleted, and displaces at most
/// half of that size. A crash at any point loses none. One call thins about 16 MiB at most, and
/// returns whether that sufficed.
[[nodiscard]] Result<bool> expire_history_files(const HistoryFile& open_file,
                                                std::uint64_t max_byte_count);

}  // namespace curlew
