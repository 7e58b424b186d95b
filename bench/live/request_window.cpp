#include "bench/live/request_window.h"

#include <algorithm>

#include "bench/emulation/tunnel_packet.h"

namespace curlew {

void RequestWindow::enqueue_request(std::optional<RequestId> id, Bytes packet) {
  queued_.push_back({id, std::move(packet)});
  if (queued_.size() > limits_.queued_count) {
    queued_.pop_front();
  }
}

std::optional<Bytes> RequestWindow::take_bundle(sim::ScenarioTime now) {
  while (!outstanding_.empty() && outstanding_.front().deadline <= now) {
    outstanding_.pop_front();
  }
  if (queued_.empty() || outstanding_.size() >= limits_.outstanding_count) {
    return std::nullopt;
  }
  Bytes bundle;
  for (std::size_t count = 0; count < limits_.bundled_count && !queued_.empty(); ++count) {
    const QueuedRequest& request = queued_.front();
    append_to_bundle(request.packet, bundle);
    if (request.id) {
      outstanding_.push_back({*request.id, now + kReplyTimeout});
    }
    queued_.pop_front();
  }
  return bundle;
}

void RequestWindow::record_reply(const RequestId& id) {
  if (const auto match = std::ranges::find(outstanding_, id, &OutstandingRequest::id);
      match != outstanding_.end()) {
    outstanding_.erase(outstanding_.begin(), std::next(match));
  }
}

}  // namespace curlew
