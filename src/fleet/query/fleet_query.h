#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"
#include "fleet/observation.h"
#include "platform/http/http_client.h"

namespace curlew {

struct PrometheusQuery {
  /// Without "/api/v1/query".
  std::string url;
  /// Each has the form NAME=VALUE. Together they select the hosts' targets.
  std::vector<std::string> labels;
  /// Unset selects the present, by the clock of Prometheus.
  std::optional<UnixTime> time;
};

/// Transfers one series for each host, and those of the faults. Fails if no host
/// matches.
[[nodiscard]] Result<FleetObservation> query_prometheus(const PrometheusQuery& query,
                                                        const HttpCredentials& credentials,
                                                        Duration timeout);

/// Each target has the form [SITE=]HOST[:PORT] or [SITE=]URL. One that does not answer within
/// `timeout` is an unreachable host, and adds a line to `errors`.
[[nodiscard]] Result<FleetObservation> query_exporters(std::span<const std::string> targets,
                                                       const HttpCredentials& credentials,
                                                       Duration timeout,
                                                       std::vector<std::string>& errors);

}  // namespace curlew
