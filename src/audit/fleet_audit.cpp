#include "audit/fleet_audit.h"

#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <map>
#include <set>

#include "audit/history_files.h"
#include "common/time_text.h"

namespace curlew {
namespace {

/// Each thread reads one history file of up to 16 MiB.
constexpr int kMaxThreadCount = 16;
constexpr std::size_t kMaxDefectCount = 10;
/// Daemons write every 10 s, so the histories of healthy hosts end up to this far apart.
constexpr Duration kMaxEdgeDifference = std::chrono::seconds{12};
/// The time for which a starting daemon may be outside the tolerance.
constexpr Duration kMaxStartDuration = std::chrono::seconds{5};

Result<> check_distinct(std::span<const std::filesystem::path> state_directories) {
  std::set<std::filesystem::path> canonical_paths;
  for (const std::filesystem::path& directory : state_directories) {
    std::error_code error;
    const std::filesystem::path path = std::filesystem::canonical(directory, error);
    if (!error && !canonical_paths.insert(path).second) {
      return make_input_error("{}: the state directory is given twice", directory.string());
    }
  }
  return {};
}

Result<AuditedHost> summarize_host(const std::filesystem::path& state_directory,
                                   const AuditSettings& settings) {
  CURLEW_ASSIGN_OR_RETURN(AuditReport report, audit_host(state_directory, settings));
  std::vector<std::string>& defects = report.host.defects;
  if (const std::size_t defect_count = defects.size(); defect_count > kMaxDefectCount + 1) {
    defects.resize(kMaxDefectCount);
    defects.push_back(fmt::format("{} more defects", defect_count - kMaxDefectCount));
    defects.shrink_to_fit();
  }
  return std::move(report.host);
}

void visit_in_parallel(std::size_t count, const auto& handle_index) {
  tbb::task_arena(std::min(kMaxThreadCount, tbb::this_task_arena::max_concurrency())).execute([&] {
    tbb::parallel_for(std::size_t{0}, count, handle_index);
  });
}

/// Returns the host's period without the failures that directly follow the start of its daemon.
Period get_period_after_start(const AuditedHost& host) {
  Period period = host.period;
  for (const FailedPeriod& failed : host.failed_periods) {
    if ((failed.causes & to_causes(FailureCause::kDaemonStart)).any() &&
        failed.period.end - host.period.begin <= kMaxStartDuration &&
        failed.period.end < host.period.end) {
      period.begin = failed.period.end;
    }
  }
  return period;
}

/// Both members are in the order of the state directories.
struct RecordedPeriods {
  std::vector<std::optional<Period>> periods;
  /// The start of a history whose older files were deleted, and otherwise UnixTime::min().
  std::vector<UnixTime> retained_begins;
};

/// Gives the copies of one history the earliest of their `retained_begins`, so that a copy with
/// fewer files cannot pass as a second host. Copies have the same block at the latest start of
/// their machine ID, and clones of a machine do not.
void align_begins_of_copies(std::span<const std::filesystem::path> state_directories,
                            const AuditSettings& settings, std::span<const std::string> machine_ids,
                            std::span<UnixTime> retained_begins) {
  std::map<std::string, std::set<UnixTime>> begins_by_machine_id;
  for (std::size_t index = 0; index < machine_ids.size(); ++index) {
    const bool is_in_period = retained_begins[index] < settings.end.value_or(UnixTime::max());
    begins_by_machine_id[machine_ids[index]].insert(is_in_period ? retained_begins[index]
                                                                 : UnixTime::min());
  }
  std::vector<std::string> block_ids(machine_ids.size());
  visit_in_parallel(block_ids.size(), [&](std::size_t index) {
    const std::set<UnixTime>& begins = begins_by_machine_id.at(machine_ids[index]);
    if (begins.size() > 1) {
      AuditSettings overlap_settings = settings;
      overlap_settings.begin = *begins.rbegin();
      if (const auto report = audit_host(state_directories[index], overlap_settings)) {
        block_ids[index] = report->host.first_block_id;
      }
    }
  });
  std::map<std::string, std::set<UnixTime>> begins_by_block_id;
  for (std::size_t index = 0; index < block_ids.size(); ++index) {
    begins_by_block_id[block_ids[index]].insert(retained_begins[index]);
  }
  for (std::size_t index = 0; index < block_ids.size(); ++index) {
    if (!block_ids[index].empty()) {
      retained_begins[index] = *begins_by_block_id[block_ids[index]].begin();
    }
  }
}

RecordedPeriods read_recorded_periods(std::span<const std::filesystem::path> state_directories,
                                      const AuditSettings& settings) {
  std::vector<std::optional<Period>> periods(state_directories.size());
  std::vector<std::string> machine_ids(periods.size());
  std::vector<UnixTime> retained_begins(periods.size(), UnixTime::min());
  visit_in_parallel(periods.size(), [&](std::size_t index) {
    const Result<AuditReport> report =
        audit_history_ends(state_directories[index],
                           {.tolerance = settings.tolerance, .machine_id = settings.machine_id});
    if (report) {
      const Period period = get_period_after_start(report->host);
      periods[index] = period;
      machine_ids[index] = report->host.machine_id;
      if (has_expired_files(state_directories[index] / kHistoryDirectoryName)) {
        retained_begins[index] = period.begin;
      }
    }
  });
  if (!settings.begin) {
    align_begins_of_copies(state_directories, settings, machine_ids, retained_begins);
  }
  return {std::move(periods), std::move(retained_begins)};
}

/// Returns the period from the first to the last record of any host, less the seconds in which only
/// some hosts had started, or had written their last block.
std::optional<Period> find_common_period(std::vector<std::optional<Period>> periods) {
  std::erase_if(periods, [](const std::optional<Period>& period) { return !period; });
  if (periods.empty()) {
    return std::nullopt;
  }
  Period hull = *periods.front();
  for (const std::optional<Period>& period : periods) {
    hull = hull.extend_over(*period);
  }
  Period common = hull;
  for (const std::optional<Period>& period : periods) {
    if (period->begin - hull.begin <= kMaxEdgeDifference) {
      common.begin = std::max(common.begin, period->begin);
    }
    if (hull.end - period->end <= kMaxEdgeDifference) {
      common.end = std::min(common.end, period->end);
    }
  }
  return common.is_empty() ? hull : common;
}

AuditedHost make_unrecorded_host(const std::filesystem::path& state_directory, const Period& period,
                                 std::string defect) {
  AuditedHost host{.state_directory = state_directory,
                   .period = {period.begin, period.begin},
                   .defects = {std::move(defect)}};
  host.add_period({.period = period, .causes = to_causes(FailureCause::kNoHistory)});
  host.system_clock.durations = host.durations;
  return host;
}

/// Finds the hosts that share a history, a machine ID or a name.
void compare_identities(std::vector<AuditedHost>& hosts) {
  std::map<std::string, const AuditedHost*> hosts_by_block_id;
  std::map<std::string, const AuditedHost*> hosts_by_machine_id;
  std::map<std::string, AuditedHost*> hosts_by_name;
  const auto find_first = [](auto& first_hosts, const std::string& key, AuditedHost& host) {
    return key.empty() ? &host : first_hosts.try_emplace(key, &host).first->second;
  };
  for (AuditedHost& host : hosts) {
    if (const auto* original = find_first(hosts_by_block_id, host.first_block_id, host);
        original != &host) {
      host = make_unrecorded_host(
          host.state_directory, host.period,
          fmt::format("the history is a copy: machine ID {} also wrote the history in {}",
                      host.machine_id, original->state_directory.string()));
    }
    if (const auto* first = find_first(hosts_by_machine_id, host.machine_id, host);
        first != &host) {
      host.defects.push_back(fmt::format("machine ID {} also wrote the history in {}",
                                         host.machine_id, first->state_directory.string()));
    }
    if (AuditedHost* first = find_first(hosts_by_name, host.host_name, host); first != &host) {
      first->is_name_shared = host.is_name_shared = true;
    }
  }
}

std::vector<FleetTotals> list_days(const FleetReport& report) {
  const Period& period = report.totals.period;
  std::set<UnixTime> ends = {period.end};
  for (const AuditedHost& host : report.hosts) {
    for (const auto& [day, durations] : host.recorded_days) {
      ends.insert({day, day + std::chrono::days{1}});
    }
  }
  std::vector<FleetTotals> days;
  UnixTime begin = period.begin;
  for (const UnixTime end : ends) {
    if (end > begin && end <= period.end) {
      days.push_back({{std::exchange(begin, end), end}});
    }
  }
  return days;
}

void add_host(FleetTotals& totals, std::size_t host_index, const GradeDurations& durations) {
  totals.durations.add_durations(durations);
  totals.failed_host_count += durations.is_compliant() ? 0 : 1;
  if (const double share = durations.get_share_within_tolerance(); share < totals.worst_share) {
    totals.worst_share = share;
    totals.worst_host_index = host_index;
  }
}

}  // namespace

Result<FleetReport> audit_fleet(std::span<const std::filesystem::path> state_directories,
                                const AuditSettings& settings) {
  CURLEW_RETURN_IF_ERROR(check_distinct(state_directories));
  const RecordedPeriods recorded = settings.begin && settings.end
                                       ? RecordedPeriods{}
                                       : read_recorded_periods(state_directories, settings);
  const Result<Period> period = select_period(settings, find_common_period(recorded.periods));
  std::vector<Result<AuditedHost>> results(state_directories.size());
  visit_in_parallel(results.size(), [&](std::size_t index) {
    AuditSettings host_settings = settings;
    const bool starts_late = period && !settings.begin &&
                             recorded.retained_begins[index] > period->begin &&
                             recorded.retained_begins[index] < period->end;
    if (period) {
      host_settings.begin = starts_late ? recorded.retained_begins[index] : period->begin;
      host_settings.end = period->end;
    }
    Result<AuditedHost>& host = results[index] =
        summarize_host(state_directories[index], host_settings);
    if (host && starts_late) {
      host->defects.push_back(
          fmt::format("not audited before {}: the older history files were deleted",
                      format_time(host->period.begin)));
    }
  });
  if (!results.empty() &&
      std::ranges::none_of(results, [](const auto& result) { return result.has_value(); })) {
    return tl::unexpected(results.front().error());
  }
  if (!period) {
    return tl::unexpected(period.error());
  }

  FleetReport report{.tolerance = settings.tolerance, .totals = {*period}};
  for (std::size_t index = 0; index < results.size(); ++index) {
    report.hosts.push_back(results[index] ? std::move(*results[index])
                                          : make_unrecorded_host(state_directories[index], *period,
                                                                 results[index].error().message));
  }
  compare_identities(report.hosts);
  report.days = list_days(report);
  for (std::size_t index = 0; index < report.hosts.size(); ++index) {
    add_host(report.totals, index, report.hosts[index].durations);
    report.untraceable_host_count += report.hosts[index].untraceable_period ? 1 : 0;
    report.failed_system_clock_count +=
        report.hosts[index].system_clock.durations.is_compliant() ? 0 : 1;
    for (FleetTotals& day : report.days) {
      add_host(day, index, report.hosts[index].sum_days(day.period));
    }
  }
  return report;
}

}  // namespace curlew
