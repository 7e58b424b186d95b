#include <cstdlib>

#include "bench/apps/curlew-bench/commands.h"
#include "bench/apps/curlew-bench/estimator_option.h"
#include "bench/apps/curlew-bench/run_options.h"
#include "bench/console/progress_display.h"
#include "bench/simulate/scenario_description.h"
#include "bench/simulate/simulation.h"

namespace curlew {
namespace {

struct SimulateOptions {
  ScenarioOptions scenario;
  ResultOptions results;
  std::string estimator_name;
  std::optional<std::size_t> thread_count;
  SnapshotCacheOptions snapshots;
  bool are_snapshots_disabled = false;
};

bool is_default_cache_disabled() {
  const char* const value = std::getenv("CURLEW_NO_SNAPSHOTS");
  return value != nullptr && *value != '\0';
}

void add_snapshot_options(Command& command, SimulateOptions& options) {
  const Option disable_flag = command.add_flag("--no-snapshots", options.are_snapshots_disabled,
                                               "Neither load nor save a snapshot of the warmup");
  command
      .add_option("--snapshot-dir", options.snapshots.directory,
                  "Keep snapshots of the warmup here (default: ~/.cache/curlew/snapshots)")
      .exclude_option(disable_flag);
  command
      .add_option("--snapshot-limit-mib", options.snapshots.max_size_mib,
                  "Maximum total size of the snapshots")
      .set_range(1, 1e9)
      .exclude_option(disable_flag);
}

Result<int> run_simulate_command(const SimulateOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(const sim::Scenario scenario, load_selected_scenario(options.scenario));
  const RunDescription run = describe_run(scenario, "simulate", options.estimator_name);
  CURLEW_ASSIGN_OR_RETURN(const auto recorder, open_run_recorder(options.results.recorder, run));
  {
    ProgressDisplay progress(fmt::format("simulating {}", scenario.name));
    SimulationOptions simulation{
        .thread_count = options.thread_count,
        .report_progress = [&](double fraction) { progress.show_progress(fraction); }};
    if (!options.are_snapshots_disabled &&
        (!options.snapshots.directory.empty() || !is_default_cache_disabled())) {
      simulation.snapshots = options.snapshots;
      simulation.report_snapshot = print_log_line;
    }
    select_estimator(options.estimator_name, simulation);
    run_simulation(scenario, run, simulation,
                   [&](const Tally& batch) { recorder->submit_batch(batch); });
  }
  CURLEW_ASSIGN_OR_RETURN(const Score score, recorder->finish_run(kDefaultFinishTimeout));
  return print_score(score, options.results);
}

}  // namespace

void add_simulate_command(Command& program) {
  Command command =
      program.add_subcommand("simulate", "Run a scenario in virtual time and score it");
  auto& options = command.make_options<SimulateOptions>();
  add_scenario_options(command, options.scenario);
  add_estimator_option(command, options.estimator_name);
  add_thread_option(command, options.thread_count);
  add_snapshot_options(command, options);
  add_result_options(command, options.results);
  command.set_action([&options] { return run_simulate_command(options); });
}

}  // namespace curlew
