#pragma once

#include <string>
#include <string_view>

#include "audit/fleet_audit.h"

namespace curlew {

/// Returns the style rules that format_timeline_html() needs.
[[nodiscard]] std::string_view get_timeline_style();

/// Returns a chart of the failed hosts over the report's period, with a bar for each incident.
[[nodiscard]] std::string format_timeline_html(const FleetReport& report);

}  // namespace curlew
