#include "audit/audit_tables.h"

#include <fmt/format.h>

#include <numeric>
#include <set>

#include "audit/audit_wording.h"
#include "common/duration_text.h"
#include "common/time_text.h"

namespace curlew {
namespace {

/// The hosts that failed share this many rows of failed periods, and each has at least one.
constexpr std::size_t kFailedPeriodRowCount = 1000;

using HostList = std::vector<const AuditedHost*>;

/// Rounds down, so that only the whole total shows 100%.
std::string format_percentage(const GradeDurations& durations, GradeDurations::Total part) {
  if (durations.get_total() == GradeDurations::Total::zero()) {
    return "-";
  }
  const auto millionths = static_cast<std::int64_t>(part * 100'000'000 / durations.get_total());
  return fmt::format("{}.{:06}%", millionths / 1'000'000, millionths % 1'000'000);
}

std::string format_offset_range(const std::optional<OffsetRange>& range) {
  const auto format_offset = [](Duration offset) {
    return format_duration(std::chrono::round<std::chrono::microseconds>(offset));
  };
  return range ? fmt::format("{} to {}", format_offset(range->min), format_offset(range->max))
               : "-";
}

std::string format_days(const Period& period) {
  const auto format_date = [](UnixTime time) {
    const std::string text = format_time(time);
    return text.substr(0, text.find('T'));
  };
  const std::string first_date = format_date(period.begin);
  const std::string last_date = format_date(period.end - Duration{1});
  return first_date == last_date ? first_date : first_date + " to " + last_date;
}

std::string format_milliseconds(std::chrono::sys_time<std::chrono::milliseconds> time) {
  std::string text = format_time(time);
  return text.erase(text.find('.') + 4, 6);
}

std::string format_total(Duration total) {
  return format_duration(total < std::chrono::seconds{1} ? total
                                                         : round<std::chrono::milliseconds>(total));
}

std::string format_begin(const Period& period) {
  return format_milliseconds(floor<std::chrono::milliseconds>(period.begin));
}

std::string format_end(const Period& period) {
  return format_milliseconds(ceil<std::chrono::milliseconds>(period.end));
}

std::string format_share(const GradeDurations& durations) {
  return format_percentage(durations, durations.get_within_tolerance());
}

std::string format_result(const AuditedHost& host) {
  if (!host.durations.is_compliant()) {
    return host.durations.get_refined_durations().is_compliant() ? "FAILED as served" : "FAILED";
  }
  if (host.has_damaged_end) {
    return "DAMAGED HISTORY";
  }
  return host.untraceable_period ? "NOT TRACEABLE" : "passed";
}

std::string format_system_clock(const SystemClockSummary& summary) {
  return summary.max_error == Duration::zero()
             ? "not measured"
             : fmt::format("{} within tolerance; error up to {}", format_share(summary.durations),
                           format_duration(ceil<std::chrono::microseconds>(summary.max_error)));
}

std::string join_names(const auto& names) { return fmt::format("{}", fmt::join(names, ", ")); }

/// Appends the period, the tolerance and a row for each grade.
void append_grade_rows(std::vector<AuditRow>& rows, const Period& period, Duration tolerance,
                       const GradeDurations& durations) {
  const auto format_part = [&durations](GradeDurations::Total part) {
    return fmt::format("{} ({})",
                       part <= Duration::max() ? format_total(Duration{part})
                                               : fmt::format("{}d", part / std::chrono::days{1}),
                       format_percentage(durations, part));
  };
  const auto format_grade = [&](Grade grade) { return format_part(durations.get_duration(grade)); };
  const GradeDurations refined = durations.get_refined_durations();
  rows.insert(
      rows.end(),
      {{"From", format_time(period.begin)},
       {"To", format_time(period.end)},
       {"Tolerance", format_duration(tolerance)},
       {"Within tolerance", format_part(durations.get_within_tolerance())},
       {"Of which proved", format_grade(Grade::kProved)},
       {"Proved without declarations", format_part(durations.get_proved_without_declarations())},
       {"Of which route-compensated", format_grade(Grade::kRouteCompensated)},
       {"Above tolerance", format_grade(Grade::kAboveTolerance)},
       {"Contradicted", format_grade(Grade::kContradicted)},
       {"Unsynchronized", format_grade(Grade::kUnsynchronized)},
       {"No record", format_grade(Grade::kGap)},
       {"Refined: within tolerance", format_part(refined.get_within_tolerance())},
       {"Refined: proved", format_part(refined.get_duration(Grade::kProved))}});
}

AuditTable make_day_table(const FleetReport& report) {
  AuditTable table{
      "Days",
      "The time of all hosts together, for each day.",
      {"UTC day", "Within tolerance", "Proved", "Refined", "Failed hosts", "Worst host"}};
  for (const FleetTotals& day : report.days) {
    const AuditedHost& host = report.hosts[day.worst_host_index];
    const GradeDurations worst = host.sum_days(day.period);
    table.rows.push_back(
        {format_days(day.period), format_share(day.durations),
         format_percentage(day.durations, day.durations.get_duration(Grade::kProved)),
         format_share(day.durations.get_refined_durations()), std::to_string(day.failed_host_count),
         worst.is_compliant() ? "-"
                              : fmt::format("{} ({})", host.get_label(), format_share(worst))});
  }
  return table;
}

/// Returns the share of one host among `failed_host_count` in the rows of a table.
std::vector<FailedPeriod> limit_failed_periods(std::vector<FailedPeriod> periods,
                                               std::size_t failed_host_count) {
  join_failed_periods(periods,
                      std::max<std::size_t>(
                          kFailedPeriodRowCount / std::max<std::size_t>(failed_host_count, 1), 1));
  return periods;
}

AuditRow make_failure_row(const AuditedHost& host, const FailedPeriod& failed) {
  return {host.get_label(), format_begin(failed.period), format_end(failed.period),
          format_duration(ceil<std::chrono::milliseconds>(failed.failed_duration))};
}

AuditTable make_incident_table(const FleetReport& report) {
  AuditTable table{
      "Incidents",
      "Faults that hosts shared, by cause. A failed host was outside the tolerance during the "
      "incident, although not necessarily because of it. A start is within about 20 s. An end can "
      "be a minute late, or 3 minutes for a wrong server.",
      {"Number", "From", "To", "Hosts", "Failed hosts", "Cause", "What happened"}};
  for (const AuditIncident& incident : report.incidents) {
    table.rows.push_back({std::to_string(table.rows.size() + 1), format_begin(incident.period),
                          format_end(incident.period), std::to_string(incident.host_indexes.size()),
                          std::to_string(incident.failed_host_count),
                          std::string(get_name(incident.cause)),
                          describe_incident(incident) + ". " + explain_incident(incident)});
  }
  return table;
}

AuditTable make_failed_period_table(const HostList& hosts, std::size_t failed_host_count) {
  AuditTable table{
      "Failed periods",
      "When each failed host was outside the tolerance, and why; worst host first. A row can join "
      "nearby failures. At every other audited time, the host was within the tolerance.",
      {"Host", "From", "To", "Time failed", "Largest bound", "What happened"}};
  for (const AuditedHost* host : hosts) {
    for (const FailedPeriod& failed :
         limit_failed_periods(host->failed_periods, failed_host_count)) {
      AuditRow& row = table.rows.emplace_back(make_failure_row(*host, failed));
      row.insert(row.end(), {format_max_bound(failed.max_bound), describe_failure(failed)});
    }
  }
  return table;
}

/// Returns the table of hosts, followed by the tables of their distinct configurations.
std::vector<AuditTable> make_host_tables(const HostList& hosts) {
  std::vector<AuditTable> tables = make_configuration_tables({});
  for (AuditTable& table : tables) {
    table.header.insert(table.header.begin(), "Configuration");
  }
  AuditTable host_table{"Hosts",
                        "The result of each host, worst first. Configuration refers to the tables "
                        "Servers and Declared fault models.",
                        {"Host", "Machine ID", "Result", "Within tolerance", "Proved", "Refined",
                         "Largest bound", "System clock", "System clock offset", "Configuration"}};
  std::map<std::vector<AuditRow>, std::string> labels_by_configuration;
  int configuration_count = 0;
  for (const AuditedHost* host : hosts) {
    std::vector<AuditTable> configuration = make_configuration_tables(*host);
    std::vector<AuditRow> key;
    for (const AuditTable& table : configuration) {
      key.insert(key.end(), table.rows.begin(), table.rows.end());
    }
    const std::string new_label = key.empty() ? "-" : fmt::format("C{}", configuration_count + 1);
    const auto [entry, is_new] = labels_by_configuration.try_emplace(std::move(key), new_label);
    configuration_count += is_new && new_label != "-" ? 1 : 0;
    for (std::size_t index = 0; is_new && index < tables.size(); ++index) {
      for (AuditRow& row : configuration[index].rows) {
        row.insert(row.begin(), entry->second);
        tables[index].rows.push_back(std::move(row));
      }
    }
    const GradeDurations& durations = host->durations;
    host_table.rows.push_back(
        {host->get_label(), host->machine_id, format_result(*host), format_share(durations),
         format_percentage(durations, durations.get_duration(Grade::kProved)),
         format_share(durations.get_refined_durations()), format_max_bound(host->max_bound),
         format_system_clock(host->system_clock), format_offset_range(host->system_clock.offset),
         entry->second});
  }
  tables.insert(tables.begin(), std::move(host_table));
  return tables;
}

AuditTable make_traceability_table(const HostList& hosts) {
  AuditTable table{"Not traceable to UTC",
                   "In these periods, more of a host's servers than may be wrong named their own "
                   "clock as their reference. The host's bound then holds those servers' time, "
                   "which can be any distance from UTC.",
                   {"Host", "From", "To"}};
  for (const AuditedHost* host : hosts) {
    if (const std::optional<Period>& period = host->untraceable_period) {
      table.rows.push_back({host->get_label(), format_begin(*period), format_end(*period)});
    }
  }
  return table;
}

AuditTable make_rejection_table(const HostList& hosts) {
  struct Totals {
    std::set<const AuditedHost*> hosts;
    std::bitset<kServerVerdictCount> verdicts;
    Duration max_duration{};
    const AuditedHost* worst_host = nullptr;
  };
  std::map<AuditRow, Totals> totals_by_server;
  for (const AuditedHost* host : hosts) {
    for (const ServerSummary& server : host->servers) {
      if (server.rejected_duration == Duration::zero()) {
        continue;
      }
      Totals& totals = totals_by_server[{server.name, server.address}];
      totals.hosts.insert(host);
      totals.verdicts |= server.verdicts;
      if (server.rejected_duration > totals.max_duration) {
        totals.max_duration = server.rejected_duration;
        totals.worst_host = host;
      }
    }
  }
  AuditTable table{"Rejected servers",
                   "Servers that hosts did not use for a time. A host passes all the same while "
                   "its other servers keep the bound within the tolerance.",
                   {"Server", "Address", "Hosts", "Longest on", "Time there", "Why"}};
  for (const auto& [server, totals] : totals_by_server) {
    table.rows.push_back({server[0], server[1], std::to_string(totals.hosts.size()),
                          totals.worst_host->get_label(),
                          format_duration(ceil<std::chrono::milliseconds>(totals.max_duration)),
                          describe_rejections(totals.verdicts)});
  }
  return table;
}

AuditTable make_event_table(const HostList& hosts) {
  AuditTable table{
      "Alarms, restarts and pauses",
      "What the time service of each host reported or went through, from the first to the last "
      "occurrence. An event fails a host only if it appears under Failed periods.",
      {"Host", "From", "To", "Times", "What happened"}};
  for (const AuditedHost* host : hosts) {
    const auto add_row = [&](const EventSummary& events, std::string_view description) {
      table.rows.push_back({host->get_label(), format_begin(events.period),
                            events.period.is_empty() ? "-" : format_end(events.period),
                            std::to_string(events.count), std::string(description)});
    };
    for (const auto& [cause, events] : host->interruptions) {
      add_row(events, get_description(cause));
    }
    for (const auto& [kind, events] : host->alarms) {
      add_row(events, describe_alarm(kind));
    }
  }
  return table;
}

AuditTable make_defect_table(const HostList& hosts) {
  AuditTable table{"Defects",
                   "Parts of a history that are unreadable or copied from another host, which do "
                   "not count as a record, and hosts that share a machine ID.",
                   {"Host", "Defect"}};
  for (const AuditedHost* host : hosts) {
    for (const std::string& defect : host->defects) {
      table.rows.push_back({host->get_label(), defect});
    }
  }
  return table;
}

}  // namespace

std::string format_max_bound(Duration bound) {
  return bound != Duration::zero() ? format_duration(bound) : "-";
}

AuditTable make_refined_failure_table(std::span<const AuditedHost* const> hosts,
                                      std::size_t failed_host_count) {
  AuditTable table{"Failed periods after refinement",
                   "What remains of the failed periods once later proofs have narrowed the bounds. "
                   "A row can join nearby failures.",
                   {"Host", "From", "To", "Time failed", "Kinds"}};
  for (const AuditedHost* host : hosts) {
    for (const FailedPeriod& failed :
         limit_failed_periods(host->refined_failed_periods, failed_host_count)) {
      table.rows.emplace_back(make_failure_row(*host, failed))
          .push_back(join_names(list_names<Grade>(failed.grades)));
    }
  }
  return table;
}

std::vector<AuditRow> make_summary_rows(const AuditReport& report) {
  const AuditedHost& host = report.host;
  std::vector<AuditRow> rows = {{"Host", host.get_label()}, {"Machine ID", host.machine_id}};
  append_grade_rows(rows, host.period, report.tolerance, host.durations);
  rows.push_back({"Largest bound", format_max_bound(host.max_bound)});
  if (host.doubted_declaration_duration != Duration::zero()) {
    rows.push_back({"Declarations in doubt", format_total(host.doubted_declaration_duration)});
  }
  if (host.is_freeze_detectable == false) {
    rows.push_back({"Freeze", "not detectable: this virtual machine has no VMClock"});
  }
  rows.push_back({"System clock", format_system_clock(host.system_clock)});
  rows.push_back({"System clock offset", format_offset_range(host.system_clock.offset)});
  if (const std::optional<Period>& period = host.untraceable_period) {
    rows.push_back({"Not traceable to UTC",
                    fmt::format("from {} to {}: the servers had only their local clocks",
                                format_begin(*period), format_end(*period))});
  }
  return rows;
}

std::vector<AuditRow> make_summary_rows(const FleetReport& report) {
  std::vector<AuditRow> rows = {
      {"Hosts", std::to_string(report.hosts.size())},
      {"Failed hosts", std::to_string(report.totals.failed_host_count)},
      {"Failed hosts, refined", std::to_string(report.totals.refined_failed_host_count)},
      {"Failed periods outside incidents", std::to_string(report.count_unexplained_periods())}};
  append_grade_rows(rows, report.totals.period, report.tolerance, report.totals.durations);
  return rows;
}

std::vector<AuditTable> make_fleet_tables(const FleetReport& report) {
  HostList hosts(report.hosts.size());
  std::iota(hosts.begin(), hosts.end(), report.hosts.data());
  std::ranges::stable_sort(hosts, {}, [](const AuditedHost* host) {
    return std::pair(host->durations.get_share_within_tolerance(), !host->untraceable_period);
  });
  std::vector<AuditTable> tables = {
      make_incident_table(report),
      make_failed_period_table(hosts, report.totals.failed_host_count),
      make_refined_failure_table(hosts, report.totals.refined_failed_host_count),
      make_traceability_table(hosts),
      make_event_table(hosts),
      make_rejection_table(hosts),
      make_defect_table(hosts),
      make_day_table(report)};
  std::ranges::move(make_host_tables(hosts), std::back_inserter(tables));
  return tables;
}

}  // namespace curlew
