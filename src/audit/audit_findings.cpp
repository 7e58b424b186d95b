#include <fmt/format.h>

#include "audit/audit_tables.h"
#include "common/duration_text.h"
#include "common/number_text.h"

namespace curlew {

std::vector<AuditFinding> make_findings(const FleetReport& report) {
  const std::string hosts = format_count(std::ssize(report.hosts), "host");
  const std::string tolerance = format_duration(report.tolerance);
  const auto format_hosts = [&hosts](std::size_t count) {
    return fmt::format("{} of {}", format_count(static_cast<std::int64_t>(count)), hosts);
  };
  const std::string_view period =
      report.is_period_stated ? "for the whole period" : "throughout their own records";
  const std::size_t damaged_count =
      std::ranges::count_if(report.hosts, &AuditedHost::has_damaged_end);
  std::vector<AuditFinding> findings;
  if (const std::size_t count = report.totals.failed_host_count; count != 0) {
    findings.push_back(
        {false, fmt::format("Failed: {} cannot show a bound within {} {}. The worst is {}.",
                            format_hosts(count), tolerance, period,
                            report.hosts[report.totals.worst_host_index].get_label())});
    const std::size_t refined_count = report.totals.refined_failed_host_count;
    findings.push_back(
        {refined_count == 0 && report.untraceable_host_count == 0 && damaged_count == 0,
         refined_count == 0
             ? fmt::format("With refined bounds, {} stayed within {} {}.", hosts, tolerance, period)
             : fmt::format("With refined bounds, {} still cannot show it.",
                           format_hosts(refined_count))});
  } else if (report.untraceable_host_count == 0 && damaged_count == 0) {
    findings.push_back(
        {true, fmt::format("Passed: {} stayed within {} {}.", hosts, tolerance, period)});
  } else {
    findings.push_back(
        {false, fmt::format("Not passed: {} stayed within {} of the servers' time {}, but {}.",
                            hosts, tolerance, period,
                            damaged_count != 0 ? "a history is damaged"
                                               : "that time is not traceable to UTC")});
  }
  if (damaged_count != 0) {
    findings.push_back(
        {false,
         fmt::format("Damaged history: on {}, unreadable records may contradict earlier answers.",
                     format_hosts(damaged_count))});
  }
  if (!report.is_period_stated) {
    findings.push_back({false,
                        "No common period: each host is graded over its own records, so a host "
                        "that stopped recording can pass. Give --from and --to."});
  }
  if (const auto count = std::ranges::count(report.hosts, std::optional{false},
                                            &AuditedHost::is_freeze_detectable);
      count != 0) {
    findings.push_back({false, fmt::format("Virtual machines: on {}, a freeze is not detectable "
                                           "before the servers' next replies.",
                                           format_hosts(count))});
  }
  if (const std::size_t count = report.untraceable_host_count; count != 0) {
    findings.push_back(
        {false,
         fmt::format("Not traceable to UTC: {} followed servers that had only their local clocks.",
                     format_hosts(count))});
  }
  if (const std::size_t count = report.failed_system_clock_count; count != 0) {
    findings.push_back({false, fmt::format("System clock: {} cannot show that it stayed within {}.",
                                           format_hosts(count), tolerance)});
  } else {
    findings.push_back(
        {true, fmt::format("System clock: it stayed within {} of the servers' time on every host.",
                           tolerance)});
  }
  return findings;
}

}  // namespace curlew
