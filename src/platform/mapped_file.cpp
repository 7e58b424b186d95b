#include "platform/mapped_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

namespace curlew {

Result<MappedFile> MappedFile::map_file(const FileDescriptor& file, Access access,
                                        const std::filesystem::path& path) {
  struct stat attributes {};
  if (::fstat(file.get(), &attributes) != 0) {
    return make_errno_failure("cannot stat {}", path.string());
  }
  if (!S_ISREG(attributes.st_mode)) {
    return make_input_error("{}: not a regular file", path.string());
  }
  MappedFile mapping;
  if (const std::size_t size = attributes.st_size; size > 0) {
    const int protection = access == Access::kReadWrite ? PROT_READ | PROT_WRITE : PROT_READ;
    void* const address = ::mmap(nullptr, size, protection, MAP_SHARED, file.get(), 0);
    if (address == MAP_FAILED) {
      return make_errno_failure("cannot map {}", path.string());
    }
    mapping.bytes_ = {static_cast<std::uint8_t*>(address), size};
  }
  return mapping;
}

Result<MappedFile> MappedFile::map_for_reading(const std::filesystem::path& path) {
  // Without O_NONBLOCK, opening a FIFO would block until it has a writer.
  CURLEW_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDONLY | O_NONBLOCK));
  return map_file(file, Access::kReadOnly, path);
}

Result<MappedFile> MappedFile::allocate_and_map(const FileDescriptor& file, std::size_t size,
                                                const std::filesystem::path& path) {
  errno = ::posix_fallocate(file.get(), 0, static_cast<off_t>(size));
  if (errno != 0) {
    return make_errno_failure("cannot allocate {} bytes for {}", size, path.string());
  }
  return map_file(file, Access::kReadWrite, path);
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
