#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "bench/emulation/wire_envelope.h"
#include "server/request_handler.h"

namespace curlew {

/// Returns a server's timestamps for a request, or std::nullopt to leave it unanswered.
using EnvelopeReference = std::function<std::optional<ReferenceReading>(
    const WireEnvelope& envelope, Duration residence_time)>;

/// Returns a handler for enveloped requests and for bundles of them.
[[nodiscard]] std::unique_ptr<RequestHandler> make_envelope_handler(
    const NtpServerSettings& settings, EnvelopeReference reference);

}  // namespace curlew
