#pragma once

#include <sys/types.h>

#include <csignal>
#include <filesystem>

#include "daemon/daemon_status.h"
#include "platform/mapped_file.h"

namespace curlew {

/// The daemon rewrites its status at least this often.
inline constexpr Duration kMaxStatusInterval = std::chrono::seconds{2};
/// The longest that a daemon waits for an event.
inline constexpr Duration kMaxEventInterval = std::chrono::seconds{1};

/// The signal with which an operator consents to a time jump. Unlike SIGUSR1, no tool sends it for
/// another purpose.
[[nodiscard]] inline int get_consent_signal() { return SIGRTMIN; }

enum class Liveness : std::uint8_t {
  kAbsent,        ///< No daemon has used the runtime directory.
  kStopped,       ///< The daemon exited or was killed.
  kUnresponsive,  ///< The process exists, but has not written its status for 5 s.
  kRunning,
};

struct DaemonReport {
  Liveness liveness = Liveness::kAbsent;
  /// The daemon's ID in the caller's PID namespace; 0 if it is not visible there or has exited.
  pid_t local_process_id = 0;
  /// The last status that the daemon wrote; default values if it is absent.
  DaemonStatus status;
};

/// Needs only read access, and never waits for the daemon. The daemon itself must not call it,
/// because closing the file would release its record lock.
[[nodiscard]] Result<DaemonReport> read_daemon_status(
    const std::filesystem::path& runtime_directory);

/// Publishes the status in shared memory, and holds the lock that shows the daemon to be alive.
class StatusWriter {
 public:
  /// Atomically replaces the file of an earlier daemon.
  [[nodiscard]] Result<> create_file(const std::filesystem::path& runtime_directory,
                                     const DaemonStatus& initial_status);

  /// Returns false if the file has been deleted or replaced.
  [[nodiscard]] bool has_file(const std::filesystem::path& runtime_directory) const;

  /// Makes no system call. Until it completes, readers get the previous status.
  void write_status(const DaemonStatus& status);

 private:
  FileDescriptor file_;
  MappedFile mapping_;
  std::uint64_t generation_ = 0;
  Bytes body_;
};

}  // namespace curlew
