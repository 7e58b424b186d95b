#pragma once

#include <string>
#include <vector>

#include "bench/sim/scenario.h"
#include "bench/swarm/parameter_sampler.h"

namespace curlew {

/// Returns a correlated queue, a TCP flow, multipath or host latency.
[[nodiscard]] sim::Effect draw_delay_effect(ParameterSampler& sampler);

/// Returns a random set of lasting network, host and server effects.
[[nodiscard]] std::vector<sim::Event> generate_conditions(ParameterSampler& sampler);

/// Returns a file for `link`'s recorded_delays, in which bursts of traffic fill two finite buffers.
/// No delay is below that of `link`.
[[nodiscard]] std::string generate_delay_recording(ParameterSampler& sampler,
                                                   const sim::Link& link);

}  // namespace curlew
