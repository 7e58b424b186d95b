#pragma once

#include <vector>

#include "bench/sim/scenario.h"
#include "bench/swarm/parameter_sampler.h"

namespace curlew {

/// Returns random events for the topology of `scenario`, ordered by time. No host has more than f
/// liars in any 3 minutes, and the occurrences of one event do not overlap.
[[nodiscard]] std::vector<sim::Event> generate_events(ParameterSampler& sampler,
                                                      const sim::Scenario& scenario);

}  // namespace curlew
