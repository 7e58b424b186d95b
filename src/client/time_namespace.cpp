#include "client/time_namespace.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <charconv>
#include <cstdlib>
#include <string_view>
#include <tuple>

#include "client/cancellation_deferral.h"
#include "client/clock_sample.h"
#include "client/counter_source.h"
#include "client/owned_descriptor.h"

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

struct NamespaceOffsets {
  std::int64_t monotonic_ns = 0;
  std::int64_t boot_time_ns = 0;
};

/// What the time namespace adds to CLOCK_BOOTTIME minus CLOCK_MONOTONIC, and the value of that
/// difference when /proc said so.
std::atomic<std::int64_t> boot_lead_offset_ns = 0;
std::atomic<std::int64_t> checked_boot_lead_ns = 0;
std::atomic<bool> has_offset_read_failed = false;

/// The suspended time is valid while the coarse clocks have this difference.
struct SuspendCache {
  std::int64_t clock_difference_ns = INT64_MIN;
  std::int64_t suspended_ns = 0;
};
[[gnu::tls_model("initial-exec")]] constinit thread_local SuspendCache suspend_cache;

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
  return open_temporary_descriptor(path.data(), O_RDONLY);
}

/// Parses the lines "monotonic SECONDS NANOSECONDS" and "boottime SECONDS NANOSECONDS".
std::optional<NamespaceOffsets> read_offset_file() {
  const CancellationDeferral deferral;
  const int descriptor = open_offset_file();
  if (descriptor < 0) {
    return std::nullopt;
  }
  std::array<char, 128> buffer{};
  const ssize_t byte_count = ::read(descriptor, buffer.data(), buffer.size());
  ::close(descriptor);
  std::string_view text(buffer.data(), std::max<ssize_t>(byte_count, 0));
  NamespaceOffsets offsets;
  for (std::int64_t* const offset_ns : {&offsets.monotonic_ns, &offsets.boot_time_ns}) {
    for (const std::int64_t unit_ns : {1'000'000'000, 1}) {
      text.remove_prefix(std::min(text.find_first_of("-0123456789"), text.size()));
      std::int64_t count = 0;
      const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), count);
      if (error != std::errc{}) {
        return std::nullopt;
      }
      text.remove_prefix(end - text.data());
      *offset_ns += count * unit_ns;
    }
  }
  return offsets;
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

std::optional<NamespaceOffsets> read_offsets_from_proc() {
  struct stat own_namespace {};
  if (::stat(kNamespacePath, &own_namespace) != 0) {
    return lacks_kernel_support() ? std::optional{NamespaceOffsets{}} : std::nullopt;
  }
  if (own_namespace.st_ino == kInitialNamespaceInode) {
    return NamespaceOffsets{};
  }
  // The file describes the namespace of future children, which differs after unshare(2).
  struct stat child_namespace {};
  if (::stat("/proc/thread-self/ns/time_for_children", &child_namespace) != 0 ||
      child_namespace.st_ino != own_namespace.st_ino) {
    return std::nullopt;
  }
  return read_offset_file();
}

[[gnu::noinline]] std::int64_t measure_suspended_ns() {
  constexpr int kMaxAttemptCount = 100;
  // Three clock reads take a few microseconds at most, unless the thread is preempted.
  constexpr std::uint64_t kMaxReadNs = 50'000;
  const auto [monotonic_ns, boot_time_ns] = read_bracketed(
      [] { return read_posix_clock_ns(CLOCK_MONOTONIC); },
      [] { return read_posix_clock_ns(CLOCK_BOOTTIME); }, kMaxAttemptCount, kMaxReadNs);
  const std::int64_t lead_ns = boot_time_ns - static_cast<std::int64_t>(monotonic_ns.latest);
  if (std::abs(lead_ns - checked_boot_lead_ns) > kMinSuspendNs / 2 || has_offset_read_failed) {
    // A process that has lost /proc, as after chroot(2), keeps the offsets that it knows.
    const std::optional<NamespaceOffsets> offsets = read_offsets_from_proc();
    if (offsets) {
      boot_lead_offset_ns = offsets->boot_time_ns - offsets->monotonic_ns;
    }
    has_offset_read_failed = !offsets;
    checked_boot_lead_ns = lead_ns;
  }
  return lead_ns - boot_lead_offset_ns;
}

}  // namespace

std::optional<std::int64_t> read_namespace_offset_ns() noexcept {
  if (is_offset_pinned) {
    return cached_offset_ns;
  }
  const std::optional<std::int64_t> difference_ns = read_clock_difference_ns();
  if (difference_ns != cached_difference_ns.load()) [[unlikely]] {
    const std::optional<NamespaceOffsets> offsets = read_offsets_from_proc();
    if (!offsets) {
      return std::nullopt;
    }
    cached_offset_ns = offsets->monotonic_ns;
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

std::int64_t read_suspended_ns() noexcept {
  // A suspend moves the system clock. A tick between these reads only causes a measurement.
  const std::int64_t difference_ns =
      read_posix_clock_ns(CLOCK_REALTIME_COARSE) - read_posix_clock_ns(CLOCK_MONOTONIC_COARSE);
  if (difference_ns != suspend_cache.clock_difference_ns) [[unlikely]] {
    suspend_cache.suspended_ns = measure_suspended_ns();
    std::atomic_signal_fence(std::memory_order_release);
    suspend_cache.clock_difference_ns = difference_ns;
  }
  return suspend_cache.suspended_ns;
}

void refresh_suspended_ns() noexcept {
  suspend_cache.clock_difference_ns = INT64_MIN;
  std::ignore = read_suspended_ns();
}

}  // namespace curlew
