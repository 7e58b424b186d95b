#include "fleet/incident_grouping.h"

#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "fleet/grouping_rules.h"

namespace curlew {
namespace {

using enum IncidentCause;

/// A longer time between two boots separates two mass reboots.
constexpr Duration kMaxRebootSpacing = std::chrono::minutes{2};
constexpr std::size_t kMinRebootCount = 3;
/// A rebooted host has its time again within this duration.
constexpr Duration kMaxRebootRecovery = std::chrono::minutes{1};
/// A bulk transfer can add this much to the paths of one host, and a tenth of all hosts may have
/// one.
constexpr Duration kMaxRoutineDelay = std::chrono::milliseconds{1};

bool is_delay_incident(const Incident& incident) {
  return incident.cause == kDetour || incident.cause == kCongestion;
}

std::size_t count_site_hosts(const FleetObservation& observation, const Incident& incident) {
  std::size_t count = 0;
  for (const std::string& site : incident.sites) {
    count += get_host_count(observation, site);
  }
  return count;
}

std::size_t count_fleet_pollers(const FleetObservation& observation, const std::string& server) {
  std::size_t count = 0;
  for (const auto& [site, counts] : observation.sites) {
    count += get_poller_count(observation, site, server);
  }
  return count;
}

std::vector<Incident> propose_contradictions(const FleetObservation& observation) {
  std::map<std::string_view, Incident> incidents_by_site;
  for (std::size_t index = 0; index < observation.path_faults.size(); ++index) {
    if (const ObservedPathFault& fault = observation.path_faults[index];
        fault.kind == PathFaultKind::kContradiction) {
      incidents_by_site[observation.hosts[fault.host_index].site].path_fault_indexes.push_back(
          index);
    }
  }
  std::vector<Incident> incidents;
  for (auto& [site, incident] : incidents_by_site) {
    incident.cause = kContradiction;
    incidents.push_back(std::move(incident));
  }
  return incidents;
}

/// An asymmetric path makes an outlier too, so it takes most of the server's clients.
std::vector<Incident> propose_wrong_servers(const FleetObservation& observation) {
  std::set<std::pair<std::size_t, std::string_view>> delayed_paths;
  for (const ObservedPathFault& fault : observation.path_faults) {
    if (is_delay(fault.kind)) {
      delayed_paths.emplace(fault.host_index, fault.server);
    }
  }
  struct Witnesses {
    std::vector<std::size_t> proof_indexes;
    std::vector<std::size_t> outlier_indexes;
  };
  std::map<std::string, Witnesses> witnesses_by_server;
  for (std::size_t index = 0; index < observation.path_faults.size(); ++index) {
    const ObservedPathFault& fault = observation.path_faults[index];
    if (fault.kind == PathFaultKind::kWrongTime) {
      witnesses_by_server[fault.server].proof_indexes.push_back(index);
    } else if (fault.kind == PathFaultKind::kOutlier &&
               !delayed_paths.contains({fault.host_index, fault.server})) {
      witnesses_by_server[fault.server].outlier_indexes.push_back(index);
    }
  }
  std::vector<Incident> incidents;
  for (const auto& [server, witnesses] : witnesses_by_server) {
    const std::size_t poller_count = count_fleet_pollers(observation, server);
    Incident incident{{kWrongServer}};
    incident.path_fault_indexes = witnesses.proof_indexes;
    if (2 * (witnesses.proof_indexes.size() + witnesses.outlier_indexes.size()) > poller_count) {
      append_values(incident.path_fault_indexes, witnesses.outlier_indexes);
    }
    if (!incident.path_fault_indexes.empty()) {
      incidents.push_back(std::move(incident));
    }
  }
  return incidents;
}

std::vector<Incident> propose_mass_reboots(const FleetObservation& observation) {
  const std::vector<ObservedHostFault>& faults = observation.host_faults;
  std::multimap<UnixTime, std::size_t> indexes_by_boot;
  for (std::size_t index = 0; index < faults.size(); ++index) {
    if (faults[index].kind == HostFaultKind::kRebooted) {
      indexes_by_boot.emplace(faults[index].begin.value_or(observation.time), index);
    }
  }
  std::vector<Incident> incidents;
  UnixTime previous_boot;
  for (const auto& [boot, index] : indexes_by_boot) {
    if (incidents.empty() || boot - previous_boot > kMaxRebootSpacing) {
      incidents.push_back({{kMassReboot}});
    }
    incidents.back().host_fault_indexes.push_back(index);
    previous_boot = boot;
  }
  // A large fleet always has a few reboots, so it takes 2% of a site.
  std::erase_if(incidents, [&](const Incident& incident) {
    std::map<std::string, std::size_t> counts;
    for (const std::size_t index : incident.host_fault_indexes) {
      ++counts[observation.hosts[faults[index].host_index].site];
    }
    return std::ranges::none_of(counts, [&](const auto& entry) {
      return entry.second >= kMinRebootCount &&
             50 * entry.second >= get_host_count(observation, entry.first);
    });
  });
  return incidents;
}

bool have_similar_faults(const Incident& first, const Incident& second) {
  if (is_delay_incident(first) ? !is_delay_incident(second) : first.cause != second.cause) {
    return false;
  }
  const auto [smaller, larger] = std::minmax(first.delay_increase, second.delay_increase);
  const double max_ratio = first.cause == kDetour && second.cause == kDetour ? 1.25 : 2.5;
  return first.cause != kCutSite && first.direction == second.direction && !first.servers.empty() &&
         to_seconds(larger) <= max_ratio * to_seconds(smaller) && first.begin && second.begin &&
         std::chrono::abs(*first.begin - *second.begin) <= kMaxOnsetSpread;
}

bool have_similar_hosts(const Incident& first, const Incident& second) {
  if (first.sites != second.sites) {
    return false;
  }
  std::vector<std::size_t> shared;
  std::ranges::set_intersection(first.host_indexes, second.host_indexes,
                                std::back_inserter(shared));
  const auto [smaller, larger] =
      std::minmax({first.host_indexes.size(), second.host_indexes.size()});
  // Not every path behind a queue exceeds the threshold.
  const bool is_congested = first.cause == kCongestion || second.cause == kCongestion;
  return is_congested ? 2 * shared.size() >= smaller : 10 * shared.size() >= 7 * larger;
}

bool have_same_servers(const Incident& first, const Incident& second) {
  return first.servers == second.servers;
}

/// Joins each incident to the first one with similar faults that `is_related` accepts.
void join_incidents(const FleetObservation& observation, std::vector<Incident>& incidents,
                    bool (*is_related)(const Incident&, const Incident&)) {
  std::ranges::stable_sort(incidents, std::greater(),
                           [](const Incident& incident) { return incident.host_indexes.size(); });
  for (Incident& incident : std::exchange(incidents, {})) {
    const auto other = std::ranges::find_if(incidents, [&](const Incident& candidate) {
      return have_similar_faults(candidate, incident) && is_related(candidate, incident);
    });
    if (other == incidents.end()) {
      incidents.push_back(std::move(incident));
    } else {
      append_values(other->path_fault_indexes, incident.path_fault_indexes);
    }
  }
  for (Incident& incident : incidents) {
    summarize_evidence(observation, incident);
  }
}

/// Returns whether the evidence is more than the noise of a few paths: that of two hosts and 1% of
/// the sites' hosts, or 25% for a small delay, or of all of them, or of a host without time.
/// Most of its clients also convict a server that few hosts poll.
bool is_significant(const FleetObservation& observation, const Incident& incident,
                    const std::vector<bool>& is_unsynchronized) {
  const std::size_t count = incident.host_indexes.size();
  const std::size_t site_host_count = count_site_hosts(observation, incident);
  const bool is_small_delay =
      is_delay_incident(incident) && incident.delay_increase < kMaxRoutineDelay;
  const bool is_convicted = incident.cause == kWrongServer && count > 1 &&
                            2 * count > count_fleet_pollers(observation, incident.servers.front());
  return is_convicted || !incident.host_fault_indexes.empty() || incident.cause == kDeadServer ||
         incident.cause == kCutSite || count >= site_host_count ||
         (count > 1 && (is_small_delay ? 4 : 100) * count >= site_host_count) ||
         std::ranges::any_of(incident.host_indexes,
                             [&](std::size_t index) { return is_unsynchronized[index]; });
}

/// Returns, for each host, whether `incidents` can leave it without time: they affect half of its
/// servers, or it has just booted.
std::vector<bool> find_explained_hosts(const FleetObservation& observation,
                                       const std::vector<Incident>& incidents) {
  std::vector<bool> is_explained(observation.hosts.size());
  std::vector<std::vector<std::string_view>> faulty_servers(observation.hosts.size());
  for (const Incident& incident : incidents) {
    for (const std::size_t index : incident.path_fault_indexes) {
      const ObservedPathFault& fault = observation.path_faults[index];
      faulty_servers[fault.host_index].push_back(fault.server);
    }
    for (const std::size_t index : incident.host_fault_indexes) {
      if (const ObservedHostFault& fault = observation.host_faults[index];
          observation.time - fault.begin.value_or(observation.time) <= kMaxRebootRecovery) {
        is_explained[fault.host_index] = true;
      }
    }
  }
  std::map<std::string, double> server_counts;
  for (const auto& [site, counts] : observation.sites) {
    std::size_t path_count = 0;
    std::size_t daemon_count = 1;
    for (const auto& [server, poller_count] : counts.poller_counts) {
      path_count += poller_count;
      daemon_count = std::max(daemon_count, poller_count);
    }
    server_counts[site] = static_cast<double>(path_count) / static_cast<double>(daemon_count);
  }
  for (std::size_t index = 0; index < faulty_servers.size(); ++index) {
    sort_and_deduplicate(faulty_servers[index]);
    const auto count = static_cast<double>(faulty_servers[index].size());
    if (count > 0 && 2 * count >= server_counts[observation.hosts[index].site]) {
      is_explained[index] = true;
    }
  }
  return is_explained;
}

/// Adds an incident for each site's hosts without a daemon, and for those without an explanation.
void add_remaining_hosts(const FleetObservation& observation, std::vector<Incident>& incidents) {
  const std::vector<bool> is_explained = find_explained_hosts(observation, incidents);
  std::map<std::pair<IncidentCause, std::string>, Incident> groups;
  for (std::size_t index = 0; index < observation.host_faults.size(); ++index) {
    const ObservedHostFault& fault = observation.host_faults[index];
    if (fault.kind == HostFaultKind::kDaemonDown ||
        (fault.kind == HostFaultKind::kUnsynchronized && !is_explained[fault.host_index])) {
      const IncidentCause cause =
          fault.kind == HostFaultKind::kDaemonDown ? kDaemonDown : kUnsynchronized;
      Incident& incident = groups[{cause, observation.hosts[fault.host_index].site}];
      incident.cause = cause;
      incident.host_fault_indexes.push_back(index);
    }
  }
  for (auto& [key, incident] : groups) {
    summarize_evidence(observation, incidents.emplace_back(std::move(incident)));
  }
}

/// Decides between the causes that the kinds of the faults suggest.
void weigh_alternatives(const FleetObservation& observation, Incident& incident) {
  const std::size_t fault_count = incident.path_fault_indexes.size();
  const auto count_faults = [&](PathFaultKind kind) {
    return static_cast<std::size_t>(
        std::ranges::count(incident.path_fault_indexes, kind,
                           [&](std::size_t index) { return observation.path_faults[index].kind; }));
  };
  const auto set_alternative = [&incident](bool is_possible, IncidentCause cause) {
    incident.alternatives.assign(is_possible ? 1 : 0, cause);
  };
  if (is_delay_incident(incident)) {
    const std::size_t detour_count = count_faults(PathFaultKind::kDetour);
    incident.cause = 2 * detour_count > fault_count ? kDetour : kCongestion;
    set_alternative(4 * std::min(detour_count, fault_count - detour_count) >= fault_count,
                    incident.cause == kDetour ? kCongestion : kDetour);
  } else if (incident.cause == kWrongServer) {
    set_alternative(count_faults(PathFaultKind::kWrongTime) == 0, kDetour);
  } else if (incident.cause == kDeadServer) {
    set_alternative(incident.sites.size() == 1, kUnreachableServer);
  }
}

/// Hosts may follow a wrong majority that gives only other hosts a contradiction. That of a few
/// hosts is more likely their own fault.
void add_contradiction_alternatives(std::vector<Incident>& incidents) {
  for (Incident& incident : incidents) {
    const auto is_related = [&incident](const Incident& other) {
      return other.cause == kContradiction &&
             4 * other.host_indexes.size() >= incident.host_indexes.size() &&
             std::ranges::find_first_of(other.servers, incident.servers) != other.servers.end();
    };
    if (incident.cause == kWrongServer && std::ranges::any_of(incidents, is_related)) {
      incident.alternatives.push_back(kContradiction);
    }
  }
}

}  // namespace

std::size_t get_poller_count(const FleetObservation& observation, const std::string& site,
                             const std::string& server) {
  const auto counts = observation.sites.find(site);
  if (counts == observation.sites.end()) {
    return 0;
  }
  const auto count = counts->second.poller_counts.find(server);
  return count == counts->second.poller_counts.end() ? 0 : count->second;
}

std::size_t get_host_count(const FleetObservation& observation, const std::string& site) {
  const auto counts = observation.sites.find(site);
  return counts == observation.sites.end() ? 0 : counts->second.host_count;
}

void summarize_evidence(const FleetObservation& observation, Incident& incident) {
  std::vector<std::size_t> host_indexes;
  std::vector<UnixTime> begins;
  std::vector<Duration> increases;
  std::set<std::string> servers;
  std::ranges::sort(incident.path_fault_indexes);
  std::ranges::sort(incident.host_fault_indexes);
  for (const std::size_t index : incident.path_fault_indexes) {
    const ObservedPathFault& fault = observation.path_faults[index];
    host_indexes.push_back(fault.host_index);
    begins.push_back(fault.begin);
    increases.push_back(fault.delay_increase);
    servers.insert(fault.server);
  }
  for (const std::size_t index : incident.host_fault_indexes) {
    const ObservedHostFault& fault = observation.host_faults[index];
    host_indexes.push_back(fault.host_index);
    if (fault.begin) {
      begins.push_back(*fault.begin);
    }
  }
  sort_and_deduplicate(host_indexes);
  if (incident.cause != kCutSite) {
    std::set<std::string> sites;
    for (const std::size_t index : host_indexes) {
      sites.insert(observation.hosts[index].site);
    }
    incident.sites = {sites.begin(), sites.end()};
    incident.servers = {servers.begin(), servers.end()};
  }
  sort_and_deduplicate(incident.sites);
  sort_and_deduplicate(incident.servers);
  incident.host_indexes.clear();
  incident.other_host_indexes.clear();
  for (const std::size_t index : host_indexes) {
    (std::ranges::binary_search(incident.sites, observation.hosts[index].site)
         ? incident.host_indexes
         : incident.other_host_indexes)
        .push_back(index);
  }
  incident.begin = begins.empty() ? std::nullopt : std::optional(find_median_value(begins));
  incident.delay_increase = increases.empty() ? Duration{} : find_median_value(increases);
  weigh_alternatives(observation, incident);
}

IncidentGrouping group_incidents(const FleetObservation& observation) {
  IncidentGrouping grouping;
  std::vector<Incident>& incidents = grouping.incidents;
  for (const auto propose_incidents :
       {propose_delay_incidents, propose_outage_incidents, propose_wrong_servers,
        propose_mass_reboots, propose_contradictions}) {
    for (Incident& incident : propose_incidents(observation)) {
      summarize_evidence(observation, incidents.emplace_back(std::move(incident)));
    }
  }
  std::vector<bool> is_unsynchronized(observation.hosts.size());
  for (const ObservedHostFault& fault : observation.host_faults) {
    if (fault.kind == HostFaultKind::kUnsynchronized) {
      is_unsynchronized[fault.host_index] = true;
    }
  }
  join_incidents(observation, incidents, have_similar_hosts);
  std::erase_if(incidents, [&](const Incident& incident) {
    return !is_significant(observation, incident, is_unsynchronized);
  });
  join_incidents(observation, incidents, have_same_servers);
  add_contradiction_alternatives(incidents);
  add_remaining_hosts(observation, incidents);

  std::vector<bool> is_grouped(observation.path_faults.size());
  for (Incident& incident : incidents) {
    incident.unsynchronized_count = std::ranges::count_if(
        incident.host_indexes, [&](std::size_t index) { return is_unsynchronized[index]; });
    for (const std::size_t index : incident.path_fault_indexes) {
      is_grouped[index] = true;
    }
  }
  for (std::size_t index = 0; index < is_grouped.size(); ++index) {
    if (!is_grouped[index]) {
      grouping.isolated_fault_indexes.push_back(index);
    }
  }
  std::ranges::sort(incidents, {}, [](const Incident& incident) {
    return std::tuple(incident.cause, -std::ssize(incident.host_indexes), incident.sites,
                      incident.servers, incident.direction);
  });
  return grouping;
}

}  // namespace curlew
