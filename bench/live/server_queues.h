#pragma once

#include <memory>
#include <vector>

#include "bench/sim/server_queue.h"

namespace curlew {

/// The modelled queues of the NTP servers that a shard's hosts may poll.
class ServerQueues {
 public:
  /// Runs each queue's background load until `start_time`. That takes seconds after a long warmup,
  /// so call it before the run's clock starts.
  ServerQueues(const sim::Scenario& scenario, const sim::HostSet& hosts,
               sim::ScenarioTime start_time);

  /// is_server_polled() must hold, and the server must be an NTP server.
  [[nodiscard]] sim::ServerQueue& get_queue(std::size_t server_index) {
    return *queues_[server_index];
  }

 private:
  /// The queues refer to it, also after a move.
  std::unique_ptr<const sim::Scenario> scenario_;
  /// By server index.
  std::vector<std::unique_ptr<sim::ServerQueue>> queues_;
};

/// Returns whether any host of `scenario` polls `server`.
[[nodiscard]] bool is_server_polled(const sim::Scenario& scenario, const sim::Server& server);

}  // namespace curlew
