#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string_view>

#include "platform/file_descriptor.h"

namespace curlew {

/// Also true for a path that cannot be examined. Asks no file server.
[[nodiscard]] bool is_mount_root(const std::filesystem::path& path);

/// Marks a path as in use, whatever happens to the directory that it names.
///
/// The mark is a POSIX read lock on one byte of the mount's root, which cannot be deleted or
/// renamed. A directory that is mounted on itself does not count as a mount. The offset is a hash
/// of the rest of the path. It needs no write access and no shared network namespace. Closing any
/// descriptor of that root in the same descriptor table removes it.
class PathLock {
 public:
  /// `directory` must exist. Locks with different `purpose`s do not conflict.
  PathLock(const std::filesystem::path& directory, std::string_view purpose);

  /// Returns whether a process of the calling user or of root has marked the path. Other users can
  /// lock the same byte, so their marks do not count.
  [[nodiscard]] bool is_held_by_peer() const;

  /// Marks the path, if the file system permits, and returns the descriptor that holds the mark.
  [[nodiscard]] FileDescriptor take_lock();

 private:
  FileDescriptor mount_root_;
  off_t offset_ = 0;
};

}  // namespace curlew
