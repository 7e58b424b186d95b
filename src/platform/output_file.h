#pragma once

#include <filesystem>
#include <string_view>
#include <utility>

#include "common/result.h"
#include "platform/file_descriptor.h"
#include "platform/recording_guard.h"

namespace curlew {

/// A command's output file, which keeps its previous contents until commit_file() succeeds. The
/// data goes to a temporary file in the same directory, which is removed on a failure. Permissions
/// and symbolic links are preserved. A character device, a pipe or a descriptor such as /dev/stdout
/// is written directly.
class OutputFile {
 public:
  /// Fails if `path` is not safe to replace; see check_replaceable().
  [[nodiscard]] static Result<OutputFile> create_output(const std::filesystem::path& path,
                                                        OutputKind kind);

  OutputFile(OutputFile&&) noexcept = default;
  ~OutputFile();

  [[nodiscard]] Result<> write_text(std::string_view text);

  /// Returns whether the output starts at offset 0 of a file that permits rewrite_prefix(). Call it
  /// before the first write.
  [[nodiscard]] bool can_rewrite_prefix() const;
  [[nodiscard]] Result<> rewrite_prefix(std::string_view text);

  /// Syncs the data and renames it to the output's path. Call it once.
  [[nodiscard]] Result<> commit_file();

 private:
  OutputFile(std::filesystem::path path, OutputKind kind) : path_(std::move(path)), kind_(kind) {}

  std::filesystem::path path_;
  OutputKind kind_;
  std::filesystem::path temporary_path_;  ///< Empty if `path_` is written directly.
  FileDescriptor descriptor_;
  /// Whether `temporary_path_` exists. Until then, a killed process leaves no file.
  bool is_linked_ = false;
  std::size_t dirty_size_ = 0;  ///< The bytes written since the last writeback started.
};

/// Writes `contents` as an OutputFile.
[[nodiscard]] Result<> write_file_atomically(const std::filesystem::path& path,
                                             std::string_view contents,
                                             OutputKind kind = OutputKind::kSwarmFile);

}  // namespace curlew
