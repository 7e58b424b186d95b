#include "bench/advise/added_sources.h"

#include <fmt/format.h>

#include <algorithm>

#include "bench/sim/relay_fleet.h"
#include "common/number_text.h"
#include "common/text.h"

namespace curlew::advise {
namespace {

constexpr std::size_t kExpeditedForwardingDscp = 46;
constexpr std::size_t kMinRelayCount = 6;

std::vector<std::size_t> list_populated_sites(const sim::Scenario& scenario) {
  std::vector<std::size_t> site_indexes;
  for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
    if (scenario.sites[index].host_count > 0) {
      site_indexes.push_back(index);
    }
  }
  return site_indexes;
}

/// A scenario has one `tolerated_liars` for all sites, so a fixed value must be the largest.
std::size_t find_max_liar_limit(const sim::Scenario& scenario) {
  std::size_t liar_limit = 0;
  for (const std::size_t site_index : list_populated_sites(scenario)) {
    liar_limit = std::max(liar_limit, scenario.get_liar_limit(site_index));
  }
  return liar_limit;
}

/// Returns the index of an NTP server, of the site if it has one.
std::optional<std::size_t> find_model_server(const sim::Scenario& scenario,
                                             std::size_t site_index) {
  const auto server = std::ranges::min_element(scenario.servers, {}, [&](const sim::Server& other) {
    return std::pair(other.kind != sim::ServerKind::kNtp, other.site_index != site_index);
  });
  return server->kind == sim::ServerKind::kNtp
             ? std::optional<std::size_t>(server - scenario.servers.begin())
             : std::nullopt;
}

/// Adds `server` to its site under an unused name. It meets the network faults of the site's
/// servers and the conditions of the model server, but shares no server's own fault.
void add_local_server(sim::Scenario& scenario, sim::Server server, std::string_view name_stem) {
  const std::size_t site_index = server.site_index;
  const auto is_name_used = [&](const sim::Server& other) {
    return equals_ignoring_case(other.name, server.name);
  };
  std::size_t number = 0;
  do {
    server.name = fmt::format("{}-{}{}", scenario.sites[site_index].name, name_stem, ++number);
  } while (std::ranges::any_of(scenario.servers, is_name_used));

  const std::optional<std::size_t> model_index = find_model_server(scenario, site_index);
  for (sim::Event& event : scenario.events) {
    if (!model_index || event.server_indexes.empty() || !event.selects_server(*model_index) ||
        !server.is_subject_to(event)) {
      continue;
    }
    if (event.is_network_effect() ? scenario.servers[*model_index].site_index == site_index
                                  : event.is_condition && event.has_kind<sim::ServerHoldover>()) {
      event.server_indexes.push_back(scenario.servers.size());
    }
  }
  scenario.servers.push_back(std::move(server));
  if (scenario.find_link(site_index, site_index) == nullptr) {
    scenario.links.push_back({.site_indexes = {site_index, site_index},
                              .delay = std::chrono::microseconds{20},
                              .queue_mean = std::chrono::microseconds{10}});
  }
}

sim::Server make_near_source(const sim::Scenario& scenario, std::size_t site_index) {
  sim::Server source{.site_index = site_index, .client_site_indexes = {site_index}};
  if (const std::optional<std::size_t> model_index = find_model_server(scenario, site_index)) {
    const sim::Server& model = scenario.servers[*model_index];
    source.error = model.error + std::chrono::abs(model.offset);
    source.service_time = model.service_time;
    source.fine_root_distance = model.fine_root_distance;
    source.min_dispersion = model.min_dispersion;
    source.interleaved = model.interleaved;
    source.transmit_latency = model.transmit_latency;
  }
  return source;
}

/// Adds the missing sources of the sites of `clients`: the hosts of `scenario`, or its relays.
/// Returns text such as "1 in a" for each site that gets any.
std::vector<std::string> fill_sites(sim::Scenario& scenario, const sim::Scenario& clients) {
  const std::size_t liar_limit = find_max_liar_limit(clients);
  std::vector<std::string> additions;
  for (const std::size_t site_index : list_populated_sites(clients)) {
    const std::vector<std::size_t> voters = clients.get_voter_indexes(site_index);
    const auto local_count = std::ranges::count(
        voters, site_index, [&](std::size_t index) { return clients.servers[index].site_index; });
    const auto limit = static_cast<std::ptrdiff_t>(liar_limit);
    const auto missing_count =
        std::max(limit + 1 - local_count, 2 * limit + 1 - std::ssize(voters));
    for (std::ptrdiff_t index = 0; index < missing_count; ++index) {
      sim::Server source = make_near_source(scenario, site_index);
      source.polled_by = clients.is_relay_fleet() ? sim::Pollers::kRelays : sim::Pollers::kHosts;
      add_local_server(scenario, std::move(source), "near");
    }
    if (missing_count > 0) {
      additions.push_back(fmt::format("{} in {}{}", missing_count, scenario.sites[site_index].name,
                                      clients.is_relay_fleet() ? " for its relays" : ""));
    }
  }
  if (!additions.empty()) {
    (clients.is_relay_fleet() ? scenario.relays.tolerated_liars : scenario.tolerated_liars) =
        liar_limit;
  }
  return additions;
}

/// An event with `hosts` selects no relay. Without a copy, relays would escape its detour or lie.
void extend_faults_to_relays(sim::Scenario& scenario) {
  for (sim::Event event : std::vector(scenario.events)) {
    const bool is_beyond_rack =
        !event.server_indexes.empty() || event.links == sim::LinkSelector::kRemote;
    if (!event.hosts || !is_beyond_rack) {
      continue;
    }
    const std::size_t first_site = scenario.get_site_index(event.hosts->first);
    const std::size_t last_site = scenario.get_site_index(event.hosts->last);
    for (std::size_t index = 0; index < scenario.servers.size(); ++index) {
      const sim::Server& server = scenario.servers[index];
      if (server.is_relay() && server.site_index >= first_site && server.site_index <= last_site &&
          event.selects_site(server.site_index)) {
        event.relay_indexes.push_back(index);
      }
    }
    const bool is_path_fault =
        event.is_network_effect() || event.is_lie() || event.has_kind<sim::ServerOutage>();
    if (is_path_fault && !event.relay_indexes.empty()) {
      event.hosts.reset();
      scenario.events.push_back(std::move(event));
    }
  }
}

}  // namespace

std::size_t reserve_priority_dscp(sim::Scenario& scenario) {
  if (!scenario.priority_dscp) {
    // The hosts must not get priority as a side effect.
    scenario.priority_dscp =
        kExpeditedForwardingDscp + (scenario.dscp == kExpeditedForwardingDscp ? 2 : 0);
  }
  return *scenario.priority_dscp;
}

Result<ChangeDescription> add_near_sources(sim::Scenario& scenario) {
  std::vector<std::string> additions = fill_sites(scenario, sim::Scenario(scenario));
  if (scenario.has_relays()) {
    std::ranges::move(fill_sites(scenario, sim::make_relay_fleet(scenario)),
                      std::back_inserter(additions));
  }
  if (additions.empty()) {
    return make_failure("each site already has more local sources than tolerated liars");
  }
  return ChangeDescription{
      .action = fmt::format(
          "Add local servers like the present ones ({}), and set tolerated_liars = {}.",
          fmt::join(additions, ", "),
          scenario.tolerated_liars.value_or(scenario.relays.tolerated_liars.value_or(0))),
      .assumption =
          "Each added server fails independently, so it shares no antenna with another. A site's "
          "local servers then outvote the remote ones."};
}

Result<ChangeDescription> add_relays(sim::Scenario& scenario) {
  if (scenario.has_relays()) {
    return make_failure("the scenario already has relays");
  }
  const std::size_t liar_limit = find_max_liar_limit(scenario);
  const std::size_t relay_count = std::max(kMinRelayCount, 2 * liar_limit + 1);
  // Unset, the relays derive the hosts' former limit from the same sources.
  scenario.relays = {.tolerated_liars = scenario.tolerated_liars,
                     .dscp = reserve_priority_dscp(scenario),
                     .hardware_timestamps = true};
  scenario.tolerated_liars.reset();
  for (sim::Server& server : scenario.servers) {
    server.polled_by = sim::Pollers::kRelays;
  }
  for (const std::size_t site_index : list_populated_sites(scenario)) {
    for (std::size_t index = 0; index < relay_count; ++index) {
      add_local_server(scenario, {.site_index = site_index, .kind = sim::ServerKind::kRelay},
                       "relay");
    }
  }
  extend_faults_to_relays(scenario);
  return ChangeDescription{
      .action = fmt::format("Add {} to each site, with NIC timestamps, priority for dscp = {} and "
                            "declared paths. The hosts poll only those.",
                            format_count(static_cast<std::int64_t>(relay_count), "relay"),
                            scenario.relays.dscp)};
}

}  // namespace curlew::advise
