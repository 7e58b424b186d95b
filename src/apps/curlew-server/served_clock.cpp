#include "apps/curlew-server/served_clock.h"

#include <memory>

#include "common/duration_text.h"

namespace curlew {
namespace {

// Clients reject a root distance of 16 s or more.
constexpr Duration kMaxDeclaredError = std::chrono::seconds{15};

std::optional<std::string> find_system_clock_problem(const SystemReferenceSettings& settings) {
  const KernelClockStatus status = read_kernel_clock_status();
  if (SystemReference(settings, [&] { return status; }).describe_clock().stratum != 0) {
    return std::nullopt;
  }
  return status.leap == LeapIndicator::kUnsynchronized
             ? "the kernel reports the system clock as unsynchronized, so clients will reject the "
               "replies (chronyd needs rtcsync; a test server needs --local)"
             : "replying as unsynchronized, because the system clock's daemon reports an error of "
               "zero, as systemd-timesyncd and phc2sys always do; declare a limit with --max-error";
}

}  // namespace

Result<ServedClock> make_system_clock(const SystemReferenceSettings& settings) {
  if (const Duration max_error = settings.declared_max_error.value_or(Duration{});
      max_error < Duration{} || max_error > kMaxDeclaredError) {
    return make_input_error("--max-error must be from 0s to {}, got {}",
                            format_duration(kMaxDeclaredError), format_duration(max_error));
  }
  return ServedClock{
      .make_reference = [settings] { return std::make_unique<SystemReference>(settings); },
      .describe_clock = [settings] { return SystemReference(settings).describe_clock(); },
      .find_problem = [settings] { return find_system_clock_problem(settings); },
      .synchronized_message = "the system clock is synchronized"};
}

Result<ServedClock> make_relay_clock(const RelaySettings& settings) {
  // A missing directory is no error, because the daemon may start later.
  std::error_code ignored_error;
  if (const auto status = std::filesystem::status(settings.runtime_directory, ignored_error);
      settings.runtime_directory.empty() || (exists(status) && !is_directory(status))) {
    return make_input_error("--relay must name the runtime directory of curlewd, got \"{}\"",
                            settings.runtime_directory.string());
  }
  const auto clock = std::make_shared<const Clock>(settings.runtime_directory);
  const auto find_problem = [clock]() -> std::optional<std::string> {
    const std::optional<std::string> problem = find_relay_problem(*clock);
    return problem ? "replying as unsynchronized, because " + *problem : problem;
  };
  return ServedClock{
      .make_reference = [settings] { return std::make_unique<RelayReference>(settings); },
      .describe_clock = [clock] { return describe_relay_clock(*clock); },
      .find_problem = find_problem,
      .synchronized_message = "the relay is synchronized"};
}

}  // namespace curlew
