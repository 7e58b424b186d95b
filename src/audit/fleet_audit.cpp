#include "audit/fleet_audit.h"

#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <map>
#include <set>

#include "common/text.h"
#include "history/history_reader.h"

namespace curlew {
namespace {

/// More threads only compete for the disk.
constexpr int kMaxThreadCount = 16;

void visit_in_parallel(std::size_t count, const auto& handle_index) {
  tbb::task_arena(std::min(kMaxThreadCount, tbb::this_task_arena::max_concurrency())).execute([&] {
    tbb::parallel_for(std::size_t{0}, count, handle_index);
  });
}

/// Keeps only what does not grow with the history's events and defects.
AuditedHost summarize_report(AuditReport report) {
  constexpr std::size_t kMaxDefectCount = 10;
  std::vector<std::string>& defects = report.host.defects;
  if (const std::size_t defect_count = defects.size(); defect_count > kMaxDefectCount + 1) {
    defects.resize(kMaxDefectCount);
    defects.push_back(fmt::format("{} more defects", defect_count - kMaxDefectCount));
    defects.shrink_to_fit();
  }
  report.gaps.visit_elements([&reboots = report.host.reboot_periods](const GradedPeriod& gap) {
    if ((gap.causes & to_causes(FailureCause::kReboot)).any() &&
        reboots.size() < kMaxFaultPeriodCount) {
      reboots.push_back(gap.period);
    }
  });
  return std::move(report.host);
}

/// Reads a history again only if the other hosts have evidence about it.
std::vector<Result<AuditedHost>> audit_hosts(std::span<const HostDirectories> hosts,
                                             const AuditSettings& settings) {
  std::vector<Result<AuditedHost>> results(hosts.size());
  std::vector<HostEvidence> evidence(hosts.size());
  visit_in_parallel(hosts.size(), [&](std::size_t index) {
    results[index] = audit_host(hosts[index], settings, {}, &evidence[index]).map(summarize_report);
  });
  const FleetEvidence fleet_evidence(evidence);
  RelayEvidence relay_evidence;
  const auto audit_again = [&](std::size_t index, HostEvidence* new_evidence) {
    ExternalEvidence external = fleet_evidence.find_external_evidence(evidence[index]);
    external.relayed_periods = relay_evidence.find_doubted_periods(
        fleet_evidence.mark_false_declarations(evidence[index].source_uses));
    if (!external.is_empty()) {
      results[index] =
          audit_host(hosts[index], settings, external, new_evidence).map(summarize_report);
    }
  };
  // The relays come first, because the other hosts' evidence can contradict them too.
  std::vector<std::pair<std::size_t, HostEvidence>> relays;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    if (!evidence[index].relay_tags.empty()) {
      relays.emplace_back(index, evidence[index]);
    }
  }
  visit_in_parallel(relays.size(), [&](std::size_t index) {
    audit_again(relays[index].first, &relays[index].second);
  });
  for (const auto& relay : relays) {
    relay_evidence.add_relay(relay.second);
  }
  visit_in_parallel(hosts.size(), [&](std::size_t index) {
    if (evidence[index].relay_tags.empty() || !evidence[index].source_uses.empty()) {
      audit_again(index, nullptr);
    }
  });
  return results;
}

AuditedHost make_unrecorded_host(const std::filesystem::path& state_directory, const Period& period,
                                 std::string defect) {
  AuditedHost host{.state_directory = state_directory,
                   .period = {period.begin, period.begin},
                   .defects = {std::move(defect)}};
  host.add_period({.period = period, .causes = to_causes(FailureCause::kNoHistory)});
  host.add_refined_period({.period = period});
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
    const auto describe_machine = [&host](const AuditedHost* other) {
      return fmt::format(
          "machine ID {} also wrote the history in {}; --join-machines audits both as one host",
          host.machine_id, other->state_directory.string());
    };
    if (const auto* original = find_first(hosts_by_block_id, host.first_block_id, host);
        original != &host) {
      host = make_unrecorded_host(host.state_directory, host.period,
                                  "the history is a copy: " + describe_machine(original));
    }
    if (const auto* first = find_first(hosts_by_machine_id, host.machine_id, host);
        first != &host) {
      host.defects.push_back(describe_machine(first));
    }
    if (AuditedHost* first = find_first(hosts_by_name, host.host_name, host); first != &host) {
      first->is_name_shared = host.is_name_shared = true;
    }
  }
}

std::vector<FleetTotals> list_days(const FleetReport& report) {
  const Period& period = report.totals.period;
  std::set<UnixTime> ends;
  for (const AuditedHost& host : report.hosts) {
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
  totals.refined_failed_host_count += durations.get_refined_durations().is_compliant() ? 0 : 1;
  if (const double share = durations.get_share_within_tolerance(); share < totals.worst_share) {
    totals.worst_share = share;
    totals.worst_host_index = host_index;
  }
}

}  // namespace

std::size_t FleetReport::count_unexplained_periods() const {
  std::size_t count = 0;
  for (const AuditedHost& host : hosts) {
    count += std::ranges::count_if(host.failed_periods, [](const FailedPeriod& failed) {
      return failed.incident_indexes.empty();
    });
  }
  return count;
}

Result<std::vector<HostDirectories>> group_directories(
    std::span<const std::filesystem::path> state_directories, bool joins_machines) {
  std::vector<HostDirectories> hosts;
  std::set<std::filesystem::path> canonical_paths;
  std::map<std::string, std::size_t> indexes_by_machine_id;
  for (const std::filesystem::path& directory : state_directories) {
    std::error_code error;
    const std::filesystem::path path = std::filesystem::canonical(directory, error);
    if (!error && !canonical_paths.insert(path).second) {
      return make_input_error("{}: the state directory is given twice", directory.string());
    }
    const std::string machine_id =
        joins_machines ? list_host_files({&directory, 1}).map(find_newest_machine_id).value_or("")
                       : "";
    const std::size_t index =
        machine_id.empty()
            ? hosts.size()
            : indexes_by_machine_id.try_emplace(to_lower_case(machine_id), hosts.size())
                  .first->second;
    (index == hosts.size() ? hosts.emplace_back() : hosts[index]).push_back(directory);
  }
  return hosts;
}

Result<FleetReport> audit_fleet(std::span<const HostDirectories> hosts,
                                const AuditSettings& settings) {
  std::vector<Result<AuditedHost>> results = audit_hosts(hosts, settings);
  std::optional<Period> period;
  for (const Result<AuditedHost>& host : results) {
    if (host) {
      period = period.value_or(host->period).extend_over(host->period);
    }
  }
  if (!period) {
    return results.empty() ? make_input_error("no state directory")
                           : tl::unexpected(results.front().error());
  }
  FleetReport report{.tolerance = settings.tolerance,
                     .is_period_stated = settings.begin && settings.end,
                     .totals = {*period}};
  for (std::size_t index = 0; index < results.size(); ++index) {
    report.hosts.push_back(results[index] ? std::move(*results[index])
                                          : make_unrecorded_host(hosts[index].front(), *period,
                                                                 results[index].error().message));
  }
  compare_identities(report.hosts);
  report.incidents = find_audit_incidents(report.hosts);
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
