#include "apps/curlewctl/status/snapshot_formats.h"

#include "apps/curlewctl/advice/diagnosis_json.h"
#include "common/json.h"
#include "ptp/time_scale.h"

namespace curlew {
namespace {

template <typename Value>
Json make_json(const std::optional<Value>& value);

Json make_json(Duration duration) { return duration.count(); }
Json make_json(UnixTime time) { return time.time_since_epoch().count(); }
Json make_json(Rate rate) { return rate.ppb; }

Json make_json(const CalibrationSummary& calibration) {
  return {{"sequence", calibration.sequence}, {"rate_ppb", make_json(calibration.rate)}};
}

Json make_json(const BoundComposition& terms) {
  return {{"path_delay_ns", make_json(terms.path_delay)},
          {"limiting_server", terms.limiting_server},
          {"server_error_ns", make_json(terms.server_error)},
          {"drift_ns", make_json(terms.drift)},
          {"midpoint_offset_ns", make_json(terms.midpoint_offset)}};
}

template <typename Value>
Json make_json(const std::optional<Value>& value) {
  return value ? make_json(*value) : Json();
}

Json make_json_if(bool is_known, Json value) { return is_known ? std::move(value) : Json(); }

Json make_json(const Reading& reading) {
  const bool has_time = reading.has_time();
  return {{"counter", make_json_if(has_time, reading.counter)},
          {"status", get_status_name(reading.status)},
          {"time_ns", make_json_if(has_time, reading.time_ns)},
          {"earliest_ns", make_json_if(has_time, reading.earliest_ns)},
          {"latest_ns", make_json_if(has_time, reading.latest_ns)},
          {"rate_ppb", make_json_if(has_time, reading.rate_ppb)},
          {"rate_bound_ppb", make_json_if(has_time, reading.rate_bound_ppb)},
          {"bound_ns", make_json_if(has_time, reading.get_bound_ns())},
          {"route_compensated", make_json_if(has_time, reading.route_compensated)}};
}

Json make_json(const DaemonStatus& status) {
  const HostStatus& host = status.host;
  Json alarms = Json::array();
  for (const Alarm& alarm : host.active_alarms) {
    alarms.push_back({{"kind", get_name(alarm.kind)}, {"message", alarm.message}});
  }
  return {{"limit", get_name(host.limit)},
          {"limit_description", get_description(host.limit)},
          {"tolerance_ns", make_json(status.tolerance)},
          {"site", make_json_if(!status.site.empty(), status.site)},
          {"request_rate_hz", compute_request_rate_hz(host)},
          {"server_count", host.servers.size()},
          {"tolerated_liar_count", host.tolerated_liar_count},
          {"request_count", host.progress.request_count},
          {"exchange_count", host.progress.exchange_count},
          {"dropped_packet_count", host.progress.dropped_packet_count},
          {"contradiction_count", host.contradiction_count},
          {"baseline_rate_ppb", make_json(host.baseline_rate)},
          {"baseline_span_ns", make_json(host.baseline_span)},
          {"loaded_calibration", make_json(host.progress.loaded_calibration)},
          {"saved_calibration", make_json(host.progress.saved_calibration)},
          {"last_save_age_ns", make_json(host.last_save_age)},
          {"failed_save_count", host.progress.failed_save_count},
          {"pending_leap_time_ns", make_json(host.pending_leap_time)},
          {"counter_source", status.counter_name},
          {"ticks_per_second", status.ticks_per_second},
          {"freeze_detection",
           make_json_if(status.freeze_detection.has_value(),
                        get_name(status.freeze_detection.value_or(FreezeDetection::kNone)))},
          {"process_id", status.process_id},
          {"uptime_ns", make_json(status.update_time - status.start_time)},
          {"version", status.program_version},
          {"reload_count", status.reload_count},
          {"reload_error", make_json_if(!status.reload_error.empty(), status.reload_error)},
          {"alarms", std::move(alarms)},
          {"server_errors", list_server_errors(status)},
          {"output_errors", status.output_errors}};
}

Json make_json(const HardwareTimestampUse& use) {
  return {{"transmit", use.has_send},
          {"receive", use.has_receive},
          {"reply_count", use.reply_count},
          {"transmit_count", use.send_count},
          {"receive_count", use.receive_count}};
}

Json make_json(const ServerStatus& server, const LinkStatus& link) {
  Json reply_counts;
  for (std::size_t index = 0; index < server.reply_counts.size(); ++index) {
    reply_counts[kReplyStatusNames[index]] = server.reply_counts[index];
  }
  Json faults = Json::array();
  for (const PathFault& fault : link.faults) {
    const bool has_delay = is_delay(fault.kind);
    faults.push_back({{"fault", get_name(fault.kind)},
                      {"direction", make_json_if(has_delay, get_name(fault.direction))},
                      {"delay_increase_ns", make_json_if(has_delay, fault.delay_increase.count())},
                      {"age_ns", make_json(fault.age)}});
  }
  return {
      {"name", server.name},
      {"address", make_json_if(!link.address.empty(), link.address)},
      {"kind", get_name(server.kind)},
      {"grandmaster", server.grandmaster
                          ? Json{{"identity", format_clock_identity(server.grandmaster->identity)},
                                 {"clock_class", server.grandmaster->clock_class}}
                          : Json()},
      {"verdict", get_name(server.verdict)},
      {"reason", server.reason},
      {"error", make_json_if(!link.error.empty(), link.error)},
      {"stratum", make_json_if(server.stratum != 0, server.stratum)},
      {"offset_ns", make_json(server.offset)},
      {"half_width_ns", make_json(get_half_width(server.diagnostics))},
      {"round_trip_ns", make_json(server.diagnostics.min_round_trip)},
      {"forward_queueing_ns", make_json(server.diagnostics.forward_queueing)},
      {"reverse_queueing_ns", make_json(server.diagnostics.reverse_queueing)},
      {"route_increase_ns", make_json(server.diagnostics.route_increase)},
      {"faults", std::move(faults)},
      {"route_compensated", server.diagnostics.route_compensated},
      {"root_distance_ns", make_json(server.root_distance)},
      {"min_forward_delay_ns", make_json(server.min_delays.forward)},
      {"min_reverse_delay_ns", make_json(server.min_delays.reverse)},
      {"declaration_disproved", server.declaration_state == DeclarationState::kDisproved},
      {"declaration_suspect", server.declaration_state == DeclarationState::kSuspect},
      {"poll_interval_ns", make_json(server.poll_interval)},
      {"last_exchange_age_ns", make_json(server.last_exchange_age)},
      {"request_count", server.request_count},
      {"exchange_count", server.exchange_count},
      {"dropped_packet_count", server.dropped_packet_count},
      {"hardware_timestamps", make_json(link.hardware_timestamps)},
      {"reply_counts", std::move(reply_counts)}};
}

Json make_state_json(const ServiceSnapshot& snapshot) {
  return {{"state", snapshot.get_state_traits().name},
          {"status_age_ns",
           make_json_if(snapshot.state != ServiceState::kAbsent, snapshot.status_age.count())}};
}

}  // namespace

std::string format_now_json(const ServiceSnapshot& snapshot) {
  return format_json(make_json(snapshot.reading));
}

std::string format_status_json(const ServiceSnapshot& snapshot) {
  Json json = make_state_json(snapshot);
  json.update(make_json(snapshot.reading));
  json["bound_composition"] = make_json(snapshot.bound_composition);
  json["system_offset_ns"] = make_json(snapshot.system_offset);
  if (snapshot.state != ServiceState::kAbsent) {
    json.update(make_json(snapshot.report.status));
    json["cause"] = make_diagnosis_json(snapshot.diagnosis);
    json["advice"] = snapshot.diagnosis ? Json(snapshot.diagnosis->remedy) : Json();
  }
  return format_json(json);
}

std::string format_sources_json(const ServiceSnapshot& snapshot) {
  const DaemonStatus& status = snapshot.report.status;
  Json json = make_state_json(snapshot);
  Json& sources = json["sources"] = Json::array();
  for (std::size_t index = 0; index < status.links.size(); ++index) {
    sources.push_back(make_json(status.host.servers[index], status.links[index]));
  }
  return format_json(json);
}

}  // namespace curlew
