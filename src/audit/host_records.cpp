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

Duration sum_violations(const AuditReport& report, const Period& period) {
  Duration sum{};
  report.violations.visit_elements([&](const GradedPeriod& violation) {
    if (const Period part = period.intersect_with(violation.period); !part.is_empty()) {
      sum += part.get_duration();
    }
  });
  return sum;
}

/// Returns the contradicted time, unless `period` has as many violations, or more than its edges
/// can hide.
Duration find_omitted_contradiction(const AuditReport& report, const Period& period) {
  const Duration contradicted_duration = report.host.durations.get_duration(Grade::kContradicted);
  const Duration violation_duration = sum_violations(report, period);
  return violation_duration >= std::min(contradicted_duration, kMaxEdgeDifference)
             ? Duration{}
             : contradicted_duration;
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
  Period period = get_period_after_start(report->host);
  if (const Period answered = period.intersect_with(report->answered_period.value_or(Period{}));
      !answered.is_empty()) {
    period = period.intersect_with(answered.extend_over(report->written_period));
    records.answered_period = answered;
    records.leading_duration = sum_violations(*report, {period.begin, answered.begin});
    records.trailing_duration = sum_violations(*report, {answered.end, period.end});
    // Misdated records at the start of a history leave no gap, so the period gets one for them.
    const Duration omitted_duration = find_omitted_contradiction(*report, period);
    period.begin -= omitted_duration;
    records.leading_duration += omitted_duration;
  }
  records.period = period;
  records.machine_id = report->host.machine_id;
  // The size limit does not explain the time that damage has removed after it.
  if (records.retained_number && records.retained_number == report->first_file_number) {
    records.retained_begin = period.begin;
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
  if (host && starts_late) {
    host->defects.push_back(
        fmt::format("not audited before {}: the older history files were deleted",
                    format_time(host->period.begin)));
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
