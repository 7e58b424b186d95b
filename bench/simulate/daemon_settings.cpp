#include "bench/simulate/daemon_settings.h"

#include <fmt/format.h>

#include "bench/sim/random.h"

namespace curlew {

HostSettings make_daemon_settings(const sim::Scenario& scenario, std::size_t host_index,
                                  std::size_t boot_index, sim::ScenarioTime start_time) {
  HostSettings settings;
  settings.poll_interval = scenario.poll_interval;
  settings.min_poll_interval = scenario.min_poll_interval;
  settings.tolerated_liars = scenario.tolerated_liars;
  settings.route_floors = scenario.route_floors;
  settings.guards.requires_durable_ceiling = scenario.durable_ceiling;
  settings.is_relay = scenario.is_relay_fleet();
  const std::size_t site_index = scenario.get_site_index(host_index);
  for (const std::size_t index : scenario.get_server_indexes(site_index)) {
    const sim::Server& server = scenario.servers[index];
    auto& entry = settings.servers.emplace_back();
    entry.name = server.name;
    entry.association.use_interleaved_mode = server.interleaved;
    entry.min_delays = scenario.get_declared_delays(site_index, index);
    entry.group = server.group;
    if (server.needs_max_error()) {
      entry.kind = server.kind == sim::ServerKind::kPtp ? SourceKind::kPtp : SourceKind::kPhc;
      entry.max_error = server.max_error;
    }
  }
  settings.counter_identity = {.machine_id = fmt::format("host-{}", host_index),
                               .boot_id = fmt::format("boot-{}", boot_index),
                               .source_name = "simulated"};
  settings.seed =
      sim::Random(scenario.seed, sim::RandomStream::kDaemon, host_index, start_time.count())
          .draw_bits();
  return settings;
}

}  // namespace curlew
