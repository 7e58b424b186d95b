#pragma once

#include "daemon/client_transport.h"

namespace curlew {

/// The live bench's transport: each packet travels in a WireEnvelope, which supplies its times.
[[nodiscard]] Result<std::unique_ptr<ClientTransport>> open_envelope_transport(
    const SocketAddress& relay_address, TransportClocks clocks, std::uint32_t host_index);

}  // namespace curlew
