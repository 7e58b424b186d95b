#include "platform/machine.h"

#if defined(__x86_64__)
#include <cpuid.h>
#endif
#include "client/counter_source.h"
#include "client/time_namespace.h"
#include "common/machine_id.h"
#include "common/text.h"
#include "platform/file_descriptor.h"

namespace curlew {
namespace {

constexpr std::size_t kMaxIdentifierSize = 4096;

constexpr const char* kHostNamePath = "/proc/sys/kernel/hostname";

/// A file that is missing or permanently unreadable gives an empty string.
Result<std::string> read_identifier(const char* path) {
  errno = 0;
  const Result<std::string> text = read_text_file(path, kMaxIdentifierSize);
  if (!text && is_transient_error(errno)) {
    return make_failure("{}", text.error().message);
  }
  return std::string(trim_whitespace(text.value_or("")));
}

}  // namespace

std::string read_host_name() { return read_identifier(kHostNamePath).value_or(""); }

Result<std::string> read_machine_id() {
  const Result<std::string> machine_id = read_identifier("/etc/machine-id");
  return machine_id && machine_id->empty() ? read_identifier(kHostNamePath).map(make_host_name_id)
                                           : machine_id;
}

bool may_have_hypervisor() {
#if defined(__x86_64__)
  constexpr unsigned kHypervisorBit = 1U << 31;
  unsigned eax = 0;
  unsigned ebx = 0;
  unsigned ecx = 0;
  unsigned edx = 0;
  return __get_cpuid(1, &eax, &ebx, &ecx, &edx) == 0 || (ecx & kHypervisorBit) != 0;
#else
  return true;
#endif
}

Duration read_host_monotonic_clock() {
  return Duration{read_posix_clock_ns(CLOCK_MONOTONIC) - pin_namespace_offset().value_or(0)};
}

Duration read_suspended_duration() { return Duration{read_suspended_ns()}; }

}  // namespace curlew
