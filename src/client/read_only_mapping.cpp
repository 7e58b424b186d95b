#include "client/read_only_mapping.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdint>

#include "client/owned_descriptor.h"

namespace curlew {
namespace {

WriterLock find_writer_lock(int descriptor) {
  // These file systems also report the locks of other machines.
  constexpr auto kSharedTypes = std::to_array<std::uint32_t>(
      {AFS_FS_MAGIC, CEPH_SUPER_MAGIC, CIFS_SUPER_MAGIC, FUSE_SUPER_MAGIC, NFS_SUPER_MAGIC,
       OCFS2_SUPER_MAGIC, SMB2_SUPER_MAGIC, V9FS_MAGIC});
  struct statfs file_system {};
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (::fstatfs(descriptor, &file_system) != 0 ||
      std::ranges::count(kSharedTypes, static_cast<std::uint32_t>(file_system.f_type)) != 0 ||
      ::fcntl(descriptor, F_OFD_GETLK, &lock) != 0 || lock.l_type == F_RDLCK) {
    return WriterLock::kUnknown;
  }
  if (lock.l_type == F_WRLCK) {
    return WriterLock::kHeld;
  }
  // A stacked file system, such as overlayfs, shares a file's pages but not its locks.
  constexpr auto kPlainTypes = std::to_array<std::uint32_t>(
      {BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, RAMFS_MAGIC, TMPFS_MAGIC, XFS_SUPER_MAGIC});
  return std::ranges::count(kPlainTypes, static_cast<std::uint32_t>(file_system.f_type)) != 0
             ? WriterLock::kAbsent
             : WriterLock::kUnknown;
}

/// tmpfs and overlayfs report no inode generation, and some file systems no birth time.
std::uint64_t read_generation(int descriptor) {
  std::uint64_t generation = 0;
  ::ioctl(descriptor, FS_IOC_GETVERSION, &generation);
  struct statx status {};
  if (::statx(descriptor, "", AT_EMPTY_PATH, STATX_BTIME, &status) == 0 &&
      (status.stx_mask & STATX_BTIME) != 0) {
    generation +=
        (static_cast<std::uint64_t>(status.stx_btime.tv_sec) << 32) + status.stx_btime.tv_nsec;
  }
  return generation;
}

}  // namespace

bool is_file_at_path(FileIdentity file, const std::filesystem::path& path) noexcept {
  struct stat status {};
  // A bind mount of the file outlasts its deletion.
  return ::stat(path.c_str(), &status) == 0 && status.st_nlink != 0 &&
         file == FileIdentity{status.st_dev, status.st_ino};
}

ReadOnlyMapping map_read_only(const std::filesystem::path& path) {
  // O_NONBLOCK keeps a FIFO at `path` from blocking the reader.
  const int descriptor = open_temporary_descriptor(path.c_str(), O_RDONLY | O_NONBLOCK);
  if (descriptor < 0) {
    return {.error_number = errno};
  }
  struct stat status {};
  const bool has_bytes =
      ::fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode) && status.st_size > 0;
  const auto byte_count = static_cast<std::size_t>(status.st_size);
  void* const address =
      has_bytes ? ::mmap(nullptr, byte_count, PROT_READ, MAP_SHARED, descriptor, 0) : MAP_FAILED;
  const int error_number = has_bytes ? errno : 0;
  const WriterLock writer_lock = find_writer_lock(descriptor);
  const std::uint64_t generation = has_bytes ? read_generation(descriptor) : 0;
  ::close(descriptor);
  if (address == MAP_FAILED) {
    return {.error_number = error_number};
  }
  return {.address = {address, [byte_count](void* start) { ::munmap(start, byte_count); }},
          .byte_count = byte_count,
          .file = {status.st_dev, status.st_ino},
          .generation = generation,
          .writer_lock = writer_lock};
}

}  // namespace curlew
