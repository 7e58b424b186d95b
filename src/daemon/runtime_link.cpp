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
/// Follows the path in a file that could not be linked.
constexpr const char* kUnlinkedSuffix = "not linked\n";

bool is_on_tmpfs(const std::filesystem::path& path) {
  struct statfs file_system {};
  return ::statfs(path.c_str(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
}

/// Returns the contents of a linked file.
std::string make_link_text(const std::filesystem::path& runtime_directory) {
  std::error_code error;
  return std::filesystem::weakly_canonical(runtime_directory, error).string() + "\n";
}

std::string read_link_text(const std::filesystem::path& path) {
  return read_text_file(path, 2 * std::size_t{PATH_MAX}).value_or("");
}

void write_link_text(const std::filesystem::path& path, std::string_view text) {
  if (read_link_text(path) != text) {
    if (const Result<FileDescriptor> file = recreate_file(path, kPrivateFileMode)) {
      std::ignore =
          write_all(*file, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()}, path);
    }
  }
}

}  // namespace

bool may_have_moved(const std::filesystem::path& runtime_directory,
                    const std::filesystem::path& state_directory) {
  const auto check_link = [=] {
    const std::filesystem::path link = state_directory / kRuntimeLinkName;
    const std::string linked_text = make_link_text(runtime_directory);
    if (const std::string text = read_link_text(link); text != linked_text) {
      return text == linked_text + kUnlinkedSuffix;
    }
    struct stat status {};
    return ::stat(link.c_str(), &status) == 0 && status.st_nlink > 1 &&
           !is_file_at_path({status.st_dev, status.st_ino}, runtime_directory / kRuntimeLinkName);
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
  const std::string linked_text = make_link_text(runtime_directory);
  const std::string unlinked_text = linked_text + kUnlinkedSuffix;
  write_link_text(target, linked_text);
  if (std::error_code error;
      std::filesystem::equivalent(target, link, error) || read_link_text(link) == unlinked_text) {
    return;
  }
  ::unlink(link.c_str());
  if (::link(target.c_str(), link.c_str()) != 0 && errno != ENOENT) {
    write_link_text(link, unlinked_text);
  }
}

}  // namespace curlew
