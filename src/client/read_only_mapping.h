#pragma once

#include <sys/types.h>

#include <cstddef>
#include <filesystem>
#include <memory>

namespace curlew {

struct FileIdentity {
  dev_t device = 0;
  ino_t inode = 0;

  bool operator==(const FileIdentity&) const = default;
};

/// Returns whether `path` names `file`. Needs no descriptor.
[[nodiscard]] bool is_file_at_path(FileIdentity file, const std::filesystem::path& path) noexcept;

/// A shared read-only mapping of a whole regular file. Copies share the mapping.
struct ReadOnlyMapping {
  std::shared_ptr<const void> address;  ///< Null on failure and for an empty file.
  std::size_t byte_count = 0;
  FileIdentity file;
  /// A process on this kernel held a write lock on the file when it was mapped.
  bool has_local_writer = false;
  int error_number = 0;
};

[[nodiscard]] ReadOnlyMapping map_read_only(const std::filesystem::path& path);

}  // namespace curlew
