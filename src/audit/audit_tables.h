#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "audit/fleet_audit.h"

// The contents that the text and the HTML reports share.
namespace curlew {

using AuditRow = std::vector<std::string>;

struct AuditTable {
  std::string_view title;
  /// For a reader who does not know Curlew.
  std::string_view explanation;
  AuditRow header;
  std::vector<AuditRow> rows;
};

/// Returns "-" for zero, which means that there was no answer.
[[nodiscard]] std::string format_max_bound(Duration bound);

/// `failed_host_count` of the `hosts` have rows.
[[nodiscard]] AuditTable make_refined_failure_table(std::span<const AuditedHost* const> hosts,
                                                    std::size_t failed_host_count);

/// One conclusion of a fleet's report.
struct AuditFinding {
  bool is_passed = false;
  std::string text;
};

/// Returns the findings on the tolerance, on traceability if it is lacking, and on the system
/// clocks.
[[nodiscard]] std::vector<AuditFinding> make_findings(const FleetReport& report);

/// Each row has a label and a value.
[[nodiscard]] std::vector<AuditRow> make_summary_rows(const AuditReport& report);
[[nodiscard]] std::vector<AuditRow> make_summary_rows(const FleetReport& report);

/// Returns the tables of the host's servers and of its fault model.
[[nodiscard]] std::vector<AuditTable> make_configuration_tables(const AuditedHost& host);

[[nodiscard]] std::vector<AuditTable> make_fleet_tables(const FleetReport& report);

}  // namespace curlew
