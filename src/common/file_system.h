#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "common/byte_stream.h"
#include "common/result.h"

namespace curlew {

/// The files of one state directory. Names have no directory part. After a power loss, a file has
/// the contents of its last sync_file() and the directory has the names of its last
/// sync_directory(); any later change may or may not survive. Calls may block.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  /// Returns the first `max_byte_count` bytes at most, or std::nullopt if `name` does not exist.
  [[nodiscard]] virtual Result<std::optional<Bytes>> read_file(const std::string& name,
                                                               std::size_t max_byte_count) = 0;

  /// Unlinks `name` if it exists, and creates a new file that holds `contents`.
  [[nodiscard]] virtual Result<> write_file(const std::string& name, ByteView contents) = 0;

  /// Makes the contents of `name` durable. `name` is the file of the last write_file() call.
  [[nodiscard]] virtual Result<> sync_file(const std::string& name) = 0;

  /// Renames atomically, replacing `new_name` if it exists.
  [[nodiscard]] virtual Result<> rename_file(const std::string& old_name,
                                             const std::string& new_name) = 0;

  /// Makes the directory's names durable.
  [[nodiscard]] virtual Result<> sync_directory() = 0;

  /// Opens or creates `name` durably, with space for `byte_count` bytes, and keeps its contents.
  /// Needs no space and no descriptor if `name` is still the file of the previous call.
  [[nodiscard]] virtual Result<> reserve_file(const std::string& name, std::size_t byte_count) = 0;

  /// Durably replaces bytes of the file of the last successful reserve_file(), within its space.
  [[nodiscard]] virtual Result<> overwrite_reserved_file(std::size_t offset, ByteView contents) = 0;
};

}  // namespace curlew
