#pragma once

#include <string>

#include "bench/score/run_description.h"
#include "bench/sim/scenario.h"

namespace curlew {

inline constexpr const char* kProductionEstimatorName = "curlew";

/// Describes a run of `scenario` in one shard.
[[nodiscard]] RunDescription describe_run(const sim::Scenario& scenario, std::string mode,
                                          std::string estimator = kProductionEstimatorName);

}  // namespace curlew
