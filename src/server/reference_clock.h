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

/// A server's source of time. Each server thread has its own instance.
class ReferenceClock {
 public:
  virtual ~ReferenceClock() = default;

  /// Called after the kernel has delivered a batch of timestamps, before any of them is passed in.
  virtual void start_batch() {}

  /// Called for each received packet. Returns std::nullopt to leave it unanswered.
  [[nodiscard]] virtual std::optional<ReferenceReading> read_reference(
      const RequestTiming& timing) = 0;

  /// For interleaved mode: converts the kernel's timestamp of a reply to the `transmit` of a
  /// reading. Returns std::nullopt to keep the timestamp from read_reference(). The default is for
  /// a reference whose times are the system clock's.
  [[nodiscard]] virtual std::optional<ReferenceReading> read_departure(UnixTime system_transmit) {
    return ReferenceReading{.transmit = system_transmit};
  }
};

using ReferenceClockFactory = std::function<std::unique_ptr<ReferenceClock>()>;

}  // namespace curlew
