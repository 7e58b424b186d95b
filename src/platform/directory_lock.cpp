#include "platform/directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <chrono>
#include <thread>

namespace curlew {
namespace {

constexpr const char* kLockFileName = "lock";
constexpr mode_t kRuntimeDirectoryMode = 0755;
constexpr mode_t kStateDirectoryMode = 0750;

// kill(2) returns before the killed process releases its locks, so a restart retries for 0.5 s.
constexpr int kLockAttemptCount = 100;
constexpr auto kLockRetryInterval = std::chrono::milliseconds{5};

Result<FileDescriptor> open_protected_directory(const std::filesystem::path& path, mode_t mode) {
  std::error_code error;
  if (std::filesystem::create_directories(path, error)) {
    std::filesystem::permissions(path, static_cast<std::filesystem::perms>(mode), error);
  }
  if (error) {
    return make_input_error("cannot create directory {}: {}", path.string(), error.message());
  }
  CURLEW_ASSIGN_OR_RETURN(FileDescriptor directory, open_file(path, O_RDONLY | O_DIRECTORY));
  struct stat attributes {};
  if (::fstat(directory.get(), &attributes) != 0) {
    return make_errno_failure("cannot stat {}", path.string());
  }
  if (attributes.st_uid != ::geteuid() && attributes.st_uid != 0) {
    return make_input_error("{}: owned by user ID {}, but this process has user ID {}",
                            path.string(), attributes.st_uid, ::geteuid());
  }
  if ((attributes.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    return make_input_error(
        "{}: writable by other users (mode {:04o}); use a dedicated directory with mode {:04o}",
        path.string(), attributes.st_mode & ALLPERMS, mode);
  }
  return directory;
}

Result<FileDescriptor> acquire_lock(FileDescriptor file, const std::filesystem::path& directory) {
  for (int attempt = 0; attempt < kLockAttemptCount; ++attempt) {
    if (::flock(file.get(), LOCK_EX | LOCK_NB) == 0) {
      return file;
    }
    if (errno != EWOULDBLOCK) {
      return make_errno_failure("cannot lock {}", directory.string());
    }
    std::this_thread::sleep_for(kLockRetryInterval);
  }
  return make_failure("{} is in use by another curlewd", directory.string());
}

}  // namespace

Result<FileDescriptor> lock_runtime_directory(const std::filesystem::path& directory) {
  CURLEW_RETURN_IF_ERROR(open_protected_directory(directory, kRuntimeDirectoryMode));
  // Every user can open the directory itself, and could therefore hold a lock on it.
  CURLEW_ASSIGN_OR_RETURN(FileDescriptor file,
                          open_owned_file(directory / kLockFileName, kPrivateFileMode));
  return acquire_lock(std::move(file), directory);
}

Result<> renew_runtime_lock(const std::filesystem::path& directory, FileDescriptor& lock) {
  errno = 0;
  if (!is_descriptor_at_path(lock, directory / kLockFileName)) {
    // If the file is still there, a second lock would conflict with the first.
    if (is_transient_error(errno)) {
      return make_errno_failure("cannot stat the lock file in {}", directory.string());
    }
    CURLEW_ASSIGN_OR_RETURN(lock, lock_runtime_directory(directory));
  }
  return {};
}

Result<FileDescriptor> lock_state_directory(const std::filesystem::path& directory) {
  // Locking the directory itself needs no write, so the daemon starts on a full or read-only disk.
  CURLEW_ASSIGN_OR_RETURN(FileDescriptor file,
                          open_protected_directory(directory, kStateDirectoryMode));
  return acquire_lock(std::move(file), directory);
}

Result<FileDescriptor> open_owned_file(const std::filesystem::path& path, mode_t mode) {
  CURLEW_ASSIGN_OR_RETURN(FileDescriptor file,
                          open_file(path, O_RDWR | O_CREAT | O_NOFOLLOW, mode));
  struct stat attributes {};
  if (::fstat(file.get(), &attributes) != 0 || !S_ISREG(attributes.st_mode) ||
      attributes.st_uid != ::geteuid()) {
    return make_input_error("{}: not a regular file of user ID {}", path.string(), ::geteuid());
  }
  if (::fchmod(file.get(), mode) != 0) {
    return make_errno_failure("cannot set the mode of {}", path.string());
  }
  return file;
}

}  // namespace curlew
