#include "daemon/chrony_output.h"

#include <sys/socket.h>
#include <sys/time.h>
#include <sys/un.h>

#include <algorithm>

#include "daemon/system_offset.h"
#include "ntp/timing_loop.h"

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

ChronyOutput::ChronyOutput(const DaemonConfig& config, const DaemonStatus& status, Log& log)
    : Output(log, "chrony_socket"),
      config_(config),
      daemon_status_(status),
      socket_(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)),
      clock_(config.runtime_directory) {}

const ServerStatus* ChronyOutput::find_possible_descendant(const HostStatus& status) const {
  std::vector<std::uint32_t> primary_ids;
  for (std::size_t index = 0; index < status.servers.size(); ++index) {
    const ServerStatus& server = status.servers[index];
    const auto address = parse_socket_address(daemon_status_.links[index].address, 0);
    if (address && server.verdict == ServerVerdict::kAccepted && server.stratum == 1 &&
        server.reference_id != kFeedReferenceId) {
      primary_ids.push_back(compute_reference_id(address->get_ip_bytes()));
    }
  }
  for (const ServerStatus& server : status.servers) {
    if (server.verdict != ServerVerdict::kSilent && server.stratum > 1 &&
        (server.stratum > 2 || std::ranges::count(primary_ids, server.reference_id) == 0)) {
      return &server;
    }
  }
  return nullptr;
}

void ChronyOutput::handle_status(const HostStatus& status, CounterTicks /*now*/) {
  const std::optional<SystemOffset> measurement = measure_system_offset(clock_);
  if (!measurement || measurement->reading.status != ClockStatus::kSynchronized) {
    return;
  }
  if (const ServerStatus* server =
          config_.is_chrony_feed_marked ? nullptr : find_possible_descendant(status)) {
    record_result(make_failure(
        R"(paused, because server {} may follow the feed; add "delay 0.002 stratum 11" to the )"
        "refclock line in chrony_config, restart chronyd and reload curlewd",
        server->name));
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
