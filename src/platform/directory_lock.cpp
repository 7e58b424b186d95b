#include "platform/directory_lock.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <climits>
#include <thread>

#include "platform/missing_mount.h"
#include "platform/path_lock.h"

namespace curlew {
namespace {

constexpr const char* kLockFileName = "lock";
constexpr mode_t kRuntimeDirectoryMode = 0755;
constexpr mode_t kStateDirectoryMode = 0750;

// kill(2) returns before the killed process releases its locks, so a restart retries for 0.5 s.
constexpr int kLockAttemptCount = 100;
constexpr auto kLockRetryInterval = std::chrono::milliseconds{5};

Result<> check_protection(const FileDescriptor& directory, const std::filesystem::path& path,
                          mode_t mode) {
  struct stat attributes {};
  if (::fstat(directory.get(), &attributes) != 0) {
    return make_errno_failure("cannot stat {}", path.string());
  }
  errno = EACCES;
  if (attributes.st_uid != ::geteuid() && attributes.st_uid != 0) {
    return make_input_error("{}: owned by user ID {}, but this process has user ID {}",
                            path.string(), attributes.st_uid, ::geteuid());
  }
  if ((attributes.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    return make_input_error(
        "{}: writable by other users (mode {:04o}); use a dedicated directory with mode {:04o}",
        path.string(), attributes.st_mode & ALLPERMS, mode);
  }
  return {};
}

Result<FileDescriptor> open_protected_directory(const std::filesystem::path& path, mode_t mode) {
  std::error_code error;
  if (std::filesystem::create_directories(path, error)) {
    std::filesystem::permissions(path, static_cast<std::filesystem::perms>(mode), error);
  }
  if (error) {
    errno = error.value();
    return is_disk_fault(errno)
               ? make_errno_failure("cannot create directory {}", path.string())
               : make_input_error("cannot create directory {}: {}", path.string(), error.message());
  }
  CURLEW_ASSIGN_OR_RETURN(FileDescriptor directory, open_file(path, O_RDONLY | O_DIRECTORY));
  CURLEW_RETURN_IF_ERROR(check_protection(directory, path, mode));
  return directory;
}

Result<> lock_exclusively(const FileDescriptor& file, const PathLock& path_lock,
                          const std::filesystem::path& directory) {
  for (int attempt = 0; attempt < kLockAttemptCount; ++attempt) {
    // In this order, a refused daemon never holds a lock that the running one must renew.
    if (!path_lock.is_held_by_peer()) {
      if (::flock(file.get(), LOCK_EX | LOCK_NB) == 0) {
        return {};
      }
      if (errno != EWOULDBLOCK) {
        return make_errno_failure("cannot lock {}", directory.string());
      }
    }
    std::this_thread::sleep_for(kLockRetryInterval);
  }
  errno = EWOULDBLOCK;
  return make_failure("{} is in use by another curlewd", directory.string());
}

/// The contents of a runtime directory's lock file. A copy of the file has another inode.
Bytes make_lock_record(ino_t lock_inode, const std::filesystem::path& directory) {
  std::error_code error;
  const std::string text =
      fmt::format("{} {}\n", lock_inode, std::filesystem::canonical(directory, error).string());
  return {text.begin(), text.end()};
}

/// Returns the directories to which `path` may have been renamed: all beside it, and on tmpfs,
/// which cannot stall, also the nearest others of the mount.
std::vector<std::filesystem::path> list_rename_targets(
    const std::filesystem::path& path, const std::filesystem::path& state_directory) {
  constexpr std::size_t kMaxDirectoryCount = 10'000;
  std::vector<std::filesystem::path> directories;
  const auto append_children = [&](const std::filesystem::path& parent,
                                   const std::filesystem::path& excluded_child) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(parent, error);
         entry != std::filesystem::directory_iterator(); entry.increment(error)) {
      // A rename stays within one mount, and another mount may be stalled.
      if (std::error_code type_error;
          entry->path() != excluded_child && entry->path() != state_directory &&
          !entry->is_symlink(type_error) && entry->is_directory(type_error) &&
          !is_mount_root(entry->path())) {
        directories.push_back(entry->path());
      }
    }
  };
  append_children(path.parent_path(), path);
  std::filesystem::path ancestor = path.parent_path();
  // Before Linux 5.8, is_mount_root() recognizes no mount, so the search could leave the tmpfs.
  if (struct statfs attributes{}; !is_mount_root("/proc") ||
                                  ::statfs(ancestor.c_str(), &attributes) != 0 ||
                                  attributes.f_type != TMPFS_MAGIC) {
    return directories;
  }
  append_children(path, {});
  for (std::size_t index = 0; directories.size() < kMaxDirectoryCount;) {
    if (index < directories.size()) {
      append_children(std::filesystem::path(directories[index++]), {});
    } else if (!is_mount_root(ancestor)) {
      append_children(ancestor.parent_path(), ancestor);
      ancestor = ancestor.parent_path();
    } else {
      break;
    }
  }
  return directories;
}

}  // namespace

DirectoryLock::DirectoryLock(std::filesystem::path directory, Kind kind)
    : directory_(std::move(directory)),
      kind_(kind),
      lock_path_(kind == Kind::kRuntime ? directory_ / kLockFileName : directory_) {}

DirectoryLock::~DirectoryLock() {
  std::ignore = worker_.post_task([this] {
    file_.reset();
    mount_root_.reset();
  });
}

Result<> DirectoryLock::acquire_lock(SteadyTime deadline) {
  CURLEW_RETURN_IF_ERROR(wait_for_worker(deadline));
  if (locked_file_) {
    errno = 0;
    if (is_file_at_path(*locked_file_, lock_path_)) {
      return {};
    }
    // If the file is still there, a second lock would conflict with the first.
    if (is_disk_fault(errno)) {
      return make_errno_failure("cannot stat {}", lock_path_.string());
    }
  }
  const Result<> posted = worker_.post_task([this] {
    result_ = take_locks();
    error_number_ = errno;
  });
  errno = ENOMEM;
  CURLEW_RETURN_IF_ERROR(posted);
  CURLEW_RETURN_IF_ERROR(wait_for_worker(deadline));
  errno = error_number_;
  return result_;
}

Result<> DirectoryLock::wait_for_worker(SteadyTime deadline) {
  if (worker_.wait_until_idle(deadline)) {
    return {};
  }
  errno = ETIMEDOUT;
  return make_errno_failure("cannot lock {}", directory_.string());
}

Result<> DirectoryLock::take_locks() {
  if (!locked_file_) {
    // Before Linux 5.9 this fails, and the thread shares the process's descriptors.
    ::close_range(STDERR_FILENO + 1, UINT_MAX, CLOSE_RANGE_UNSHARE);
  }
  const bool is_runtime = kind_ == Kind::kRuntime;
  if (!is_runtime) {
    CURLEW_RETURN_IF_ERROR(check_mounted(directory_));
  }
  CURLEW_ASSIGN_OR_RETURN(FileDescriptor file,
                          open_protected_directory(directory_, is_runtime ? kRuntimeDirectoryMode
                                                                          : kStateDirectoryMode));
  if (is_runtime) {
    CURLEW_ASSIGN_OR_RETURN(file, open_owned_file(lock_path_, kPrivateFileMode));
  }
  PathLock path_lock(directory_, is_runtime ? "runtime" : "state");
  CURLEW_RETURN_IF_ERROR(lock_exclusively(file, path_lock, directory_));
  struct stat attributes {};
  if (::fstat(file.get(), &attributes) != 0) {
    return make_errno_failure("cannot stat {}", lock_path_.string());
  }
  if (is_runtime && ::ftruncate(file.get(), 0) == 0) {
    std::ignore = write_all(file, make_lock_record(attributes.st_ino, directory_), lock_path_);
  } else if (!is_runtime && locked_file_) {
    // Earlier saves made only the replaced directory's name durable.
    CURLEW_RETURN_IF_ERROR(sync_parent_directories(directory_));
  }
  locked_file_ = {attributes.st_dev, attributes.st_ino};
  ++lock_count_;
  file_ = std::move(file);
  mount_root_.reset();
  mount_root_ = path_lock.take_lock();
  return {};
}

Result<> check_lockable_directory(const std::filesystem::path& path, DirectoryLock::Kind kind,
                                  bool needs_write_access) {
  std::error_code error;
  std::filesystem::path existing_path = std::filesystem::absolute(path, error);
  bool is_missing = false;
  while (!std::filesystem::exists(existing_path, error) && !error &&
         existing_path.has_relative_path()) {
    existing_path = existing_path.parent_path();
    is_missing = true;
  }
  if (!is_missing) {
    CURLEW_ASSIGN_OR_RETURN(const FileDescriptor directory,
                            open_file(path, O_RDONLY | O_DIRECTORY));
    CURLEW_RETURN_IF_ERROR(check_protection(
        directory, path,
        kind == DirectoryLock::Kind::kRuntime ? kRuntimeDirectoryMode : kStateDirectoryMode));
  }
  if (::access(existing_path.c_str(), W_OK | X_OK) != 0 &&
      (needs_write_access || (is_missing && !is_disk_fault(errno)))) {
    return make_errno_failure("cannot {} directory {}", is_missing ? "create" : "write to",
                              path.string());
  }
  return {};
}

bool is_disk_fault(int error_number) {
  constexpr std::array kErrorNumbers{EBADMSG, ECONNABORTED, ENODEV,    ENOTCONN, ENXIO,
                                     EROFS,   ESTALE,       ETIMEDOUT, EUCLEAN};
  return is_transient_error(error_number) || std::ranges::count(kErrorNumbers, error_number) != 0;
}

std::vector<std::filesystem::path> find_renamed_directories(
    const std::filesystem::path& runtime_directory, const std::filesystem::path& state_directory) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::canonical(runtime_directory, error);
  std::vector<std::filesystem::path> directories;
  for (const std::filesystem::path& directory : list_rename_targets(path, state_directory)) {
    // The source of a bind mount on `path` is the runtime directory itself.
    if (std::filesystem::equivalent(directory, path, error)) {
      continue;
    }
    const std::filesystem::path name = directory / kLockFileName;
    const FileDescriptor file =
        open_file(name, O_RDONLY | O_NONBLOCK | O_NOFOLLOW).value_or(FileDescriptor());
    if (struct stat attributes{}; ::fstat(file.get(), &attributes) == 0 &&
                                  attributes.st_uid == ::geteuid() && S_ISREG(attributes.st_mode) &&
                                  read_prefix(file, PATH_MAX, name) ==
                                      make_lock_record(attributes.st_ino, runtime_directory)) {
      directories.push_back(directory);
    }
  }
  return directories;
}

Result<FileDescriptor> open_owned_file(const std::filesystem::path& path, mode_t mode) {
  CURLEW_ASSIGN_OR_RETURN(FileDescriptor file,
                          open_file(path, O_RDWR | O_CREAT | O_NOFOLLOW, mode));
  struct stat attributes {};
  if (::fstat(file.get(), &attributes) != 0 || !S_ISREG(attributes.st_mode) ||
      attributes.st_uid != ::geteuid()) {
    errno = EACCES;
    return make_input_error("{}: not a regular file of user ID {}", path.string(), ::geteuid());
  }
  if (::fchmod(file.get(), mode) != 0) {
    return make_errno_failure("cannot set the mode of {}", path.string());
  }
  return file;
}

}  // namespace curlew
