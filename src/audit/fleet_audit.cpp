#include "audit/fleet_audit.h"

#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <map>
#include <set>

#include "audit/host_records.h"

namespace curlew {
namespace {

/// Each thread reads one history file of up to 16 MiB.
constexpr int kMaxThreadCount = 16;
/// Daemons write every 10 s, so the histories of healthy hosts end up to this far apart.
constexpr Duration kMaxEdgeDifference = std::chrono::seconds{12};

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

void visit_in_parallel(std::size_t count, const auto& handle_index) {
  tbb::task_arena(std::min(kMaxThreadCount, tbb::this_task_arena::max_concurrency())).execute([&] {
    tbb::parallel_for(std::size_t{0}, count, handle_index);
  });
}

/// Gives the copies of one history the earliest of their `retained_begins`, so that a copy with
/// fewer files cannot pass as a second host. Copies have the same block at the latest start of
/// their machine ID, and clones of a machine do not.
void align_begins_of_copies(std::span<const std::filesystem::path> state_directories,
                            const AuditSettings& settings, std::span<HostRecords> hosts) {
  std::map<std::string, std::set<UnixTime>> begins_by_machine_id;
  for (const HostRecords& host : hosts) {
    const bool is_in_period = host.retained_begin < settings.end.value_or(UnixTime::max());
    begins_by_machine_id[host.machine_id].insert(is_in_period ? host.retained_begin
                                                              : UnixTime::min());
  }
  std::vector<std::string> block_ids(hosts.size());
  visit_in_parallel(block_ids.size(), [&](std::size_t index) {
    const std::set<UnixTime>& begins = begins_by_machine_id.at(hosts[index].machine_id);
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
    begins_by_block_id[block_ids[index]].insert(hosts[index].retained_begin);
  }
  for (std::size_t index = 0; index < block_ids.size(); ++index) {
    if (!block_ids[index].empty()) {
      hosts[index].retained_begin = *begins_by_block_id[block_ids[index]].begin();
    }
  }
}

/// The result is in the order of `state_directories`.
std::vector<HostRecords> read_recorded_periods(
    std::span<const std::filesystem::path> state_directories, const AuditSettings& settings) {
  std::vector<HostRecords> hosts(state_directories.size());
  if (!settings.begin || !settings.end) {
    visit_in_parallel(hosts.size(), [&](std::size_t index) {
      hosts[index] = read_host_records(state_directories[index], settings);
    });
  }
  if (!settings.begin) {
    align_begins_of_copies(state_directories, settings, hosts);
  }
  return hosts;
}

/// `periods` must not be empty.
Period compute_hull(std::span<const Period> periods) {
  Period hull = periods.front();
  for (const Period& period : periods) {
    hull = hull.extend_over(period);
  }
  return hull;
}

/// Returns the periods that determine the common one. A host without an estimate counts only by its
/// duration, unless no other has a record in the requested period.
std::vector<Period> select_host_periods(std::span<const HostRecords> hosts,
                                        const AuditSettings& settings) {
  std::vector<Period> periods;
  for (const HostRecords& host : hosts) {
    if (host.period && host.initial_outage) {
      periods.push_back(*host.period);
    }
  }
  const Period hull = periods.empty() ? Period{} : compute_hull(periods);
  const bool has_estimate = !periods.empty() &&
                            hull.end > settings.begin.value_or(UnixTime::min()) &&
                            hull.begin < settings.end.value_or(UnixTime::max());
  for (const HostRecords& host : hosts) {
    if (!host.period || host.initial_outage) {
      continue;
    }
    if (!has_estimate) {
      periods.push_back(*host.period);
    } else if (host.recorded_duration > hull.get_duration()) {
      // The system clock only selects the end of `hull` that gets the excess.
      const UnixTime begin =
          std::clamp(host.period->begin, hull.end - host.recorded_duration, hull.begin);
      periods.push_back({begin, add_to_time(begin.time_since_epoch().count(),
                                            to_nanoseconds(host.recorded_duration))});
    }
  }
  return periods;
}

/// Returns `begin`, or the earlier date that a system clock gives to a host's first outage. That
/// date may be wrong, so it applies only if no host can pass from `begin`.
UnixTime extend_begin_over_outages(UnixTime begin, std::span<const HostRecords> hosts,
                                   const AuditSettings& settings) {
  UnixTime outage_begin = begin;
  for (const HostRecords& host : hosts) {
    if (host.has_gap_before_estimate()) {
      outage_begin = std::min(outage_begin, host.first_record_time);
    } else if (host.period && host.initial_outage && host.period->begin <= begin &&
               begin < settings.end.value_or(UnixTime::max())) {
      return begin;
    }
  }
  return outage_begin;
}

/// Returns the period from the first to the last record of any host, less the seconds in which only
/// some hosts had started, or had written their last block. A record after an estimate counts even
/// if it may be misdated, because it may be the only evidence that the other hosts have stopped.
std::optional<Period> find_common_period(std::span<const HostRecords> hosts,
                                         const AuditSettings& settings) {
  const std::vector<Period> periods = select_host_periods(hosts, settings);
  if (periods.empty()) {
    return std::nullopt;
  }
  Period hull = compute_hull(periods);
  const Duration max_recorded_duration =
      std::ranges::max_element(hosts, {}, &HostRecords::recorded_duration)->recorded_duration;
  // After a step back, only the counter shows for how long a host has recorded.
  if (hull.is_empty() || hull.get_duration() < max_recorded_duration - kMaxEdgeDifference) {
    hull.end =
        add_to_time(hull.begin.time_since_epoch().count(), to_nanoseconds(max_recorded_duration));
  }
  Period common = hull;
  for (const Period& period : periods) {
    if (period.begin - hull.begin <= kMaxEdgeDifference) {
      common.begin = std::max(common.begin, period.begin);
    }
    if (hull.end - period.end <= kMaxEdgeDifference) {
      common.end = std::min(common.end, period.end);
    }
  }
  common = common.is_empty() ? hull : common;
  return Period{extend_begin_over_outages(common.begin, hosts, settings), common.end};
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
  Period period = report.totals.period;
  std::set<UnixTime> ends;
  for (const AuditedHost& host : report.hosts) {
    period = period.extend_over(host.period);
    for (const auto& [day, durations] : host.recorded_days) {
      ends.insert({day, day + std::chrono::days{1}});
    }
  }
  ends.insert(period.end);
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
  const std::vector<HostRecords> recorded = read_recorded_periods(state_directories, settings);
  const Result<Period> period = select_period(settings, find_common_period(recorded, settings));
  std::vector<Result<AuditedHost>> results(state_directories.size());
  visit_in_parallel(results.size(), [&](std::size_t index) {
    const std::filesystem::path& directory = state_directories[index];
    const HostRecords& records = recorded[index];
    if (!period) {
      results[index] = summarize_host(directory, settings);
    } else if (settings.begin ||
               std::ranges::count(recorded, records.machine_id, &HostRecords::machine_id) > 1) {
      // A copy is recognized only if it keeps the start of its original.
      results[index] = summarize_period(directory, settings, *period, records);
    } else {
      results[index] = summarize_live_host(directory, settings, *period, records);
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
