#include "bench/advise/deployment.h"

#include <fmt/format.h>

#include <algorithm>

#include "bench/advise/added_sources.h"
#include "bench/sim/delay_recording.h"
#include "bench/sim/scenario_file.h"
#include "common/duration_text.h"

namespace curlew::advise {
namespace {

/// What remains after the default slack of `curlewctl survey`.
constexpr double kDeclaredShare = 0.94;
constexpr Duration kFastUpdateInterval = std::chrono::seconds{1};

constexpr std::string_view kDeclarationAssumption =
    "No packet is ever faster than declared, on any route. A declaration that is too large makes "
    "its server a liar, and the servers behind one circuit share that mistake. Within a site, a "
    "survey needs --max-asymmetry, which is a further assumption.";

/// Whether `event` can apply to a path over `link`.
bool can_affect_link(const sim::Scenario& scenario, const sim::Event& event,
                     const sim::Link& link) {
  const bool is_local = link.site_indexes[0] == link.site_indexes[1];
  return event.links != (is_local ? sim::LinkSelector::kRemote : sim::LinkSelector::kLocal) &&
         (event.server_indexes.empty() ||
          std::ranges::any_of(event.server_indexes, [&](std::size_t index) {
            return std::ranges::count(link.site_indexes, scenario.servers[index].site_index) > 0;
          }));
}

/// Returns a delay that no packet of the run beats, in either direction.
Duration find_lowest_delay(const sim::Scenario& scenario, const sim::Link& link) {
  Duration delay = link.recording ? Duration::max() : link.get_lowest_delay();
  for (std::size_t index = 0; link.recording && index < kMaxServerCount; ++index) {
    delay = std::min({delay, link.recording->get_min_delay(index, sim::Direction::kForward),
                      link.recording->get_min_delay(index, sim::Direction::kReverse)});
  }
  for (const sim::Event& event : scenario.events) {
    if (const auto* change = std::get_if<sim::RouteChange>(&event.effect);
        change != nullptr && can_affect_link(scenario, event, link)) {
      delay += std::min({change->forward, change->reverse, Duration::zero()});
    }
  }
  return std::max(delay, Duration::zero());
}

Duration choose_declaration(const Deployment& deployment, const sim::Scenario& scenario,
                            std::size_t link_index) {
  if (const auto surveyed = deployment.surveyed_delays.find(link_index);
      surveyed != deployment.surveyed_delays.end()) {
    return surveyed->second;
  }
  const Duration lowest_delay = find_lowest_delay(scenario, scenario.links[link_index]);
  return std::min<Duration>(std::chrono::floor<std::chrono::microseconds>(
                                round_to_duration(kDeclaredShare * to_nanoseconds(lowest_delay))),
                            sim::kMaxDeclaredDelay);
}

/// Whether a host of either site polls a server of the other.
bool is_used_by_hosts(const sim::Scenario& scenario, const sim::Link& link) {
  return std::ranges::any_of(scenario.servers, [&](const sim::Server& server) {
    const auto crosses_link = [&](std::size_t client_index, std::size_t server_site_index) {
      return server.site_index == server_site_index && server.serves_site(client_index) &&
             scenario.sites[client_index].host_count > 0;
    };
    return server.kind != sim::ServerKind::kPhc &&
           (crosses_link(link.site_indexes[0], link.site_indexes[1]) ||
            crosses_link(link.site_indexes[1], link.site_indexes[0]));
  });
}

Result<ChangeDescription> add_declarations(const Deployment& deployment, sim::Scenario& scenario) {
  std::vector<std::string> declarations;
  for (std::size_t index = 0; index < scenario.links.size(); ++index) {
    sim::Link& link = scenario.links[index];
    const Duration delay = choose_declaration(deployment, scenario, index);
    if (link.min_delay.value_or(Duration::zero()) == Duration::zero() && delay > Duration::zero() &&
        is_used_by_hosts(scenario, link)) {
      link.min_delay = delay;
      declarations.push_back(fmt::format("{} from {} to {}", format_duration(delay),
                                         scenario.sites[link.site_indexes[0]].name,
                                         scenario.sites[link.site_indexes[1]].name));
    }
  }
  if (declarations.empty()) {
    return make_failure("each of the hosts' paths is already declared, or has no delay to declare");
  }
  return ChangeDescription{.action = fmt::format("Declare the hosts' minimum delays, each way: {}.",
                                                 fmt::join(declarations, ", ")),
                           .assumption = std::string(kDeclarationAssumption)};
}

Result<ChangeDescription> add_declared_relays(const Deployment& deployment,
                                              sim::Scenario& scenario) {
  CURLEW_ASSIGN_OR_RETURN(ChangeDescription description, add_relays(scenario));
  for (std::size_t index = 0; index < scenario.links.size(); ++index) {
    sim::Link& link = scenario.links[index];
    link.relay_min_delay = link.min_delay.value_or(choose_declaration(deployment, scenario, index));
  }
  description.assumption = kDeclarationAssumption;
  return description;
}

Result<ChangeDescription> add_priority(sim::Scenario& scenario) {
  if (scenario.has_priority()) {
    return make_failure("the hosts already have priority");
  }
  if (std::ranges::none_of(scenario.events, &sim::Event::is_shared_queue)) {
    return make_failure("the scenario has no queue that priority would bypass");
  }
  scenario.relays.dscp = scenario.dscp = reserve_priority_dscp(scenario);
  return ChangeDescription{
      .action = fmt::format(
          "Set dscp = {} on the hosts and the servers, and have every switch serve it first.",
          scenario.dscp)};
}

Result<ChangeDescription> add_nic_timestamps(sim::Scenario& scenario) {
  if (scenario.hardware_timestamps) {
    return make_failure("the hosts already have NIC timestamps");
  }
  if (std::ranges::none_of(scenario.events, &sim::Event::is_host_latency)) {
    return make_failure("the scenario has no host latency that NIC timestamps would exclude");
  }
  scenario.relays.hardware_timestamps = scenario.hardware_timestamps = true;
  return ChangeDescription{.action =
                               "Give each host a NIC with hardware timestamps, and set "
                               "hardware_timestamps and single_link.",
                           .assumption = "No bond or mirror sends a host's packet on two links."};
}

Result<ChangeDescription> shorten_server_updates(sim::Scenario& scenario) {
  Duration longest_interval{};
  for (sim::Event& event : scenario.events) {
    // A holdover that is an event is a fault, which no setting removes.
    if (auto* holdover = std::get_if<sim::ServerHoldover>(&event.effect);
        holdover != nullptr && event.is_condition && holdover->update_interval) {
      longest_interval = std::max(longest_interval, *holdover->update_interval);
      holdover->update_interval = kFastUpdateInterval;
    }
  }
  if (longest_interval <= kFastUpdateInterval) {
    return make_failure("the scenario has no server with an update_interval over {}",
                        format_duration(kFastUpdateInterval));
  }
  return ChangeDescription{
      .action =
          fmt::format("Have each server read its reference every {} instead of every {}.",
                      format_duration(kFastUpdateInterval), format_duration(longest_interval))};
}

Result<ChangeDescription> add_fine_root_distance(sim::Scenario& scenario) {
  bool has_coarse_server = false;
  for (sim::Server& server : scenario.servers) {
    if (server.kind == sim::ServerKind::kNtp) {
      has_coarse_server |= !std::exchange(server.fine_root_distance, true);
    }
  }
  if (!has_coarse_server) {
    return make_failure("the scenario has no server that rounds its root distance");
  }
  return ChangeDescription{.action =
                               "Run chronyd 4.2 or later, or curlew-server, on the servers. Others "
                               "round their root distance up to a multiple of 15.26 us."};
}

Result<ChangeDescription> apply_change(const Deployment& deployment, Change change,
                                       sim::Scenario& scenario) {
  switch (change) {
    case Change::kNearSource:
      return add_near_sources(scenario);
    case Change::kRelays:
      return add_declared_relays(deployment, scenario);
    case Change::kDeclarations:
      return add_declarations(deployment, scenario);
    case Change::kPriority:
      return add_priority(scenario);
    case Change::kNicTimestamps:
      return add_nic_timestamps(scenario);
    case Change::kServerUpdates:
      return shorten_server_updates(scenario);
    case Change::kFineRootDistance:
      break;
  }
  return add_fine_root_distance(scenario);
}

}  // namespace

Result<ChangedScenario> apply_changes(const Deployment& deployment, ChangeSet changes) {
  sim::Scenario scenario = deployment.scenario;
  ChangedScenario changed;
  for (const Change change : changes.list_changes()) {
    CURLEW_ASSIGN_OR_RETURN(changed.descriptions.emplace_back(),
                            apply_change(deployment, change, scenario));
    changed.descriptions.back().change = change;
  }
  CURLEW_ASSIGN_OR_RETURN(changed.scenario, sim::parse_scenario(sim::format_scenario(scenario),
                                                                "the resulting scenario"));
  for (std::size_t index = 0; index < scenario.links.size(); ++index) {
    changed.scenario.links[index].recording = scenario.links[index].recording;
  }
  return changed;
}

}  // namespace curlew::advise
