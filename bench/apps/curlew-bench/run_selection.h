#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "bench/store/run_recorder.h"
#include "cli/command.h"

namespace curlew {

/// The recorded runs that a command reads: those in `run_ids`, or else the latest ones.
struct RunSelection {
  std::vector<std::string> run_ids;
  std::uint32_t latest_count = 1;
};

/// Adds --results.
void add_results_location_option(Command& command, std::string& results_location);

/// Adds the positional run ids and --last.
void add_selection_options(Command& command, RunSelection& selection);

[[nodiscard]] Result<std::vector<ScoredRun>> read_selected_runs(const std::string& results_location,
                                                                const RunSelection& selection);

}  // namespace curlew
