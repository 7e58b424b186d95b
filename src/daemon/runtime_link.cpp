#include "daemon/runtime_link.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <climits>
#include <string>
#include <string_view>
#include <tuple>

#include "client/read_only_mapping.h"
#include "common/text.h"
#include "platform/deadline_call.h"
#include "platform/file_descriptor.h"

namespace curlew {
namespace {

constexpr std::string_view kRuntimeLinkName = "runtime-link";

std::string make_path_line(const std::filesystem::path& runtime_directory) {
  std::error_code error;
  return std::filesystem::weakly_canonical(runtime_directory, error).string() + "\n";
}

/// Returns the contents of a linked file. Those of a copy name another inode than its own.
std::string make_link_text(const std::string& path_line, const struct stat& status) {
  return fmt::format("{}{}\n", path_line, status.st_ino);
}

std::string read_link_text(const std::filesystem::path& path) {
  return read_text_file(path, 2 * std::size_t{PATH_MAX}).value_or("");
}

void write_link_text(const FileDescriptor& file, std::string_view text,
                     const std::filesystem::path& path) {
  std::ignore =
      write_all(file, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()}, path);
}

bool is_linked_file(const std::filesystem::path& path, const std::string& path_line,
                    struct stat& status) {
  return ::stat(path.c_str(), &status) == 0 &&
         read_link_text(path) == make_link_text(path_line, status);
}

}  // namespace

bool needs_runtime_link(const std::filesystem::path& runtime_directory) {
  struct statfs file_system {};
  return ::statfs(runtime_directory.c_str(), &file_system) != 0 ||
         file_system.f_type != TMPFS_MAGIC;
}

bool may_have_moved(const std::filesystem::path& runtime_directory,
                    const std::filesystem::path& state_directory) {
  const auto check_link = [=] {
    const std::filesystem::path link = state_directory / kRuntimeLinkName;
    const std::string path_line = make_path_line(runtime_directory);
    struct stat status {};
    if (!is_linked_file(link, path_line, status)) {
      return read_link_text(link).starts_with(path_line);
    }
    return status.st_nlink > 1 &&
           !is_file_at_path({status.st_dev, status.st_ino}, runtime_directory / kRuntimeLinkName);
  };
  return needs_runtime_link(runtime_directory) &&
         call_until(std::chrono::steady_clock::now() + std::chrono::seconds{1}, check_link)
             .value_or(true);
}

void link_runtime_directory(const std::filesystem::path& runtime_directory,
                            const std::filesystem::path& state_directory) {
  const std::filesystem::path target = runtime_directory / kRuntimeLinkName;
  const std::filesystem::path link = state_directory / kRuntimeLinkName;
  const std::string path_line = make_path_line(runtime_directory);
  if (struct stat status{}; !is_linked_file(target, path_line, status)) {
    if (const Result<FileDescriptor> file = recreate_file(target, kPrivateFileMode);
        file && ::fstat(file->get(), &status) == 0) {
      write_link_text(*file, make_link_text(path_line, status), target);
    }
  }
  if (std::error_code error;
      std::filesystem::equivalent(target, link, error) || read_link_text(link) == path_line) {
    return;
  }
  ::unlink(link.c_str());
  if (::link(target.c_str(), link.c_str()) != 0 && errno != ENOENT) {
    if (const Result<FileDescriptor> file = recreate_file(link, kPrivateFileMode)) {
      write_link_text(*file, path_line, link);
    }
  }
}

}  // namespace curlew
