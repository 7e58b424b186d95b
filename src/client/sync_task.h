#pragma once

#include <atomic>
#include <cstdint>

#include "client/background_thread.h"
#include "client/descriptor_id.h"
#include "client/fork_arbiter.h"

namespace curlew {

/// Returns 0, or the first error number. `descriptor` may be -1. If it becomes stale, as it can
/// during a slow fsync(2), it stays open and the result is EBADF.
[[nodiscard]] int sync_and_close(int descriptor, const DescriptorId& expected_id);

/// Syncs and closes descriptors in another thread, or in the caller's if none can be created.
class SyncTask {
 public:
  /// `arbiter` is required for descriptors that other processes may have inherited.
  explicit SyncTask(ForkArbiter* arbiter = nullptr) : arbiter_(arbiter) {}

  /// Takes the descriptors, which may be -1. The previous task must have been waited for.
  void start_sync(int file_descriptor, int directory_descriptor);

  /// Returns 0, or the first error number since the previous call.
  [[nodiscard]] int wait_for_result();

  [[nodiscard]] bool is_running() const { return transition_count_ % 2 != 0; }

  /// Waits for the task that is running now, if any. Thread-safe.
  void await_running_task() const;

 private:
  ForkArbiter* arbiter_;
  int error_number_ = 0;
  std::atomic<std::uint32_t> transition_count_ = 0;  ///< Odd while a task runs.
  BackgroundThread thread_;
};

}  // namespace curlew
