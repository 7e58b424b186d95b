#pragma once

#include <functional>

#include "bench/sim/scenario.h"

namespace curlew {

using ScenarioPredicate = std::function<bool(const sim::Scenario&)>;

/// Removes events, repetitions, background load and running time from `scenario` for as long as
/// `is_failing` holds. It is called with valid scenarios only.
[[nodiscard]] sim::Scenario shrink_scenario(sim::Scenario scenario,
                                            const ScenarioPredicate& is_failing);

}  // namespace curlew
