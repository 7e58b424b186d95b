#include "platform/posix_file_system.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>

namespace curlew {

Result<std::optional<Bytes>> PosixFileSystem::read_file(const std::string& name,
                                                        std::size_t max_byte_count) {
  const std::filesystem::path path = directory_ / name;
  const Result<FileDescriptor> file = open_file(path, O_RDONLY | O_NONBLOCK);
  if (!file && errno == ENOENT) {
    return std::nullopt;
  }
  CURLEW_RETURN_IF_ERROR(file);
  return read_prefix(*file, max_byte_count, path);
}

Result<> PosixFileSystem::write_file(const std::string& name, ByteView contents) {
  const std::filesystem::path path = directory_ / name;
  CURLEW_ASSIGN_OR_RETURN(written_file_, recreate_file(path, file_mode_));
  return write_all(written_file_, contents, path);
}

Result<> PosixFileSystem::sync_file(const std::string& name) {
  return sync_descriptor(std::exchange(written_file_, {}), directory_ / name);
}

Result<> PosixFileSystem::rename_file(const std::string& old_name, const std::string& new_name) {
  const std::filesystem::path old_path = directory_ / old_name;
  if (std::rename(old_path.c_str(), (directory_ / new_name).c_str()) != 0) {
    return make_errno_failure("cannot rename {} to {}", old_path.string(), new_name);
  }
  return {};
}

Result<> PosixFileSystem::sync_directory() {
  if (!is_path_durable_) {
    CURLEW_RETURN_IF_ERROR(sync_parent_directories(directory_));
    is_path_durable_ = true;
  }
  return curlew::sync_directory(directory_);
}

Result<> PosixFileSystem::reserve_file(const std::string& name, std::size_t byte_count) {
  const std::filesystem::path path = directory_ / name;
  if (reserved_file_.is_open() && is_descriptor_at_path(reserved_file_, path)) {
    return {};
  }
  reserved_file_ = {};
  CURLEW_ASSIGN_OR_RETURN(FileDescriptor file,
                          open_file(path, O_RDWR | O_CREAT | O_NOFOLLOW | O_NONBLOCK, file_mode_));
  // The first write to a block from posix_fallocate() can still need space for metadata.
  CURLEW_ASSIGN_OR_RETURN(const Bytes contents, read_prefix(file, byte_count, path));
  CURLEW_RETURN_IF_ERROR(write_all(file, Bytes(byte_count - contents.size()), path));
  CURLEW_RETURN_IF_ERROR(sync_descriptor(file, path));
  CURLEW_RETURN_IF_ERROR(sync_directory());
  reserved_file_ = std::move(file);
  reserved_path_ = path;
  return {};
}

Result<> PosixFileSystem::overwrite_reserved_file(std::size_t offset, ByteView contents) {
  if (::lseek(reserved_file_.get(), static_cast<off_t>(offset), SEEK_SET) < 0) {
    return make_errno_failure("cannot seek in {}", reserved_path_.string());
  }
  // The write makes the page dirty again, so this sync is a proof even after a failed one.
  CURLEW_RETURN_IF_ERROR(write_all(reserved_file_, contents, reserved_path_));
  return sync_descriptor(reserved_file_, reserved_path_);
}

}  // namespace curlew
