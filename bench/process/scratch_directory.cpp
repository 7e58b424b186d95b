#include "bench/process/scratch_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <string>

namespace curlew {
namespace {

constexpr std::string_view kNamePrefix = "curlew-bench-";

/// Created after the directory is locked, so an unlocked directory that has it is abandoned.
constexpr const char* kMarkerName = ".remove-when-unlocked";

/// Returns an invalid descriptor unless `path` is an unlocked directory of this user.
FileDescriptor lock_own_directory(const std::filesystem::path& path) {
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat status {};
  if (fstat(directory.get(), &status) != 0 || status.st_uid != geteuid() ||
      flock(directory.get(), LOCK_EX | LOCK_NB) != 0) {
    return {};
  }
  return directory;
}

void remove_abandoned_directories(const std::filesystem::path& parent) {
  std::error_code ignored_error;
  for (const auto& entry : std::filesystem::directory_iterator(parent, ignored_error)) {
    if (entry.path().filename().string().starts_with(kNamePrefix)) {
      const FileDescriptor lock = lock_own_directory(entry.path());
      if (faccessat(lock.get(), kMarkerName, F_OK, 0) == 0) {
        std::filesystem::remove_all(entry.path(), ignored_error);
      }
    }
  }
}

}  // namespace

Result<ScratchDirectory> ScratchDirectory::create_directory(const std::filesystem::path& parent) {
  remove_abandoned_directories(parent);
  std::string path = std::filesystem::absolute(parent) / fmt::format("{}XXXXXX", kNamePrefix);
  if (mkdtemp(path.data()) == nullptr) {
    return make_errno_failure("cannot create a directory in {}", parent.string());
  }
  ScratchDirectory directory(path, FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)));
  // Another process may hold the lock briefly, while it looks for the marker.
  if (TEMP_FAILURE_RETRY(flock(directory.lock_.get(), LOCK_EX)) != 0 ||
      mkdirat(directory.lock_.get(), kMarkerName, S_IRWXU) != 0) {
    return make_errno_failure("cannot lock {}", path);
  }
  return directory;
}

ScratchDirectory::~ScratchDirectory() {
  if (lock_.is_open()) {
    std::error_code ignored_error;
    std::filesystem::remove_all(path_, ignored_error);
  }
}

Result<> recreate_directory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  if (!error && std::filesystem::create_directories(path, error)) {
    std::filesystem::permissions(path, std::filesystem::perms::owner_all, error);
  }
  if (error) {
    return make_failure("cannot create {}: {}", path.string(), error.message());
  }
  return {};
}

Result<> write_scratch_file(const std::filesystem::path& path, std::string_view contents) {
  std::ofstream file(path, std::ios::binary);
  file << contents;
  file.close();
  if (!file) {
    return make_errno_failure("cannot write {}", path.string());
  }
  return {};
}

}  // namespace curlew
