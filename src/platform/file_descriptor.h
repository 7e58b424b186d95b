#pragma once

#include <sys/types.h>

#include <cstddef>
#include <filesystem>
#include <utility>

#include "common/byte_stream.h"
#include "common/result.h"

namespace curlew {

/// The owner writes; everybody reads.
inline constexpr mode_t kPublicFileMode = 0644;
inline constexpr mode_t kPrivateFileMode = 0600;

/// Owns a file descriptor and closes it on destruction.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  /// Takes ownership of `descriptor`. A negative value gives an object that is not open.
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept;
  ~FileDescriptor() { reset(); }

  [[nodiscard]] int get() const { return descriptor_; }
  [[nodiscard]] bool is_open() const { return descriptor_ >= 0; }
  /// Closes the descriptor. Preserves `errno`.
  void reset() noexcept;

 private:
  int descriptor_ = -1;
};

/// Takes the result of a call that fails only for lack of resources. Throws if it is negative.
[[nodiscard]] FileDescriptor adopt_descriptor(int descriptor, const char* call_name);

/// Calls open(2) with `flags` and O_CLOEXEC. `errno` holds the cause of a failure.
[[nodiscard]] Result<FileDescriptor> open_file(const std::filesystem::path& path, int flags,
                                               mode_t mode = kPublicFileMode);

/// Returns whether `file` is open and has the name `path`.
[[nodiscard]] bool is_descriptor_at_path(const FileDescriptor& file,
                                         const std::filesystem::path& path);

/// Returns whether a call that failed with `error_number` may succeed when it is repeated.
[[nodiscard]] bool is_transient_error(int error_number);

/// Unlinks `path` if it exists and creates a new empty file, open for reading and writing.
[[nodiscard]] Result<FileDescriptor> recreate_file(const std::filesystem::path& path,
                                                   mode_t mode = kPublicFileMode);

/// Writes all of `bytes`, across short writes and signals. `path` is for the error message.
[[nodiscard]] Result<> write_all(const FileDescriptor& file, ByteView bytes,
                                 const std::filesystem::path& path);

/// Makes the path to `directory` durable, which a new directory's own fsync(2) does not. Stops at
/// the first ancestor that this process cannot have changed.
[[nodiscard]] Result<> sync_parent_directories(const std::filesystem::path& directory);

/// Reads until the end of the file or until it has `max_byte_count` bytes.
[[nodiscard]] Result<Bytes> read_prefix(const FileDescriptor& file, std::size_t max_byte_count,
                                        const std::filesystem::path& path);

/// Calls fsync(2). `path` is for the error message.
[[nodiscard]] Result<> sync_descriptor(const FileDescriptor& file,
                                       const std::filesystem::path& path);

/// Makes the names in `directory` durable.
[[nodiscard]] Result<> sync_directory(const std::filesystem::path& directory);

}  // namespace curlew
