#include "platform/file_descriptor.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "client/read_only_mapping.h"

namespace curlew {

FileDescriptor& FileDescriptor::operator=(FileDescriptor&& other) noexcept {
  const int descriptor = std::exchange(other.descriptor_, -1);
  reset();
  descriptor_ = descriptor;
  return *this;
}

void FileDescriptor::reset() noexcept {
  if (is_open()) {
    const int saved_errno = errno;
    ::close(std::exchange(descriptor_, -1));
    errno = saved_errno;
  }
}

FileDescriptor adopt_descriptor(int descriptor, const char* call_name) {
  if (descriptor < 0) {
    throw std::system_error(errno, std::generic_category(), call_name);
  }
  return FileDescriptor(descriptor);
}

Result<FileDescriptor> open_file(const std::filesystem::path& path, int flags, mode_t mode) {
  FileDescriptor file(::open(path.c_str(), flags | O_CLOEXEC, mode));
  if (!file.is_open()) {
    return make_errno_failure("cannot open {}", path.string());
  }
  return file;
}

bool is_descriptor_at_path(const FileDescriptor& file, const std::filesystem::path& path) {
  struct stat attributes {};
  return ::fstat(file.get(), &attributes) == 0 &&
         is_file_at_path({attributes.st_dev, attributes.st_ino}, path);
}

bool is_transient_error(int error_number) {
  constexpr std::array kErrorNumbers{EDQUOT, EINTR, EIO, EMFILE, ENFILE, ENOLCK, ENOMEM, ENOSPC};
  return std::ranges::count(kErrorNumbers, error_number) != 0;
}

Result<FileDescriptor> recreate_file(const std::filesystem::path& path, mode_t mode) {
  if (::unlink(path.c_str()) != 0 && errno != ENOENT) {
    return make_errno_failure("cannot unlink {}", path.string());
  }
  return open_file(path, O_RDWR | O_CREAT | O_EXCL, mode);
}

Result<> write_all(const FileDescriptor& file, ByteView bytes, const std::filesystem::path& path) {
  while (!bytes.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(::write(file.get(), bytes.data(), bytes.size()));
    if (byte_count < 0) {
      return make_errno_failure("cannot write {}", path.string());
    }
    bytes = bytes.subspan(byte_count);
  }
  return {};
}

Result<> sync_parent_directories(const std::filesystem::path& directory) {
  for (std::filesystem::path child = directory;; child /= "..") {
    const std::filesystem::path parent = child / "..";
    struct stat child_attributes {};
    struct stat parent_attributes {};
    if (::stat(child.c_str(), &child_attributes) != 0 ||
        ::stat(parent.c_str(), &parent_attributes) != 0) {
      return make_errno_failure("cannot stat {}", parent.string());
    }
    const bool is_mount_point = parent_attributes.st_dev != child_attributes.st_dev ||
                                parent_attributes.st_ino == child_attributes.st_ino;
    if (is_mount_point || ::access(parent.c_str(), R_OK | W_OK | X_OK) != 0) {
      return {};
    }
    CURLEW_RETURN_IF_ERROR(sync_directory(parent));
  }
}

Result<Bytes> read_prefix(const FileDescriptor& file, std::size_t max_byte_count,
                          const std::filesystem::path& path) {
  Bytes contents;
  std::array<std::uint8_t, 16384> buffer;
  while (contents.size() < max_byte_count) {
    const std::size_t read_size = std::min(buffer.size(), max_byte_count - contents.size());
    const ssize_t byte_count = TEMP_FAILURE_RETRY(::read(file.get(), buffer.data(), read_size));
    if (byte_count < 0) {
      return make_errno_failure("cannot read {}", path.string());
    }
    if (byte_count == 0) {
      break;
    }
    contents.insert(contents.end(), buffer.begin(), buffer.begin() + byte_count);
  }
  return contents;
}

Result<> sync_descriptor(const FileDescriptor& file, const std::filesystem::path& path) {
  if (::fsync(file.get()) != 0) {
    return make_errno_failure("cannot fsync {}", path.string());
  }
  return {};
}

Result<> sync_directory(const std::filesystem::path& directory) {
  CURLEW_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(directory, O_RDONLY | O_DIRECTORY));
  return sync_descriptor(file, directory);
}

}  // namespace curlew
