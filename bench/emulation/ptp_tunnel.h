#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>

#include "bench/emulation/tunnel_socket.h"
#include "daemon/client_transport.h"
#include "daemon/hardware_clock.h"

// The daemon's side of an emulated PTP server or hardware clock. A message has the source port 0,
// and equal times in its tunnel header if the host learns of no transmit timestamp. A read of the
// clock has a sequence number as its source port. The times of its reply enclose the read, and the
// payload is the clock's time, or empty after a failure.

namespace curlew {

/// Returns the path that stands for the device and the ptp4l socket of an emulated hardware clock.
/// Nothing opens it.
[[nodiscard]] std::filesystem::path make_tunnel_path(const SocketAddress& emulator_address);

/// Carries the messages of a PTP server, or of the ptp4l at `options.socket_path`.
[[nodiscard]] Result<std::unique_ptr<ClientTransport>> open_ptp_tunnel(
    const SocketAddress& emulator_address, const TransportOptions& options,
    const TransportClocks& clocks, const TunnelSettings& settings);

/// `device` is a result of make_tunnel_path().
[[nodiscard]] std::unique_ptr<HardwareClock> open_tunnel_clock(const std::filesystem::path& device,
                                                               const TransportClocks& clocks,
                                                               std::uint32_t host_index);

}  // namespace curlew
