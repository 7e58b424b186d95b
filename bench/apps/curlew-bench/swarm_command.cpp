
#include "bench/apps/curlew-bench/commands.h"
#include "bench/apps/curlew-bench/estimator_option.h"
#include "bench/apps/curlew-bench/run_options.h"
#include "bench/console/progress_display.h"
#include "bench/swarm/swarm.h"
#include "common/json.h"
#include "daemon/route_floors_options.h"

namespace curlew {
namespace {

constexpr int kMaxScenarioCount = 10'000'000;
constexpr int kMaxSwarmHostCount = 10'000;

struct SwarmCommandOptions {
  SwarmOptions swarm;
  std::string estimator_name;
  bool use_json = false;
};

void print_json(const SwarmOptions& options, const SwarmReport& report) {
  Json failures = Json::array();
  for (const SwarmFailure& failure : report.failures) {
    failures.push_back({{"index", failure.scenario_index},
                        {"violations", failure.violations},
                        {"path", failure.scenario_path}});
  }
  const Json object = {{"seed", options.seed},
                       {"scenario_count", options.scenario_count},
                       {"failure_count", report.failures.size()},
                       {"probe_count", report.probe_count},
                       {"worst_host_coverage", report.worst_host_coverage},
                       {"worst_host_rate_coverage", report.worst_host_rate_coverage},
                       {"wide_interval_count", report.wide_interval_count},
                       {"worst_host_wide_coverage", report.worst_host_wide_coverage},
                       {"refined_interval_count", report.refined_interval_count},
                       {"worst_host_refined_coverage", report.worst_host_refined_coverage},
                       {"mean_availability", report.mean_availability},
                       {"mean_within_target", report.mean_within_target},
                       {"mean_recorded_within_target", report.mean_recorded_within_target},
                       {"failures", failures}};
  fmt::print("{}", format_json(object, JsonLayout::kIndented));
}

void print_text(const SwarmOptions& options, const SwarmReport& report) {
  for (const SwarmFailure& failure : report.failures) {
    fmt::print("{}: {}\n", failure.scenario_path.string(), failure.evidence);
  }
  fmt::print(
      "{} of {} scenarios failed (seed {}, {} hosts each, {} probes)\n"
      "worst host coverage {:.5f}, worst host rate coverage {:.5f}\n"
      "worst host wide coverage {:.5f} ({} wide intervals)\n"
      "worst host refined coverage {:.5f} ({} refined intervals)\n"
      "mean availability {:.5f}, mean within_target {:.5f}, mean recorded_within_target {:.5f}\n",
      report.failures.size(), options.scenario_count, options.seed, options.host_count,
      report.probe_count, report.worst_host_coverage, report.worst_host_rate_coverage,
      report.worst_host_wide_coverage, report.wide_interval_count,
      report.worst_host_refined_coverage, report.refined_interval_count, report.mean_availability,
      report.mean_within_target, report.mean_recorded_within_target);
}

Result<SwarmReport> run_with_progress(SwarmOptions options) {
  ProgressDisplay progress("swarm");
  options.report_progress = [&](std::size_t finished_count, std::size_t failure_count) {
    progress.show_progress(
        static_cast<double>(finished_count) / static_cast<double>(options.scenario_count),
        fmt::format("{} failed", failure_count));
  };
  return run_swarm(options);
}

Result<int> run_swarm_command(SwarmCommandOptions options) {
  select_estimator(options.estimator_name, options.swarm.simulation);
  CURLEW_ASSIGN_OR_RETURN(const SwarmReport report, run_with_progress(options.swarm));
  (options.use_json ? print_json : print_text)(options.swarm, report);
  return report.failures.empty() ? kExitSuccess : kExitFailure;
}

}  // namespace

void add_swarm_command(Command& program) {
  Command command = program.add_subcommand(
      "swarm", "Check the promises on random scenarios inside the fault model");
  auto& options = command.make_options<SwarmCommandOptions>();
  SwarmOptions& swarm = options.swarm;
  command.add_option("--count", swarm.scenario_count, "Number of scenarios")
      .set_range(1, kMaxScenarioCount);
  command.add_option("--seed", swarm.seed, "Selects the sequence of scenarios");
  command.add_option("--first", swarm.first_index, "Index of the first scenario in the sequence");
  command.add_option("--hosts", swarm.host_count, "Hosts in each scenario")
      .set_range(1, kMaxSwarmHostCount);
  command.add_option("--output-dir", swarm.output_directory, "Directory for failing scenarios");
  command.add_option("--max-shrinks", swarm.max_shrink_count, "Number of failures to shrink");
  command.add_flag("--relays", swarm.sources.has_relays, "Give each scenario relays");
  command.add_flag("--ptp", swarm.sources.has_ptp_sources,
                   "Turn some servers of each scenario into PTP servers and hardware clocks");
  add_declare_option(command, swarm.declared_share);
  add_route_floors_options(command, swarm.route_floors);
  add_estimator_option(command, options.estimator_name);
  add_thread_option(command, swarm.thread_count);
  command.add_flag("--json", options.use_json, "Print the summary as JSON");
  command.set_action([&options] { return run_swarm_command(options); });
}

}  // namespace curlew
