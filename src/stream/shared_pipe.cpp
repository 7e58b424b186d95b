#include "stream/shared_pipe.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>

namespace curlew {
namespace {

/// Also returns true at the end of the input, and after an error that read(2) will report.
bool poll_input(const FileDescriptor& descriptor, int timeout_ms) {
  pollfd request{.fd = descriptor.get(), .events = POLLIN};
  return TEMP_FAILURE_RETRY(::poll(&request, 1, timeout_ms)) > 0;
}

}  // namespace

Result<std::size_t> SharedPipe::read_bytes(std::uint64_t offset, std::span<char> buffer,
                                           bool has_other_readers, const Group* drained_pipes) {
  const std::scoped_lock lock(mutex_);
  CURLEW_RETURN_IF_ERROR(store_result_);
  if (offset < stored_prefix_.size()) {
    return stored_prefix_.copy(buffer.data(), buffer.size(), offset);
  }
  if (offset < stored_size_) {
    buffer = buffer.first(std::min<std::uint64_t>(buffer.size(), stored_size_ - offset));
    CURLEW_RETURN_IF_ERROR(
        stored_suffix_.read_bytes(offset - stored_prefix_.size(), as_writable_bytes(buffer)));
    return buffer.size();
  }
  if (drained_pipes != nullptr) {
    CURLEW_RETURN_IF_ERROR(wait_until_readable(*drained_pipes));
  }
  const ssize_t size = TEMP_FAILURE_RETRY(::read(descriptor_.get(), buffer.data(), buffer.size()));
  if (size < 0) {
    return make_read_error(path_);
  }
  if (has_other_readers && size > 0) {
    store_result_ = store_bytes(buffer.first(size));
    CURLEW_RETURN_IF_ERROR(store_result_);
  }
  return size;
}

Result<> SharedPipe::wait_until_readable(const Group& drained_pipes) {
  // Limits the rate at which a pipe with an independent, faster producer fills TMPDIR.
  constexpr int kDrainIntervalMs = 10;
  while (!poll_input(descriptor_, kDrainIntervalMs)) {
    for (const std::weak_ptr<SharedPipe>& entry : drained_pipes) {
      if (const auto pipe = entry.lock(); pipe && pipe.get() != this) {
        CURLEW_RETURN_IF_ERROR(pipe->store_available_bytes());
      }
    }
  }
  return {};
}

Result<> SharedPipe::store_available_bytes() {
  constexpr std::size_t kPipeCapacity = std::size_t{64} << 10;
  // A thread that holds the lock is reading this pipe.
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !store_result_ || !poll_input(descriptor_, 0)) {
    return {};
  }
  std::string bytes(kPipeCapacity, '\0');
  // read_bytes() reports a read error.
  if (const ssize_t size = ::read(descriptor_.get(), bytes.data(), bytes.size()); size > 0) {
    store_result_ = store_bytes(std::span(bytes).first(size));
  }
  return store_result_;
}

Result<> SharedPipe::store_bytes(std::span<const char> bytes) {
  // Exceeds what a reader buffers for a header, so that most pipes need no temporary file.
  constexpr std::size_t kMaxPrefixSize = std::size_t{1} << 20;
  stored_size_ += bytes.size();
  if (stored_size_ <= kMaxPrefixSize) {
    stored_prefix_.append(bytes.data(), bytes.size());
    return {};
  }
  return stored_suffix_.append_bytes(as_bytes(bytes)).map([](std::uint64_t /*offset*/) {});
}

}  // namespace curlew
