#pragma once

#include "bench/sim/scenario.h"

namespace curlew::sim {

/// Returns the scenario whose hosts are the machines of the relays of `scenario`, which must have
/// one. Every model of a host then applies to a relay, in the same world: sites, links, servers and
/// events keep their indexes, and shared queues and server clocks are identical. Host i runs the
/// relay `hosted_relay_indexes[i]`. The result has no relays itself, and no file can describe it.
[[nodiscard]] Scenario make_relay_fleet(const Scenario& scenario);

}  // namespace curlew::sim
