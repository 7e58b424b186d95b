#include "platform/scratch_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>
#include <utility>

namespace curlew {
namespace {

const char* get_scratch_directory() {
  const char* const directory = std::getenv("TMPDIR");
  return directory != nullptr && *directory != '\0' ? directory : "/tmp";
}

}  // namespace

Result<std::uint64_t> ScratchFile::allocate_range(std::uint64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  if (!descriptor_.is_open()) {
    path_ = fmt::format("{}/curlew-XXXXXX", get_scratch_directory());
    descriptor_ = FileDescriptor(::mkostemp(path_.data(), O_CLOEXEC));
    if (!descriptor_.is_open() || ::unlink(path_.c_str()) != 0) {
      return make_errno_failure("cannot create the temporary file {}", path_);
    }
  }
  return std::exchange(size_, size_ + round_up(byte_count));
}

Result<std::uint64_t> ScratchFile::append_bytes(std::span<const std::byte> bytes) {
  CURLEW_ASSIGN_OR_RETURN(const std::uint64_t offset, allocate_range(bytes.size()));
  for (std::size_t index = 0; index < bytes.size();) {
    const ssize_t byte_count = ::pwrite(descriptor_.get(), &bytes[index], bytes.size() - index,
                                        static_cast<off_t>(offset + index));
    if (byte_count < 0) {
      auto failure = make_errno_failure("cannot write the temporary file {}", path_);
      release_bytes(offset, bytes.size());
      return failure;
    }
    index += byte_count;
  }
  return offset;
}

Result<> ScratchFile::read_bytes(std::uint64_t offset, std::span<std::byte> bytes) const {
  if (!bytes.empty() && ::pread(descriptor_.get(), bytes.data(), bytes.size(),
                                static_cast<off_t>(offset)) != std::ssize(bytes)) {
    return make_errno_failure("cannot read the temporary file {}", path_);
  }
  return {};
}

void ScratchFile::release_bytes(std::uint64_t offset, std::uint64_t byte_count) const {
  ::fallocate(descriptor_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
              static_cast<off_t>(offset), static_cast<off_t>(round_up(byte_count)));
}

}  // namespace curlew
