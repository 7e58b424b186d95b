#include "stream/shared_pipe.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>

namespace curlew {
namespace {

using std::chrono::milliseconds;

/// Also returns true at the end of the input, and after an error that read(2) will report.
bool poll_input(const FileDescriptor& descriptor, milliseconds timeout) {
  pollfd request{.fd = descriptor.get(), .events = POLLIN};
  return TEMP_FAILURE_RETRY(::poll(&request, 1, static_cast<int>(timeout.count()))) > 0;
}

}  // namespace

Result<std::size_t> SharedPipe::read_bytes(std::uint64_t offset, std::span<char> buffer,
                                           bool has_other_readers) {
  const std::scoped_lock lock(mutex_);
  if (offset - stored_offset_ < spilled_size_ + buffered_bytes_.size()) {
    return read_stored_bytes(offset - stored_offset_, buffer, has_other_readers);
  }
  if (has_other_readers) {
    CURLEW_RETURN_IF_ERROR(spill_full_buffer());
  }
  wait_result_ = wait_result_.and_then([this] { return wait_until_readable(); });
  CURLEW_RETURN_IF_ERROR(wait_result_);
  const ssize_t size = TEMP_FAILURE_RETRY(::read(descriptor_.get(), buffer.data(), buffer.size()));
  if (size < 0) {
    return make_read_error(path_);
  }
  if (has_other_readers) {
    buffered_bytes_.append(buffer.data(), size);
  } else {
    stored_offset_ = offset + size;
    spill_file_.reset();
    spilled_size_ = 0;
    spill_result_ = {};
    std::string().swap(buffered_bytes_);
  }
  return size;
}

Result<std::size_t> SharedPipe::read_stored_bytes(std::uint64_t index, std::span<char> buffer,
                                                  bool has_other_readers) {
  if (!spill_file_ || index >= spilled_size_) {
    return buffered_bytes_.copy(buffer.data(), buffer.size(), index - spilled_size_);
  }
  buffer = buffer.first(std::min<std::uint64_t>(buffer.size(), spilled_size_ - index));
  CURLEW_RETURN_IF_ERROR(spill_file_->read_bytes(index, as_writable_bytes(buffer)));
  if (!has_other_readers) {
    constexpr std::uint64_t kBlockMask = ~(ScratchFile::kBlockSize - 1);
    const std::uint64_t begin_index = index & kBlockMask;
    spill_file_->release_bytes(begin_index, ((index + buffer.size()) & kBlockMask) - begin_index);
  }
  return buffer.size();
}

Result<> SharedPipe::wait_until_readable() {
  // An idle producer looks like one that is blocked on another pipe. These limit the use of TMPDIR
  // by independent producers: none before the first stall, and then one read for each interval.
  constexpr milliseconds kStallTimeout{1'000};
  constexpr milliseconds kDrainInterval{10};
  constexpr milliseconds kStoreFailureTimeout{30'000};
  milliseconds failure_duration{};
  while (!poll_input(descriptor_, group_->has_stalled ? kDrainInterval : kStallTimeout)) {
    group_->has_stalled = true;
    Result<> store_result;
    for (const std::weak_ptr<SharedPipe>& entry : group_->pipes) {
      if (const auto pipe = entry.lock(); pipe && pipe.get() != this) {
        if (Result<> result = pipe->store_available_bytes(); !result) {
          store_result = std::move(result);
        }
      }
    }
    failure_duration += store_result ? milliseconds{} : kDrainInterval;
    if (failure_duration >= kStoreFailureTimeout) {
      return store_result;
    }
  }
  return {};
}

Result<> SharedPipe::store_available_bytes() {
  constexpr std::size_t kPipeCapacity = std::size_t{64} << 10;
  // A thread that holds the lock is reading this pipe.
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !poll_input(descriptor_, milliseconds{})) {
    return {};
  }
  CURLEW_RETURN_IF_ERROR(spill_full_buffer());
  std::string bytes(kPipeCapacity, '\0');
  // read_bytes() reports a read error.
  if (const ssize_t size = ::read(descriptor_.get(), bytes.data(), bytes.size()); size > 0) {
    buffered_bytes_.append(bytes, 0, size);
  }
  return {};
}

Result<> SharedPipe::spill_full_buffer() {
  // Exceeds what a reader buffers for a header, so that most pipes need no temporary file.
  constexpr std::size_t kMaxBufferedSize = std::size_t{1} << 20;
  if (spill_result_ && buffered_bytes_.size() > kMaxBufferedSize) {
    ScratchFile& file = spill_file_ ? *spill_file_ : spill_file_.emplace(1);
    spill_result_ =
        file.append_bytes(as_bytes(std::span(buffered_bytes_))).map([this](std::uint64_t offset) {
          spilled_size_ = offset + buffered_bytes_.size();
          buffered_bytes_.clear();
        });
  }
  return spill_result_;
}

}  // namespace curlew
