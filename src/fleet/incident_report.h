#pragma once

#include <string>

#include "common/json.h"
#include "fleet/incident_grouping.h"

// docs/fleet.md describes both formats.
namespace curlew {

/// Lists at most `max_host_count` hosts of each incident.
[[nodiscard]] std::string format_incident_text(const FleetObservation& observation,
                                               const IncidentGrouping& grouping,
                                               std::size_t max_host_count);
[[nodiscard]] std::string format_incident_json(const FleetObservation& observation,
                                               const IncidentGrouping& grouping);

/// Returns the keys that the incidents of the audit have too.
[[nodiscard]] Json make_incident_json(const IncidentDiagnosis& diagnosis);

}  // namespace curlew
