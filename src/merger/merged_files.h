#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "merger/merger_set.h"

namespace curlew {

struct FileVerdict {
  std::string name;
  std::string obstacle;      ///< Why the stream still needs the file; empty if it may be deleted.
  bool has_failure = false;  ///< A merger that the check needed, or the deletion, has failed.
};

struct MergedFileOptions {
  std::filesystem::path directory;
  std::string source_name;  ///< The name under which the mergers know `directory`.
  std::uint32_t copy_count = 2;
  bool deletes_files = false;
};

/// Examines each stamp file in the directory. A file may be deleted once its writer and the
/// publisher have left it, and each of its slices has `copy_count` copies that have all of its
/// listed blocks and do not wait for the source. Their events must add up to the file's. A verdict
/// without an obstacle is about the file that had the name after the last slice was read.
[[nodiscard]] Result<std::vector<FileVerdict>> check_merged_files(const MergedFileOptions& options,
                                                                  MergerSet& mergers);

}  // namespace curlew
