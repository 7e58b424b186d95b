#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "client/read_only_mapping.h"
#include "curlew/clock_page.h"

namespace curlew {

/// Finds a file's path from the root of its file system. That is the same in every mount namespace,
/// so it shows a process whose mount hides a rename that the file has moved.
class PageLocation {
 public:
  PageLocation() = default;
  /// `path` names `file`. The location stays unknown without /proc, or before Linux 5.8.
  PageLocation(const std::filesystem::path& path, FileIdentity file);

  /// Returns the record that a daemon stores with its page; zero if the location is unknown.
  [[nodiscard]] LocationRecord make_record() const;

  /// Returns whether `record` is that of the same file at another location. Does not allocate.
  [[nodiscard]] bool has_moved_from(const LocationRecord& record) const noexcept;

 private:
  [[nodiscard]] std::uint64_t get_file_hash() const noexcept;
  [[nodiscard]] std::optional<std::uint64_t> read_path_hash() const noexcept;

  std::filesystem::path path_;
  FileIdentity file_;
  std::optional<std::uint64_t> mount_id_;
  /// Below the mount point. It is empty if the file itself is mounted, and else starts with '/'.
  std::string relative_path_;
};

}  // namespace curlew
