#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>
#include <csignal>

namespace curlew {

/// Detects that a forked child has closed a stamp writer's descriptor, and reused its number.
struct DescriptorId {
  dev_t device = 0;
  ino_t inode = 0;
  int signal_number = 0;  ///< Of F_GETSIG.

  bool operator==(const DescriptorId&) const = default;
};

/// Returns zeros if `descriptor` is not open.
[[nodiscard]] inline DescriptorId read_descriptor_id(int descriptor) {
  struct stat status {};
  if (descriptor < 0 || ::fstat(descriptor, &status) != 0) {
    return {};
  }
  return {status.st_dev, status.st_ino, ::fcntl(descriptor, F_GETSIG)};
}

/// Distinguishes `descriptor` from the application's descriptors with the same inode, such as all
/// of inotify, epoll and eventfd. Successive tags differ, because a later writer's file may reuse
/// the inode. Without O_ASYNC, the signal is never sent.
[[nodiscard]] inline DescriptorId tag_descriptor(int descriptor) {
  static std::atomic<unsigned> tag_count = 0;
  if (descriptor >= 0) {
    ::fcntl(descriptor, F_SETSIG, static_cast<int>(tag_count++ % (NSIG - 1)) + 1);
  }
  return read_descriptor_id(descriptor);
}

/// Returns false for a negative `descriptor`.
[[nodiscard]] inline bool is_descriptor_stale(int descriptor, const DescriptorId& expected_id) {
  return descriptor >= 0 && read_descriptor_id(descriptor) != expected_id;
}

}  // namespace curlew
