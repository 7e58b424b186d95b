#include "stamp_source/directory_watcher.h"

#include <linux/magic.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

namespace curlew {
namespace {

constexpr std::uint32_t kAdditionEvents = IN_CREATE | IN_MOVED_TO;
constexpr std::uint32_t kRemovalEvents = IN_DELETE | IN_MOVED_FROM;
constexpr std::uint32_t kModificationEvents = IN_MODIFY | IN_ATTRIB;

/// inotify misses what another host, or another mount, changes in a network, FUSE or overlay file
/// system.
bool is_local_file_system(const std::filesystem::path& path) {
  constexpr std::uint32_t kZfsMagic = 0x2fc12fc1;
  constexpr std::array<std::uint32_t, 6> kLocalTypes{EXT4_SUPER_MAGIC,  XFS_SUPER_MAGIC,
                                                     BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC,
                                                     TMPFS_MAGIC,       kZfsMagic};
  struct statfs status {};
  return ::statfs(path.c_str(), &status) == 0 &&
         std::ranges::count(kLocalTypes, static_cast<std::uint32_t>(status.f_type)) != 0;
}

}  // namespace

void DirectoryWatcher::collect_changes(DirectoryChanges& changes) {
  using namespace std::chrono_literals;
  struct stat status {};
  const bool exists = ::stat(path_.c_str(), &status) == 0;
  const std::pair directory_id{status.st_dev, status.st_ino};
  const bool is_replaced = exists && std::exchange(directory_id_, directory_id) != directory_id;
  is_replaced_ |= is_replaced;
  if (is_replaced || !exists || (has_notifications() && !read_notifications(changes))) {
    notifications_ = {};
    is_listing_final_ = false;
  }
  if (has_notifications()) {
    return;
  }
  const auto change_time = status.st_mtim.tv_sec * 1s + status.st_mtim.tv_nsec * 1ns;
  const auto now = std::chrono::steady_clock::now();
  if (std::exchange(change_time_, change_time) != change_time) {
    change_seen_time_ = now;
  } else if (is_listing_final_) {
    return;
  }
  // A second change within the resolution of the file system's times leaves the time the same. The
  // finer one is the kernel's tick.
  const bool has_fine_times = change_time % 10ms != 0ms;
  is_listing_final_ = now - change_seen_time_ > (has_fine_times ? 40ms : 2000ms);
  start_notifications();
  changes.needs_listing = true;
}

void DirectoryWatcher::start_notifications() {
  if (detection_ != ChangeDetection::kNotifications || !is_local_file_system(path_)) {
    return;
  }
  FileDescriptor descriptor(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  if (descriptor.is_open() && ::inotify_add_watch(descriptor.get(), path_.c_str(),
                                                  kAdditionEvents | kRemovalEvents |
                                                      kModificationEvents | IN_ONLYDIR) >= 0) {
    notifications_ = std::move(descriptor);
  }
}

bool DirectoryWatcher::read_notifications(DirectoryChanges& changes) {
  // One read of the queued size ends even if further events keep arriving.
  int queued_size = 0;
  if (::ioctl(notifications_.get(), FIONREAD, &queued_size) != 0) {
    return false;
  }
  std::vector<char> buffer(queued_size);
  if (queued_size > 0 &&
      ::read(notifications_.get(), buffer.data(), buffer.size()) != queued_size) {
    return false;
  }
  inotify_event event{};
  for (std::size_t offset = 0; offset < buffer.size(); offset += sizeof event + event.len) {
    std::memcpy(&event, &buffer[offset], sizeof event);
    if ((event.mask & (IN_IGNORED | IN_UNMOUNT)) != 0) {
      return false;
    }
    changes.needs_listing |= (event.mask & IN_Q_OVERFLOW) != 0;
    if (event.len != 0) {
      ((event.mask & kAdditionEvents) != 0  ? changes.added_names
       : (event.mask & kRemovalEvents) != 0 ? changes.removed_names
                                            : changes.modified_names)
          .emplace(&buffer[offset + sizeof event]);
    }
  }
  return true;
}

}  // namespace curlew
