#include "stream/raw_input.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <vector>

namespace curlew {
namespace {

/// A rotating StampWriter renames NAME.open.EXTENSION once it is finished, at any time.
int open_renamed(const std::string& path, int flags) {
  constexpr std::string_view kOpenMark = ".open";
  const int descriptor = ::open(path.c_str(), flags | O_RDONLY | O_CLOEXEC);
  const std::size_t index = path.rfind(kOpenMark);
  if (descriptor >= 0 || errno != ENOENT || index == std::string::npos ||
      path.find('/', index) != std::string::npos) {
    return descriptor;
  }
  return ::open(std::string(path).erase(index, kOpenMark.size()).c_str(),
                flags | O_RDONLY | O_CLOEXEC);
}

}  // namespace

Result<std::shared_ptr<RawInput>> RawInput::open_path(const std::string& path) {
  const bool is_standard_input = path == "-";
  // A blocking open(2) would wait for the producer, which may be blocked on another FIFO.
  std::error_code ignored_error;
  const int flags = std::filesystem::is_fifo(path, ignored_error) ? O_NONBLOCK : 0;
  FileDescriptor descriptor(is_standard_input ? ::fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)
                                              : open_renamed(path, flags));
  struct stat status {};
  if (!descriptor.is_open() || ::fstat(descriptor.get(), &status) != 0) {
    return make_read_error(path);
  }
  auto input = std::make_shared<RawInput>();
  input->path_ = path;
  input->identity_ = {status.st_dev, status.st_ino};
  input->is_pipe_ = !S_ISREG(status.st_mode) || ::lseek(descriptor.get(), 0, SEEK_CUR) != 0;
  input->size_ = input->is_pipe_ ? 0 : status.st_size;
  if (!input->is_pipe_ && status.st_mtim.tv_sec >= 0 && status.st_mtim.tv_sec <= UINT32_MAX) {
    input->modification_ns_ = status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec;
  }
  // Descriptors are allocated from 0 upward. The reserve is for pipes and for the threads' reads.
  constexpr rlim_t kReservedDescriptorCount = 256;
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  if (input->is_pipe_ || is_standard_input ||
      descriptor.get() + kReservedDescriptorCount <= limit.rlim_cur) {
    input->descriptor_ = std::move(descriptor);
  }
  return input;
}

std::shared_ptr<RawInput> RawInput::open_function(std::string path, std::uint64_t size,
                                                  RangeReadFunction read_range) {
  auto input = std::make_shared<RawInput>();
  input->path_ = std::move(path);
  input->size_ = size;
  input->read_range_ = std::move(read_range);
  return input;
}

Result<> RawInput::store_pipes(std::span<const std::shared_ptr<RawInput>> inputs) {
  constexpr std::size_t kCopyBufferSize = std::size_t{1} << 20;
  std::vector<RawInput*> pipes;
  for (const std::shared_ptr<RawInput>& input : inputs) {
    if (input->is_pipe_) {
      pipes.push_back(input.get());
      input->stored_pipe_ = std::make_unique<ScratchFile>(1);
      if (const std::span prefix(input->pipe_prefix_); !prefix.empty()) {
        CURLEW_RETURN_IF_ERROR(input->stored_pipe_->append_bytes(as_bytes(prefix)));
      }
    }
  }
  std::vector<char> buffer(pipes.empty() ? 0 : kCopyBufferSize);
  std::vector<pollfd> requests;
  for (; !pipes.empty(); std::erase_if(pipes, [](RawInput* pipe) { return !pipe->is_pipe_; })) {
    requests.clear();
    for (const RawInput* const pipe : pipes) {
      requests.push_back({pipe->descriptor_.get(), POLLIN, 0});
    }
    if (TEMP_FAILURE_RETRY(::poll(requests.data(), requests.size(), -1)) < 0) {
      return make_errno_failure("cannot wait for {}", pipes[0]->path_);
    }
    for (std::size_t index = 0; index < pipes.size(); ++index) {
      if (requests[index].revents != 0) {
        CURLEW_RETURN_IF_ERROR(pipes[index]->store_available_bytes(buffer));
      }
    }
  }
  return {};
}

Result<> RawInput::store_available_bytes(std::span<char> buffer) {
  const ssize_t size = TEMP_FAILURE_RETRY(::read(descriptor_.get(), buffer.data(), buffer.size()));
  if (size < 0) {
    return errno == EAGAIN ? Result<>{} : make_read_error(path_);
  }
  if (size == 0) {
    is_pipe_ = false;
    descriptor_.reset();
    return {};
  }
  if (const auto offset = stored_pipe_->append_bytes(as_bytes(buffer.first(size))); !offset) {
    return make_failure("{}: a pipe is first copied to TMPDIR: {}", path_, offset.error().message);
  }
  size_ += size;
  return {};
}

Result<std::size_t> RawInput::read_pipe(std::uint64_t offset, std::span<char> buffer) {
  std::size_t size = offset < size_ ? pipe_prefix_.copy(buffer.data(), buffer.size(), offset) : 0;
  while (size < buffer.size()) {
    // A FIFO without a producer yet reads as ended, but is not readable.
    pollfd request{descriptor_.get(), POLLIN, 0};
    TEMP_FAILURE_RETRY(::poll(&request, 1, -1));
    const ssize_t count =
        TEMP_FAILURE_RETRY(::read(descriptor_.get(), &buffer[size], buffer.size() - size));
    if (count == 0) {
      break;
    }
    if (count < 0) {
      return make_read_error(path_);
    }
    pipe_prefix_.append(&buffer[size],
                        std::min<std::size_t>(count, kPipePrefixSize - pipe_prefix_.size()));
    size += count;
    size_ += count;
  }
  return size;
}

Result<FileDescriptor> RawInput::reopen_file() const {
  FileDescriptor descriptor(open_renamed(path_, O_NONBLOCK));
  struct stat status {};
  if (!descriptor.is_open() || ::fstat(descriptor.get(), &status) != 0) {
    return make_read_error(path_);
  }
  if (Identity{status.st_dev, status.st_ino} != identity_) {
    return make_input_error("{}: the file was replaced during the merge", path_);
  }
  if (!has_readahead_) {
    ::posix_fadvise(descriptor.get(), 0, 0, POSIX_FADV_RANDOM);
  }
  return descriptor;
}

Result<std::size_t> RawInput::read_bytes(std::uint64_t offset, std::span<char> buffer) {
  if (is_pipe_) {
    return read_pipe(offset, buffer);
  }
  buffer = buffer.first(std::min<std::uint64_t>(buffer.size(), size_ - std::min(size_, offset)));
  if (read_range_ && !buffer.empty()) {
    if (const Result<> result = read_range_(offset, as_writable_bytes(buffer)); !result) {
      return make_input_error("{}: byte {}: {}", path_, offset, result.error().message);
    }
    return buffer.size();
  }
  if (stored_pipe_) {
    CURLEW_RETURN_IF_ERROR(stored_pipe_->read_bytes(offset, as_writable_bytes(buffer)));
    return buffer.size();
  }
  FileDescriptor reopened;
  if (!descriptor_.is_open() && !buffer.empty()) {
    CURLEW_ASSIGN_OR_RETURN(reopened, reopen_file());
  }
  const int descriptor = reopened.is_open() ? reopened.get() : descriptor_.get();
  for (std::size_t size = 0; size < buffer.size();) {
    const ssize_t count = TEMP_FAILURE_RETRY(::pread(
        descriptor, &buffer[size], buffer.size() - size, static_cast<off_t>(offset + size)));
    if (count < 0) {
      return make_read_error(path_);
    }
    if (count == 0) {
      return make_input_error("{}: byte {}: the file was truncated while it was read", path_,
                              offset + size);
    }
    size += count;
  }
  return buffer.size();
}

void RawInput::disable_readahead() {
  has_readahead_ = false;
  if (descriptor_.is_open()) {
    ::posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_RANDOM);
  }
}

void RawInput::prefetch_bytes(std::uint64_t offset, std::uint64_t byte_count) const {
  const auto advise = [&](const FileDescriptor& file) {
    ::posix_fadvise(file.get(), static_cast<off_t>(offset), static_cast<off_t>(byte_count),
                    POSIX_FADV_WILLNEED);
  };
  if (descriptor_.is_open()) {
    advise(descriptor_);
  } else if (!stored_pipe_) {
    reopen_file().map(advise);  // The next read reports an error.
  }
}

}  // namespace curlew
