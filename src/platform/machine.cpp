#include "platform/machine.h"

#include "client/counter_source.h"
#include "common/text.h"

namespace curlew {
namespace {

constexpr std::size_t kMaxIdentifierSize = 4096;

// Three clock reads take a few microseconds at most, unless the thread is preempted.
constexpr Duration kMaxReadDuration = std::chrono::microseconds{50};

std::string read_identifier(const char* path) {
  return std::string(trim_whitespace(read_text_file(path, kMaxIdentifierSize).value_or("")));
}

Duration read_clock(clockid_t clock_id) { return Duration{read_posix_clock_ns(clock_id)}; }

}  // namespace

std::string read_host_name() { return read_identifier("/proc/sys/kernel/hostname"); }

std::string read_machine_id() {
  const std::string machine_id = read_identifier("/etc/machine-id");
  return machine_id.empty() ? read_host_name() : machine_id;
}

Duration read_suspended_duration() {
  // The limit grows so that the loop also ends where each clock read is a slow system call.
  for (Duration limit = kMaxReadDuration;; limit += kMaxReadDuration) {
    const Duration before = read_clock(CLOCK_MONOTONIC);
    const Duration boot_time = read_clock(CLOCK_BOOTTIME);
    if (read_clock(CLOCK_MONOTONIC) - before <= limit) {
      return boot_time - before;
    }
  }
}

}  // namespace curlew
