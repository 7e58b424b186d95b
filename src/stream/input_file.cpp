#include "stream/input_file.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

namespace curlew {

Result<InputFile> InputFile::open_input(const std::string& path) {
  CURLEW_ASSIGN_OR_RETURN(InputFile file,
                          open_without_reading(path, std::make_shared<SharedPipe::Group>()));
  file.opener_path_.emplace();
  CURLEW_RETURN_IF_ERROR(file.detect_compression());
  return file;
}

Result<InputFile> InputFile::open_without_reading(
    const std::string& path, const std::shared_ptr<SharedPipe::Group>& pipe_group) {
  InputFile file(path);
  CURLEW_RETURN_IF_ERROR(file.open_descriptor());
  // Descriptors are allocated from 0 upward. The reserve is for pipes and for the threads' reads.
  constexpr rlim_t kReservedDescriptorCount = 256;
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  file.closes_between_reads_ =
      file.is_reopenable_ && file.descriptor_.get() + kReservedDescriptorCount > limit.rlim_cur;
  if (!file.is_reopenable_) {
    file.pipe_ = std::make_shared<SharedPipe>(path, std::move(file.descriptor_), pipe_group);
  }
  if (!file.is_regular_) {
    pipe_group->pipes.push_back(file.pipe_);
  }
  return file;
}

InputFile::Opener InputFile::take_opener() {
  const auto path = std::make_shared<const std::string>(path_);
  opener_path_ = path;
  return [path, identity = identity_, pipe = pipe_, verification = verification_,
          closes_between_reads = closes_between_reads_]() -> Result<InputFile> {
    InputFile file(*path);
    file.identity_ = identity;
    file.pipe_ = pipe;
    file.verification_ = verification;
    file.is_reopenable_ = !pipe;
    file.closes_between_reads_ = closes_between_reads;
    CURLEW_RETURN_IF_ERROR(file.detect_compression());
    return file;
  };
}

Result<> InputFile::detect_compression() {
  CURLEW_ASSIGN_OR_RETURN(const std::string magic, peek_bytes(GzipDecoder::kMagic.size()));
  if (magic == GzipDecoder::kMagic) {
    peeked_bytes_.clear();
    decoder_ = std::make_unique<GzipDecoder>(path_);
    decoder_->set_verification(verification_.value_or(GzipVerification{}));
  }
  return {};
}

Result<> InputFile::verify_compression() {
  if (!decoder_ || verification_) {
    return {};
  }
  const off_t previous_offset = offset_;
  const Result<GzipVerification> verification =
      GzipDecoder::verify_stream([this](std::span<char> bytes) { return read_descriptor(bytes); });
  offset_ = previous_offset;
  CURLEW_RETURN_IF_ERROR(verification);
  decoder_->set_verification(verification_.emplace(*verification));
  return {};
}

Result<> InputFile::open_descriptor() {
  const bool is_standard_input = path_ == "-";
  // A blocking open(2) would wait for the producer, which may be blocked on another FIFO.
  std::error_code ignored_error;
  const bool is_fifo =
      !is_standard_input && !identity_ && std::filesystem::is_fifo(path_, ignored_error);
  const int flags = O_RDONLY | O_CLOEXEC | (is_fifo ? O_NONBLOCK : 0);
  descriptor_ = FileDescriptor(is_standard_input ? ::fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)
                                                 : ::open(path_.c_str(), flags));
  struct stat status {};
  if (!descriptor_.is_open() || ::fstat(descriptor_.get(), &status) != 0 ||
      (is_fifo && ::fcntl(descriptor_.get(), F_SETFL, 0) != 0)) {
    return make_read_error(path_);
  }
  const Identity identity{status.st_dev, status.st_ino};
  if (identity_.value_or(identity) != identity) {
    return make_input_error("{}: byte {}: the file was replaced during the merge", path_, offset_);
  }
  identity_ = identity;
  size_ = status.st_size;
  is_regular_ = S_ISREG(status.st_mode);
  is_reopenable_ = is_regular_ && !is_standard_input;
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
  CURLEW_RETURN_IF_ERROR(verify_compression());
  const std::size_t peeked_size = peeked_bytes_.copy(buffer.data(), buffer.size());
  peeked_bytes_.erase(0, peeked_size);
  const auto read_raw = [this](std::span<char> bytes) { return read_descriptor(bytes); };
  const std::span<char> rest = buffer.subspan(peeked_size);
  const Result<std::size_t> size = decoder_ ? decoder_->read_bytes(rest, read_raw) : read_raw(rest);
  if (!size && peeked_size > 0 && decoder_ && decoder_->has_defect()) {
    return peeked_size;  // The next read reports the defect.
  }
  return size.map([peeked_size](std::size_t read_size) { return peeked_size + read_size; });
}

Result<std::size_t> InputFile::read_once(std::span<char> buffer) {
  if (pipe_) {
    const bool is_verifying = decoder_ && !verification_;
    return pipe_->read_bytes(offset_, buffer,
                             is_verifying || !opener_path_ || !opener_path_->expired());
  }
  if (!descriptor_.is_open()) {
    CURLEW_RETURN_IF_ERROR(open_descriptor());
  }
  const ssize_t size =
      TEMP_FAILURE_RETRY(::pread(descriptor_.get(), buffer.data(), buffer.size(), offset_));
  if (size < 0) {
    return make_read_error(path_);
  }
  return size;
}

Result<std::size_t> InputFile::read_descriptor(std::span<char> buffer) {
  std::span<char> rest = buffer;
  while (!rest.empty()) {
    CURLEW_ASSIGN_OR_RETURN(const std::size_t byte_count, read_once(rest));
    if (byte_count == 0) {
      break;
    }
    rest = rest.subspan(byte_count);
    offset_ += static_cast<off_t>(byte_count);
  }
  if (closes_between_reads_) {
    descriptor_.reset();
  }
  return buffer.size() - rest.size();
}

Result<std::size_t> InputFile::read_at_offset(std::uint64_t offset, std::span<char> buffer) {
  const off_t previous_offset = std::exchange(offset_, static_cast<off_t>(offset));
  Result<std::size_t> size = read_descriptor(buffer);
  offset_ = previous_offset;
  return size;
}

Result<std::string> InputFile::peek_bytes(std::size_t byte_count) {
  std::string bytes(byte_count, '\0');
  CURLEW_ASSIGN_OR_RETURN(const std::size_t size, read_bytes(bytes));
  bytes.resize(size);
  peeked_bytes_.insert(0, bytes);
  return bytes;
}

Result<std::string> InputFile::skip_to_suffix(std::size_t byte_count) {
  constexpr std::size_t kChunkSize = std::size_t{64} << 10;
  std::string suffix;
  std::string chunk(kChunkSize, '\0');
  Result<std::size_t> size = read_bytes(chunk);
  for (; size.value_or(0) > 0; size = read_bytes(chunk)) {
    suffix.append(chunk, 0, *size);
    suffix.erase(0, suffix.size() - std::min(suffix.size(), byte_count));
  }
  if (!size && size.error().kind == ErrorKind::kFailure) {
    return tl::unexpected(size.error());
  }
  return suffix;  // The input's reader reports a defect.
}

Result<std::string> InputFile::read_suffix(std::size_t byte_count) {
  if (decoder_) {
    CURLEW_RETURN_IF_ERROR(verify_compression());
    const std::string suffix = verification_.value_or(GzipVerification{}).suffix;
    return suffix.substr(suffix.size() - std::min(suffix.size(), byte_count));
  }
  std::string bytes(std::min(byte_count, size_), '\0');
  const Result<std::size_t> size = read_at_offset(size_ - bytes.size(), bytes);
  return size.map([&](std::size_t read_size) { return bytes.substr(0, read_size); });
}

}  // namespace curlew
