#include "stream/shared_pipe.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>

namespace curlew {
namespace {

using std::chrono::milliseconds;

constexpr std::size_t kPipeCapacity = std::size_t{64} << 10;
/// Exceeds what a reader buffers for a header, so that most pipes need no temporary file.
constexpr std::size_t kMaxBufferedPipeSize = std::size_t{1} << 20;

/// Also returns true at the end of the input, and after an error that read(2) will report.
bool poll_input(const FileDescriptor& descriptor, milliseconds timeout) {
  pollfd request{.fd = descriptor.get(), .events = POLLIN};
  return TEMP_FAILURE_RETRY(::poll(&request, 1, static_cast<int>(timeout.count()))) > 0;
}

/// Does not block. Returns no bytes after an error, which the pipe's reader reports.
std::string read_available_bytes(const FileDescriptor& descriptor) {
  if (!poll_input(descriptor, milliseconds{})) {
    return {};
  }
  std::string bytes(kPipeCapacity, '\0');
  bytes.resize(std::max<ssize_t>(0, ::read(descriptor.get(), bytes.data(), bytes.size())));
  return bytes;
}

void drain_unread_pipes(SharedPipe::Group& group) {
  const std::scoped_lock lock(group.mutex);
  for (const FileDescriptor& descriptor : group.unread_descriptors) {
    read_available_bytes(descriptor);
  }
}

std::shared_ptr<ScratchFile> acquire_spill_file(SharedPipe::Group& group) {
  const std::scoped_lock lock(group.mutex);
  std::shared_ptr<ScratchFile> file = group.spill_file.lock();
  if (!file) {
    file = std::make_shared<ScratchFile>();
    group.spill_file = file;
  }
  return file;
}

}  // namespace

SharedPipe::~SharedPipe() {
  release_extents(spilled_size_);
  const std::scoped_lock lock(group_->mutex);
  group_->unread_descriptors.push_back(std::move(descriptor_));
}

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
    release_extents(spilled_size_);
    spilled_size_ = 0;
    spill_result_ = {};
    std::string().swap(buffered_bytes_);
  }
  return size;
}

Result<std::size_t> SharedPipe::read_stored_bytes(std::uint64_t index, std::span<char> buffer,
                                                  bool has_other_readers) {
  if (index >= spilled_size_) {
    return buffered_bytes_.copy(buffer.data(), buffer.size(), index - spilled_size_);
  }
  const auto [end_index, extent] = *extents_.upper_bound(index);
  const std::uint64_t remaining_size = end_index - index;
  buffer = buffer.first(std::min<std::uint64_t>(buffer.size(), remaining_size));
  CURLEW_RETURN_IF_ERROR(spill_file_->read_bytes(extent.file_offset + extent.size - remaining_size,
                                                 as_writable_bytes(buffer)));
  if (!has_other_readers) {
    release_extents(index + buffer.size());
  }
  return buffer.size();
}

void SharedPipe::release_extents(std::uint64_t end_index) {
  while (!extents_.empty() && extents_.begin()->first <= end_index) {
    const Extent extent = extents_.begin()->second;
    extents_.erase(extents_.begin());
    spill_file_->release_bytes(extent.file_offset, extent.size);
    group_->spilled_size -= extent.size;
  }
  if (extents_.empty()) {
    spill_file_.reset();
  }
}

Result<> SharedPipe::wait_until_readable() {
  // An idle producer looks like one that is blocked on another pipe. These limit the use of TMPDIR
  // by independent producers: none before the first stall, and then one read for each interval.
  constexpr milliseconds kStallTimeout{1'000};
  constexpr milliseconds kDrainInterval{10};
  constexpr milliseconds kStoreFailureTimeout{30'000};
  constexpr milliseconds kStorageLimitTimeout{30'000};
  milliseconds failure_duration{};
  milliseconds limited_duration{};
  while (!poll_input(descriptor_, group_->has_stalled ? kDrainInterval : kStallTimeout)) {
    group_->has_stalled = true;
    drain_unread_pipes(*group_);
    Result<> store_result;
    bool is_limited = false;
    for (const std::weak_ptr<SharedPipe>& entry : group_->pipes) {
      if (const auto pipe = entry.lock(); pipe && pipe.get() != this) {
        if (const Result<bool> is_stored = pipe->store_available_bytes(); !is_stored) {
          store_result = tl::unexpected(is_stored.error());
        } else if (!*is_stored) {
          is_limited = true;
        }
      }
    }
    limited_duration += is_limited ? kDrainInterval : milliseconds{};
    if (limited_duration >= kStorageLimitTimeout) {
      group_->has_storage_limit = false;
    }
    failure_duration += store_result ? milliseconds{} : kDrainInterval;
    if (failure_duration >= kStoreFailureTimeout) {
      return store_result;
    }
  }
  return {};
}

Result<bool> SharedPipe::store_available_bytes() {
  // A thread that holds the lock is reading this pipe.
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !poll_input(descriptor_, milliseconds{})) {
    return true;
  }
  if (exceeds_storage_limit()) {
    return false;
  }
  CURLEW_RETURN_IF_ERROR(spill_full_buffer());
  buffered_bytes_ += read_available_bytes(descriptor_);
  return true;
}

bool SharedPipe::exceeds_storage_limit() const {
  constexpr std::uint64_t kSpaceDivisor = 8;
  if (!group_->has_storage_limit || buffered_bytes_.size() <= kMaxBufferedPipeSize) {
    return false;
  }
  const std::uint64_t spilled_size = group_->spilled_size;
  const auto available_size = ScratchFile::query_available_size();
  return available_size &&
         spilled_size + buffered_bytes_.size() > (spilled_size + *available_size) / kSpaceDivisor;
}

Result<> SharedPipe::spill_full_buffer() {
  if (spill_result_ && buffered_bytes_.size() > kMaxBufferedPipeSize) {
    spill_file_ = acquire_spill_file(*group_);
    spill_result_ = spill_file_->append_bytes(as_bytes(std::span(buffered_bytes_)))
                        .map([this](std::uint64_t offset) {
                          spilled_size_ += buffered_bytes_.size();
                          group_->spilled_size += buffered_bytes_.size();
                          extents_.emplace(spilled_size_, Extent{offset, buffered_bytes_.size()});
                          buffered_bytes_.clear();
                        });
  }
  return spill_result_;
}

}  // namespace curlew
