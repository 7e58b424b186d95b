#include "audit/audit_tables.h"

#include <fmt/format.h>

#include <numeric>

#include "common/duration_text.h"
#include "common/time_text.h"

namespace curlew {
namespace {

/// The hosts that failed share this many rows of failed periods, and each has at least one.
constexpr std::size_t kFailedPeriodRowCount = 1000;

using HostList = std::vector<const AuditedHost*>;

/// Rounds down, so that only the whole total shows 100%.
std::string format_percentage(const GradeDurations& durations, GradeDurations::Total part) {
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

std::string join_names(const auto& names) { return fmt::format("{}", fmt::join(names, ", ")); }

/// Appends the period, the tolerance and a row for each grade.
void append_grade_rows(std::vector<AuditRow>& rows, const Period& period, Duration tolerance,
                       const GradeDurations& durations) {
  const auto format_part = [&durations](GradeDurations::Total part) {
    return fmt::format("{} ({})",
                       part <= Duration::max() ? format_duration(Duration{part})
                                               : fmt::format("{}d", part / std::chrono::days{1}),
                       format_percentage(durations, part));
  };
  const auto format_grade = [&](Grade grade) { return format_part(durations.get_duration(grade)); };
  rows.insert(rows.end(), {{"From", format_time(period.begin)},
                           {"To", format_time(period.end)},
                           {"Tolerance", format_duration(tolerance)},
                           {"Within tolerance", format_part(durations.get_within_tolerance())},
                           {"Of which proved", format_grade(Grade::kProved)},
                           {"Of which route-compensated", format_grade(Grade::kRouteCompensated)},
                           {"Above tolerance", format_grade(Grade::kAboveTolerance)},
                           {"Contradicted", format_grade(Grade::kContradicted)},
                           {"Unsynchronized", format_grade(Grade::kUnsynchronized)},
                           {"No record", format_grade(Grade::kGap)}});
}

AuditTable make_day_table(const FleetReport& report) {
  AuditTable table{"Days", {"UTC day", "Within tolerance", "Proved", "Failed hosts", "Worst host"}};
  for (const FleetTotals& day : report.days) {
    const AuditedHost& host = report.hosts[day.worst_host_index];
    const GradeDurations worst = host.sum_days(day.period);
    table.rows.push_back(
        {format_days(day.period),
         format_percentage(day.durations, day.durations.get_within_tolerance()),
         format_percentage(day.durations, day.durations.get_duration(Grade::kProved)),
         std::to_string(day.failed_host_count),
         worst.is_compliant()
             ? "-"
             : fmt::format("{} ({})", host.get_label(),
                           format_percentage(worst, worst.get_within_tolerance()))});
  }
  return table;
}

AuditTable make_failed_period_table(const HostList& hosts, std::size_t failed_host_count) {
  AuditTable table{"Failed periods",
                   {"Host", "From", "To", "Time failed", "Largest bound", "Kinds", "Reasons"}};
  const std::size_t max_period_count =
      std::max<std::size_t>(kFailedPeriodRowCount / std::max<std::size_t>(failed_host_count, 1), 1);
  for (const AuditedHost* host : hosts) {
    std::vector<FailedPeriod> periods = host->failed_periods;
    join_failed_periods(periods, max_period_count);
    for (const FailedPeriod& failed : periods) {
      table.rows.push_back(
          {host->get_label(),
           format_milliseconds(floor<std::chrono::milliseconds>(failed.period.begin)),
           format_milliseconds(ceil<std::chrono::milliseconds>(failed.period.end)),
           format_duration(ceil<std::chrono::milliseconds>(failed.failed_duration)),
           format_max_bound(failed.max_bound), join_names(list_names<Grade>(failed.grades)),
           join_names(list_names<ServiceLimit>(failed.limits))});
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
                        {"Host", "Machine ID", "Result", "Within tolerance", "Proved",
                         "Largest bound", "System clock offset", "Configuration"}};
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
    host_table.rows.push_back({host->get_label(), host->machine_id,
                               durations.is_compliant() ? "passed" : "FAILED",
                               format_percentage(durations, durations.get_within_tolerance()),
                               format_percentage(durations, durations.get_duration(Grade::kProved)),
                               format_max_bound(host->max_bound),
                               format_offset_range(host->system_offset), entry->second});
  }
  tables.insert(tables.begin(), std::move(host_table));
  return tables;
}

AuditTable make_rejection_table(const HostList& hosts) {
  std::map<AuditRow, std::pair<std::size_t, Duration>> totals_by_server;
  for (const AuditedHost* host : hosts) {
    for (const ServerSummary& server : host->servers) {
      if (server.rejected_duration > Duration::zero()) {
        auto& [host_count, max_duration] = totals_by_server[{server.name, server.address}];
        ++host_count;
        max_duration = std::max(max_duration, server.rejected_duration);
      }
    }
  }
  AuditTable table{"Rejected servers", {"Server", "Address", "Hosts", "Most time on one host"}};
  for (const auto& [server, totals] : totals_by_server) {
    table.rows.push_back(
        {server[0], server[1], std::to_string(totals.first), format_duration(totals.second)});
  }
  return table;
}

AuditTable make_alarm_table(const HostList& hosts) {
  std::map<AlarmKind, std::pair<std::size_t, std::size_t>> counts_by_kind;
  for (const AuditedHost* host : hosts) {
    for (const auto& [kind, raise_count] : host->alarm_counts) {
      ++counts_by_kind[kind].first;
      counts_by_kind[kind].second += raise_count;
    }
  }
  AuditTable table{"Alarms", {"Alarm", "Hosts", "Times raised"}};
  for (const auto& [kind, counts] : counts_by_kind) {
    table.rows.push_back(
        {std::string(get_name(kind)), std::to_string(counts.first), std::to_string(counts.second)});
  }
  return table;
}

AuditTable make_defect_table(const HostList& hosts) {
  AuditTable table{"Defects", {"Host", "Defect"}};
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

std::vector<AuditRow> make_summary_rows(const AuditReport& report) {
  const AuditedHost& host = report.host;
  std::vector<AuditRow> rows = {{"Host", host.get_label()}, {"Machine ID", host.machine_id}};
  append_grade_rows(rows, host.period, report.tolerance, host.durations);
  rows.push_back({"Largest bound", format_max_bound(host.max_bound)});
  rows.push_back({"System clock offset", format_offset_range(host.system_offset)});
  return rows;
}

std::vector<AuditRow> make_summary_rows(const FleetReport& report) {
  std::vector<AuditRow> rows = {{"Hosts", std::to_string(report.hosts.size())},
                                {"Failed hosts", std::to_string(report.totals.failed_host_count)}};
  append_grade_rows(rows, report.totals.period, report.tolerance, report.totals.durations);
  return rows;
}

std::vector<AuditTable> make_configuration_tables(const AuditedHost& host) {
  AuditTable servers{"Servers",
                     {"Server", "Address", "References", "Declared forward delay",
                      "Declared reverse delay", "Declared error"}};
  for (const ServerSummary& server : host.servers) {
    std::vector<std::string> references;
    references.reserve(server.references.size());
    for (const ServerReference& reference : server.references) {
      references.push_back(
          fmt::format("{} (stratum {})", format_reference(reference), reference.stratum));
    }
    std::ranges::sort(references);
    const auto format_delay = [&server](Duration delay) {
      return delay == Duration::zero()
                 ? "-"
                 : format_duration(delay) + (server.is_declaration_disproved ? " (disproved)" : "");
    };
    const auto& [min_delays, max_error] = server.declarations;
    servers.rows.push_back({server.name, server.address, join_names(references),
                            format_delay(min_delays.forward), format_delay(min_delays.reverse),
                            max_error ? format_duration(*max_error) : "-"});
  }
  AuditTable fault_models{
      "Declared fault models",
      {"Liars in any 3 minutes", "Nominal rate error", "Deviation from baseline", "Rate change"}};
  for (const HostDeclarations& declarations : host.declarations) {
    fault_models.rows.push_back(
        {std::to_string(declarations.tolerated_liar_count),
         fmt::format("{:g} ppm", declarations.max_nominal_error.ppb / 1e3),
         fmt::format("{:g} ppm", declarations.max_baseline_deviation.ppb / 1e3),
         fmt::format("{:g} ppm/s", declarations.rate_change_limit_ppb_per_s / 1e3)});
  }
  return {servers, fault_models};
}

std::vector<AuditTable> make_fleet_tables(const FleetReport& report) {
  HostList hosts(report.hosts.size());
  std::iota(hosts.begin(), hosts.end(), report.hosts.data());
  std::ranges::stable_sort(hosts, {}, [](const AuditedHost* host) {
    return host->durations.get_share_within_tolerance();
  });
  std::vector<AuditTable> tables = {
      make_day_table(report), make_failed_period_table(hosts, report.totals.failed_host_count)};
  std::ranges::move(make_host_tables(hosts), std::back_inserter(tables));
  tables.push_back(make_rejection_table(hosts));
  tables.push_back(make_alarm_table(hosts));
  tables.push_back(make_defect_table(hosts));
  return tables;
}

}  // namespace curlew
