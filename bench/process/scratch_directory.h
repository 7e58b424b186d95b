#pragma once

#include <filesystem>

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

}  // namespace curlew
