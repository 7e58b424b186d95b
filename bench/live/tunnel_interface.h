#pragma once

#include <memory>

#include "bench/live/host_interface.h"
#include "bench/live/host_machine.h"
#include "bench/live/run_context.h"

namespace curlew {

/// Returns an interface whose packets carry each host's timestamps in a TunnelHeader. All hosts
/// share one loopback socket. The references must outlive it.
[[nodiscard]] Result<std::unique_ptr<HostInterface>> open_tunnel_interface(
    const RunPlan& plan, const HostMachines& machines);

}  // namespace curlew
