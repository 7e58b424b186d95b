#include "audit/host_records.h"

#include "audit/history_files.h"
#include "common/time_text.h"

namespace curlew {
namespace {

constexpr std::size_t kMaxDefectCount = 10;
/// The time for which a starting daemon may be outside the tolerance.
constexpr Duration kMaxStartDuration = std::chrono::seconds{5};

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

bool has_gap_or_contradiction(const AuditedHost& host) {
  return host.durations.get_duration(Grade::kGap).count() != 0 ||
         host.durations.get_duration(Grade::kContradicted).count() != 0;
}

}  // namespace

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

HostRecords read_host_records(const std::filesystem::path& state_directory,
                              const AuditSettings& settings) {
  HostRecords records{.retained_number =
                          find_first_retained_number(state_directory / kHistoryDirectoryName)};
  const Result<AuditReport> report = audit_host(
      state_directory, {.tolerance = settings.tolerance, .machine_id = settings.machine_id});
  if (!report) {
    return records;
  }
  const AuditedHost& host = report->host;
  Period period = report->written_period;
  period.begin = std::max(period.begin, get_period_after_start(host).begin);
  records.period = period;
  records.initial_outage = report->initial_outage;
  records.first_record_time = report->first_record_time;
  records.recorded_duration = report->recorded_duration;
  if (has_gap_or_contradiction(host)) {
    // A misdated record from the middle of the history may have been written outside the requested
    // period. Otherwise it leaves a gap in that period.
    const Period written_period{std::min(report->first_record_time, report->written_period.begin),
                                report->written_period.end};
    records.failed_period = settings.begin || settings.end ? written_period : host.period;
  }
  records.machine_id = host.machine_id;
  // The size limit does not explain the time that damage has removed after it.
  if (records.retained_number && records.retained_number == report->first_file_number) {
    records.retained_begin =
        records.has_gap_before_estimate() ? records.first_record_time : period.begin;
  }
  return records;
}

Result<AuditedHost> summarize_period(const std::filesystem::path& state_directory,
                                     const AuditSettings& settings, const Period& period,
                                     const HostRecords& records) {
  const bool starts_late = !settings.begin && records.retained_begin > period.begin &&
                           records.retained_begin < period.end;
  AuditSettings host_settings = settings;
  host_settings.begin = starts_late ? records.retained_begin : period.begin;
  host_settings.end = period.end;
  Result<AuditedHost> host = summarize_host(state_directory, host_settings);
  if (host && host->durations.is_compliant() && records.failed_period) {
    const Period own_period = host->period.extend_over(*records.failed_period);
    host_settings.begin = settings.begin.value_or(own_period.begin);
    host_settings.end = settings.end.value_or(own_period.end);
    CURLEW_ASSIGN_OR_RETURN(AuditedHost extended_host,
                            summarize_host(state_directory, host_settings));
    if (has_gap_or_contradiction(extended_host)) {
      extended_host.first_block_id = host->first_block_id;
      extended_host.defects.push_back(fmt::format(
          "audited from {} to {}: it has missing or contradicted time outside the fleet's period",
          format_time(extended_host.period.begin), format_time(extended_host.period.end)));
      return extended_host;
    }
  }
  if (host && starts_late) {
    host->defects.push_back(
        fmt::format("not audited before {}: the older history files were deleted",
                    format_time(host->period.begin)));
  } else if (host && !settings.begin && records.has_gap_before_estimate() &&
             records.first_record_time < period.begin) {
    host->defects.push_back(fmt::format(
        "not audited before {}: only the system clock dates the unsynchronized records from {}",
        format_time(period.begin), format_time(records.first_record_time)));
  }
  return host;
}

Result<AuditedHost> summarize_live_host(const std::filesystem::path& state_directory,
                                        const AuditSettings& settings, const Period& period,
                                        HostRecords records) {
  constexpr int kMaxRetryCount = 3;
  for (int retry_count = 0;; ++retry_count) {
    Result<AuditedHost> host = summarize_period(state_directory, settings, period, records);
    if (retry_count == kMaxRetryCount || !host ||
        host->durations.get_duration(Grade::kGap).count() == 0 ||
        find_first_retained_number(state_directory / kHistoryDirectoryName) ==
            records.retained_number) {
      return host;
    }
    records = read_host_records(state_directory, settings);
  }
}

}  // namespace curlew
