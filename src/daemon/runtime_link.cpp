#include "daemon/runtime_link.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <chrono>
#include <string_view>
#include <tuple>

#include "client/read_only_mapping.h"
#include "platform/deadline_call.h"
#include "platform/file_descriptor.h"

namespace curlew {
namespace {

constexpr std::string_view kRuntimeLinkName = "runtime-link";

bool is_on_tmpfs(const std::filesystem::path& path) {
  struct statfs file_system {};
  return ::statfs(path.c_str(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
}

}  // namespace

bool may_have_moved(const std::filesystem::path& runtime_directory,
                    const std::filesystem::path& state_directory) {
  const auto check_link = [=] {
    struct stat link {};
    return ::stat((state_directory / kRuntimeLinkName).c_str(), &link) != 0 ||
           (link.st_nlink > 1 &&
            !is_file_at_path({link.st_dev, link.st_ino}, runtime_directory / kRuntimeLinkName));
  };
  return !is_on_tmpfs(runtime_directory) &&
         call_until(std::chrono::steady_clock::now() + std::chrono::seconds{1}, check_link)
             .value_or(true);
}

void link_runtime_directory(const std::filesystem::path& runtime_directory,
                            const std::filesystem::path& state_directory) {
  if (is_on_tmpfs(runtime_directory)) {
    return;
  }
  const std::filesystem::path target = runtime_directory / kRuntimeLinkName;
  const std::filesystem::path link = state_directory / kRuntimeLinkName;
  const Result<FileDescriptor> file =
      open_file(target, O_RDONLY | O_CREAT | O_NOFOLLOW | O_NONBLOCK, kPrivateFileMode);
  if (!file || !is_descriptor_at_path(*file, link)) {
    ::unlink(link.c_str());
    std::ignore = ::link(target.c_str(), link.c_str());
  }
}

}  // namespace curlew
