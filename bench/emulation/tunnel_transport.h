#pragma once

#include "bench/emulation/tunnel_socket.h"
#include "daemon/client_transport.h"

namespace curlew {

/// The live bench's transport: each packet starts with a TunnelHeader, which supplies its times.
[[nodiscard]] Result<std::unique_ptr<ClientTransport>> open_tunnel_transport(
    const SocketAddress& emulator_address, const TransportClocks& clocks,
    const TunnelSettings& settings);

}  // namespace curlew
