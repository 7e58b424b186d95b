#include <map>
#include <span>
#include <tuple>

#include "fleet/grouping_rules.h"

namespace curlew {
namespace {

/// Queues vary between hosts much more than routes do.
bool is_gap_between(const ObservedPathFault& smaller, const ObservedPathFault& larger) {
  const bool are_detours =
      smaller.kind == PathFaultKind::kDetour && larger.kind == PathFaultKind::kDetour;
  return to_seconds(larger.delay_increase) >
         (are_detours ? 1.5 : 2.5) * to_seconds(smaller.delay_increase);
}

}  // namespace

std::vector<Incident> propose_delay_incidents(const FleetObservation& observation) {
  const std::vector<ObservedPathFault>& faults = observation.path_faults;
  std::map<std::tuple<std::string_view, std::string_view, PathDirection>, std::vector<std::size_t>>
      indexes_by_circuit;
  for (std::size_t index = 0; index < faults.size(); ++index) {
    if (const ObservedPathFault& fault = faults[index]; is_delay(fault.kind)) {
      indexes_by_circuit[{observation.hosts[fault.host_index].site, fault.server, fault.direction}]
          .push_back(index);
    }
  }
  std::vector<Incident> incidents;
  for (auto& [circuit, indexes] : indexes_by_circuit) {
    std::ranges::sort(indexes, {}, [&](std::size_t index) { return faults[index].delay_increase; });
    const ObservedPathFault* previous = nullptr;
    for (const std::size_t index : indexes) {
      if (previous == nullptr || is_gap_between(*previous, faults[index])) {
        incidents.push_back({{.cause = IncidentCause::kDetour, .direction = std::get<2>(circuit)}});
      }
      incidents.back().path_fault_indexes.push_back(index);
      previous = &faults[index];
    }
  }
  return incidents;
}

}  // namespace curlew
