#include "client/time_namespace.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <charconv>
#include <string_view>

namespace curlew {
namespace {

/// The kernel's PROC_TIME_INIT_INO.
constexpr ino_t kInitialNamespaceInode = 0xefff'fffa;

std::atomic<std::int64_t> cached_offset_ns = 0;

/// Parses the first line of timens_offsets, "monotonic SECONDS NANOSECONDS".
std::optional<std::int64_t> read_offset_file() {
  const int descriptor = ::open("/proc/self/timens_offsets", O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) {
    return std::nullopt;
  }
  std::array<char, 128> buffer{};
  const ssize_t byte_count = ::read(descriptor, buffer.data(), buffer.size());
  ::close(descriptor);
  std::string_view text(buffer.data(), std::max<ssize_t>(byte_count, 0));
  std::int64_t offset_ns = 0;
  for (const std::int64_t unit_ns : {1'000'000'000, 1}) {
    text.remove_prefix(std::min(text.find_first_of("-0123456789"), text.size()));
    std::int64_t count = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), count);
    if (error != std::errc{}) {
      return std::nullopt;
    }
    text.remove_prefix(end - text.data());
    offset_ns += count * unit_ns;
  }
  return offset_ns;
}

bool update_cached_offset() {
  const std::optional<std::int64_t> offset_ns = read_namespace_offset_ns();
  if (offset_ns) {
    cached_offset_ns = *offset_ns;
  }
  return offset_ns.has_value();
}

}  // namespace

std::optional<std::int64_t> read_namespace_offset_ns() noexcept {
  struct stat own_namespace {};
  if (::stat("/proc/self/ns/time", &own_namespace) != 0) {
    const bool lacks_kernel_support = errno == ENOENT && ::access("/proc/self", F_OK) == 0;
    return lacks_kernel_support ? std::optional<std::int64_t>{0} : std::nullopt;
  }
  if (own_namespace.st_ino == kInitialNamespaceInode) {
    return 0;
  }
  // The file describes the namespace of future children, which differs after unshare(2).
  struct stat child_namespace {};
  if (::stat("/proc/self/ns/time_for_children", &child_namespace) != 0 ||
      child_namespace.st_ino != own_namespace.st_ino) {
    return std::nullopt;
  }
  return read_offset_file();
}

bool cache_namespace_offset() noexcept {
  static const bool has_fork_handler =
      ::pthread_atfork(nullptr, nullptr, [] { update_cached_offset(); }) == 0;
  return has_fork_handler && update_cached_offset();
}

std::int64_t get_cached_namespace_offset_ns() noexcept { return cached_offset_ns; }

}  // namespace curlew
