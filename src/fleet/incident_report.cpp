#include "fleet/incident_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "common/number_text.h"
#include "common/time_text.h"
#include "fleet/fleet_sample.h"

namespace curlew {
namespace {

std::vector<std::string> list_host_names(const FleetObservation& observation,
                                         const std::vector<std::size_t>& host_indexes) {
  std::vector<std::string> names;
  names.reserve(host_indexes.size());
  for (const std::size_t index : host_indexes) {
    names.push_back(observation.hosts[index].name);
  }
  std::ranges::sort(names);
  return names;
}

std::int64_t count_fleet_hosts(const FleetObservation& observation) {
  std::int64_t count = 0;
  for (const auto& [site, counts] : observation.sites) {
    count += static_cast<std::int64_t>(counts.host_count);
  }
  return count;
}

std::int64_t count_host_faults(const FleetObservation& observation, HostFaultKind kind) {
  return std::ranges::count(observation.host_faults, kind, &ObservedHostFault::kind);
}

std::map<std::string, std::size_t> count_reasons(const FleetObservation& observation,
                                                 const Incident& incident) {
  std::map<std::string, std::size_t> counts;
  for (const std::size_t index : incident.host_fault_indexes) {
    if (const std::string& reason = observation.host_faults[index].reason; !reason.empty()) {
      ++counts[reason];
    }
  }
  return counts;
}

/// Omits the fraction, and the date if it is that of `now`.
std::string format_short_time(UnixTime time, std::optional<UnixTime> now = std::nullopt) {
  std::string text = format_time(time);
  text.erase(text.find('.'));
  const std::size_t date_size = text.find('T');
  text[date_size] = ' ';
  const bool is_today = now && floor<std::chrono::days>(time) == floor<std::chrono::days>(*now);
  return text.substr(is_today ? date_size + 1 : 0);
}

std::string format_headline(const FleetObservation& observation, const Incident& incident) {
  std::string text = fmt::format("{}: {}", get_name(incident.cause), describe_incident(incident));
  if (incident.begin) {
    text += fmt::format(" {} {}", incident.cause == IncidentCause::kMassReboot ? "at" : "since",
                        format_short_time(*incident.begin, observation.time));
  }
  text += "; " + format_count(std::ssize(incident.host_indexes), "host");
  if (incident.unsynchronized_count != 0 && incident.cause != IncidentCause::kUnsynchronized) {
    text += fmt::format("; {} unsynchronized",
                        format_count(static_cast<std::int64_t>(incident.unsynchronized_count)));
  }
  if (!incident.other_host_indexes.empty()) {
    text += fmt::format("; {} elsewhere without its servers",
                        format_count(std::ssize(incident.other_host_indexes), "host"));
  }
  return text;
}

}  // namespace

std::string format_incident_text(const FleetObservation& observation,
                                 const IncidentGrouping& grouping, std::size_t max_host_count) {
  std::string text;
  const auto add_line = [&text](std::string_view line) {
    text += replace_control_characters(line) + '\n';
  };
  const auto format_faults = [&](HostFaultKind kind) {
    return format_count(count_host_faults(observation, kind));
  };
  add_line(fmt::format(
      "{} at {} UTC: {} unreachable, {} without curlewd, {} unsynchronized, {} above tolerance",
      format_count(count_fleet_hosts(observation), "host"), format_short_time(observation.time),
      format_faults(HostFaultKind::kUnreachable), format_faults(HostFaultKind::kDaemonDown),
      format_faults(HostFaultKind::kUnsynchronized),
      format_count(static_cast<std::int64_t>(observation.wide_bound_host_count))));
  add_line(grouping.incidents.empty() ? "No incident"
                                      : format_count(std::ssize(grouping.incidents), "incident"));
  for (const Incident& incident : grouping.incidents) {
    add_line("");
    add_line(format_headline(observation, incident));
    add_line("  " + explain_incident(incident));
    for (const auto& [reason, count] : count_reasons(observation, incident)) {
      add_line(fmt::format("  Limit {}: {}", reason,
                           format_count(static_cast<std::int64_t>(count), "host")));
    }
    add_line("  Hosts: " +
             format_name_list(list_host_names(observation, incident.host_indexes), max_host_count));
  }
  if (const std::int64_t count = std::ssize(grouping.isolated_fault_indexes); count != 0) {
    add_line("");
    add_line(fmt::format("Too few hosts share {} to be an incident; --json has the list.",
                         format_count(count, "other fault")));
  }
  if (const auto count = static_cast<std::int64_t>(observation.outdated_host_count); count != 0) {
    add_line("");
    add_line(fmt::format("Faults of servers and paths are not visible on {} with an older release.",
                         format_count(count, "host")));
  }
  return text;
}

Json make_incident_json(const IncidentDiagnosis& diagnosis) {
  Json alternatives = Json::array();
  for (const IncidentCause cause : diagnosis.alternatives) {
    alternatives.push_back(get_name(cause));
  }
  const bool has_delay = diagnosis.delay_increase != Duration::zero();
  return {{"cause", get_name(diagnosis.cause)},
          {"alternatives", std::move(alternatives)},
          {"summary", describe_incident(diagnosis)},
          {"explanation", explain_incident(diagnosis)},
          {"sites", diagnosis.sites},
          {"servers", diagnosis.servers},
          {"direction", has_delay ? Json(get_name(diagnosis.direction)) : Json()},
          {"delay_increase_ns", has_delay ? Json(diagnosis.delay_increase.count()) : Json()}};
}

std::string format_incident_json(const FleetObservation& observation,
                                 const IncidentGrouping& grouping) {
  Json incidents = Json::array();
  for (const Incident& incident : grouping.incidents) {
    Json& object = incidents.emplace_back(make_incident_json(incident));
    object["since"] = incident.begin ? Json(format_time(*incident.begin)) : Json();
    object["host_count"] = incident.host_indexes.size();
    object["unsynchronized_host_count"] = incident.unsynchronized_count;
    object["reasons"] = count_reasons(observation, incident);
    object["hosts"] = list_host_names(observation, incident.host_indexes);
    object["other_hosts"] = list_host_names(observation, incident.other_host_indexes);
  }
  Json isolated_faults = Json::array();
  for (const std::size_t index : grouping.isolated_fault_indexes) {
    const ObservedPathFault& fault = observation.path_faults[index];
    const bool has_delay = is_delay(fault.kind);
    isolated_faults.push_back(
        {{"host", observation.hosts[fault.host_index].name},
         {"server", fault.server},
         {"fault", get_name(fault.kind)},
         {"direction", has_delay ? Json(get_name(fault.direction)) : Json()},
         {"delay_increase_ns", has_delay ? Json(fault.delay_increase.count()) : Json()},
         {"since", format_time(fault.begin)}});
  }
  return format_json(
      {{"time", format_time(observation.time)},
       {"host_count", count_fleet_hosts(observation)},
       {"unreachable_host_count", count_host_faults(observation, HostFaultKind::kUnreachable)},
       {"daemon_down_host_count", count_host_faults(observation, HostFaultKind::kDaemonDown)},
       {"unsynchronized_host_count",
        count_host_faults(observation, HostFaultKind::kUnsynchronized)},
       {"above_tolerance_host_count", observation.wide_bound_host_count},
       {"outdated_host_count", observation.outdated_host_count},
       {"incidents", std::move(incidents)},
       {"isolated_faults", std::move(isolated_faults)}});
}

}  // namespace curlew
