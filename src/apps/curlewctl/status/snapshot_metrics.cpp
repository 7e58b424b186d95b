#include "apps/curlewctl/status/snapshot_formats.h"

#include <algorithm>
#include <limits>

namespace curlew {
namespace {

void add_page_metrics(const ServiceSnapshot& snapshot, MetricList& list) {
  const Reading& reading = snapshot.reading;
  list.add_sample("synchronized", "Whether readers get a time.", reading.has_time());
  list.add_sample("holdover", "Whether that time has no fresh quorum.",
                  reading.status == ClockStatus::kHoldover);
  list.add_sample("error_bound_seconds", "Error bound; +Inf while unsynchronized.",
                  reading.has_time() ? to_seconds(Duration(reading.get_bound_ns()))
                                     : std::numeric_limits<double>::infinity());
  list.add_sample("system_offset_seconds", "Served time minus the system clock.",
                  snapshot.system_offset);
  if (reading.has_time()) {
    list.add_sample("rate_ppb", "Frequency error of the counter.", reading.rate_ppb);
    list.add_sample("rate_bound_ppb", "Error bound of the rate.", reading.rate_bound_ppb);
    list.add_sample("route_compensated", "Whether the bound uses route compensation.",
                    reading.route_compensated);
  }
  const bool is_within_target =
      reading.has_time() && Duration(reading.get_bound_ns()) <= kTargetBound;
  for (const bool is_compensated : {false, true}) {
    list.add_sample("bound_within_target", "Whether the bound is at most 50 us on this basis.",
                    is_within_target && reading.route_compensated == is_compensated,
                    {{"basis", is_compensated ? "learned_floors" : "proved"}});
  }
  if (const std::optional<BoundComposition>& terms = snapshot.bound_composition) {
    for (const auto& [name, term] : {std::pair{"path_delay", terms->path_delay},
                                     {"server_error", terms->server_error},
                                     {"drift", terms->drift},
                                     {"midpoint_offset", terms->midpoint_offset}}) {
      list.add_sample("bound_term_seconds", "Terms that add up to the error bound.", term,
                      {{"term", name}});
    }
  }
}

void add_server_metrics(const ServerStatus& server, Duration route_excess, MetricList& list) {
  const MetricList::Labels labels{{"server", server.name}};
  list.add_sample("server_verdict", "1 for the server's current verdict.", 1,
                  {labels[0], {"verdict", std::string(get_name(server.verdict))}});
  if (server.grandmaster) {
    list.add_sample("server_clock_class", "The clock class of a PTP source's grandmaster.",
                    server.grandmaster->clock_class, labels);
  }
  list.add_sample("server_disagrees", "Whether the server is an outlier now, however briefly.",
                  server.diagnostics.verdict == SourceVerdict::kOutlier &&
                      server.verdict != ServerVerdict::kSilent,
                  labels);
  list.add_sample("server_offset_seconds", "Server time minus the estimate.", server.offset,
                  labels);
  list.add_sample("server_round_trip_seconds", "Minimum round-trip time.",
                  server.diagnostics.min_round_trip, labels);
  list.add_sample("server_route_excess_seconds",
                  "Round-trip time above that of the earlier or the declared route.", route_excess,
                  labels);
  for (const auto& [direction, queueing] :
       {std::pair{"forward", server.diagnostics.forward_queueing},
        {"reverse", server.diagnostics.reverse_queueing}}) {
    list.add_sample("server_queueing_seconds", "Recent median time in queues.", queueing,
                    {labels[0], {"direction", direction}});
  }
  list.add_sample("server_last_exchange_age_seconds", "Time since the last measurement.",
                  server.last_exchange_age, labels);
  list.add_sample("server_root_distance_seconds", "The server's error, after max_error.",
                  server.root_distance, labels);
  list.add_sample("server_declaration_disproved",
                  "Whether a round trip was below the declared minimum delays.",
                  server.declaration_state == DeclarationState::kDisproved, labels);
  list.add_sample("server_declaration_suspect",
                  "Whether either the declared minimum delays or a clock were wrong.",
                  server.declaration_state == DeclarationState::kSuspect, labels);
  list.add_sample("server_poll_interval_seconds", "Current mean time between polls.",
                  server.poll_interval, labels);
  list.add_sample("server_requests_total", "Requests made.", server.request_count, labels);
  for (std::size_t index = 0; index < server.reply_counts.size(); ++index) {
    list.add_sample("server_replies_total", "Packets received, by result.",
                    server.reply_counts[index],
                    {labels[0], {"result", std::string(kReplyStatusNames[index])}});
  }
}

void add_fault_metrics(const std::string& server_name, const PathFault& fault, MetricList& list) {
  MetricList::Labels labels{{"server", server_name}, {"fault", std::string(get_name(fault.kind))}};
  if (is_delay(fault.kind)) {
    labels.push_back({"direction", std::string(get_name(fault.direction))});
    list.add_sample("server_delay_increase_seconds", "How much longer than usual packets take.",
                    fault.delay_increase, labels);
  }
  list.add_sample("server_fault_age_seconds", "Time since a current fault began.", fault.age,
                  labels);
}

void add_daemon_metrics(const DaemonStatus& status, MetricList& list) {
  const HostStatus& host = status.host;
  list.add_sample("build_info", "1 for the version of the running curlewd.", 1,
                  {{"version", status.program_version}});
  list.add_sample("reload_failed", "Whether the last reload of the configuration failed.",
                  !status.reload_error.empty());
  list.add_sample("uptime_seconds", "Time since curlewd started.",
                  status.update_time - status.start_time);
  list.add_sample("host_uptime_seconds", "Time that the host has run since its boot.",
                  status.update_time);
  list.add_sample("limit", "1 for the condition that limits the answer.", 1,
                  {{"limit", std::string(get_name(host.limit))}});
  list.add_sample("tolerated_liars", "Number of servers that may lie.", host.tolerated_liar_count);
  list.add_sample("min_delay_increase_seconds", "The smallest delay increase that is a fault.",
                  status.min_delay_increase);
  list.add_sample("baseline_rate_ppb", "Long-term mean of the rate.", host.baseline_rate);
  list.add_sample("contradictions_total", "Detected violations of the fault model.",
                  host.contradiction_count);
  list.add_sample("last_save_age_seconds", "Time since the last durable save.", host.last_save_age);
  list.add_sample("failed_saves_total", "Failed calibration saves.",
                  host.progress.failed_save_count);
  list.add_sample("failing_outputs", "Number of outputs with a current error.",
                  status.output_errors.size());
  for (std::size_t index = 0; index < kAlarmKindCount; ++index) {
    const auto kind = static_cast<AlarmKind>(index);
    list.add_sample("alarm", "Whether the alarm is active.",
                    std::ranges::count(host.active_alarms, kind, &Alarm::kind),
                    {{"kind", std::string(get_name(kind))}});
  }
  const std::vector<PathDescription> paths = describe_paths(host);
  for (std::size_t index = 0; index < paths.size(); ++index) {
    add_server_metrics(host.servers[index], compute_route_excess(paths[index], paths), list);
    // curlewctl fleet and the alerts count a host with this metric and no fault as a witness that
    // the server works, so a daemon that reports no faults does not have it.
    if (const ServerStatus& server = host.servers[index]; status.min_delay_increase) {
      list.add_sample("server_kind", "1 for the kind of the source.", 1,
                      {{"server", server.name}, {"kind", std::string(get_name(server.kind))}});
    }
    for (const PathFault& fault : status.links[index].faults) {
      add_fault_metrics(host.servers[index].name, fault, list);
    }
    const HardwareTimestampUse& use = status.links[index].hardware_timestamps;
    for (const auto& [direction, count] :
         {std::pair{"transmit", use.send_count}, {"receive", use.receive_count}}) {
      list.add_sample("server_hardware_timestamps_total", "Timestamps of a NIC that were used.",
                      count, {{"server", host.servers[index].name}, {"direction", direction}});
    }
  }
}

}  // namespace

void add_snapshot_metrics(const ServiceSnapshot& snapshot, MetricList& list) {
  if (const std::string& site = snapshot.report.status.site; !site.empty()) {
    list.add_common_label("site", site);
  }
  list.add_sample("daemon_up", "Whether curlewd is running and responsive.",
                  snapshot.is_daemon_running());
  add_page_metrics(snapshot, list);
  list.add_sample("tolerance_seconds", "The bound that this host must keep.",
                  snapshot.report.status.tolerance);
  if (const std::optional<BoundDiagnosis>& diagnosis = snapshot.diagnosis) {
    list.add_sample(
        "bound_cause_seconds", "The largest part of a bound above 50 us.", diagnosis->size,
        {{"cause", std::string(get_name(diagnosis->cause))}, {"server", diagnosis->server_name}});
  }
  if (snapshot.is_daemon_running()) {
    add_daemon_metrics(snapshot.report.status, list);
  }
}

}  // namespace curlew
