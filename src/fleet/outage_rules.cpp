// Tells dead servers, failed routes and cut sites apart by which sites still reach which servers.

#include <map>
#include <set>

#include "fleet/grouping_rules.h"

namespace curlew {
namespace {

using SiteSet = std::vector<std::string>;

/// Sites that reach a common server are connected, and form a component.
class SiteGraph {
 public:
  explicit SiteGraph(const FleetObservation& observation) {
    for (std::size_t index = 0; index < observation.path_faults.size(); ++index) {
      if (const ObservedPathFault& fault = observation.path_faults[index];
          fault.kind == PathFaultKind::kSilence) {
        silences[{observation.hosts[fault.host_index].site, fault.server}].push_back(index);
      }
    }
    for (const auto& [site, counts] : observation.sites) {
      for (const auto& [server, poller_count] : counts.poller_counts) {
        const auto silence = silences.find({site, server});
        if (2 * (silence == silences.end() ? 0 : silence->second.size()) < poller_count) {
          add_reached_server(site, server);
        }
      }
    }
    for (const auto& [site, counts] : observation.sites) {
      components_[find_root(site)].push_back(site);
    }
  }

  /// Returns the component that reaches `server`, or null.
  [[nodiscard]] const SiteSet* find_reaching_component(const std::string& server) const {
    const auto site = reaching_sites_.find(server);
    return site == reaching_sites_.end() ? nullptr : find_component(site->second);
  }

  [[nodiscard]] const SiteSet* find_component(const std::string& site) const {
    const auto component = components_.find(find_root(site));
    return component == components_.end() ? nullptr : &component->second;
  }

  /// The fault of a cut is on the side with the lower rank.
  [[nodiscard]] std::size_t get_rank(const SiteSet& component) const {
    return connected_sites_.contains(component.front()) ? component.size() : 0;
  }

  /// The indexes of the faults, by site and server.
  std::map<std::pair<std::string, std::string>, std::vector<std::size_t>> silences;

 private:
  [[nodiscard]] std::string find_root(std::string site) const {
    for (auto parent = parents_.find(site); parent != parents_.end();
         parent = parents_.find(site)) {
      site = parent->second;
    }
    return site;
  }

  void add_reached_server(const std::string& site, const std::string& server) {
    connected_sites_.insert(site);
    const std::string other_root =
        find_root(reaching_sites_.try_emplace(server, site).first->second);
    if (const std::string root = find_root(site); root != other_root) {
      parents_[root] = other_root;
    }
  }

  std::map<std::string, std::string> parents_;
  /// One for each server that any site reaches.
  std::map<std::string, std::string> reaching_sites_;
  /// Those that reach any server.
  std::set<std::string> connected_sites_;
  /// By root.
  std::map<std::string, SiteSet> components_;
};

std::vector<Incident> propose_silence_incidents(const FleetObservation& observation) {
  const SiteGraph graph(observation);
  std::map<SiteSet, Incident> cuts;
  for (const auto& [path, indexes] : graph.silences) {
    const SiteSet* const own = graph.find_component(path.first);
    const SiteSet* const other = graph.find_reaching_component(path.second);
    if (own != nullptr && other != nullptr && graph.get_rank(*own) != graph.get_rank(*other)) {
      const SiteSet& sites = graph.get_rank(*own) < graph.get_rank(*other) ? *own : *other;
      cuts[sites] = {{.cause = IncidentCause::kCutSite, .sites = sites}};
    }
  }
  std::vector<Incident> incidents;
  std::map<std::string, Incident> dead_servers;
  Incident mutual_cut{{.cause = IncidentCause::kCutSite, .is_mutual = true}};
  for (const auto& [path, indexes] : graph.silences) {
    const auto& [site, server] = path;
    const SiteSet* const own = graph.find_component(site);
    const SiteSet* const other = graph.find_reaching_component(server);
    Incident* incident = nullptr;
    if (other == nullptr) {
      incident = &dead_servers[server];
      incident->cause = IncidentCause::kDeadServer;
    } else if (own == other || own == nullptr) {
      incident = &incidents.emplace_back(Incident{{IncidentCause::kUnreachableServer}});
    } else if (cuts.contains(*own)) {
      incident = &cuts[*own];
    } else if (cuts.contains(*other)) {
      incident = &cuts[*other];
      incident->servers.push_back(server);
    } else {
      incident = &mutual_cut;
      append_values(incident->sites, *own);
      append_values(incident->sites, *other);
    }
    append_values(incident->path_fault_indexes, indexes);
  }
  for (auto& [server, incident] : dead_servers) {
    incidents.push_back(std::move(incident));
  }
  for (auto& [sites, incident] : cuts) {
    incidents.push_back(std::move(incident));
  }
  if (!mutual_cut.sites.empty()) {
    incidents.push_back(std::move(mutual_cut));
  }
  return incidents;
}

/// The servers that went silent together with a whole site are taken to be in it.
void absorb_dead_servers(Incident& cut, std::vector<Incident>& incidents) {
  std::erase_if(incidents, [&cut](const Incident& incident) {
    if (incident.cause != IncidentCause::kDeadServer || !cut.begin || !incident.begin ||
        std::chrono::abs(*incident.begin - *cut.begin) > kMaxOnsetSpread / 2) {
      return false;
    }
    append_values(cut.servers, incident.servers);
    append_values(cut.path_fault_indexes, incident.path_fault_indexes);
    return true;
  });
}

}  // namespace

std::vector<Incident> propose_outage_incidents(const FleetObservation& observation) {
  std::vector<Incident> incidents = propose_silence_incidents(observation);
  for (Incident& incident : incidents) {
    summarize_evidence(observation, incident);
  }
  std::map<std::string, Incident> outages;
  std::size_t unreachable_count = 0;
  for (std::size_t index = 0; index < observation.host_faults.size(); ++index) {
    if (const ObservedHostFault& fault = observation.host_faults[index];
        fault.kind == HostFaultKind::kUnreachable) {
      outages[observation.hosts[fault.host_index].site].host_fault_indexes.push_back(index);
      ++unreachable_count;
    }
  }
  std::size_t fleet_size = 0;
  for (const auto& [site, counts] : observation.sites) {
    fleet_size += counts.host_count;
  }
  for (auto& [site, outage] : outages) {
    const std::size_t count = outage.host_fault_indexes.size();
    outage.cause = IncidentCause::kHostsDown;
    summarize_evidence(observation, outage);
    // If no host at all answers, the fault may well be the observer's.
    if (!site.empty() && count > 1 && 10 * count >= 9 * get_host_count(observation, site) &&
        unreachable_count < fleet_size) {
      outage.cause = IncidentCause::kCutSite;
      absorb_dead_servers(outage, incidents);
      outage.alternatives = {IncidentCause::kMassReboot};
      if (outage.servers.empty()) {
        outage.alternatives.push_back(IncidentCause::kHostsDown);
      }
    } else if (count > 1) {
      outage.alternatives = {IncidentCause::kMassReboot};
    }
    incidents.push_back(std::move(outage));
  }
  return incidents;
}

}  // namespace curlew
