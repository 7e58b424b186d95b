#pragma once

#include <cstddef>
#include <deque>
#include <optional>
#include <utility>

#include "bench/sim/scenario.h"
#include "common/byte_stream.h"

namespace curlew {

/// Flow control from a network emulator to its server. A lockstep burst that the modelled network
/// delivers would overflow the real network's queues, so it waits here. The wait changes no
/// timestamp.
class RequestWindow {
 public:
  /// A request without a reply frees its slot after this time, several round trips of a WAN.
  static constexpr Duration kReplyTimeout = std::chrono::milliseconds{250};

  /// The host index and the departure time, which a reply repeats.
  using RequestId = std::pair<std::size_t, sim::ScenarioTime>;

  /// Numbers of requests.
  struct Limits {
    std::size_t outstanding_count = 0;
    std::size_t queued_count = 0;
    std::size_t bundled_count = 1;
  };

  explicit RequestWindow(const Limits& limits) : limits_(limits) {}

  /// Drops the oldest queued request if the queue is full. A request without an `id` expects no
  /// reply, and takes no slot.
  void enqueue_request(std::optional<RequestId> id, Bytes packet);

  /// Returns a bundle of the oldest requests if a slot is free. The caller must send
  /// it.
  [[nodiscard]] std::optional<Bytes> take_bundle(sim::ScenarioTime now);

  /// Frees the slots of this request and all earlier ones, because the server replies in order.
  void record_reply(const RequestId& id);

 private:
  struct QueuedRequest {
    std::optional<RequestId> id;
    Bytes packet;
  };
  struct OutstandingRequest {
    RequestId id;
    sim::ScenarioTime deadline;
  };

  Limits limits_;
  std::deque<QueuedRequest> queued_;
  std::deque<OutstandingRequest> outstanding_;
};

}  // namespace curlew
