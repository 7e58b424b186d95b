#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <set>
#include <string>
#include <utility>

#include "platform/file_descriptor.h"

namespace curlew {

enum class ChangeDetection : std::uint8_t {
  /// By the directory's modification time, which does not name the files.
  kPolling,
  /// By inotify where it reports every change, and otherwise as kPolling.
  kNotifications,
};

struct DirectoryChanges {
  /// Any name may have been added or removed.
  bool needs_listing = false;
  std::set<std::string> added_names;
  std::set<std::string> removed_names;
  /// Their contents or attributes have changed. Only notifications report these.
  std::set<std::string> modified_names;
};

/// Reports the changes of a directory's entries.
///
/// Invariant: if a name was added or removed before a call of collect_changes(), then that call or
/// an earlier one reports the name, or sets `needs_listing`, after the change.
class DirectoryWatcher {
 public:
  DirectoryWatcher(std::filesystem::path path, ChangeDetection detection)
      : path_(std::move(path)), detection_(detection) {}

  /// Adds to `changes`.
  void collect_changes(DirectoryChanges& changes);

  [[nodiscard]] bool has_notifications() const { return notifications_.is_open(); }
  /// Returns whether `path` has named another directory since the last call, or first named one.
  [[nodiscard]] bool take_replacement_flag() { return std::exchange(is_replaced_, false); }

 private:
  void start_notifications();
  /// Returns false if the watch has ended.
  bool read_notifications(DirectoryChanges& changes);

  std::filesystem::path path_;
  ChangeDetection detection_;
  FileDescriptor notifications_;
  /// Of the last directory that `path_` has named.
  std::pair<dev_t, ino_t> directory_id_{};
  bool is_replaced_ = false;
  std::chrono::nanoseconds change_time_{};
  std::chrono::steady_clock::time_point change_seen_time_;
  /// The last listing holds for as long as the directory has `change_time_`.
  bool is_listing_final_ = false;
};

}  // namespace curlew
