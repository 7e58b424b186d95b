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
/// deleted once its writer and the publisher have left it, and each of its slices has `copy_count`
/// copies that have all of its listed blocks and do not wait for the source. Their events must add
/// up to the file's.
[[nodiscard]] Result<std::vector<FileVerdict>> check_merged_files(
    const std::filesystem::path& directory, const std::string& source_name, MergerSet& mergers,
    std::size_t copy_count);

}  // namespace curlew
