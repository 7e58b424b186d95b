#include "bench/live/server_queues.h"

#include "bench/simulate/worker_pool.h"

namespace curlew {

ServerQueues::ServerQueues(const sim::Scenario& scenario, const sim::HostSet& hosts,
                           sim::ScenarioTime start_time)
    : scenario_(std::make_unique<sim::Scenario>(scenario)), queues_(scenario.servers.size()) {
  WorkerPool(count_available_cores())
      .run_tasks(queues_.size(), [&](std::size_t index, std::size_t /*worker_index*/) {
        const sim::Server& server = scenario.servers[index];
        if (is_server_polled(scenario, server) && !server.needs_max_error()) {
          queues_[index] = std::make_unique<sim::ServerQueue>(*scenario_, index, hosts);
          std::ignore = queues_[index]->enqueue_request(start_time);
        }
      });
}

bool is_server_polled(const sim::Scenario& scenario, const sim::Server& server) {
  for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
    if (scenario.sites[index].host_count > 0 && server.serves_site(index)) {
      return true;
    }
  }
  return false;
}

}  // namespace curlew
