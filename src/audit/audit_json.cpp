#include <fmt/compile.h>
#include <fmt/format.h>

#include "audit/audit_format.h"
#include "common/json.h"
#include "common/time_text.h"
#include "fleet/incident_report.h"

namespace curlew {
namespace {

/// Writes an object that ends with arrays of any length, one element on each line.
class JsonObjectWriter {
 public:
  JsonObjectWriter(const Json& first_members, const TextSink& write_text)
      : write_text_(write_text) {
    const std::string text = format_json(first_members, JsonLayout::kIndented);
    write_text_(std::string_view(text).substr(0, text.rfind("\n}")));
  }

  void start_array(std::string_view key) {
    end_array();
    write_text_(fmt::format(",\n  \"{}\": [", key));
    element_count_ = 0;
  }

  void write_element(const Json& element) {
    std::string text = format_json(element);
    text.pop_back();
    write_element_text(text);
  }

  /// `text` is a JSON value on one line.
  void write_element_text(std::string_view text) {
    write_text_(element_count_++ == 0 ? "\n    " : ",\n    ");
    write_text_(text);
  }

  void finish_object() {
    end_array();
    write_text_("\n}\n");
  }

 private:
  void end_array() {
    if (element_count_ >= 0) {
      write_text_(element_count_ == 0 ? "]" : "\n  ]");
    }
  }

  const TextSink& write_text_;
  /// -1 before the first array.
  std::int64_t element_count_ = -1;
};

template <typename Element>
Json make_array(const std::vector<Element>& elements, const auto& make_json) {
  Json array = Json::array();
  std::ranges::transform(elements, std::back_inserter(array), make_json);
  return array;
}

Json make_bound_json(Duration bound) {
  return bound != Duration::zero() ? Json(bound.count()) : Json();
}

/// A total past 64 bits becomes a floating-point number.
Json make_total_json(GradeDurations::Total total) {
  return total <= Duration::max() ? Json(static_cast<std::int64_t>(total.count()))
                                  : Json(static_cast<double>(total.count()));
}

Json make_period_json(const Period& period, const Json& details = Json::object()) {
  Json object = {{"from", format_time(period.begin)},
                 {"to", format_time(period.end)},
                 {"duration_ns", period.get_duration().count()}};
  object.update(details);
  return object;
}

/// Returns a JSON object in `buffer`. There can be one for each second, and a Json would take five
/// times as long. No value needs escaping.
std::string_view format_violation(const GradedPeriod& violation, fmt::memory_buffer& buffer) {
  const Period& period = violation.period;
  buffer.clear();
  fmt::format_to(
      fmt::appender(buffer),
      FMT_COMPILE(
          R"({{"from":"{}","to":"{}","duration_ns":{},"kind":"{}","max_bound_ns":{},"reasons":[)"),
      format_time(period.begin), format_time(period.end), period.get_duration().count(),
      get_name(violation.grade),
      violation.max_bound != Duration::zero() ? fmt::format_int(violation.max_bound.count()).c_str()
                                              : "null");
  std::string_view separator;
  for (const std::string_view name : list_names<ServiceLimit>(violation.limits)) {
    fmt::format_to(fmt::appender(buffer), FMT_COMPILE(R"({}"{}")"), std::exchange(separator, ","),
                   name);
  }
  buffer.append(std::string_view("]}"));
  return {buffer.data(), buffer.size()};
}

Json make_shares_json(const Period& period, const GradeDurations& durations, const Json& details) {
  const GradeDurations refined = durations.get_refined_durations();
  Json object = make_period_json(
      period, {{"within_tolerance", durations.get_share_within_tolerance()},
               {"proved", durations.get_share(durations.get_duration(Grade::kProved))},
               {"proved_without_declarations_ns",
                make_total_json(durations.get_proved_without_declarations())},
               {"within_tolerance_ns", make_total_json(durations.get_within_tolerance())},
               {"refined_within_tolerance", refined.get_share_within_tolerance()},
               {"refined_proved", refined.get_share(refined.get_duration(Grade::kProved))},
               {"refined_within_tolerance_ns", make_total_json(refined.get_within_tolerance())},
               {"refined_proved_ns", make_total_json(refined.get_duration(Grade::kProved))}});
  for (std::size_t index = 0; index < kGradeCount; ++index) {
    const auto grade = static_cast<Grade>(index);
    object[fmt::format("{}_ns", get_name(grade))] = make_total_json(durations.get_duration(grade));
  }
  object.update(details);
  return object;
}

Json make_healthy_state_json(const HealthyState& state) {
  return {
      {"root_distance_ns", state.root_distance.count()},
      {"stratum", state.stratum},
      {"max_reference_age_ns", state.max_reference_age.count()},
      {"reference_id",
       state.reference_id ? Json(format_reference({state.stratum, *state.reference_id})) : Json()}};
}

Json make_server_json(const ServerSummary& server) {
  const auto make_reference_json = [](const ServerReference& reference) {
    return Json{{"stratum", reference.stratum}, {"id", format_reference(reference)}};
  };
  const auto& [min_delays, max_error, healthy_state] = server.declarations;
  Json object = {
      {"name", server.name},
      {"address", server.address},
      {"group", server.group},
      {"references", make_array(server.references, make_reference_json)},
      {"min_forward_delay_ns", min_delays.forward.count()},
      {"min_reverse_delay_ns", min_delays.reverse.count()},
      {"max_error_ns", max_error ? Json(max_error->count()) : Json()},
      {"healthy_state", healthy_state ? make_healthy_state_json(*healthy_state) : Json()},
      {"declaration_disproved", server.is_declaration_disproved},
      {"rejected_ns", server.rejected_duration.count()}};
  object.update(make_period_json(server.period));
  return object;
}

Json make_declarations_json(const HostDeclarations& declarations) {
  return {{"tolerated_liars", declarations.tolerated_liar_count},
          {"max_nominal_error_ppb", declarations.max_nominal_error.ppb},
          {"max_baseline_deviation_ppb", declarations.max_baseline_deviation.ppb},
          {"max_rate_change_ppb_per_s", declarations.rate_change_limit_ppb_per_s}};
}

Json make_system_clock_json(const SystemClockSummary& summary) {
  return {{"within_tolerance", summary.durations.get_share_within_tolerance()},
          {"max_error_ns", make_bound_json(summary.max_error)}};
}

Json make_events_json(const auto& events_by_kind) {
  Json array = Json::array();
  for (const auto& [kind, events] : events_by_kind) {
    array.push_back(
        make_period_json(events.period, {{"kind", get_name(kind)}, {"count", events.count}}));
  }
  return array;
}

Json make_failure_json(const FailedPeriod& failed) {
  return make_period_json(failed.period, {{"failed_ns", failed.failed_duration.count()},
                                          {"kinds", list_names<Grade>(failed.grades)}});
}

Json make_host_json(const AuditedHost& host) {
  const std::optional<OffsetRange>& offset = host.system_clock.offset;
  Json object = {{"host_name", host.host_name},
                 {"machine_id", host.machine_id},
                 {"state_dir", host.state_directory.string()}};
  object.update(make_shares_json(
      host.period, host.durations,
      {{"max_bound_ns", make_bound_json(host.max_bound)},
       {"declarations_in_doubt_ns", host.doubted_declaration_duration.count()},
       {"freeze_detectable", host.is_freeze_detectable ? Json(*host.is_freeze_detectable) : Json()},
       {"min_system_offset_ns", offset ? Json(offset->min.count()) : Json()},
       {"max_system_offset_ns", offset ? Json(offset->max.count()) : Json()},
       {"system_clock", make_system_clock_json(host.system_clock)},
       {"untraceable",
        host.untraceable_period ? make_period_json(*host.untraceable_period) : Json()},
       {"damaged", host.has_damaged_end},
       {"interruptions", make_events_json(host.interruptions)},
       {"violation_count", host.violation_count},
       {"refined_failed_periods", make_array(host.refined_failed_periods, make_failure_json)},
       {"declarations", make_array(host.declarations, make_declarations_json)},
       {"servers", make_array(host.servers, make_server_json)},
       {"defects", host.defects}}));
  return object;
}

Json make_fleet_host_json(const AuditedHost& host, const std::vector<FleetTotals>& days) {
  Json object = make_host_json(host);
  object["site"] = host.site;
  object["days"] = make_array(days, [&host](const FleetTotals& day) {
    return make_shares_json(host.clip_days(day.period), host.sum_days(day.period), Json::object());
  });
  object["failed_periods"] = make_array(host.failed_periods, [](const FailedPeriod& failed) {
    Json failure = make_failure_json(failed);
    failure.update({{"max_bound_ns", make_bound_json(failed.max_bound)},
                    {"reasons", list_names<ServiceLimit>(failed.limits)},
                    {"causes", list_names<FailureCause>(failed.causes)},
                    {"incidents", failed.incident_indexes}});
    return failure;
  });
  Json& alarm_counts = object["alarm_counts"] = Json::object();
  for (const auto& [kind, events] : host.alarms) {
    alarm_counts[std::string(get_name(kind))] = events.count;
  }
  object["alarm_periods"] = make_events_json(host.alarms);
  return object;
}

Json make_totals_json(const FleetTotals& totals) {
  return make_shares_json(totals.period, totals.durations,
                          {{"failed_host_count", totals.failed_host_count},
                           {"refined_failed_host_count", totals.refined_failed_host_count},
                           {"worst_host_within_tolerance", totals.worst_share}});
}

}  // namespace

void write_audit_json(const AuditReport& report, const TextSink& write_text) {
  Json members = {{"tolerance_ns", report.tolerance.count()}};
  members.update(make_host_json(report.host));
  JsonObjectWriter writer(members, write_text);
  writer.start_array("violations");
  fmt::memory_buffer buffer;
  report.violations.visit_elements([&](const GradedPeriod& violation) {
    writer.write_element_text(format_violation(violation, buffer));
  });
  writer.start_array("gaps");
  report.gaps.visit_elements(
      [&](const GradedPeriod& gap) { writer.write_element(make_period_json(gap.period)); });
  writer.start_array("rejected_servers");
  report.rejections.visit_elements([&](const ServerRejection& rejection) {
    writer.write_element(make_period_json(
        rejection.period, {{"server", report.host.servers[rejection.server_index].name},
                           {"verdict", get_name(rejection.verdict)}}));
  });
  writer.start_array("alarms");
  report.alarms.visit_elements([&](const AlarmEvent& alarm) {
    writer.write_element({{"time", format_time(alarm.time)},
                          {"kind", get_name(alarm.kind)},
                          {"active", alarm.is_active},
                          {"message", report.get_message(alarm)}});
  });
  writer.finish_object();
}

void write_audit_json(const FleetReport& report, const TextSink& write_text) {
  Json members = {
      {"tolerance_ns", report.tolerance.count()},
      {"period_stated", report.is_period_stated},
      {"host_count", report.hosts.size()},
      {"untraceable_host_count", report.untraceable_host_count},
      {"damaged_host_count", std::ranges::count_if(report.hosts, &AuditedHost::has_damaged_end)},
      {"failed_system_clock_count", report.failed_system_clock_count},
      {"unexplained_period_count", report.count_unexplained_periods()}};
  members.update(make_totals_json(report.totals));
  JsonObjectWriter writer(members, write_text);
  writer.start_array("days");
  for (const FleetTotals& day : report.days) {
    writer.write_element(make_totals_json(day));
  }
  writer.start_array("incidents");
  for (const AuditIncident& incident : report.incidents) {
    Json object = make_period_json(incident.period, make_incident_json(incident));
    object.update({{"host_count", incident.host_indexes.size()},
                   {"failed_host_count", incident.failed_host_count},
                   {"hosts", incident.host_indexes}});
    writer.write_element(object);
  }
  writer.start_array("hosts");
  for (const AuditedHost& host : report.hosts) {
    writer.write_element(make_fleet_host_json(host, report.days));
  }
  writer.finish_object();
}

}  // namespace curlew
