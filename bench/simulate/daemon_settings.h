#pragma once

#include <cstddef>

#include "bench/sim/scenario.h"
#include "host/host_settings.h"

namespace curlew {

/// Returns the configuration of a simulated daemon. `boot_index` counts its host's power losses.
[[nodiscard]] HostSettings make_daemon_settings(const sim::Scenario& scenario,
                                                std::size_t host_index, std::size_t boot_index,
                                                sim::ScenarioTime start_time);

}  // namespace curlew
