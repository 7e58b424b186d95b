#pragma once

#include <algorithm>
#include <cstdint>

#include "bench/sim/scenario.h"

namespace curlew::sim {

/// Serves requests one at a time. A request with an `arrival_time` before that of an earlier one
/// queues behind it.
class FifoQueue {
 public:
  explicit FifoQueue(const Server& server)
      : service_time_(server.service_time),
        max_wait_(server.buffer_size
                      ? service_time_ * static_cast<std::int64_t>(*server.buffer_size)
                      : Duration::max()) {}

  /// Returns when a request would be dequeued, or kNever if the buffer is full.
  [[nodiscard]] ScenarioTime find_dequeue_time(ScenarioTime arrival_time) const {
    return idle_time_ - arrival_time > max_wait_ ? kNever : std::max(arrival_time, idle_time_);
  }

  /// Adds the request unless the buffer is full, and returns find_dequeue_time().
  ScenarioTime enqueue_request(ScenarioTime arrival_time) {
    const ScenarioTime dequeue_time = find_dequeue_time(arrival_time);
    if (dequeue_time != kNever) [[likely]] {
      idle_time_ = dequeue_time + service_time_;
    }
    return dequeue_time;
  }

  [[nodiscard]] Duration get_service_time() const { return service_time_; }
  [[nodiscard]] Duration get_max_wait() const { return max_wait_; }
  /// When the requests so far will have been served.
  [[nodiscard]] ScenarioTime get_idle_time() const { return idle_time_; }
  void set_idle_time(ScenarioTime time) { idle_time_ = time; }

 private:
  Duration service_time_;
  Duration max_wait_;
  ScenarioTime idle_time_{};
};

}  // namespace curlew::sim
