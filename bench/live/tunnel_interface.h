#pragma once

#include <memory>

#include "bench/live/host_interface.h"
#include "bench/live/host_machine.h"
#include "bench/live/run_context.h"

namespace curlew {

/// Returns the loopback socket at which all hosts poll one server.
[[nodiscard]] Result<UdpSocket> open_tunnel_socket();

/// Returns an interface whose packets carry each host's timestamps in a TunnelHeader. The
/// references must outlive it.
[[nodiscard]] std::unique_ptr<HostInterface> make_tunnel_interface(const RunPlan& plan,
                                                                   const HostMachines& machines,
                                                                   std::size_t server_index,
                                                                   UdpSocket socket);

}  // namespace curlew
