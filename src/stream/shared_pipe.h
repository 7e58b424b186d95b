#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "common/result.h"
#include "platform/file_descriptor.h"
#include "platform/scratch_file.h"

namespace curlew {

/// A pipe that several readers read from its start.
class SharedPipe {
 public:
  /// The pipes of one merge, which a single process may feed.
  using Group = std::vector<std::weak_ptr<SharedPipe>>;

  /// `path` is used in error messages.
  SharedPipe(std::string path, FileDescriptor descriptor)
      : path_(std::move(path)), descriptor_(std::move(descriptor)) {}

  /// Fills a prefix of `buffer` from `offset`, and returns its size, which is 0 only at the end.
  /// `has_other_readers` must be true if any reader will need these bytes again. While the pipe is
  /// empty, the pipes in `drained_pipes` store their input, because the producer may be blocked on
  /// one of them. These must have stored every byte so far.
  [[nodiscard]] Result<std::size_t> read_bytes(std::uint64_t offset, std::span<char> buffer,
                                               bool has_other_readers, const Group* drained_pipes);

 private:
  Result<> wait_until_readable(const Group& drained_pipes);
  Result<> store_available_bytes();
  Result<> store_bytes(std::span<const char> bytes);

  std::mutex mutex_;
  std::string path_;
  FileDescriptor descriptor_;
  std::string stored_prefix_;
  ScratchFile stored_suffix_{1};
  std::uint64_t stored_size_ = 0;  ///< Of the prefix and the suffix.
  Result<> store_result_;          ///< After a failure, bytes are missing, so every read fails.
};

}  // namespace curlew
