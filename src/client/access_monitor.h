#pragma once

#include <memory>

#include "client/owned_descriptor.h"

namespace curlew {

/// Detects whether any process of this host opens or reads a file. The processes of a fork() share
/// their watches. All monitors of a process use one inotify instance, because a user has only 128.
class AccessMonitor {
 public:
  /// Precedes fork(). The calls of all monitors must be serialized.
  void open_instance();

  /// Returns the identifier of a watch on the file of `descriptor`, or -1 on a failure.
  [[nodiscard]] int watch_file(int descriptor) const;

  /// Removes the watch for all processes of a fork(). It may already have ended.
  void remove_watch(int watch_id) const;

  /// Returns whether the file is known not to have been opened or read since `watch_id` was set.
  [[nodiscard]] bool is_unread(int descriptor, int watch_id) const;

 private:
  std::shared_ptr<const OwnedDescriptor> instance_;
};

}  // namespace curlew
