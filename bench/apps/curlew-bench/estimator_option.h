#pragma once

#include <string>

#include "bench/simulate/simulation.h"
#include "cli/command.h"

namespace curlew {

/// Adds --estimator, and sets `name` to the production estimator's.
void add_estimator_option(Command& command, std::string& name);

/// Makes every host use the estimator `name`, a value that --estimator accepts.
void select_estimator(const std::string& name, SimulationOptions& options);

}  // namespace curlew
