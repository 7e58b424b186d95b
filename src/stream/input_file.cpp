#include "stream/input_file.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

namespace curlew {

Result<InputFile> InputFile::open_input(const std::string& path) {
  InputFile file(path);
  CURLEW_RETURN_IF_ERROR(file.open_descriptor());
  // Descriptors are allocated from 0 upward. The reserve is for pipes and for the threads' reads.
  constexpr rlim_t kReservedDescriptorCount = 256;
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  file.closes_between_reads_ =
      file.is_reopenable_ && file.descriptor_.get() + kReservedDescriptorCount > limit.rlim_cur;
  return file;
}

Result<> InputFile::open_descriptor() {
  const bool is_standard_input = path_ == "-";
  descriptor_ = FileDescriptor(is_standard_input ? ::fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)
                                                 : ::open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (!descriptor_.is_open() || ::fstat(descriptor_.get(), &status) != 0) {
    return make_read_error(path_);
  }
  const Identity identity{status.st_dev, status.st_ino};
  if (identity_.value_or(identity) != identity) {
    return make_input_error("{}: byte {}: the file was replaced during the merge", path_, offset_);
  }
  identity_ = identity;
  size_ = status.st_size;
  is_reopenable_ = S_ISREG(status.st_mode) && !is_standard_input;
  if (!has_readahead_) {
    disable_readahead();
  }
  return {};
}

void InputFile::disable_readahead() {
  has_readahead_ = false;
  if (descriptor_.is_open()) {
    ::posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_RANDOM);
  }
}

Result<> InputFile::prefetch_bytes(std::uint64_t byte_count) {
  if (!descriptor_.is_open()) {
    CURLEW_RETURN_IF_ERROR(open_descriptor());
  }
  ::posix_fadvise(descriptor_.get(), offset_, static_cast<off_t>(byte_count), POSIX_FADV_WILLNEED);
  return {};
}

Result<std::size_t> InputFile::read_bytes(std::span<char> buffer) {
  if (!descriptor_.is_open()) {
    CURLEW_RETURN_IF_ERROR(open_descriptor());
  }
  std::span<char> rest = buffer;
  if (peeked_byte_ && !rest.empty()) {
    rest[0] = *std::exchange(peeked_byte_, std::nullopt);
    rest = rest.subspan(1);
  }
  while (!rest.empty()) {
    const ssize_t byte_count = is_reopenable_
                                   ? ::pread(descriptor_.get(), rest.data(), rest.size(), offset_)
                                   : ::read(descriptor_.get(), rest.data(), rest.size());
    if (byte_count == 0) {
      break;
    }
    if (byte_count > 0) {
      rest = rest.subspan(byte_count);
      offset_ += byte_count;
    } else if (errno != EINTR) {
      return make_read_error(path_);
    }
  }
  if (closes_between_reads_) {
    descriptor_.reset();
  }
  return buffer.size() - rest.size();
}

Result<std::optional<char>> InputFile::peek_byte() {
  char byte = 0;
  CURLEW_ASSIGN_OR_RETURN(const std::size_t byte_count, read_bytes({&byte, 1}));
  if (byte_count == 1) {
    peeked_byte_ = byte;
  }
  return peeked_byte_;
}

}  // namespace curlew
