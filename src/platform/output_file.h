#pragma once

#include <filesystem>
#include <string_view>
#include <utility>

#include "common/result.h"
#include "platform/file_descriptor.h"

namespace curlew {

/// A command's output file, which keeps its previous contents until commit_file() succeeds. The
/// data goes to a temporary file in the same directory, which is removed on a failure. Permissions
/// and symbolic links are preserved. A device or pipe is written directly.
class OutputFile {
 public:
  /// Fails if `path` holds recorded data; see check_not_recording().
  [[nodiscard]] static Result<OutputFile> create_output(const std::filesystem::path& path);

  OutputFile(OutputFile&&) noexcept = default;
  ~OutputFile();

  [[nodiscard]] Result<> write_text(std::string_view text);

  /// Syncs the data and renames it to the output's path. Call it once.
  [[nodiscard]] Result<> commit_file();

  [[nodiscard]] const FileDescriptor& get_descriptor() const { return descriptor_; }

 private:
  explicit OutputFile(std::filesystem::path path) : path_(std::move(path)) {}

  std::filesystem::path path_;
  std::filesystem::path temporary_path_;  ///< Empty if `path_` is written directly.
  FileDescriptor descriptor_;
  std::size_t dirty_size_ = 0;  ///< The bytes written since the last writeback started.
};

/// Writes `contents` as an OutputFile.
[[nodiscard]] Result<> write_file_atomically(const std::filesystem::path& path,
                                             std::string_view contents);

}  // namespace curlew
