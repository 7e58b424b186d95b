#pragma once

#include <cstddef>
#include <memory>

#include "bench/live/fleet.h"
#include "bench/live/host_machine.h"
#include "bench/simulate/simulation.h"
#include "host/counter_identity.h"

namespace curlew {

/// Returns the identity that a live host's daemon has in a boot. The warmup must use it too.
[[nodiscard]] CounterIdentity identify_live_counter(std::size_t host_index, std::size_t boot_index);

/// Returns a task that runs curlewd on a simulated counter, from the state that the warmup left.
/// The references must outlive it.
[[nodiscard]] std::unique_ptr<ScheduledTask> make_live_host(RunContext& context,
                                                            std::size_t host_index,
                                                            HostEnvironment environment,
                                                            HostMachine& machine,
                                                            WarmHostState state);

}  // namespace curlew
