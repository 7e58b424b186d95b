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

std::string find_limiting_server(const HostStatus& host) {
  const auto path = find_deciding_path(describe_paths(host), host.tolerated_liar_count);
  return path ? path->name : "";
}

/// The page changes before the daemon's next status, as after a reload. The result fits `reading`.
ServiceLimit reconcile_limit(ServiceLimit reported_limit, const Reading& reading) {
  if (reading.has_time()) {
    return get_answer_limit(reading);
  }
  if (reported_limit >= ServiceLimit::kNoQuorum) {
    return reported_limit;
  }
  return reported_limit == ServiceLimit::kDistantQuorum ? ServiceLimit::kBoundTooWide
                                                        : ServiceLimit::kNoQuorum;
}

bool is_limited_by_width(ServiceLimit limit) {
  return limit == ServiceLimit::kDistantQuorum || limit == ServiceLimit::kBoundTooWide ||
         limit == ServiceLimit::kRootDistance;
}

BoundComposition decompose_bound(const Reading& reading, const BoundTerms& terms,
                                 const HostStatus& host) {
  const Duration half_width{(reading.latest_ns - reading.earliest_ns) / 2};
  Duration remainder = half_width;
  const BoundTerms parts = take_bound_terms(remainder, terms);
  return {.path_delay = parts.path,
          .limiting_server = find_limiting_server(host),
          .server_error = parts.root_distance,
          .drift = parts.rate_uncertainty + remainder,
          .midpoint_offset = Duration(reading.get_bound_ns()) - half_width};
}

void advance_ages(Duration elapsed, DaemonStatus& status) {
  const auto advance_age = [elapsed](std::optional<Duration>& age) {
    if (age) {
      *age += elapsed;
    }
  };
  advance_age(status.host.last_save_age);
  for (ServerStatus& server : status.host.servers) {
    advance_age(server.last_exchange_age);
  }
  for (LinkStatus& link : status.links) {
    for (PathFault& fault : link.faults) {
      fault.age += elapsed;
    }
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

std::vector<std::string> list_server_errors(const DaemonStatus& status) {
  std::vector<std::string> errors;
  for (std::size_t index = 0; index < status.links.size(); ++index) {
    if (const std::string& error = status.links[index].error; !error.empty()) {
      errors.push_back(fmt::format("{}: {}", status.host.servers[index].name, error));
    }
  }
  return errors;
}

double compute_request_rate_hz(const HostStatus& host) {
  double rate_hz = 0;
  for (const ServerStatus& server : host.servers) {
    if (server.verdict != ServerVerdict::kDuplicate && server.poll_interval > Duration::zero()) {
      rate_hz += 1 / to_seconds(server.poll_interval);
    }
  }
  return rate_hz;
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
  advance_ages(snapshot.status_age, status);
  if (snapshot.reading.has_time() && status.host.estimate && status.host.bound_terms) {
    snapshot.bound_composition =
        decompose_bound(snapshot.reading, *status.host.bound_terms, status.host);
  }
  if (snapshot.is_daemon_running()) {
    status.host.limit = reconcile_limit(status.host.limit, snapshot.reading);
  }
  if (snapshot.is_daemon_running() && is_limited_by_width(status.host.limit)) {
    snapshot.diagnosis =
        diagnose_bound(describe_paths(status.host), status.host.tolerated_liar_count);
  }
  return snapshot;
}

}  // namespace curlew
