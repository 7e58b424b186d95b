#pragma once

#include <cstdint>
#include <filesystem>
#include <span>

#include "bench/snapshot/snapshot_file.h"
#include "bench/snapshot/snapshot_key.h"
#include "common/result.h"
#include "platform/file_descriptor.h"

namespace curlew {

struct SnapshotCacheOptions {
  /// By default, curlew/snapshots in $XDG_CACHE_HOME or in ~/.cache.
  std::filesystem::path directory;
  std::size_t max_size_mib = 16 << 10;
};

/// A directory of snapshots, which any number of processes may use at once.
///
/// Invariant: a load returns the image of a complete save with the same key, or fails. After a
/// save, the snapshots take at most `max_size_mib`, and at most half of the space available to
/// them.
class SnapshotCache {
 public:
  /// Creates the directory if it is missing. An image holds code addresses, so this fails if anyone
  /// but the user can write to the directory.
  [[nodiscard]] static Result<SnapshotCache> open_cache(const SnapshotCacheOptions& options);

  [[nodiscard]] std::filesystem::path get_path(const SnapshotKey& key) const;

  /// Returns false if the snapshot does not exist. After a failure, `buffer` has unspecified
  /// contents.
  [[nodiscard]] Result<bool> load_image(const SnapshotKey& key, std::span<std::uint8_t> buffer,
                                        const TaskRunner& run_tasks) const;

  /// Evicts the least recently used snapshots as needed. A failure or a kill leaves no file.
  [[nodiscard]] Result<> save_image(const SnapshotKey& key, ByteView image,
                                    const TaskRunner& run_tasks) const;

 private:
  SnapshotCache(SnapshotCacheOptions options, FileDescriptor directory)
      : options_(std::move(options)), directory_(std::move(directory)) {}

  SnapshotCacheOptions options_;
  FileDescriptor directory_;
};

}  // namespace curlew
