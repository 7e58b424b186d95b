#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "bench/sim/scenario.h"

namespace curlew {

/// Returns scenario number `scenario_index` of the swarm `seed`, with `host_count` hosts. It is
/// inside the fault model: no host has more than f liars in any 3 minutes, and every oscillator
/// stays in the default envelope. With `declared_share`, each link declares that share of its
/// delay, or its lowest delay if that is less.
[[nodiscard]] sim::Scenario generate_scenario(std::uint64_t seed, std::size_t scenario_index,
                                              std::size_t host_count,
                                              std::optional<double> declared_share = {});

}  // namespace curlew
