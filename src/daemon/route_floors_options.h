#pragma once

#include <algorithm>
#include <string>

#include "cli/command.h"
#include "common/duration_text.h"
#include "estimator/route_floors.h"

namespace curlew {

/// Adds --route-floors and --quiet-margin, the command-line forms of the configuration's keys.
/// Sets `*is_given`, unless it is null, if the command line has --route-floors.
inline void add_route_floors_options(Command& command, RouteFloors& floors,
                                     bool* is_given = nullptr) {
  command.add_parsed_flag(
      "--route-floors",
      [&floors, is_given](const std::string& text) -> Result<> {
        const auto* const name = std::ranges::find(kRouteFloorsNames, text);
        if (name == kRouteFloorsNames.end()) {
          return make_input_error("expected true, false or quiet_direction, got \"{}\"", text);
        }
        floors.mode = static_cast<RouteFloorsMode>(name - kRouteFloorsNames.begin());
        if (is_given != nullptr) {
          *is_given = true;
        }
        return {};
      },
      "Set route_floors = true, or select the other bound with --route-floors=quiet_direction");
  command
      .add_parsed_option(
          "--quiet-margin",
          [&floors](const std::string& text) -> Result<> {
            CURLEW_ASSIGN_OR_RETURN(floors.quiet_margin, parse_duration(text));
            if (floors.quiet_margin < kMinQuietMargin || floors.quiet_margin > kMaxQuietMargin) {
              return make_input_error("expected {} to {}, got \"{}\"",
                                      format_duration(kMinQuietMargin),
                                      format_duration(kMaxQuietMargin), text);
            }
            if (floors.mode != RouteFloorsMode::kQuietDirection) {
              return make_input_error("requires --route-floors=quiet_direction");
            }
            return {};
          },
          "Set quiet_margin (default: 300us)")
      .set_value_name("DURATION");
}

}  // namespace curlew
