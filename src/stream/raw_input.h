#pragma once

#include <sys/types.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>

#include "common/result.h"
#include "platform/file_descriptor.h"
#include "platform/scratch_file.h"
#include "stream/slice_directory.h"

namespace curlew {

/// The undecoded bytes of an input: a regular file up to its size at open_path(), or a pipe. Near
/// RLIMIT_NOFILE, a file is opened for each read, so that limit does not restrict the inputs.
class RawInput {
 public:
  using Identity = std::pair<dev_t, ino_t>;

  /// The path "-" is standard input. Does not wait for the producer of a FIFO.
  [[nodiscard]] static Result<std::shared_ptr<RawInput>> open_path(const std::string& path);

  /// Returns an input of `size` bytes that supports only read_bytes(). Each error of `read_range`
  /// becomes an input error.
  [[nodiscard]] static std::shared_ptr<RawInput> open_function(std::string path, std::uint64_t size,
                                                               RangeReadFunction read_range);

  /// Copies each pipe in `inputs` to TMPDIR until it ends, after which it reads like a file. The
  /// pipes are read at the same time, because one process may feed them all.
  [[nodiscard]] static Result<> store_pipes(std::span<const std::shared_ptr<RawInput>> inputs);

  /// Fills `buffer`, or less at the end. Thread-safe, except that a pipe that is not stored must be
  /// read in order, and only its first bytes can be read twice.
  [[nodiscard]] Result<std::size_t> read_bytes(std::uint64_t offset, std::span<char> buffer);

  /// Disables the kernel's readahead, which can far exceed a slice.
  void disable_readahead();
  /// Starts to load a range into the page cache.
  void prefetch_bytes(std::uint64_t offset, std::uint64_t byte_count) const;

  [[nodiscard]] const std::string& get_path() const { return path_; }
  [[nodiscard]] Identity get_identity() const { return identity_; }
  /// Returns false once a pipe is stored.
  [[nodiscard]] bool is_pipe() const { return is_pipe_; }
  /// Requires !is_pipe().
  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  /// Is empty for a pipe, also once it is stored.
  [[nodiscard]] std::optional<std::int64_t> get_modification_ns() const { return modification_ns_; }

 private:
  static constexpr std::size_t kPipePrefixSize = 16;

  [[nodiscard]] Result<FileDescriptor> reopen_file() const;
  [[nodiscard]] Result<std::size_t> read_pipe(std::uint64_t offset, std::span<char> buffer);
  /// Requires a readable pipe. Clears `is_pipe_` at its end.
  [[nodiscard]] Result<> store_available_bytes(std::span<char> buffer);

  std::string path_;
  Identity identity_;
  FileDescriptor descriptor_;
  RangeReadFunction read_range_;
  bool is_pipe_ = false;
  bool has_readahead_ = true;
  std::uint64_t size_ = 0;
  std::optional<std::int64_t> modification_ns_;
  std::string pipe_prefix_;  ///< The first bytes that were read from a pipe.
  std::unique_ptr<ScratchFile> stored_pipe_;
};

}  // namespace curlew
