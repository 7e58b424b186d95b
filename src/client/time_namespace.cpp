#include "client/time_namespace.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <charconv>
#include <string_view>

#include "client/cancellation_deferral.h"
#include "client/clock_sample.h"
#include "client/counter_source.h"

namespace curlew {
namespace {

/// The kernel's PROC_TIME_INIT_INO.
constexpr ino_t kInitialNamespaceInode = 0xefff'fffa;

/// /proc/self describes the main thread, which has no namespaces once it has exited.
constexpr const char* kThreadPath = "/proc/thread-self";
constexpr const char* kNamespacePath = "/proc/thread-self/ns/time";

std::atomic<bool> is_offset_pinned = false;
/// Unless it is pinned, the offset is valid while read_clock_difference_ns() returns the cached
/// difference. The pair needs no lock, because only a single-threaded process can change namespace.
std::atomic<std::int64_t> cached_offset_ns = 0;
std::atomic<std::int64_t> cached_difference_ns = INT64_MIN;

bool lacks_kernel_support() {
  return ::access(kNamespacePath, F_OK) != 0 && errno == ENOENT && ::access(kThreadPath, F_OK) == 0;
}

/// Opens /proc/TID/timens_offsets. The directory /proc/thread-self, or PID/task/TID, lacks that
/// file.
int open_offset_file() {
  std::array<char, 32> link{};
  const ssize_t byte_count = ::readlink(kThreadPath, link.data(), link.size());
  if (byte_count <= 0) {
    return -1;
  }
  const std::string_view target(link.data(), byte_count);
  std::array<char, 64> path{};
  char* end = path.data();
  for (const std::string_view part : std::initializer_list<std::string_view>{
           "/proc/", target.substr(target.rfind('/') + 1), "/timens_offsets"}) {
    end = std::ranges::copy(part, end).out;
  }
  return ::open(path.data(), O_RDONLY | O_CLOEXEC);
}

/// Parses the first line of timens_offsets, "monotonic SECONDS NANOSECONDS".
std::optional<std::int64_t> read_offset_file() {
  const CancellationDeferral deferral;
  const int descriptor = open_offset_file();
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

/// Returns CLOCK_REALTIME minus CLOCK_MONOTONIC, which only a step of the system clock or another
/// namespace offset changes. The coarse clocks give it exactly, and without a system call.
std::optional<std::int64_t> read_clock_difference_ns() {
  constexpr int kMaxAttemptCount = 3;
  const auto [monotonic_ns, system_time_ns] =
      read_bracketed([] { return read_posix_clock_ns(CLOCK_MONOTONIC_COARSE); },
                     [] { return read_posix_clock_ns(CLOCK_REALTIME_COARSE); }, kMaxAttemptCount);
  if (monotonic_ns.get_width() != 0) {
    return std::nullopt;
  }
  return system_time_ns - static_cast<std::int64_t>(monotonic_ns.earliest);
}

std::optional<std::int64_t> read_offset_from_proc() {
  struct stat own_namespace {};
  if (::stat(kNamespacePath, &own_namespace) != 0) {
    return lacks_kernel_support() ? std::optional<std::int64_t>{0} : std::nullopt;
  }
  if (own_namespace.st_ino == kInitialNamespaceInode) {
    return 0;
  }
  // The file describes the namespace of future children, which differs after unshare(2).
  struct stat child_namespace {};
  if (::stat("/proc/thread-self/ns/time_for_children", &child_namespace) != 0 ||
      child_namespace.st_ino != own_namespace.st_ino) {
    return std::nullopt;
  }
  return read_offset_file();
}

}  // namespace

std::optional<std::int64_t> read_namespace_offset_ns() noexcept {
  if (is_offset_pinned) {
    return cached_offset_ns;
  }
  const std::optional<std::int64_t> difference_ns = read_clock_difference_ns();
  if (difference_ns != cached_difference_ns.load()) [[unlikely]] {
    const std::optional<std::int64_t> offset_ns = read_offset_from_proc();
    if (!offset_ns) {
      return std::nullopt;
    }
    cached_offset_ns = *offset_ns;
    cached_difference_ns = difference_ns.value_or(INT64_MIN);
    if (lacks_kernel_support()) {
      is_offset_pinned = true;
    }
  }
  return cached_offset_ns;
}

std::optional<std::int64_t> pin_namespace_offset() noexcept {
  const std::optional<std::int64_t> offset_ns = read_namespace_offset_ns();
  if (offset_ns) {
    is_offset_pinned = true;
  }
  return offset_ns;
}

}  // namespace curlew
