#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <utility>

#include "common/result.h"
#include "platform/file_descriptor.h"
#include "platform/scratch_file.h"

namespace curlew {

/// A pipe that several readers read from its start. Not thread-safe.
class SharedPipe {
 public:
  /// `path` is used in error messages.
  SharedPipe(std::string path, FileDescriptor descriptor)
      : path_(std::move(path)), descriptor_(std::move(descriptor)) {}

  /// Fills a prefix of `buffer` from `offset`, and returns its size, which is 0 only at the end.
  /// `has_other_readers` must be true if any reader will need these bytes again.
  [[nodiscard]] Result<std::size_t> read_bytes(std::uint64_t offset, std::span<char> buffer,
                                               bool has_other_readers);

 private:
  Result<> store_bytes(std::span<const char> bytes);

  std::string path_;
  FileDescriptor descriptor_;
  std::string stored_prefix_;
  ScratchFile stored_suffix_{1};
  std::uint64_t stored_size_ = 0;  ///< Of the prefix and the suffix.
  Result<> store_result_;          ///< After a failure, bytes are missing, so every read fails.
};

}  // namespace curlew
