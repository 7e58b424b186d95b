#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "bench/emulation/tunnel_packet.h"
#include "bench/sim/scenario.h"
#include "server/request_handler.h"

namespace curlew {

/// Returns a server's timestamps for a request, or std::nullopt to leave it unanswered.
using TunnelReference = std::function<std::optional<ReferenceReading>(const TunnelHeader&)>;

/// Returns a handler for tunneled requests and for bundles of them. A reply's wire time is
/// the service time and transmit latency of `server` after its request's, however long the real
/// server takes.
[[nodiscard]] std::unique_ptr<RequestHandler> make_tunnel_handler(const NtpServerSettings& settings,
                                                                  TunnelReference reference,
                                                                  const sim::Server& server);

}  // namespace curlew
