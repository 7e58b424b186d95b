#pragma once

#include "bench/sim/scenario.h"
#include "bench/swarm/parameter_sampler.h"

namespace curlew {

/// Varies how the finished `scenario` is deployed: interleaved mode, priority, a second network and
/// NIC timestamps with their faults. It adds no vote and no liar, and no fault after the last one.
void draw_deployment(ParameterSampler& sampler, sim::Scenario& scenario);

}  // namespace curlew
