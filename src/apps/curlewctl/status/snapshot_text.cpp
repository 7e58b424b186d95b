#include "apps/curlewctl/status/snapshot_formats.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "common/duration_text.h"
#include "common/text_table.h"
#include "common/time_text.h"
#include "fleet/incident.h"
#include "ptp/time_scale.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using Rows = std::vector<std::vector<std::string>>;

constexpr const char* kUnknown = "-";

/// Rounds to the precision that matters at the value's magnitude.
std::string format_rounded(std::optional<Duration> duration) {
  if (!duration) {
    return kUnknown;
  }
  const Duration magnitude = std::chrono::abs(*duration);
  if (magnitude < 1ms) {
    return fmt::format("{:.1f}us", to_microseconds(*duration));
  }
  if (magnitude < 1s) {
    return fmt::format("{:.4g}ms", to_seconds(*duration) * 1e3);
  }
  return magnitude < 1min ? fmt::format("{:.3g}s", to_seconds(*duration))
                          : format_duration(*duration - *duration % 1s);
}

std::string format_answer(const Reading& reading) {
  if (!reading.has_time()) {
    return std::string(get_status_name(reading.status));
  }
  return fmt::format("{} +/- {} ({}{})", format_time(UnixTime{Duration{reading.time_ns}}),
                     format_rounded(Duration(reading.get_bound_ns())),
                     get_status_name(reading.status),
                     reading.route_compensated ? ", route compensated" : "");
}

void add_time_rows(const ServiceSnapshot& snapshot, Rows& rows) {
  const Reading& reading = snapshot.reading;
  rows.push_back({"Time", format_answer(reading)});
  if (const auto& terms = snapshot.bound_composition) {
    const auto add_term = [&rows](const char* label, Duration term, std::string_view cause) {
      rows.push_back({label, fmt::format("{:>7} {}", format_rounded(term), cause)});
    };
    add_term(
        "Bound", terms->path_delay,
        terms->limiting_server.empty() ? "path delay" : "path delay to " + terms->limiting_server);
    add_term("", terms->server_error, "server error");
    add_term("", terms->drift, "drift since the exchanges");
    add_term("", terms->midpoint_offset, "offset from the interval's midpoint");
  }
  if (const std::optional<Duration>& offset = snapshot.system_offset) {
    rows.push_back({"System clock", fmt::format("{} {}", format_rounded(std::chrono::abs(*offset)),
                                                *offset > 0s ? "behind" : "ahead")});
    rows.push_back({"Rate", fmt::format("{:+.1f} ppb +/- {:.0f} ppb", reading.rate_ppb,
                                        reading.rate_bound_ppb)});
  }
}

void add_calibration_rows(const HostStatus& host, Rows& rows) {
  const auto& saved = host.progress.saved_calibration;
  const auto& loaded = host.progress.loaded_calibration;
  rows.push_back({"Baseline rate", host.baseline_rate
                                       ? fmt::format("{:+.1f} ppb over {}", host.baseline_rate->ppb,
                                                     format_rounded(host.baseline_span))
                                       : "not learned"});
  rows.push_back({"Resumed from",
                  loaded ? fmt::format("calibration {}", loaded->sequence) : "no calibration"});
  rows.push_back({"Last durable save", saved
                                           ? fmt::format("calibration {}, {} ago", saved->sequence,
                                                         format_rounded(host.last_save_age))
                                           : "none by this process"});
}

/// Groups the servers by the timestamps of their last exchange.
std::string describe_timestamps(const DaemonStatus& status) {
  constexpr std::array kKindNames = {"hardware", "hardware receive", "hardware transmit",
                                     "software"};
  std::array<std::vector<std::string>, kKindNames.size()> server_names;
  for (std::size_t index = 0; index < status.links.size(); ++index) {
    const HardwareTimestampUse& use = status.links[index].hardware_timestamps;
    server_names[(use.has_send ? 0 : 1) + (use.has_receive ? 0 : 2)].push_back(
        status.host.servers[index].name);
  }
  if (server_names.back().size() == status.links.size()) {
    return kKindNames.back();
  }
  std::vector<std::string> parts;
  for (std::size_t kind = 0; kind < kKindNames.size(); ++kind) {
    if (!server_names[kind].empty()) {
      parts.push_back(
          fmt::format("{} for {}", kKindNames[kind], fmt::join(server_names[kind], ", ")));
    }
  }
  return fmt::to_string(fmt::join(parts, "; "));
}

/// Sources of one grandmaster fail together, but only the configuration decides their votes.
void add_grandmaster_rows(const HostStatus& host, Rows& rows) {
  std::map<std::uint64_t, std::pair<std::vector<std::string>, std::set<std::size_t>>> grandmasters;
  for (const ServerStatus& server : host.servers) {
    if (server.grandmaster) {
      auto& [names, votes] = grandmasters[server.grandmaster->identity];
      names.push_back(fmt::format("{} (class {})", server.name, server.grandmaster->clock_class));
      votes.insert(server.vote_index);
    }
  }
  for (const auto& [identity, sources] : grandmasters) {
    rows.push_back(
        {"Grandmaster",
         fmt::format(
             "{} for {}{}", format_clock_identity(identity), fmt::join(sources.first, ", "),
             sources.second.size() > 1 ? "; they fail together, so give them one group" : "")});
  }
}

void add_delay_rows(const DaemonStatus& status, Rows& rows) {
  for (std::size_t index = 0; index < status.links.size(); ++index) {
    for (const PathFault& fault : status.links[index].faults) {
      if (is_delay(fault.kind)) {
        const bool is_detour = fault.kind == PathFaultKind::kDetour;
        const std::string description = describe_incident(
            {.cause = is_detour ? IncidentCause::kDetour : IncidentCause::kCongestion,
             .direction = fault.direction,
             .delay_increase = fault.delay_increase,
             .servers = {status.host.servers[index].name}});
        rows.push_back({is_detour ? "Detour" : "Congestion",
                        fmt::format("{}, for {}", description, format_rounded(fault.age))});
      }
    }
  }
}

void add_daemon_rows(const ServiceSnapshot& snapshot, Rows& rows) {
  const DaemonStatus& status = snapshot.report.status;
  const HostStatus& host = status.host;
  if (const std::optional<BoundDiagnosis>& diagnosis = snapshot.diagnosis) {
    const bool is_stopped_by_detour =
        host.limit == ServiceLimit::kBoundTooWide && diagnosis->cause == BoundCause::kLongerRoute;
    rows.push_back(
        {"Limit",
         fmt::format(
             "{}: {}{}", get_name(diagnosis->cause), diagnosis->description,
             is_stopped_by_detour ? "; only route_floors can keep answers through a detour" : "")});
    rows.push_back({"For 50 us", diagnosis->remedy});
  } else if (snapshot.is_daemon_running()) {
    rows.push_back(
        {"Limit", fmt::format("{}: {}", get_name(host.limit), get_description(host.limit))});
  } else {
    rows.push_back({"Last report", format_rounded(snapshot.status_age) + " ago, as follows"});
  }
  rows.push_back({"Servers", fmt::format("{} of {} accepted; {} may lie",
                                         std::ranges::count(host.servers, ServerVerdict::kAccepted,
                                                            &ServerStatus::verdict),
                                         host.servers.size(), host.tolerated_liar_count)});
  if (std::string votes = describe_shared_votes(host.servers, host.tolerated_liar_count);
      !votes.empty()) {
    rows.push_back({"Votes", std::move(votes)});
  }
  add_delay_rows(status, rows);
  add_grandmaster_rows(host, rows);
  rows.push_back(
      {"Packets", fmt::format("{} sent, {} measured, {} dropped; {:.3g} requests/s",
                              host.progress.request_count, host.progress.exchange_count,
                              host.progress.dropped_packet_count, compute_request_rate_hz(host))});
  rows.push_back({"Timestamps", describe_timestamps(status)});
  add_calibration_rows(host, rows);
  if (host.pending_leap_time) {
    rows.push_back(
        {"Leap second",
         fmt::format("{} before {}", host.pending_leap_direction > 0 ? "inserted" : "deleted",
                     format_time(*host.pending_leap_time))});
  }
  rows.push_back(
      {"Counter", fmt::format("{} at {} Hz", status.counter_name, status.ticks_per_second)});
  if (status.freeze_detection == FreezeDetection::kNone) {
    rows.push_back({"Freezes", "not detectable: this virtual machine has no usable VMClock"});
  } else if (status.freeze_detection == FreezeDetection::kVmClock) {
    rows.push_back({"Freezes", "reported by VMClock"});
  }
  rows.push_back({"Process", fmt::format("{}, version {}, uptime {}", status.process_id,
                                         status.program_version,
                                         format_rounded(status.update_time - status.start_time))});
  if (!status.reload_error.empty()) {
    rows.push_back({"Reload failed", status.reload_error});
  }
  for (const Alarm& alarm : host.active_alarms) {
    rows.push_back({"Alarm", fmt::format("{}: {}", get_name(alarm.kind), alarm.message)});
  }
  for (const std::string& error : list_server_errors(status)) {
    rows.push_back({"Server error", error});
  }
  for (const std::string& error : status.output_errors) {
    rows.push_back({"Output error", error});
  }
}

std::string format_declaration(const ServerStatus& server) {
  if (server.min_delays == MinDelays{}) {
    return kUnknown;
  }
  return format_rounded(server.min_delays.forward + server.min_delays.reverse) +
         (server.declaration_state == DeclarationState::kDisproved ? " (disproved)" : "") +
         (server.declaration_state == DeclarationState::kSuspect ? " (suspect)" : "");
}

std::string describe_problem(const ServerStatus& server, const LinkStatus& link) {
  const std::string_view shared_vote = find_shared_vote_reason(server);
  if (!link.error.empty()) {
    return fmt::format("{}{}{}", link.error, shared_vote.empty() ? "" : "; ", shared_vote);
  }
  return server.verdict == ServerVerdict::kAccepted ? std::string(shared_vote) : server.reason;
}

}  // namespace

std::string format_now_text(const ServiceSnapshot& snapshot) {
  return format_answer(snapshot.reading) + "\n";
}

std::string format_status_text(const ServiceSnapshot& snapshot) {
  Rows rows{{"State", fmt::format("{}: {}", snapshot.get_state_traits().name,
                                  snapshot.get_state_traits().description)}};
  add_time_rows(snapshot, rows);
  if (snapshot.state != ServiceState::kAbsent) {
    add_daemon_rows(snapshot, rows);
  }
  return format_table(rows);
}

std::string format_sources_text(const ServiceSnapshot& snapshot) {
  const DaemonStatus& status = snapshot.report.status;
  Rows rows{{"Name", "Address", "Verdict", "Stratum", "Offset", "+/-", "Round trip", "Declared",
             "Poll", "Age", "Measured", "Dropped", "Reason"}};
  for (std::size_t index = 0; index < status.links.size(); ++index) {
    const ServerStatus& server = status.host.servers[index];
    const SourceDiagnostics& source = server.diagnostics;
    const LinkStatus& link = status.links[index];
    rows.push_back({server.name, link.address.empty() ? kUnknown : link.address,
                    std::string(get_name(server.verdict)),
                    server.stratum == 0 ? kUnknown : std::to_string(server.stratum),
                    format_rounded(server.offset), format_rounded(get_half_width(source)),
                    format_rounded(source.min_round_trip), format_declaration(server),
                    format_duration(server.poll_interval), format_rounded(server.last_exchange_age),
                    fmt::format("{}/{}", server.exchange_count, server.request_count),
                    std::to_string(server.dropped_packet_count), describe_problem(server, link)});
  }
  return status.links.empty() ? "" : format_table(rows);
}

}  // namespace curlew
