#pragma once

#include <pthread.h>
#include <semaphore.h>

#include <functional>
#include <optional>

namespace curlew {

/// A thread that receives none of the application's signals, and does not compete with a creator
/// that is real-time or pinned to one processor. Unlike std::thread, a forked child can discard it.
class BackgroundThread {
 public:
  BackgroundThread() = default;
  BackgroundThread(const BackgroundThread&) = delete;
  BackgroundThread& operator=(const BackgroundThread&) = delete;
  ~BackgroundThread() { join_thread(); }

  /// Returns 0, or the error number of pthread_create(). `is_joinable()` must be false.
  int start_thread(std::function<void()> function);

  /// Does nothing unless `is_joinable()`.
  void join_thread();

  /// Follows fork() in the child, where the thread does not exist.
  void discard_thread() { thread_.reset(); }

  [[nodiscard]] bool is_joinable() const { return thread_.has_value(); }

 private:
  std::function<void()> function_;
  std::optional<pthread_t> thread_;
  sem_t start_signal_{};
};

/// Starts exit(0) in another thread if only instances of BackgroundThread keep the process alive,
/// as after pthread_exit() in the main thread. Does nothing if /proc cannot be read.
void exit_after_application_threads() noexcept;

}  // namespace curlew
