#include "bench/snapshot/snapshot_cache.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <string>
#include <string_view>
#include <vector>

namespace curlew {
namespace {

constexpr std::string_view kSnapshotSuffix = ".snapshot";

struct CachedFile {
  std::pair<std::int64_t, std::int64_t> use_time;
  std::uint64_t size;
  std::string name;
};

std::string make_file_name(const SnapshotKey& key) {
  return fmt::format("{:02x}{}", fmt::join(key, ""), kSnapshotSuffix);
}

bool is_snapshot_name(std::string_view name) {
  constexpr std::size_t kDigitCount = 2 * SnapshotKey{}.size();
  return name.find_first_not_of("0123456789abcdef") == kDigitCount &&
         name.substr(kDigitCount) == kSnapshotSuffix;
}

/// Returns a path that names the open `file`, even if it has no name or has been renamed.
std::string make_descriptor_path(const FileDescriptor& file) {
  return fmt::format("/proc/self/fd/{}", file.get());
}

Result<std::filesystem::path> find_default_directory() {
  for (const auto& [variable, suffix] : {std::pair{"XDG_CACHE_HOME", "curlew/snapshots"},
                                         std::pair{"HOME", ".cache/curlew/snapshots"}}) {
    if (const char* const value = std::getenv(variable); value != nullptr && *value == '/') {
      return std::filesystem::path(value) / suffix;
    }
  }
  return make_failure("neither XDG_CACHE_HOME nor HOME is an absolute path");
}

Result<> check_private(const FileDescriptor& file, const std::filesystem::path& path) {
  struct stat status {};
  if (::fstat(file.get(), &status) != 0 || status.st_uid != ::geteuid() ||
      (status.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    return make_failure("{} is writable by another user", path.string());
  }
  return {};
}

/// Returns the snapshots in `directory`, the most recently used first.
std::vector<CachedFile> list_snapshots(const FileDescriptor& directory) {
  std::vector<CachedFile> files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(make_descriptor_path(directory), error), end;
       !error && entry != end; entry.increment(error)) {
    std::string name = entry->path().filename();
    if (struct stat status{};
        is_snapshot_name(name) && ::lstat(entry->path().c_str(), &status) == 0) {
      files.push_back({{status.st_mtim.tv_sec, status.st_mtim.tv_nsec},
                       static_cast<std::uint64_t>(status.st_size),
                       std::move(name)});
    }
  }
  std::ranges::sort(files, std::greater{}, &CachedFile::use_time);
  return files;
}

/// Keeps the most recently used snapshots that fit in `max_size`.
void evict_snapshots(const FileDescriptor& directory, std::uint64_t max_size) {
  std::uint64_t total_size = 0;
  for (const CachedFile& file : list_snapshots(directory)) {
    total_size += file.size;
    if (total_size > max_size) {
      ::unlinkat(directory.get(), file.name.c_str(), 0);
    }
  }
}

/// Returns half of the space that the snapshots take or could take. So a new one always fits beside
/// them, and a disk that something else fills empties the cache.
std::uint64_t compute_space_limit(const FileDescriptor& directory) {
  struct statvfs status {};
  std::uint64_t size =
      ::fstatvfs(directory.get(), &status) == 0 ? status.f_bavail * status.f_frsize : 0;
  for (const CachedFile& file : list_snapshots(directory)) {
    size += file.size;
  }
  return size / 2;
}

/// Repeats `transfer`, which is pread or pwrite, until it has transferred all of `bytes`.
Result<> transfer_range(auto transfer, const FileDescriptor& file, std::uint64_t offset, auto bytes,
                        std::string_view verb) {
  while (!bytes.empty()) {
    const ssize_t size = transfer(file.get(), bytes.data(), bytes.size(), offset);
    if (size == 0) {
      return make_failure("the file is truncated");
    }
    if (size < 0 && errno != EINTR) {
      return make_errno_failure("cannot {} the file", verb);
    }
    offset += std::max<ssize_t>(size, 0);
    bytes = bytes.subspan(std::max<ssize_t>(size, 0));
  }
  return {};
}

}  // namespace

Result<SnapshotCache> SnapshotCache::open_cache(const SnapshotCacheOptions& options) {
  SnapshotCacheOptions resolved = options;
  if (resolved.directory.empty()) {
    CURLEW_ASSIGN_OR_RETURN(resolved.directory, find_default_directory());
  }
  std::filesystem::path prefix;
  for (const std::filesystem::path& component : resolved.directory) {
    prefix /= component;
    if (::mkdir(prefix.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
      return make_errno_failure("cannot create {}", prefix.string());
    }
  }
  CURLEW_ASSIGN_OR_RETURN(FileDescriptor directory,
                          open_file(resolved.directory, O_RDONLY | O_DIRECTORY));
  CURLEW_RETURN_IF_ERROR(check_private(directory, resolved.directory));
  return SnapshotCache(std::move(resolved), std::move(directory));
}

std::filesystem::path SnapshotCache::get_path(const SnapshotKey& key) const {
  return options_.directory / make_file_name(key);
}

Result<bool> SnapshotCache::load_image(const SnapshotKey& key, std::span<std::uint8_t> buffer,
                                       const TaskRunner& run_tasks) const {
  const std::string name = make_file_name(key);
  const FileDescriptor file(
      ::openat(directory_.get(), name.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  if (!file.is_open()) {
    return errno == ENOENT ? Result<bool>(false) : make_errno_failure("cannot open the file");
  }
  CURLEW_RETURN_IF_ERROR(check_private(file, "the file"));
  const auto read_range = [&](std::uint64_t offset, std::span<std::uint8_t> bytes) {
    return transfer_range(::pread, file, offset, bytes, "read");
  };
  CURLEW_RETURN_IF_ERROR(decode_snapshot(key, read_range, buffer, run_tasks));
  ::futimens(file.get(), nullptr);
  return true;
}

Result<> SnapshotCache::save_image(const SnapshotKey& key, ByteView image,
                                   const TaskRunner& run_tasks) const {
  const std::uint64_t size_limit = std::uint64_t{options_.max_size_mib} << 20;
  const std::uint64_t max_size = std::min(size_limit, compute_space_limit(directory_));
  evict_snapshots(directory_, max_size);
  const FileDescriptor file(
      ::openat(directory_.get(), ".", O_TMPFILE | O_WRONLY | O_CLOEXEC, kPrivateFileMode));
  if (!file.is_open()) {
    return make_errno_failure("cannot create a file in {}", options_.directory.string());
  }
  rlimit file_size_limit{RLIM_INFINITY, RLIM_INFINITY};
  ::getrlimit(RLIMIT_FSIZE, &file_size_limit);
  const auto write_range = [&](std::uint64_t offset, ByteView bytes) -> Result<> {
    // SIGXFSZ would end the process.
    if (offset + bytes.size() > file_size_limit.rlim_cur) {
      return make_failure("it exceeds the file size limit (ulimit -f) of {} bytes",
                          file_size_limit.rlim_cur);
    }
    if (offset + bytes.size() > max_size) {
      return make_failure("it exceeds the {} of {} MiB",
                          max_size < size_limit ? "usable disk space" : "size limit",
                          max_size >> 20);
    }
    return transfer_range(::pwrite, file, offset, bytes, "write");
  };
  // The checksums detect what a power loss drops, so the file needs no fsync.
  CURLEW_RETURN_IF_ERROR(encode_snapshot(key, image, write_range, run_tasks));
  const std::string name = make_file_name(key);
  ::unlinkat(directory_.get(), name.c_str(), 0);
  // With EEXIST, a concurrent run has just saved an equivalent snapshot.
  if (::linkat(AT_FDCWD, make_descriptor_path(file).c_str(), directory_.get(), name.c_str(),
               AT_SYMLINK_FOLLOW) != 0 &&
      errno != EEXIST) {
    return make_errno_failure("cannot create {}", get_path(key).string());
  }
  evict_snapshots(directory_, max_size);
  return {};
}

}  // namespace curlew
