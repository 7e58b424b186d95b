#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "bench/simulate/simulation.h"

namespace curlew {

inline constexpr Duration kRecoveryTime = std::chrono::minutes{5};
inline constexpr Duration kMaxRecoveryDifference = std::chrono::microseconds{10};

/// Runs `scenario` with and without its faults. From kRecoveryTime after the last fault, each host
/// must answer wherever it does without them, and its two answers may differ by at most
/// kMaxRecoveryDifference. Returns a description of the worst violation, if there is one.
[[nodiscard]] std::optional<std::string> check_recovery(const sim::Scenario& scenario,
                                                        const SimulationOptions& options = {});

}  // namespace curlew
