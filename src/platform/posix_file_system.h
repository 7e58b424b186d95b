#pragma once

#include <filesystem>

#include "common/file_system.h"
#include "platform/file_descriptor.h"

namespace curlew {

/// The files of a real directory. Not thread-safe.
class PosixFileSystem final : public FileSystem {
 public:
  explicit PosixFileSystem(std::filesystem::path directory, mode_t file_mode = kPublicFileMode)
      : directory_(std::move(directory)), file_mode_(file_mode) {}

  Result<std::optional<Bytes>> read_file(const std::string& name,
                                         std::size_t max_byte_count) override;
  Result<> write_file(const std::string& name, ByteView contents) override;
  Result<> sync_file(const std::string& name) override;
  Result<> rename_file(const std::string& old_name, const std::string& new_name) override;
  Result<> sync_directory() override;
  Result<> reserve_file(const std::string& name, std::size_t byte_count) override;
  Result<> overwrite_reserved_file(std::size_t offset, ByteView contents) override;

 private:
  std::filesystem::path directory_;
  mode_t file_mode_;
  /// Stays open until sync_file(): a descriptor opened later can miss a writeback error.
  FileDescriptor written_file_;
  FileDescriptor reserved_file_;
  std::filesystem::path reserved_path_;
  /// False at first even for an existing directory, whose creator may have been killed.
  bool is_path_durable_ = false;
};

}  // namespace curlew
