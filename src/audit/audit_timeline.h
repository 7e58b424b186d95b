#pragma once

#include <string>
#include <string_view>

#include "audit/fleet_audit.h"

namespace curlew {

/// The style rules that format_timeline_html() needs.
extern const std::string_view kTimelineStyle;

/// Returns a chart of the failed hosts over the report's period, with a bar for each incident.
[[nodiscard]] std::string format_timeline_html(const FleetReport& report);

}  // namespace curlew
