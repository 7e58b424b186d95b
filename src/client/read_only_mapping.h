#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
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

/// Whether a process on this kernel holds a write lock on a file. A shared file system cannot tell,
/// and a read lock may be keeping a writer from its lock.
enum class WriterLock : std::uint8_t { kUnknown, kHeld, kAbsent };

/// A shared read-only mapping of a whole regular file. Copies share the mapping.
struct ReadOnlyMapping {
  std::shared_ptr<const void> address;  ///< Null on failure and for an empty file.
  std::size_t byte_count = 0;
  FileIdentity file;
  /// Differs between files that had the same `file` one after another. 0 if unknown.
  std::uint64_t generation = 0;
  /// At the time of the mapping.
  WriterLock writer_lock = WriterLock::kUnknown;
  int error_number = 0;
};

[[nodiscard]] ReadOnlyMapping map_read_only(const std::filesystem::path& path);

}  // namespace curlew
