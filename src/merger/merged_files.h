#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "merger/merger_set.h"

namespace curlew {

struct FileVerdict {
  std::string name;
  std::string obstacle;  ///< Why the stream still needs the file; empty if it may be deleted.
};

/// Examines each stamp file in `directory`, which the mergers know as `source_name`. A file may be
/// deleted once its writer has left it, `copy_count` mergers have each of its events, and none of
/// its slices still waits for the source.
[[nodiscard]] Result<std::vector<FileVerdict>> check_merged_files(
    const std::filesystem::path& directory, const std::string& source_name, MergerSet& mergers,
    std::size_t copy_count);

}  // namespace curlew
