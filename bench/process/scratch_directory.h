#pragma once

#include <filesystem>
#include <string_view>

#include "common/result.h"
#include "platform/file_descriptor.h"

namespace curlew {

/// A private directory that the destructor removes with its contents.
class ScratchDirectory {
 public:
  /// Creates `parent`/curlew-bench-XXXXXX. First removes this user's scratch directories in
  /// `parent` whose process was killed before it could remove them.
  [[nodiscard]] static Result<ScratchDirectory> create_directory(
      const std::filesystem::path& parent);

  ScratchDirectory(ScratchDirectory&&) = default;
  ~ScratchDirectory();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  ScratchDirectory(std::filesystem::path path, FileDescriptor lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  std::filesystem::path path_;
  FileDescriptor lock_;
};

/// Creates `path` and its parents. If it exists, its contents are removed.
[[nodiscard]] Result<> recreate_directory(const std::filesystem::path& path);

/// Writes a file that no process reads yet. Unlike write_file_atomically() it does not sync, which
/// would delay the starts and faults of thousands of hosts.
[[nodiscard]] Result<> write_scratch_file(const std::filesystem::path& path,
                                          std::string_view contents);

}  // namespace curlew
