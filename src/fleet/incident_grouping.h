#pragma once

#include <cstddef>
#include <vector>

#include "fleet/incident.h"
#include "fleet/observation.h"

namespace curlew {

struct IncidentGrouping {
  /// By cause, and then with the most hosts first.
  std::vector<Incident> incidents;
  /// The path faults that too few hosts share to be an incident.
  std::vector<std::size_t> isolated_fault_indexes;
};

/// Groups the faults by cause. It does no I/O.
///
/// Invariant: each path fault is the evidence of exactly one incident, or is isolated. Each host
/// that is unreachable, without a daemon or unsynchronized belongs to an incident.
[[nodiscard]] IncidentGrouping group_incidents(const FleetObservation& observation);

}  // namespace curlew
