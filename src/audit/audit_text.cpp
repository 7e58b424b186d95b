#include <fmt/format.h>

#include "audit/audit_format.h"
#include "audit/audit_tables.h"
#include "audit/audit_wording.h"
#include "common/duration_text.h"
#include "common/text_table.h"
#include "common/time_text.h"

namespace curlew {
namespace {

void write_text_table(AuditTable table, const TextSink& write_text) {
  write_text(fmt::format("\n{}: {}\n", table.title, table.rows.size()));
  if (!table.rows.empty()) {
    table.rows.insert(table.rows.begin(), table.header);
    write_text(format_table(table.rows));
  }
}

/// A long table is aligned in parts, each with the header.
template <typename Event>
void write_event_table(std::string_view title, const AuditRow& header,
                       const SpillVector<Event>& events, const TextSink& write_text,
                       auto make_row) {
  constexpr std::size_t kMaxAlignedRowCount = 10'000;
  write_text(fmt::format("\n{}: {}\n", title, events.size()));
  // The rows keep their memory from one part to the next.
  std::vector<AuditRow> rows = {header};
  for (std::size_t index = 0; index < events.size(); index += kMaxAlignedRowCount) {
    const std::vector<Event> part = events.read_elements(index, kMaxAlignedRowCount);
    rows.resize(1 + part.size());
    for (std::size_t offset = 0; offset < part.size(); ++offset) {
      rows[1 + offset] = make_row(part[offset]);
    }
    write_text(format_table(rows));
  }
}

AuditRow make_period_row(const Period& period, const AuditRow& details) {
  AuditRow row = {format_time(period.begin), format_duration(period.get_duration())};
  row.insert(row.end(), details.begin(), details.end());
  return row;
}

/// There can be a violation for each second, and most have the words of the previous one.
class ViolationFormatter {
 public:
  /// The result is valid until the next call.
  const AuditRow& operator()(const GradedPeriod& violation) {
    if (row_.empty() || violation.grade != last_.grade || violation.limits != last_.limits ||
        violation.causes != last_.causes) {
      row_ = {"",
              "",
              std::string(get_name(violation.grade)),
              "",
              fmt::format("{}", fmt::join(list_names<ServiceLimit>(violation.limits), ", ")),
              describe_failure(to_failed_period(violation))};
      last_ = violation;
    }
    row_[0] = format_time(violation.period.begin);
    row_[1] = format_duration(violation.period.get_duration());
    row_[3] = format_max_bound(violation.max_bound);
    return row_;
  }

 private:
  GradedPeriod last_;
  AuditRow row_;
};

}  // namespace

void write_audit_text(const AuditReport& report, const TextSink& write_text) {
  write_text(format_table(make_summary_rows(report)));
  for (AuditTable& table : make_configuration_tables(report.host)) {
    write_text_table(std::move(table), write_text);
  }
  write_event_table("Violations",
                    {"Start", "Duration", "Kind", "Largest bound", "Reasons", "What happened"},
                    report.violations, write_text, ViolationFormatter());
  write_text_table(make_refined_failure_table(std::array{&report.host}, 1), write_text);
  write_event_table("Gaps", {"Start", "Duration", "What happened"}, report.gaps, write_text,
                    [](const GradedPeriod& gap) {
                      return make_period_row(gap.period, {describe_failure(to_failed_period(gap))});
                    });
  write_event_table("Rejected servers", {"Start", "Duration", "Server", "Verdict"},
                    report.rejections, write_text, [&report](const ServerRejection& rejection) {
                      return make_period_row(rejection.period,
                                             {report.host.servers[rejection.server_index].name,
                                              std::string(get_name(rejection.verdict))});
                    });
  write_event_table("Alarms", {"Time", "Alarm", "Change", "Message"}, report.alarms, write_text,
                    [&report](const AlarmEvent& alarm) {
                      return AuditRow{format_time(alarm.time), std::string(get_name(alarm.kind)),
                                      alarm.is_active ? "raised" : "ended",
                                      report.get_message(alarm)};
                    });
  AuditTable defects{.title = "Defects", .header = {"Defect"}};
  for (const std::string& defect : report.host.defects) {
    defects.rows.push_back({defect});
  }
  write_text_table(std::move(defects), write_text);
}

void write_audit_text(const FleetReport& report, const TextSink& write_text) {
  for (const AuditFinding& finding : make_findings(report)) {
    write_text(finding.text + "\n");
  }
  write_text("\n");
  write_text(format_table(make_summary_rows(report)));
  for (AuditTable& table : make_fleet_tables(report)) {
    write_text_table(std::move(table), write_text);
  }
}

}  // namespace curlew
