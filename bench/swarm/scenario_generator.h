#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "bench/sim/scenario.h"
#include "bench/swarm/source_generator.h"

namespace curlew {

enum class ScenarioFamily : std::uint8_t {
  /// Any topology, conditions and faults.
  kGeneral,
  /// Three sites with independent delays, and faults that end in time for check_recovery().
  kRecovery,
  /// Delay moves from one direction to the other, on paths too short to need route compensation.
  kOppositeRamps,
};

struct GeneratedScenario {
  sim::Scenario scenario;
  ScenarioFamily family = ScenarioFamily::kGeneral;
  /// The contents of the file that a link's recorded_delays names, if one does.
  std::string recorded_delays;
};

/// Returns scenario number `scenario_index` of the swarm `seed`, with `host_count` hosts. It is
/// inside the fault model: no host has more than f liars in any liar window, false declarations
/// included, and every oscillator stays in the default envelope. With `declared_share`, each link
/// declares that share of its delay, or its lowest delay if that is less. Without it, some
/// scenarios draw a share. With near `sources`, the family is kGeneral, and the fault model also
/// holds for each relay.
[[nodiscard]] GeneratedScenario generate_scenario(std::uint64_t seed, std::size_t scenario_index,
                                                  std::size_t host_count,
                                                  std::optional<double> declared_share = {},
                                                  NearSources sources = {});

}  // namespace curlew
