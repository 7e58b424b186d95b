#include "platform/missing_mount.h"

#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <memory>
#include <string_view>

namespace curlew {
namespace {

/// Any other entry is mounted before services start, or else the table is not in effect, as in a
/// container.
bool may_be_mounted_late(const mntent& entry) {
  return std::string_view(entry.mnt_type).starts_with("nfs") ||
         std::ranges::any_of(std::array{"nofail", "noauto", "_netdev"}, [&](const char* option) {
           return ::hasmntopt(&entry, option) != nullptr;
         });
}

/// Returns false if the kernel cannot tell, as before Linux 5.8.
bool lacks_mount(const std::filesystem::path& mount_point) {
  struct statx status {};
  if (::statx(AT_FDCWD, mount_point.c_str(), 0, 0, &status) != 0) {
    return errno == ENOENT;
  }
  return (status.stx_attributes_mask & ~status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

bool contains_path(const std::filesystem::path& parent, const std::filesystem::path& path) {
  const std::filesystem::path relative_path = path.lexically_relative(parent);
  return !relative_path.empty() && *relative_path.begin() != "..";
}

/// Returns whether a mount below `mount_point` has `path`, or its nearest existing parent.
bool is_on_other_file_system(const std::filesystem::path& mount_point, std::filesystem::path path) {
  struct stat status {};
  while (::stat(path.c_str(), &status) != 0 && path.has_relative_path()) {
    path = path.parent_path();
  }
  struct stat mount_point_status {};
  return ::stat(mount_point.c_str(), &mount_point_status) == 0 &&
         mount_point_status.st_dev != status.st_dev;
}

}  // namespace

Result<> check_mounted(const std::filesystem::path& directory) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent("/etc/fstab", "re"), ::endmntent);
  std::error_code error;
  const auto literal_path = std::filesystem::absolute(directory, error).lexically_normal();
  const std::filesystem::path path = std::filesystem::weakly_canonical(literal_path, error);
  mntent entry{};
  std::array<char, 8192> buffer{};
  while (table && ::getmntent_r(table.get(), &entry, buffer.data(), buffer.size()) != nullptr) {
    // Resolving the links of an unrelated mount point could stall.
    const std::filesystem::path mount_point = entry.mnt_dir;
    if (mount_point.has_relative_path() && may_be_mounted_late(entry) &&
        (contains_path(mount_point, path) || contains_path(mount_point, literal_path)) &&
        lacks_mount(mount_point) && !is_on_other_file_system(mount_point, path)) {
      errno = ENODEV;
      return make_errno_failure("{} is on {}, which /etc/fstab lists and is not mounted",
                                directory.string(), mount_point.string());
    }
  }
  return {};
}

}  // namespace curlew
