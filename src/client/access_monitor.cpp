#include "client/access_monitor.h"

#include <sys/inotify.h>

#include <cerrno>
#include <fstream>
#include <string>

namespace curlew {

void AccessMonitor::open_instance() {
  // Is never destroyed, because an exit handler may still fork.
  static auto* const process_instance = new std::weak_ptr<const OwnedDescriptor>;
  if (!instance_ || instance_->get_number() < 0) {
    instance_ = process_instance->lock();
  }
  if (!instance_ || instance_->get_number() < 0) {
    *process_instance = instance_ = std::make_shared<OwnedDescriptor>(::inotify_init1(IN_CLOEXEC));
  }
}

int AccessMonitor::watch_file(int descriptor) const {
  if (!instance_) {
    return -1;
  }
  // The first event removes the watch, so no process needs to read the events.
  const std::string path = "/proc/thread-self/fd/" + std::to_string(descriptor);
  return ::inotify_add_watch(instance_->get_number(), path.c_str(),
                             IN_OPEN | IN_ACCESS | IN_ONESHOT | IN_MASK_ADD);
}

void AccessMonitor::remove_watch(int watch_id) const {
  if (instance_ && watch_id >= 0) {
    ::inotify_rm_watch(instance_->get_number(), watch_id);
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
  std::ifstream watches("/proc/thread-self/fdinfo/" + std::to_string(instance_->get_number()));
  for (std::string line; std::getline(watches, line);) {
    if (line.starts_with(kPrefix) &&
        std::stol(line.substr(kPrefix.size()), nullptr, 16) == watch_id) {
      return true;
    }
  }
  return false;
}

}  // namespace curlew
