#pragma once

#include <atomic>
#include <functional>

#include "client/background_thread.h"
#include "client/owned_descriptor.h"

namespace curlew {

/// Holds a descriptor in a thread with its own descriptor table, where the application can neither
/// close it nor reuse its number. Not thread-safe.
class PrivateDescriptor {
 public:
  /// Returns false and sets errno on a failure.
  using Operation = std::function<bool()>;

  PrivateDescriptor() = default;
  PrivateDescriptor(const PrivateDescriptor&) = delete;
  PrivateDescriptor& operator=(const PrivateDescriptor&) = delete;
  ~PrivateDescriptor() { close_copy(); }

  /// Copies `descriptor` to the thread, under the same number. Holds nothing if it is stale, if no
  /// thread can be created, or without close_range(2). Like fork(), the call briefly holds the
  /// application's descriptors open, so a background thread must not make it.
  void open_copy(const OwnedDescriptor& descriptor);

  /// Runs `operation` in the thread, or without a copy in the caller. Returns its result and errno.
  [[nodiscard]] bool run_operation(const Operation& operation);

  /// Returns 0, or the error number of close(2).
  int close_copy();

  /// Follows fork() in the child, where the thread does not exist.
  void discard_copy() { thread_.discard_thread(); }

 private:
  void run_thread();

  int descriptor_ = -1;  ///< An operation that sets it to -1 ends the thread.
  std::atomic<bool> has_request_ = false;
  const Operation* operation_ = nullptr;
  bool has_succeeded_ = false;
  int error_number_ = 0;
  BackgroundThread thread_;
};

}  // namespace curlew
