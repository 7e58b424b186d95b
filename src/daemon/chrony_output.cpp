#include "daemon/chrony_output.h"

#include <sys/socket.h>
#include <sys/time.h>
#include <sys/un.h>

#include "daemon/system_offset.h"

namespace curlew {
namespace {

/// The datagram that chronyd expects, in native layout.
struct ChronySample {
  timeval system_time{};
  /// True time minus system time, in seconds.
  double offset = 0;
  int is_pulse = 0;
  /// 1 announces an inserted leap second and 2 a deleted one.
  int leap = 0;
  int padding = 0;
  int magic = 0x534f'434b;  // "SOCK"
};

}  // namespace

ChronyOutput::ChronyOutput(const DaemonConfig& config, Log& log)
    : Output(log, "chrony_socket"),
      config_(config),
      socket_(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)),
      clock_(config.runtime_directory),
      refclock_checker_(config.runtime_directory / "chrony") {}

void ChronyOutput::handle_status(const HostStatus& status, CounterTicks /*now*/) {
  if (const Result<> result =
          refclock_checker_.check_socket(config_.chrony_config, config_.chrony_socket);
      !result) {
    record_result(result);
    return;
  }
  const std::optional<SystemOffset> measurement = measure_system_offset(clock_);
  if (!measurement || measurement->reading.status != ClockStatus::kSynchronized) {
    return;
  }
  const auto system_time =
      std::div(measurement->system_time.time_since_epoch().count() / 1000, 1'000'000L);
  const ChronySample sample{
      .system_time = {system_time.quot, system_time.rem},
      .offset = to_seconds(measurement->offset),
      .leap = status.pending_leap_direction < 0 ? 2 : status.pending_leap_direction};
  sockaddr_un address{.sun_family = AF_UNIX};
  config_.chrony_socket.native().copy(address.sun_path, sizeof address.sun_path - 1);
  if (::sendto(socket_.get(), &sample, sizeof sample, 0,
               reinterpret_cast<const sockaddr*>(&address), sizeof address) < 0) {
    record_result(make_errno_failure("cannot send to {}", config_.chrony_socket.string()));
  } else {
    record_result({});
  }
}

}  // namespace curlew
