#pragma once

#include "bench/sim/scenario.h"
#include "bench/swarm/parameter_sampler.h"

namespace curlew {

/// The kinds of source that a scenario gets beside its NTP servers.
struct NearSources {
  bool has_relays = false;
  /// PTP servers and hardware clocks.
  bool has_ptp_sources = false;

  bool operator==(const NearSources&) const = default;
};

/// Turns some servers of `scenario` into PTP sources, and adds relays. Call it before any event or
/// setting depends on the servers.
void draw_near_sources(ParameterSampler& sampler, NearSources sources, sim::Scenario& scenario);

/// Draws the settings in which the relays differ from the hosts, once the latter are final.
void draw_relay_settings(ParameterSampler& sampler, sim::Scenario& scenario);

/// Removes from each selector the servers that its event cannot affect, and then the events that
/// are left without a server.
void remove_ineffective_selectors(sim::Scenario& scenario);

}  // namespace curlew
