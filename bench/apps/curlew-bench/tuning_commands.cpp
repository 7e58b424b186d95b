#include <oneapi/tbb/parallel_for.h>

#include <filesystem>
#include <vector>

#include "bench/apps/curlew-bench/commands.h"
#include "bench/sim/scenario_file.h"
#include "bench/tuning/tuning.h"
#include "common/text_table.h"

namespace curlew {
namespace {

struct TuningOptions {
  std::vector<std::filesystem::path> paths;
  std::size_t seed = 1;
  std::size_t step_count = 60;
  std::size_t trial_count = 1000;
  std::size_t host_count = 30;
};

TuningOptions& add_tuning_options(Command& command) {
  auto& options = command.make_options<TuningOptions>();
  command.add_option("SCENARIO", options.paths, "Scenario files").set_required();
  command.add_option("--seed", options.seed, "Determines every random draw");
  return options;
}

Result<std::vector<sim::Scenario>> load_scenarios(const TuningOptions& options) {
  std::vector<sim::Scenario> scenarios;
  for (const std::filesystem::path& path : options.paths) {
    CURLEW_ASSIGN_OR_RETURN(sim::Scenario scenario, sim::load_scenario(path));
    scenario.seed = options.seed;
    scenarios.push_back(std::move(scenario));
  }
  return scenarios;
}

Result<int> run_tune_command(const TuningOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(const std::vector<sim::Scenario> scenarios, load_scenarios(options));
  std::mt19937_64 random(options.seed);
  point::Parameters parameters;
  for (std::size_t step = 0; step < options.step_count; ++step) {
    fmt::print(stderr, "step {} of {}\n", step + 1, options.step_count);
    parameters = improve_parameters(parameters, scenarios, options.trial_count, random);
  }
  for (const auto& [name, member] : list_parameters()) {
    fmt::print("{} = {:.3g}\n", name, parameters.*member);
  }
  return kExitSuccess;
}

std::vector<std::string> make_ablation_row(std::string_view name,
                                           const point::Parameters& parameters,
                                           std::span<const sim::Scenario> scenarios,
                                           std::size_t host_count) {
  std::vector<ProbeSummary> summaries(scenarios.size() * host_count);
  tbb::parallel_for(std::size_t{0}, summaries.size(), [&](std::size_t index) {
    const sim::Scenario& scenario = scenarios[index / host_count];
    summaries[index] = score_host(
        scenario, index % host_count * scenario.get_host_count() / host_count, parameters);
  });
  double loss_sum = 0;
  double share_sum = 0;
  for (const ProbeSummary& summary : summaries) {
    loss_sum += compute_loss(summary);
    share_sum += summary.within_target.value_or(0);
  }
  const auto count = static_cast<double>(summaries.size());
  return {std::string(name), fmt::format("{:.3f}", 100 * share_sum / count),
          fmt::format("{:.3f}", loss_sum / count)};
}

Result<int> run_ablate_command(const TuningOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(const std::vector<sim::Scenario> scenarios, load_scenarios(options));
  std::vector<std::vector<std::string>> rows{
      {"Turned off", "Within 50 us (%)", "Loss"},
      make_ablation_row("nothing", {}, scenarios, options.host_count)};
  for (const auto& [mechanism, member, value] : list_ablations()) {
    point::Parameters parameters;
    parameters.*member = value;
    rows.push_back(make_ablation_row(mechanism, parameters, scenarios, options.host_count));
  }
  fmt::print("{}", format_table(rows));
  return kExitSuccess;
}

}  // namespace

void add_tune_command(Command& program) {
  Command command = program.add_subcommand("tune", "Search for better constants of the estimate");
  TuningOptions& options = add_tuning_options(command);
  command.add_option("--steps", options.step_count, "Steps of the search");
  command.add_option("--trials", options.trial_count, "Pairs of host runs in each step")
      .set_range(1, 1e6);
  command.set_action([&options] { return run_tune_command(options); });
}

void add_ablate_command(Command& program) {
  Command command =
      program.add_subcommand("ablate", "Score the estimate without each of its mechanisms");
  TuningOptions& options = add_tuning_options(command);
  command.add_option("--hosts", options.host_count, "Hosts to sample from each scenario")
      .set_range(1, 1e5);
  command.set_action([&options] { return run_ablate_command(options); });
}

}  // namespace curlew
