#include "platform/mapped_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

namespace curlew {

Result<MappedFile> MappedFile::allocate_and_map(const FileDescriptor& file, std::size_t size,
                                                const std::filesystem::path& path) {
  errno = ::posix_fallocate(file.get(), 0, static_cast<off_t>(size));
  if (errno != 0) {
    return make_errno_failure("cannot allocate {} bytes for {}", size, path.string());
  }
  struct stat attributes {};
  if (::fstat(file.get(), &attributes) != 0) {
    return make_errno_failure("cannot stat {}", path.string());
  }
  const std::size_t file_size = attributes.st_size;
  void* const address =
      ::mmap(nullptr, file_size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) {
    return make_errno_failure("cannot map {}", path.string());
  }
  MappedFile mapping;
  mapping.bytes_ = {static_cast<std::uint8_t*>(address), file_size};
  return mapping;
}

Result<> MappedFile::replace_mapping(const FileDescriptor& file,
                                     const std::filesystem::path& path) {
  if (::mmap(bytes_.data(), bytes_.size(), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED,
             file.get(), 0) == MAP_FAILED) {
    return make_errno_failure("cannot map {}", path.string());
  }
  return {};
}

MappedFile::~MappedFile() {
  if (!bytes_.empty()) {
    ::munmap(bytes_.data(), bytes_.size());
  }
}

}  // namespace curlew
