#pragma once

#include <fmt/format.h>

#include <string>

#include "common/duration_text.h"
#include "common/text.h"
#include "common/toml_reader.h"
#include "estimator/route_floors.h"

namespace curlew {

/// Reads `route_floors` and `quiet_margin` from the root table of a configuration or a scenario.
[[nodiscard]] inline RouteFloors read_route_floors(const TomlValue& table) {
  const TomlValue mode = table.find_key("route_floors");
  RouteFloors floors = kQuietRouteFloors;
  if (!mode.is_present() || mode.is_boolean()) {
    floors = make_route_floors(mode.get_boolean());
  } else if (!mode.is_string() || to_lower_case(mode.get_string()) != kRouteFloorsNames.back()) {
    mode.report_error(R"(must be true, false or "quiet_direction")");
  }
  const TomlValue margin = table.find_key("quiet_margin");
  if (margin.is_present() && floors.mode != RouteFloorsMode::kQuietDirection) {
    margin.report_error(R"(requires route_floors = "quiet_direction")");
  }
  floors.quiet_margin = margin.get_duration(kMinQuietMargin, kMaxQuietMargin, kDefaultQuietMargin);
  return floors;
}

/// Returns the TOML lines from which read_route_floors() gives `floors`.
[[nodiscard]] inline std::string format_route_floors(const RouteFloors& floors) {
  return floors.mode == RouteFloorsMode::kQuietDirection
             ? fmt::format("route_floors = \"quiet_direction\"\nquiet_margin = \"{}\"\n",
                           format_duration(floors.quiet_margin))
             : fmt::format("route_floors = {}\n", floors.is_enabled());
}

}  // namespace curlew
