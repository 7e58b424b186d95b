#include "bench/apps/curlew-bench/run_selection.h"

#include <algorithm>

#include "bench/store/run_reader.h"

namespace curlew {
namespace {

/// Each selected run takes a few megabytes of memory.
constexpr double kMaxLatestCount = 1000;

Result<std::vector<ScoredRun>> read_runs(ResultStore& store, const RunSelection& selection) {
  std::vector<std::string> run_ids = selection.run_ids;
  if (run_ids.empty()) {
    CURLEW_ASSIGN_OR_RETURN(run_ids, find_latest_runs(store, selection.latest_count));
  }
  if (run_ids.empty()) {
    return make_input_error("{}: no run is recorded", store.get_name());
  }
  std::vector<ScoredRun> runs;
  for (const std::string& run_id : run_ids) {
    CURLEW_ASSIGN_OR_RETURN(ScoredRun run, read_run(store, run_id));
    runs.push_back(std::move(run));
  }
  return runs;
}

}  // namespace

void add_results_location_option(Command& command, std::string& results_location) {
  command.add_option("--results", results_location, "SQLite file or postgresql:// URL")
      .set_value_name("PATH_OR_URL");
}

void add_selection_options(Command& command, RunSelection& selection) {
  const Option run_ids = command.add_option("run", selection.run_ids, "Ids of recorded runs");
  command.add_option("--last", selection.latest_count, "Select the N runs that started last")
      .set_value_name("N")
      .set_range(1, kMaxLatestCount)
      .exclude_option(run_ids);
}

Result<std::vector<ScoredRun>> read_selected_runs(const std::string& results_location,
                                                  const RunSelection& selection) {
  CURLEW_ASSIGN_OR_RETURN(const StoreLocation location,
                          StoreLocation::parse_location(results_location));
  CURLEW_ASSIGN_OR_RETURN(ResultStore store, ResultStore::open_store(location, StoreAccess::kRead));
  Result<std::vector<ScoredRun>> runs = read_runs(store, selection);
  if (!runs || selection.run_ids.empty() || !std::ranges::all_of(*runs, has_every_batch)) {
    CURLEW_RETURN_IF_ERROR(store.confirm_reads());
  }
  return runs;
}

}  // namespace curlew
