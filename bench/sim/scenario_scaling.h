#pragma once

#include <cstddef>

#include "bench/sim/scenario.h"
#include "common/result.h"

// Invariant: a scaled scenario has every fault of the original, in each site and combination, and
// each occurrence of it.

namespace curlew::sim {

/// Returns the number of host groups: runs of hosts with the same site and the same events.
[[nodiscard]] std::size_t count_host_groups(const Scenario& scenario);

/// Scales site sizes and event host ranges to `host_count` hosts, from 1 to kMaxHostCount. Hosts
/// that are left out become background hosts. Each group keeps a host, unless `host_count` is below
/// count_host_groups(). Ranges then overlap or change their site.
[[nodiscard]] Scenario scale_scenario(Scenario scenario, std::size_t host_count);

/// Scales down to `host_count`, or to as many more hosts as give each group one.
[[nodiscard]] Scenario limit_host_count(Scenario scenario, std::size_t host_count);

/// Scales the time after the warmup to `scored_duration`, and with it the starts, lengths and ramps
/// of the events. Rates stay the same. A repeated event that starts in the warmup is split.
[[nodiscard]] Scenario scale_duration(Scenario scenario, Duration scored_duration);

/// Fails if `scaled`, a result of scale_duration(), lacks an occurrence or is no valid scenario.
[[nodiscard]] Result<> check_scaled_duration(const Scenario& original, const Scenario& scaled);

}  // namespace curlew::sim
