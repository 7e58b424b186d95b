#pragma once

#include <functional>
#include <string_view>

#include "audit/fleet_audit.h"

namespace curlew {

/// Receives a report in parts, so that no report has to fit in memory.
using TextSink = std::function<void(std::string_view text)>;

/// Each output ends with a line feed. docs/reference/audit-report.md lists the JSON keys.
void write_audit_text(const AuditReport& report, const TextSink& write_text);
void write_audit_text(const FleetReport& report, const TextSink& write_text);
void write_audit_json(const AuditReport& report, const TextSink& write_text);
void write_audit_json(const FleetReport& report, const TextSink& write_text);
/// The page has no script and needs no other file.
void write_audit_html(const FleetReport& report, const TextSink& write_text);

}  // namespace curlew
