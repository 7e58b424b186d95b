#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "audit/audit_report.h"
#include "fleet/incident.h"

namespace curlew {

/// An incident, as `curlewctl fleet` would have named it at the time.
struct AuditIncident : IncidentDiagnosis {
  /// From the first host's start to the last host's end.
  Period period;
  /// Into the audited hosts; they ascend.
  std::vector<std::size_t> host_indexes;
  /// Those of them that were outside the tolerance during their part of it.
  std::size_t failed_host_count = 0;
};

/// Returns the incidents by their start, and sets `incident_indexes` in the failed periods.
[[nodiscard]] std::vector<AuditIncident> find_audit_incidents(std::span<AuditedHost> hosts);

}  // namespace curlew
