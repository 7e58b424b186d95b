#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "client/read_only_mapping.h"
#include "common/result.h"
#include "platform/file_descriptor.h"
#include "platform/worker.h"

namespace curlew {

/// Keeps other daemons out of a directory, and away from its path while the directory is deleted or
/// replaced. One thread at a time may use it.
///
/// The locks belong to a thread with its own descriptor table. A killed process therefore releases
/// them even if another of its threads stays blocked on a disk.
class DirectoryLock {
 public:
  enum class Kind : std::uint8_t { kRuntime, kState };

  DirectoryLock(std::filesystem::path directory, Kind kind);
  DirectoryLock(const DirectoryLock&) = delete;
  DirectoryLock& operator=(const DirectoryLock&) = delete;
  ~DirectoryLock();

  /// Creates the directory if it is missing and locks it, unless it is locked already. Fails if
  /// another process holds the lock, or if any user other than the caller and root could replace
  /// the directory's files. `errno` holds the cause of a failure. After `deadline`, the attempt
  /// continues in the background.
  [[nodiscard]] Result<> acquire_lock(SteadyTime deadline = SteadyTime::max());

  /// Increases when acquire_lock() locks a replacement. Call it only after that has succeeded.
  [[nodiscard]] std::uint64_t get_lock_count() const { return lock_count_; }

 private:
  [[nodiscard]] Result<> wait_for_worker(SteadyTime deadline);
  /// Runs on `worker_`.
  [[nodiscard]] Result<> take_locks();

  std::filesystem::path directory_;
  Kind kind_;
  /// The state directory itself, whose lock needs no write to a full or read-only disk. Every user
  /// can open the runtime directory and could lock it, so that has a private file.
  std::filesystem::path lock_path_;
  // The members below belong to `worker_` while it is busy, and the descriptors always do.
  std::optional<FileIdentity> locked_file_;
  std::uint64_t lock_count_ = 0;
  FileDescriptor file_;
  FileDescriptor mount_root_;
  Result<> result_;
  int error_number_ = 0;
  Worker worker_{Worker::ThreadLifetime::kUntilDestruction};
};

/// Fails if the attributes of `path` would make DirectoryLock::acquire_lock() refuse it, or if it
/// is not writable and `needs_write_access`. Changes nothing and takes no lock.
[[nodiscard]] Result<> check_lockable_directory(const std::filesystem::path& path,
                                                DirectoryLock::Kind kind, bool needs_write_access);

/// Returns whether `error_number`, from DirectoryLock::acquire_lock(), shows a full, read-only,
/// failing or stalled disk rather than a wrong path, wrong permissions or another daemon.
[[nodiscard]] bool is_disk_fault(int error_number);

/// Returns the directories near `runtime_directory` that had its path when a daemon last locked
/// them. Does not touch `state_directory`, which may be stalled.
[[nodiscard]] std::vector<std::filesystem::path> find_renamed_directories(
    const std::filesystem::path& runtime_directory, const std::filesystem::path& state_directory);

/// Opens `path` for reading and writing, keeps its inode or creates it, and sets its mode. Fails
/// unless it is a regular file of the calling user.
[[nodiscard]] Result<FileDescriptor> open_owned_file(const std::filesystem::path& path,
                                                     mode_t mode);

}  // namespace curlew
