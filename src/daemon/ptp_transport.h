#pragma once

#include "daemon/client_transport.h"

namespace curlew {

/// The event and the general port of one PTP server, with the kernel's software timestamps. A
/// server replies to its own port numbers, so the sockets have those too. They share them with any
/// other PTP daemon, and receive only the unicast packets of `server_address`.
[[nodiscard]] Result<std::unique_ptr<ClientTransport>> open_ptp_transport(
    const SocketAddress& server_address, TransportClocks clocks, const TransportOptions& options);

/// The management socket of ptp4l at `options.socket_path`.
[[nodiscard]] Result<std::unique_ptr<ClientTransport>> open_ptp4l_transport(
    TransportClocks clocks, const TransportOptions& options);

}  // namespace curlew
