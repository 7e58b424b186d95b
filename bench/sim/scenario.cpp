#include "bench/sim/scenario.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace curlew::sim {

bool Server::is_subject_to(const Event& event) const {
  if (event.has_kind<ServerHoldover>()) {
    return kind == ServerKind::kNtp;
  }
  if (event.has_kind<SourceUnlock>()) {
    return needs_max_error();
  }
  if (event.has_kind<KissReply>()) {
    return !needs_max_error();
  }
  return kind != ServerKind::kPhc ||
         !(event.is_network_effect() || event.has_kind<PollLockstep, FakeDelay>());
}

bool Server::serves_site(std::size_t client_site_index) const {
  if (polled_by == Pollers::kRelays) {
    return false;
  }
  return client_site_indexes.empty() && (is_relay() || kind == ServerKind::kPhc)
             ? client_site_index == site_index
             : selects_index(client_site_indexes, client_site_index);
}

Duration Link::get_lowest_delay() const {
  return round_to_duration(to_nanoseconds(delay) * (1 - asymmetry - std::abs(asymmetry_bias)));
}

Duration Link::get_mean_delay() const {
  return delay + jitter + round_to_duration(utilization * to_nanoseconds(queue_mean));
}

bool Scenario::has_relays() const { return std::ranges::any_of(servers, &Server::is_relay); }

std::size_t Scenario::find_relay_host(std::size_t server_index) const {
  return std::ranges::find(hosted_relay_indexes, server_index) - hosted_relay_indexes.begin();
}

std::size_t Scenario::get_host_count() const {
  std::size_t host_count = 0;
  for (const Site& site : sites) {
    host_count += site.host_count;
  }
  return host_count;
}

std::size_t Scenario::get_site_index(std::size_t host_index) const {
  std::size_t site_index = 0;
  while (host_index >= sites[site_index].host_count) {
    host_index -= sites[site_index++].host_count;
  }
  return site_index;
}

std::vector<std::size_t> Scenario::get_server_indexes(std::size_t site_index) const {
  std::vector<std::size_t> server_indexes;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    if (servers[index].serves_site(site_index)) {
      server_indexes.push_back(index);
    }
  }
  return server_indexes;
}

std::vector<std::size_t> Scenario::get_voter_indexes(std::size_t site_index) const {
  std::vector<std::size_t> voter_indexes;
  std::set<std::size_t> group_indexes;
  for (const std::size_t index : get_server_indexes(site_index)) {
    if (group_indexes.insert(get_group_index(index)).second) {
      voter_indexes.push_back(index);
    }
  }
  return voter_indexes;
}

std::size_t Scenario::get_group_index(std::size_t server_index) const {
  const std::string& group = servers[server_index].group;
  return group.empty() ? server_index
                       : std::ranges::find(servers, group, &Server::group) - servers.begin();
}

const Link* Scenario::find_link(std::size_t site_index, std::size_t other_site_index) const {
  const auto match = std::ranges::find_if(links, [&](const Link& link) {
    return std::minmax(link.site_indexes[0], link.site_indexes[1]) ==
           std::minmax(site_index, other_site_index);
  });
  return match == links.end() ? nullptr : &*match;
}

MinDelays Scenario::get_declared_delays(std::size_t site_index, std::size_t server_index) const {
  if (servers[server_index].kind == ServerKind::kPhc) {
    return {};
  }
  const Duration min_delay =
      find_link(site_index, servers[server_index].site_index)->min_delay.value_or(Duration{});
  const MinDelays& error = servers[server_index].declaration_error;
  return {std::clamp(min_delay + error.forward, Duration{}, kMaxDeclaredDelay),
          std::clamp(min_delay + error.reverse, Duration{}, kMaxDeclaredDelay)};
}

std::size_t Scenario::get_liar_limit(std::size_t site_index) const {
  return tolerated_liars.value_or(get_tolerated_liar_count(get_voter_indexes(site_index).size()));
}

bool Scenario::is_host_selected(const Event& event, std::size_t host_index) const {
  const bool is_selected =
      is_relay_fleet()
          ? !event.hosts && selects_index(event.relay_indexes, hosted_relay_indexes[host_index])
          : event.relay_indexes.empty() && (!event.hosts || event.hosts->contains_host(host_index));
  return is_selected && event.selects_site(get_site_index(host_index));
}

bool Scenario::is_path_selected(const Event& event, std::size_t host_index,
                                std::size_t server_index) const {
  const bool is_local = servers[server_index].site_index == get_site_index(host_index);
  return event.selects_server(server_index) && servers[server_index].is_subject_to(event) &&
         is_host_selected(event, host_index) &&
         event.links != (is_local ? LinkSelector::kRemote : LinkSelector::kLocal);
}

Random Scenario::make_event_stream(const Event& event) const {
  const std::size_t kind_index = event.effect.index();
  const std::size_t earlier_count = std::count_if(events.data(), &event, [&](const Event& other) {
    return other.effect.index() == kind_index;
  });
  return {get_world_seed(), RandomStream::kEvent, kind_index, earlier_count};
}

Scenario declare_min_delays(Scenario scenario, double share) {
  for (Link& link : scenario.links) {
    link.min_delay = link.min_delay.value_or(
        std::min(round_to_duration(share * to_nanoseconds(link.delay)), kMaxDeclaredDelay));
  }
  for (Server& server : scenario.servers) {
    server.fine_root_distance = true;
  }
  return scenario;
}

TrueClock::TrueClock(const Scenario& scenario) : start_time_(scenario.start_time) {
  for (const Event& event : scenario.events) {
    if (event.has_kind<LeapSecond>()) {
      leap_time_ = event.at;
    }
  }
}

}  // namespace curlew::sim
