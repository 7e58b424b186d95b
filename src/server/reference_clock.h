#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "ntp/server_responder.h"

namespace curlew {

/// When a request passed through the server, by the system clock.
struct RequestTiming {
  UnixTime system_receive;
  UnixTime system_transmit;
};

/// A server's source of time. Each server thread has its own instance. In interleaved mode, its
/// times must be the system clock's, because those replies carry kernel timestamps.
class ReferenceClock {
 public:
  virtual ~ReferenceClock() = default;

  /// Called for each received packet. Returns std::nullopt to leave it unanswered.
  [[nodiscard]] virtual std::optional<ReferenceReading> read_reference(
      const RequestTiming& timing) = 0;
};

using ReferenceClockFactory = std::function<std::unique_ptr<ReferenceClock>()>;

}  // namespace curlew
