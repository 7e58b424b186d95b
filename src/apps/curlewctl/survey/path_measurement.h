#pragma once

#include <map>
#include <string>
#include <vector>

#include "apps/curlewctl/survey/survey_exchange.h"
#include "daemon/daemon_config.h"

namespace curlew {

struct AddressCoverage {
  std::string address;
  /// The source ports that got a reply from `address`.
  std::size_t port_count = 0;
};

struct PathMeasurements {
  std::vector<SurveyExchange> exchanges;
  /// By server index: why its last failed request failed.
  std::vector<std::string> errors;
  /// By server index, for each name with several addresses: the one with the lowest `port_count`.
  std::map<std::size_t, AddressCoverage> least_covered_addresses;
};

/// The counters of `measurement` are in nanoseconds.
[[nodiscard]] Exchange make_survey_exchange(std::size_t server_index,
                                            const Measurement& measurement);

/// Sends each server of `config` one train for each `min_poll_interval` of `duration`, or fewer if
/// the server limits the rate.
///
/// The trains use many source ports and all addresses of a server, so that they cover the routes
/// that a daemon may select under ECMP. Each port carries several trains, which tells a longer
/// route from a queue. The first request of a train wakes the host and the server, and the calling
/// thread then spins on the core that receives the replies, so that no wake-up counts as delay.
///
/// Fails if an interface of `hardware_timestamps` cannot be used.
[[nodiscard]] Result<PathMeasurements> measure_paths(const DaemonConfig& config, Duration duration);

}  // namespace curlew
