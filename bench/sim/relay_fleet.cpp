#include "bench/sim/relay_fleet.h"

#include <utility>

#include "host/host_settings.h"

namespace curlew::sim {

Scenario make_relay_fleet(const Scenario& scenario) {
  Scenario fleet = scenario;
  fleet.world_seed = scenario.seed;
  fleet.seed = Random(scenario.seed, RandomStream::kRelayFleet, 0).draw_bits();
  fleet.poll_interval = scenario.relays.poll_interval.value_or(kRelayPollInterval);
  fleet.min_poll_interval.reset();
  fleet.tolerated_liars = scenario.relays.tolerated_liars;
  fleet.dscp = scenario.relays.dscp;
  fleet.hardware_timestamps = scenario.relays.hardware_timestamps;
  for (std::size_t site_index = 0; site_index < fleet.sites.size(); ++site_index) {
    Site& site = fleet.sites[site_index];
    site.background_host_count += std::exchange(site.host_count, 0);
    for (std::size_t index = 0; index < scenario.servers.size(); ++index) {
      if (scenario.servers[index].is_relay() && scenario.servers[index].site_index == site_index) {
        fleet.hosted_relay_indexes.push_back(index);
        ++site.host_count;
      }
    }
  }
  for (Server& server : fleet.servers) {
    for (std::size_t site_index = 0; site_index < fleet.sites.size(); ++site_index) {
      if (server.serves_site(site_index)) {
        server.background_site_indexes.push_back(site_index);
      }
    }
    if (!server.relay_client_site_indexes.empty()) {
      server.client_site_indexes = server.relay_client_site_indexes;
    }
    if (server.is_relay()) {
      server.kind = ServerKind::kNtp;
      server.polled_by = Pollers::kRelays;
    } else if (server.polled_by != Pollers::kAll) {
      server.polled_by = server.polled_by == Pollers::kRelays ? Pollers::kHosts : Pollers::kRelays;
    }
  }
  for (Link& link : fleet.links) {
    link.min_delay = link.relay_min_delay ? link.relay_min_delay : link.min_delay;
  }
  return fleet;
}

}  // namespace curlew::sim
