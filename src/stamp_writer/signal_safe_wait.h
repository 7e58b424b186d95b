#pragma once

// Invariant: a thread that ends a writer in a signal handler allocates nothing, because it may have
// interrupted the allocator. The writer's own thread does the work. That thread may need the same
// lock of the allocator, so the wait for it is limited.

namespace curlew {

/// Returns whether the caller's stack has a signal frame. Does not allocate.
[[nodiscard]] bool is_in_signal_handler();

/// Marks a scope that waits for a disk or for the daemon, and does not allocate meanwhile.
class BlockingCallScope {
 public:
  BlockingCallScope();
  BlockingCallScope(const BlockingCallScope&) = delete;
  BlockingCallScope& operator=(const BlockingCallScope&) = delete;
  ~BlockingCallScope();

  /// For a forked child, which has none of its parent's threads.
  static void reset_count();
};

/// Waits for the work of other threads. In a signal handler, all waits of one object together time
/// out after 3 s in which no thread was in a BlockingCallScope.
class SignalSafeWait {
 public:
  /// Returns false after the timeout.
  bool wait_until(const auto& is_satisfied) {
    while (!is_satisfied()) {
      if (!sleep_interval()) {
        return false;
      }
    }
    return true;
  }

  /// Makes a waiting thread check its condition before its next poll.
  static void wake_waiter();

 private:
  [[nodiscard]] bool sleep_interval();

  bool has_timeout_ = is_in_signal_handler();
  int counted_interval_count_ = 0;
};

}  // namespace curlew
