#include "platform/machine.h"

#include "client/clock_sample.h"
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

}  // namespace

std::string read_host_name() { return read_identifier("/proc/sys/kernel/hostname"); }

std::string read_machine_id() {
  const std::string machine_id = read_identifier("/etc/machine-id");
  return machine_id.empty() ? read_host_name() : machine_id;
}

Duration read_suspended_duration() {
  constexpr int kMaxAttemptCount = 100;
  const auto [monotonic_ns, boot_time_ns] =
      read_bracketed([] { return read_posix_clock_ns(CLOCK_MONOTONIC); },
                     [] { return read_posix_clock_ns(CLOCK_BOOTTIME); }, kMaxAttemptCount,
                     kMaxReadDuration.count());
  return Duration{boot_time_ns - static_cast<std::int64_t>(monotonic_ns.earliest)};
}

}  // namespace curlew
