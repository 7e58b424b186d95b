#pragma once

#include <semaphore.h>

#include <atomic>
#include <chrono>
#include <functional>
#include <optional>
#include <thread>

namespace curlew {

/// Calls a function periodically, and when woken. The thread receives none of the application's
/// signals, and does not compete with a creator that is real-time or pinned to one processor.
class BackgroundThread {
 public:
  BackgroundThread() { ::sem_init(&wake_signal_, 0, 0); }
  BackgroundThread(const BackgroundThread&) = delete;
  BackgroundThread& operator=(const BackgroundThread&) = delete;
  /// If the function destroys the object, it must not return.
  ~BackgroundThread();

  /// Throws std::system_error if no thread can be created.
  void start_thread(const char* name, std::chrono::nanoseconds interval,
                    std::function<void()> function);

  /// Thread-safe, and does not block.
  void wake_thread() { ::sem_post(&wake_signal_); }

  /// For the function to call: replaces the interval from its current call to its next one.
  void set_next_interval(std::chrono::nanoseconds interval) { next_interval_ = interval; }

  /// Waits for a running call of the function, unless that is the caller. It does not wait for the
  /// thread's end, which can need a lock of the allocator.
  void stop_thread();

  /// Returns whether the main thread has ended, and only threads of this class remain. Needs /proc.
  [[nodiscard]] static bool has_application_ended();

  /// For a forked child, which has none of its parent's threads.
  static void reset_count();

 private:
  void repeat_function(std::chrono::nanoseconds interval, const std::function<void()>& function);

  sem_t wake_signal_{};
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> has_stopped_ = false;
  std::optional<std::chrono::nanoseconds> next_interval_;
  std::thread thread_;
};

}  // namespace curlew
