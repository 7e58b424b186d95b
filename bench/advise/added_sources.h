#pragma once

#include "bench/advise/deployment.h"

// The changes that add machines. Each fails with the reason if `scenario` does not need it.
namespace curlew::advise {

/// Gives each site one more local vote than it tolerates liars.
[[nodiscard]] Result<ChangeDescription> add_near_sources(sim::Scenario& scenario);

/// Puts tuned relays between the hosts and their sources. The caller declares the relays' paths.
[[nodiscard]] Result<ChangeDescription> add_relays(sim::Scenario& scenario);

/// Returns the mark that the switches serve first, and sets one if there is none.
[[nodiscard]] std::size_t reserve_priority_dscp(sim::Scenario& scenario);

}  // namespace curlew::advise
