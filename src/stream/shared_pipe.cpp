#include "stream/shared_pipe.h"

#include <poll.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <set>

#include "client/stamp_file_format.h"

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

/// Returns a file for one append of `byte_count` bytes. RLIMIT_FSIZE can require a new one.
std::shared_ptr<ScratchFile> acquire_spill_file(SharedPipe::Group& group,
                                                std::uint64_t byte_count) {
  rlimit limit{};
  ::getrlimit(RLIMIT_FSIZE, &limit);
  const std::scoped_lock lock(group.mutex);
  std::shared_ptr<ScratchFile> file = group.spill_file.lock();
  if (!file || group.spill_file_size + byte_count + ScratchFile::kBlockSize > limit.rlim_cur) {
    file = std::make_shared<ScratchFile>();
    group.spill_file = file;
    group.spill_file_size = 0;
  }
  group.spill_file_size += byte_count + ScratchFile::kBlockSize;
  return file;
}

/// `bytes` are at `offset` of a stamp file. Truncates them after a record of zeros, which is a
/// defect that ends the file, and returns whether they have one.
bool truncate_after_zero_record(std::string& bytes, std::uint64_t offset) {
  constexpr std::uint64_t kHeaderSize = sizeof(StampFileHeader) + sizeof(StampFileMetadata);
  // These contain a whole record at any alignment.
  const std::string zeros(2 * sizeof(StampRecord), '\0');
  const std::size_t index = bytes.find(zeros, kHeaderSize - std::min(offset, kHeaderSize));
  if (index != std::string::npos) {
    bytes.resize(index + zeros.size());
  }
  return index != std::string::npos;
}

/// Returns the targets of the descriptors that a process can write. `process_path` is in /proc.
std::set<std::filesystem::path> list_write_targets(const std::filesystem::path& process_path) {
  using std::filesystem::perms;
  std::set<std::filesystem::path> targets;
  std::error_code error;
  for (std::filesystem::directory_iterator link(process_path / "fd", error), end;
       !error && link != end; link.increment(error)) {
    if ((link->symlink_status(error).permissions() & perms::owner_write) != perms::none) {
      targets.insert(read_symlink(link->path(), error));
    }
  }
  return targets;
}

}  // namespace

SharedPipe::~SharedPipe() {
  release_extents(spilled_size_);
  const std::scoped_lock lock(group_->mutex);
  group_->unread_descriptors.push_back(std::move(descriptor_));
}

void SharedPipe::discard_input() {
  const std::scoped_lock lock(mutex_);
  discards_input_ = true;
  release_extents(spilled_size_);
  std::string().swap(buffered_bytes_);
}

Result<std::size_t> SharedPipe::read_bytes(std::uint64_t offset, std::span<char> buffer,
                                           bool has_other_readers) {
  const std::scoped_lock lock(mutex_);
  if (offset - stored_offset_ < spilled_size_ + buffered_bytes_.size()) {
    return read_stored_bytes(offset - stored_offset_, buffer, has_other_readers);
  }
  if (discards_input_) {
    return 0;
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
  if (!first_byte_ && size > 0) {
    first_byte_ = buffer[0];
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
  const auto& [end_index, extent] = *extents_.upper_bound(index);
  const std::uint64_t remaining_size = end_index - index;
  buffer = buffer.first(std::min<std::uint64_t>(buffer.size(), remaining_size));
  CURLEW_RETURN_IF_ERROR(extent.file->read_bytes(extent.file_offset + extent.size - remaining_size,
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
    extent.file->release_bytes(extent.file_offset, extent.size);
    group_->spilled_size -= extent.size;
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
    auto [store_result, is_limited] = store_other_pipes();
    limited_duration += is_limited ? kDrainInterval : milliseconds{};
    failure_duration += store_result ? milliseconds{} : kDrainInterval;
    if (limited_duration < kStorageLimitTimeout && failure_duration < kStoreFailureTimeout) {
      continue;
    }
    if (has_separate_producer()) {
      // It is probably idle, but may be a filter whose own producer is blocked on another input.
      if (group_->space_divisor.exchange(2) != 2 && group_->prints_warnings) {
        fmt::print(stderr,
                   "warning: {}: still waiting for input; if its producer depends on another "
                   "input, TMPDIR may need more space\n",
                   path_);
      }
      failure_duration = {};
    } else if (failure_duration >= kStoreFailureTimeout) {
      return store_result;
    } else {
      group_->has_storage_limit = false;
    }
    limited_duration = {};
  }
  return {};
}

std::pair<Result<>, bool> SharedPipe::store_other_pipes() {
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
  return {store_result, is_limited};
}

bool SharedPipe::has_separate_producer() const {
  std::error_code error;
  const auto read_target = [&error](const SharedPipe& pipe) {
    return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", pipe.descriptor_.get()),
                                         error);
  };
  const std::filesystem::path own_target = read_target(*this);
  std::set<std::filesystem::path> producer_targets;
  for (std::filesystem::directory_iterator process("/proc", error), end; !error && process != end;
       process.increment(error)) {
    if (auto targets = list_write_targets(process->path()); targets.contains(own_target)) {
      producer_targets.merge(targets);
    }
  }
  return !producer_targets.empty() && std::ranges::none_of(group_->pipes, [&](const auto& entry) {
    const auto pipe = entry.lock();
    return pipe && pipe.get() != this && producer_targets.contains(read_target(*pipe));
  });
}

Result<bool> SharedPipe::store_available_bytes() {
  // A thread that holds the lock is reading this pipe.
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !poll_input(descriptor_, milliseconds{})) {
    return true;
  }
  if (discards_input_) {
    read_available_bytes(descriptor_);
    return true;
  }
  if (exceeds_storage_limit()) {
    return false;
  }
  CURLEW_RETURN_IF_ERROR(spill_full_buffer());
  std::string bytes = read_available_bytes(descriptor_);
  if (!first_byte_ && !bytes.empty()) {
    first_byte_ = bytes[0];
  }
  discards_input_ =
      first_byte_ == StampFileHeader{}.magic[0] &&
      truncate_after_zero_record(bytes, stored_offset_ + spilled_size_ + buffered_bytes_.size());
  buffered_bytes_ += bytes;
  return true;
}

bool SharedPipe::exceeds_storage_limit() const {
  if (!group_->has_storage_limit || buffered_bytes_.size() <= kMaxBufferedPipeSize) {
    return false;
  }
  const std::uint64_t spilled_size = group_->spilled_size;
  const auto available_size = ScratchFile::query_available_size();
  return available_size && spilled_size + buffered_bytes_.size() >
                               (spilled_size + *available_size) / group_->space_divisor;
}

Result<> SharedPipe::spill_full_buffer() {
  if (spill_result_ && buffered_bytes_.size() > kMaxBufferedPipeSize) {
    const auto file = acquire_spill_file(*group_, buffered_bytes_.size());
    spill_result_ =
        file->append_bytes(as_bytes(std::span(buffered_bytes_))).map([&](std::uint64_t offset) {
          spilled_size_ += buffered_bytes_.size();
          group_->spilled_size += buffered_bytes_.size();
          extents_.emplace(spilled_size_, Extent{file, offset, buffered_bytes_.size()});
          buffered_bytes_.clear();
        });
  }
  return spill_result_;
}

}  // namespace curlew
