#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <span>
#include <utility>

#include "common/byte_stream.h"
#include "common/result.h"
#include "platform/file_descriptor.h"

namespace curlew {

/// Owns a shared, writable memory mapping of a whole file. It holds no file descriptor.
class MappedFile {
 public:
  /// Extends the regular file `file` to at least `size` bytes, and maps it. The blocks are
  /// allocated first, so that a full file system is an error here and not a SIGBUS later. `path` is
  /// for messages.
  [[nodiscard]] static Result<MappedFile> allocate_and_map(const FileDescriptor& file,
                                                           std::size_t size,
                                                           const std::filesystem::path& path);

  MappedFile() = default;
  MappedFile(MappedFile&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  MappedFile& operator=(MappedFile&& other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~MappedFile();

  /// Maps the start of `file` for writing at the current address, so that pointers stay valid.
  [[nodiscard]] Result<> replace_mapping(const FileDescriptor& file,
                                         const std::filesystem::path& path);

  [[nodiscard]] ByteView get_bytes() const { return bytes_; }
  [[nodiscard]] std::span<std::uint8_t> get_writable_bytes() { return bytes_; }

 private:
  std::span<std::uint8_t> bytes_;
};

}  // namespace curlew
