#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "bench/emulation/wire_envelope.h"
#include "server/request_handler.h"

namespace curlew {

/// Returns a server's timestamps for a request, or std::nullopt to leave it unanswered.
using EnvelopeReference = std::function<std::optional<ReferenceReading>(const WireEnvelope&)>;

/// Returns a handler for enveloped requests and for bundles of them. A reply's wire time is
/// `service_time` after its request's, however long the real server takes.
[[nodiscard]] std::unique_ptr<RequestHandler> make_envelope_handler(
    const NtpServerSettings& settings, EnvelopeReference reference, Duration service_time);

}  // namespace curlew
