#include "apps/curlewctl/status/service_snapshot.h"

#include <algorithm>

#include "platform/machine.h"

namespace curlew {
namespace {

ServiceState find_state(const DaemonReport& report, const Reading& reading) {
  switch (report.liveness) {
    case Liveness::kAbsent:
      return ServiceState::kAbsent;
    case Liveness::kStopped:
      return ServiceState::kStopped;
    case Liveness::kUnresponsive:
      return ServiceState::kUnresponsive;
    case Liveness::kRunning:
      break;
  }
  if (reading.has_time()) {
    return ServiceState::kServing;
  }
  return report.status.has_synchronized ? ServiceState::kUnsynchronized
                                        : ServiceState::kNeverSynchronized;
}

const ServerStatus* find_limiting_server(const HostStatus& host) {
  std::vector<const ServerStatus*> voters;
  for (const ServerStatus& server : host.servers) {
    if (server.diagnostics.earliest && server.diagnostics.min_round_trip) {
      voters.push_back(&server);
    }
  }
  std::ranges::sort(voters, {},
                    [](const ServerStatus* server) { return *server->diagnostics.min_round_trip; });
  return host.tolerated_liar_count < voters.size() ? voters[host.tolerated_liar_count] : nullptr;
}

BoundComposition decompose_bound(const Reading& reading, const Bound& vote,
                                 const HostStatus& host) {
  const Duration half_width{(reading.latest_ns - reading.earliest_ns) / 2};
  // The page can be one vote ahead of the status.
  const Duration voted_half_width = std::min((vote.latest - vote.earliest) / 2, half_width);
  BoundComposition composition{.drift = half_width - voted_half_width,
                               .midpoint_offset = Duration(reading.get_bound_ns()) - half_width};
  if (const ServerStatus* server = find_limiting_server(host)) {
    composition.limiting_server = server->name;
    composition.path_delay = std::min(*server->diagnostics.min_round_trip / 2, voted_half_width);
  }
  composition.server_error = voted_half_width - composition.path_delay;
  return composition;
}

void advance_ages(Duration elapsed, HostStatus& host) {
  const auto advance_age = [elapsed](std::optional<Duration>& age) {
    if (age) {
      *age += elapsed;
    }
  };
  advance_age(host.last_save_age);
  for (ServerStatus& server : host.servers) {
    advance_age(server.last_exchange_age);
  }
}

}  // namespace

std::string ServiceSnapshot::describe_state() const {
  const std::string_view description = get_state_traits().description;
  if (state == ServiceState::kAbsent) {
    return fmt::format("{} {}", description, runtime_directory.string());
  }
  if (is_daemon_running() && !reading.has_time() && !report.status.host.estimate) {
    return fmt::format("{}: {}", description, get_description(report.status.host.limit));
  }
  return std::string(description);
}

std::optional<Duration> get_half_width(const SourceDiagnostics& source) {
  if (!source.earliest || !source.latest) {
    return std::nullopt;
  }
  return (*source.latest - *source.earliest) / 2;
}

Result<ServiceSnapshot> take_service_snapshot(const std::filesystem::path& runtime_directory) {
  ServiceSnapshot snapshot{.runtime_directory = runtime_directory};
  if (const auto measurement = measure_system_offset(Clock(runtime_directory))) {
    snapshot.reading = measurement->reading;
    snapshot.system_offset = measurement->offset;
  }
  CURLEW_ASSIGN_OR_RETURN(snapshot.report, read_daemon_status(runtime_directory));
  snapshot.state = find_state(snapshot.report, snapshot.reading);

  DaemonStatus& status = snapshot.report.status;
  const Duration now = read_host_monotonic_clock();
  snapshot.status_age = now - std::clamp(status.update_time, Duration::zero(), now);
  advance_ages(snapshot.status_age, status.host);
  if (snapshot.reading.has_time() && status.host.estimate) {
    snapshot.bound_composition =
        decompose_bound(snapshot.reading, status.host.estimate->bound, status.host);
  }
  return snapshot;
}

}  // namespace curlew
