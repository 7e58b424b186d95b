#pragma once

#include <string>
#include <vector>

#include "daemon/daemon_config.h"
#include "estimator/exchange.h"

namespace curlew {

struct PathMeasurements {
  /// Their counter is CLOCK_MONOTONIC_RAW.
  std::vector<Exchange> exchanges;
  /// By server index: why its last failed poll failed.
  std::vector<std::string> errors;
};

/// Polls the servers of `config` at its poll interval for `duration`. Each request has a new source
/// port, and the next address of its server, so that the result covers the routes that a daemon may
/// get under ECMP.
[[nodiscard]] PathMeasurements measure_paths(const DaemonConfig& config, Duration duration);

}  // namespace curlew
