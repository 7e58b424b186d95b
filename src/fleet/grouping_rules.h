#pragma once

#include <algorithm>
#include <cstddef>
#include <string>
#include <vector>

#include "fleet/incident.h"
#include "fleet/observation.h"

// The parts of group_incidents(). Each rule proposes incidents for some kinds of fault.
namespace curlew {

/// Faults whose starts are further apart have different causes.
inline constexpr Duration kMaxOnsetSpread = std::chrono::minutes{1};

/// One for each site, server, direction and size of a delay.
[[nodiscard]] std::vector<Incident> propose_delay_incidents(const FleetObservation& observation);
/// Covers the silent servers and the unreachable hosts.
[[nodiscard]] std::vector<Incident> propose_outage_incidents(const FleetObservation& observation);

/// Derives the hosts, the sites, the start and the size of `incident` from its evidence. For
/// kCutSite, the caller sets the sites and the servers.
void summarize_evidence(const FleetObservation& observation, Incident& incident);

/// Returns how many running daemons of `site` poll `server`.
[[nodiscard]] std::size_t get_poller_count(const FleetObservation& observation,
                                           const std::string& site, const std::string& server);
[[nodiscard]] std::size_t get_host_count(const FleetObservation& observation,
                                         const std::string& site);

template <typename Value>
void sort_and_deduplicate(std::vector<Value>& values) {
  std::ranges::sort(values);
  values.erase(std::unique(values.begin(), values.end()), values.end());
}

template <typename Value>
void append_values(std::vector<Value>& values, const std::vector<Value>& other_values) {
  values.insert(values.end(), other_values.begin(), other_values.end());
}

/// `values` must not be empty.
template <typename Value>
[[nodiscard]] Value find_median_value(std::vector<Value> values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace curlew
