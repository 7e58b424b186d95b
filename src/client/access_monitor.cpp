#include "client/access_monitor.h"

#include <sys/inotify.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <fstream>
#include <string>

#include "client/descriptor_id.h"

namespace curlew {

struct AccessMonitor::Instance {
  Instance() = default;
  Instance(const Instance&) = delete;
  Instance& operator=(const Instance&) = delete;
  ~Instance() {
    if (get_descriptor() >= 0) {
      ::close(descriptor);
    }
  }

  /// Returns -1 permanently once `descriptor` is stale: the next instance has an equal `id`.
  [[nodiscard]] int get_descriptor() const {
    if (is_descriptor_stale(descriptor, id)) {
      descriptor = -1;
    }
    return descriptor;
  }

  mutable std::atomic<int> descriptor = ::inotify_init1(IN_CLOEXEC);
  DescriptorId id = tag_descriptor(descriptor);
};

void AccessMonitor::open_instance() {
  // Is never destroyed, because an exit handler may still fork.
  static auto* const process_instance = new std::weak_ptr<const Instance>;
  if (!instance_ || instance_->get_descriptor() < 0) {
    instance_ = process_instance->lock();
  }
  if (!instance_ || instance_->get_descriptor() < 0) {
    *process_instance = instance_ = std::make_shared<Instance>();
  }
}

int AccessMonitor::watch_file(int descriptor) const {
  if (!instance_) {
    return -1;
  }
  // The first event removes the watch, so no process needs to read the events.
  const std::string path = "/proc/thread-self/fd/" + std::to_string(descriptor);
  return ::inotify_add_watch(instance_->get_descriptor(), path.c_str(),
                             IN_OPEN | IN_ACCESS | IN_ONESHOT | IN_MASK_ADD);
}

void AccessMonitor::remove_watch(int watch_id) const {
  if (instance_ && watch_id >= 0) {
    ::inotify_rm_watch(instance_->get_descriptor(), watch_id);
  }
}

bool AccessMonitor::is_unread(int descriptor, int watch_id) const {
  if (!instance_ || watch_id < 0) {
    return false;
  }
  if (const int current_id = watch_file(descriptor); current_id >= 0 || errno != EACCES) {
    return current_id == watch_id;
  }
  // Adding a watch needs read permission, which the process may have dropped.
  constexpr std::string_view kPrefix = "inotify wd:";
  std::ifstream watches("/proc/thread-self/fdinfo/" + std::to_string(instance_->get_descriptor()));
  for (std::string line; std::getline(watches, line);) {
    if (line.starts_with(kPrefix) &&
        std::stol(line.substr(kPrefix.size()), nullptr, 16) == watch_id) {
      return true;
    }
  }
  return false;
}

}  // namespace curlew
