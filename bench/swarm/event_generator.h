#pragma once

#include <cstddef>
#include <vector>

#include "bench/sim/scenario.h"
#include "bench/swarm/parameter_sampler.h"

namespace curlew {

struct FaultLimits {
  /// Every fault ends by this time.
  sim::ScenarioTime end_time{};
  /// Servers that count as liars for the whole run.
  std::vector<std::size_t> permanent_liars;
};

/// Extends `liars` to a maximal set of servers of which no host or relay polls more than it
/// tolerates.
[[nodiscard]] std::vector<std::size_t> draw_liars(ParameterSampler& sampler,
                                                  const sim::Scenario& scenario,
                                                  std::vector<std::size_t> liars = {});

/// Returns random faults for the topology of `scenario`, ordered by time. No host has more than f
/// liars in any liar window, the occurrences of one event do not overlap, and no congestion fills
/// in one direction of a path while another drains in the other.
[[nodiscard]] std::vector<sim::Event> generate_events(ParameterSampler& sampler,
                                                      const sim::Scenario& scenario,
                                                      const FaultLimits& limits);

}  // namespace curlew
