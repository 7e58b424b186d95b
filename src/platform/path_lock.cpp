#include "platform/path_lock.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <functional>
#include <memory>
#include <string>

namespace curlew {
namespace {

/// Returns whether the mount at `path` shows the directory that it covers, as the writable
/// directories of a systemd unit with ProtectSystem=strict do. Outside that mount namespace, such a
/// directory can be deleted or renamed.
bool is_mounted_on_itself(const std::filesystem::path& path) {
  struct stat attributes {};
  struct stat parent_attributes {};
  if (!path.has_relative_path() || ::stat(path.c_str(), &attributes) != 0 ||
      ::stat(path.parent_path().c_str(), &parent_attributes) != 0 ||
      attributes.st_dev != parent_attributes.st_dev) {
    return false;
  }
  // A directory entry has the inode of the covered directory.
  const std::unique_ptr<DIR, int (*)(DIR*)> parent(::opendir(path.parent_path().c_str()),
                                                   &::closedir);
  while (const dirent* entry = parent ? ::readdir(parent.get()) : nullptr) {
    if (path.filename() == entry->d_name) {
      return entry->d_ino == attributes.st_ino;
    }
  }
  return false;
}

}  // namespace

bool is_mount_root(const std::filesystem::path& path) {
  struct statx attributes {};
  return !path.has_relative_path() ||
         ::statx(AT_FDCWD, path.c_str(), AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC, 0, &attributes) !=
             0 ||
         (attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

PathLock::PathLock(const std::filesystem::path& directory, std::string_view purpose) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::canonical(directory, error);
  std::filesystem::path root = path;
  while (!is_mount_root(root) || is_mounted_on_itself(root)) {
    root = root.parent_path();
  }
  mount_root_ = open_file(root, O_RDONLY | O_DIRECTORY).value_or(FileDescriptor());
  const std::string name = fmt::format("{} {}", purpose, path.lexically_relative(root).string());
  offset_ = static_cast<off_t>(std::hash<std::string>{}(name) >> 2);
}

bool PathLock::is_held_by_peer() const {
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = offset_, .l_len = 1};
  struct stat holder {};
  return ::fcntl(mount_root_.get(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK &&
         lock.l_start == offset_ && lock.l_len == 1 &&
         ::stat(fmt::format("/proc/{}", lock.l_pid).c_str(), &holder) == 0 &&
         (holder.st_uid == ::geteuid() || holder.st_uid == 0);
}

FileDescriptor PathLock::take_lock() {
  const struct flock lock = {
      .l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = offset_, .l_len = 1};
  ::fcntl(mount_root_.get(), F_SETLK, &lock);
  return std::move(mount_root_);
}

}  // namespace curlew
