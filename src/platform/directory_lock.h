#pragma once

#include <filesystem>

#include "common/result.h"
#include "platform/file_descriptor.h"

namespace curlew {

// Both functions create `directory` if it is missing and return a descriptor that holds an
// exclusive lock. They fail if another process holds the lock, or if any user other than the
// caller and root could replace the directory's files.

[[nodiscard]] Result<FileDescriptor> lock_runtime_directory(const std::filesystem::path& directory);
[[nodiscard]] Result<FileDescriptor> lock_state_directory(const std::filesystem::path& directory);

/// Replaces `lock`, a result of lock_runtime_directory(), if its file has been deleted.
[[nodiscard]] Result<> renew_runtime_lock(const std::filesystem::path& directory,
                                          FileDescriptor& lock);

/// Opens `path` for reading and writing, keeps its inode or creates it, and sets its mode. Fails
/// unless it is a regular file of the calling user.
[[nodiscard]] Result<FileDescriptor> open_owned_file(const std::filesystem::path& path,
                                                     mode_t mode);

}  // namespace curlew
