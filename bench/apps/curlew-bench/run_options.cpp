#include "bench/apps/curlew-bench/run_options.h"

#include "bench/apps/curlew-bench/run_selection.h"
#include "bench/score/score_format.h"
#include "bench/sim/scenario_file.h"
#include "bench/sim/scenario_scaling.h"
#include "bench/sim/scenario_schema.h"
#include "common/duration_text.h"
#include "daemon/route_floors_options.h"

namespace curlew {

void add_scenario_options(Command& command, ScenarioOptions& options) {
  command.add_option("SCENARIO", options.path, "Scenario file").set_required();
  command.add_option("--hosts", options.host_count, "Scale the scenario to this many hosts")
      .set_range(1, sim::kMaxHostCount);
  command.add_option("--duration", options.scored_duration,
                     "Scale the time after the warmup, with its events, to this length");
  command.add_option("--seed", options.seed, "Use this seed instead of the scenario's");
  add_declare_option(command, options.declared_share);
  add_route_floors_options(command, options.route_floors, &options.has_route_floors);
}

void add_declare_option(Command& command, std::optional<double>& declared_share) {
  command
      .add_option("--declare", declared_share,
                  "Declare SHARE x delay on each link without min_delay, and give every server the "
                  "fine root distance")
      .set_range(0, 1)
      .set_value_name("SHARE");
}

void add_result_options(Command& command, ResultOptions& options) {
  add_results_location_option(command, options.recorder.results_locations);
  command.add_option("--outbox-dir", options.recorder.retained_outbox_directory,
                     "Keep a second copy of every batch in this directory");
  command.add_flag("--json", options.use_json, "Print the score as JSON");
}

void add_thread_option(Command& command, std::optional<std::size_t>& thread_count) {
  constexpr int kMaxThreadCount = 1024;
  command.add_option("--threads", thread_count, "Maximum number of threads (default: one per core)")
      .set_range(1, kMaxThreadCount);
}

Result<sim::Scenario> apply_scenario_options(sim::Scenario scenario,
                                             const ScenarioOptions& options) {
  if (options.seed && *options.seed < 0) {
    return make_input_error("--seed must not be negative, got {}", *options.seed);
  }
  if (options.seed) {
    scenario.seed = *options.seed;
  }
  if (const std::optional<Duration> duration = options.scored_duration) {
    const Duration max_duration = sim::schema::kMaxTime - scenario.warmup;
    const Duration min_duration =
        std::max<Duration>(scenario.probe_interval, std::chrono::seconds{1});
    if (*duration < min_duration || *duration > max_duration) {
      return make_input_error("--duration must be between {} and {}, got {}",
                              format_duration(min_duration), format_duration(max_duration),
                              format_duration(*duration));
    }
    sim::Scenario scaled = sim::scale_duration(scenario, *duration);
    if (const Result<> result = sim::check_scaled_duration(scenario, scaled); !result) {
      return make_input_error("--duration {}: {}", format_duration(*duration),
                              result.error().message);
    }
    scenario = std::move(scaled);
  }
  if (options.has_route_floors) {
    scenario.route_floors = options.route_floors;
  }
  if (options.declared_share) {
    scenario = sim::declare_min_delays(scenario, *options.declared_share);
  }
  if (const auto group_count = static_cast<std::int64_t>(sim::count_host_groups(scenario));
      options.host_count.value_or(group_count) < group_count) {
    return make_input_error(
        "--hosts must be at least {}, so that each site and each combination of events keeps a "
        "host, got {}",
        group_count, *options.host_count);
  }
  return options.host_count ? sim::scale_scenario(scenario, *options.host_count) : scenario;
}

Result<sim::Scenario> load_selected_scenario(const ScenarioOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(sim::Scenario scenario, sim::load_scenario(options.path));
  return apply_scenario_options(std::move(scenario), options);
}

int print_score(const Score& score, const ResultOptions& options) {
  fmt::print("{}", options.use_json ? format_score_json(score) : format_score_text(score));
  return get_exit_code(score);
}

}  // namespace curlew
