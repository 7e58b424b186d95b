#pragma once

#include <filesystem>

#include "merger/scheduler_checkpoint.h"

// The checkpoint in an output directory. It only saves checks, so one that cannot be trusted counts
// as absent. That includes a copy of the file, because a backup may have read the slices earlier.

namespace curlew {

[[nodiscard]] std::optional<SchedulerCheckpoint> read_checkpoint(
    const std::filesystem::path& directory);
/// Replaces it durably.
[[nodiscard]] Result<> write_checkpoint(const std::filesystem::path& directory,
                                        const SchedulerCheckpoint& checkpoint);

struct StoredSlices {
  std::int64_t begin_slice = 0;
  std::vector<std::int64_t> slices;  ///< Those with a manifest and all its files. Sorted.
};

/// Lists the names in the group directory of the last slice of `range`, which is not empty. If that
/// fails, the slices count as absent.
[[nodiscard]] StoredSlices list_stored_slices(const std::filesystem::path& directory,
                                              SliceRange range);

}  // namespace curlew
