#include "audit/fleet_audit.h"

#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <set>

namespace curlew {
namespace {

/// Each thread maps one history file of up to 16 MiB.
constexpr int kMaxThreadCount = 16;
constexpr std::size_t kMaxDefectCount = 10;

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
  std::vector<Result<AuditedHost>> results(state_directories.size());
  tbb::task_arena(std::min(kMaxThreadCount, tbb::this_task_arena::max_concurrency())).execute([&] {
    tbb::parallel_for(std::size_t{0}, results.size(), [&](std::size_t index) {
      results[index] = summarize_host(state_directories[index], settings);
    });
  });

  std::optional<Period> recorded_period;
  for (const Result<AuditedHost>& host : results) {
    if (host) {
      recorded_period = recorded_period.value_or(host->period).extend_over(host->period);
    }
  }
  if (!recorded_period && !results.empty()) {
    return tl::unexpected(results.front().error());
  }
  CURLEW_ASSIGN_OR_RETURN(const Period period, select_period(settings, recorded_period));

  FleetReport report{.tolerance = settings.tolerance, .totals = {period}};
  std::map<std::string, std::size_t> first_indexes_by_machine_id;
  for (std::size_t index = 0; index < results.size(); ++index) {
    AuditedHost& host = report.hosts.emplace_back(
        results[index] ? std::move(*results[index])
                       : AuditedHost{.state_directory = state_directories[index],
                                     .period = {period.begin, period.begin},
                                     .defects = {results[index].error().message}});
    host.add_period({{period.begin, host.period.begin}});
    host.add_period({{host.period.end, period.end}});
    // A host on which curlewd never ran may hold nothing but the history of its disk image.
    const std::size_t first_index =
        first_indexes_by_machine_id.try_emplace(host.machine_id, index).first->second;
    if (first_index != index && !host.machine_id.empty()) {
      host.defects.push_back(fmt::format("machine ID {} also wrote the history in {}",
                                         host.machine_id, state_directories[first_index].string()));
    }
  }
  report.days = list_days(report);
  for (std::size_t index = 0; index < report.hosts.size(); ++index) {
    add_host(report.totals, index, report.hosts[index].durations);
    for (FleetTotals& day : report.days) {
      add_host(day, index, report.hosts[index].sum_days(day.period));
    }
  }
  return report;
}

}  // namespace curlew
