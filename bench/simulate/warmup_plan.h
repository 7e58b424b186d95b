#pragma once

#include <string_view>

#include "bench/sim/scenario.h"
#include "bench/simulate/simulation.h"
#include "common/byte_stream.h"

namespace curlew {

/// The first part of a run, which every run computes in the same way, with or without a snapshot.
///
/// Invariant: the fleet knows only `scenario` during this part, so the duration and the events that
/// it omits cannot affect a snapshot.
struct WarmupPlan {
  /// Omits the name, and if it can, the scored duration and a suffix of the events.
  sim::Scenario scenario;
  /// The part ends before the hosts would run past the first time, or plan a request or a
  /// reply past the second.
  sim::ScenarioTime max_run_time{};
  sim::ScenarioTime max_planned_time{};

  [[nodiscard]] bool is_empty() const {
    return max_run_time <= sim::ScenarioTime{} || max_planned_time <= sim::ScenarioTime{};
  }
};

[[nodiscard]] WarmupPlan plan_warmup(const sim::Scenario& scenario);

/// Returns bytes that are equal for two runs of one build only if they compute the same fleet.
/// `options` has no `configure_host` and no `observers`.
[[nodiscard]] Bytes encode_warmup_inputs(const WarmupPlan& plan, const SimulationOptions& options,
                                         std::string_view estimator_name);

}  // namespace curlew
