#include "platform/posix_file_system.h"

#include <fcntl.h>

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

}  // namespace curlew
