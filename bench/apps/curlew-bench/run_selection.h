#pragma once

#include <string>
#include <vector>

#include "bench/store/run_reader.h"
#include "bench/store/run_recorder.h"
#include "cli/command.h"

namespace curlew {

/// Adds --results, which is repeatable, and makes the default store its default.
void add_results_location_option(Command& command, std::vector<std::string>& results_locations);

/// Adds the positional run ids and --last.
void add_selection_options(Command& command, RunSelection& selection);

/// A command prints the runs, and then returns any error in StoredRuns::completeness.
[[nodiscard]] Result<StoredRuns> read_selected_runs(
    const std::vector<std::string>& results_locations, const RunSelection& selection);

}  // namespace curlew
