#pragma once

#include <vector>

#include "bench/sim/scenario.h"
#include "common/toml_reader.h"

namespace curlew::sim {

/// The tables that a Scenario's elements were read from, by index.
struct ScenarioTables {
  TomlValue root;
  std::vector<TomlValue> sites;
  std::vector<TomlValue> servers;
  std::vector<TomlValue> links;
  std::vector<TomlValue> events;
};

/// Checks the rules that involve several keys, and records the first violation in the document.
/// Does nothing if the document already has an error.
void validate_scenario(const Scenario& scenario, const ScenarioTables& tables);

}  // namespace curlew::sim
