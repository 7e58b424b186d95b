#pragma once

#include <cstdint>
#include <mutex>
#include <span>
#include <string>

#include "common/result.h"
#include "platform/file_descriptor.h"

namespace curlew {

/// An unlinked file in TMPDIR, created at the first append. Thread-safe.
class ScratchFile {
 public:
  /// Only whole file system blocks can be released.
  static constexpr std::uint64_t kBlockSize = 4096;

  /// Each append starts at the next multiple of `alignment`.
  explicit ScratchFile(std::uint64_t alignment = kBlockSize) : alignment_(alignment) {}

  /// Returns the offset at which `bytes` were stored.
  [[nodiscard]] Result<std::uint64_t> append_bytes(std::span<const std::byte> bytes);
  [[nodiscard]] Result<> read_bytes(std::uint64_t offset, std::span<std::byte> bytes) const;
  /// Returns the disk space of one append_bytes(), if the file system can.
  void release_bytes(std::uint64_t offset, std::uint64_t byte_count) const;

 private:
  [[nodiscard]] std::uint64_t round_up(std::uint64_t byte_count) const {
    return (byte_count + alignment_ - 1) / alignment_ * alignment_;
  }
  Result<std::uint64_t> allocate_range(std::uint64_t byte_count);

  std::uint64_t alignment_;
  std::mutex mutex_;
  std::string path_;
  FileDescriptor descriptor_;
  std::uint64_t size_ = 0;
};

}  // namespace curlew
