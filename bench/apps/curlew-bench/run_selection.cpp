#include "bench/apps/curlew-bench/run_selection.h"

namespace curlew {
namespace {

/// Each selected run takes a few megabytes of memory.
constexpr double kMaxLatestCount = 1000;

}  // namespace

void add_results_location_option(Command& command, std::vector<std::string>& results_locations) {
  results_locations = {std::string(kDefaultResultsLocation)};
  command
      .add_option(
          "--results", results_locations,
          fmt::format("SQLite file or postgresql:// URL (default: {}). Repeat it for several "
                      "stores, of which a majority acknowledges",
                      kDefaultResultsLocation))
      .set_value_name("PATH_OR_URL")
      .take_one_value();
}

void add_selection_options(Command& command, RunSelection& selection) {
  const Option run_ids = command.add_option("run", selection.run_ids, "Ids of recorded runs");
  command.add_option("--last", selection.latest_count, "Select the N runs that started last")
      .set_value_name("N")
      .set_range(1, kMaxLatestCount)
      .exclude_option(run_ids);
}

Result<StoredRuns> read_selected_runs(const std::vector<std::string>& results_locations,
                                      const RunSelection& selection) {
  CURLEW_ASSIGN_OR_RETURN(const StoreLocations locations, parse_locations(results_locations));
  return read_runs(locations, selection);
}

}  // namespace curlew
