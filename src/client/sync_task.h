#pragma once

#include <atomic>
#include <cstdint>

#include "client/background_thread.h"
#include "client/fork_arbiter.h"
#include "client/owned_descriptor.h"

namespace curlew {

/// Returns 0, or the first error number. `descriptor` may be empty. If it becomes stale, as it can
/// during a slow fsync(2), it stays open and the result is EBADF.
[[nodiscard]] int sync_and_close(OwnedDescriptor descriptor);

/// Syncs and closes descriptors in another thread, or in the caller's if none can be created.
class SyncTask {
 public:
  /// `arbiter` is required for descriptors that other processes may have inherited.
  explicit SyncTask(ForkArbiter* arbiter = nullptr) : arbiter_(arbiter) {}

  /// Takes the descriptors, which may be empty. The previous task must have been waited for.
  void start_sync(OwnedDescriptor file, OwnedDescriptor directory = {});

  /// Returns 0, or the first error number since the previous call.
  [[nodiscard]] int wait_for_result();

  [[nodiscard]] bool is_running() const { return transition_count_ % 2 != 0; }

  /// Waits for the task that is running now, if any. Thread-safe.
  void await_running_task() const;

 private:
  ForkArbiter* arbiter_;
  OwnedDescriptor file_;
  OwnedDescriptor directory_;
  int error_number_ = 0;
  std::atomic<std::uint32_t> transition_count_ = 0;  ///< Odd while a task runs.
  BackgroundThread thread_;
};

}  // namespace curlew
