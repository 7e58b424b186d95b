#pragma once

#include <stdexcept>
#include <string>
#include <string_view>

#include "bench/sim/scenario_file.h"

namespace curlew {

/// Returns a scenario file with four hosts in site a (0 to 3) and four in site b (4 to 7), which
/// all poll the servers a1 to a3 and b1 to b3.
inline std::string make_scenario_text(std::string_view top_level_keys) {
  constexpr std::string_view kTopology = R"(
name = "test"
site = [{name = "a", hosts = 4}, {name = "b", hosts = 4}]
server = [{name = "a1", site = "a"}, {name = "a2", site = "a"}, {name = "a3", site = "a"},
          {name = "b1", site = "b"}, {name = "b2", site = "b"}, {name = "b3", site = "b"}]
link = [{between = ["a", "a"], delay = "20us"}, {between = ["b", "b"], delay = "20us"},
        {between = ["a", "b"], delay = "200us"}]
)";
  return fmt::format("{}{}", top_level_keys, kTopology);
}

/// Parses make_scenario_text() with `events`, a list of inline tables. Throws if it is invalid.
inline sim::Scenario make_test_scenario(std::string_view events = "",
                                        std::string_view top_level_keys = R"(duration = "1h")") {
  const Result<sim::Scenario> scenario = sim::parse_scenario(
      make_scenario_text(fmt::format("event = [{}]\n{}", events, top_level_keys)), "test.toml");
  if (!scenario) {
    throw std::invalid_argument(scenario.error().message);
  }
  return *scenario;
}

}  // namespace curlew
