#include <fmt/format.h>

#include <algorithm>

#include "bench/apps/curlew-bench/commands.h"
#include "bench/apps/curlew-bench/run_options.h"
#include "bench/compare/comparison.h"
#include "bench/score/score_format.h"
#include "bench/sim/scenario_scaling.h"

namespace curlew {
namespace {

/// Kernel timestamps are accurate only while most cores are idle.
constexpr std::size_t kMaxDefaultHostCount = 32;

struct CompareOptions {
  ScenarioOptions scenario;
  ResultOptions results;
  ComparisonOptions comparison;
};

std::string format_scores_json(const std::vector<Score>& scores) {
  std::vector<std::string> members;
  members.reserve(scores.size());
  for (const Score& score : scores) {
    members.push_back(fmt::format("\"{}\": {}", score.run.estimator, format_score_json(score)));
  }
  return fmt::format("{{{}}}\n", fmt::join(members, ", "));
}

Result<int> run_compare_command(CompareOptions options) {
  CURLEW_ASSIGN_OR_RETURN(sim::Scenario scenario, load_selected_scenario(options.scenario));
  if (!options.scenario.host_count) {
    scenario = sim::limit_host_count(scenario, kMaxDefaultHostCount);
  }
  options.comparison.recorder = options.results.recorder;
  CURLEW_ASSIGN_OR_RETURN(const auto scores, run_comparison(scenario, options.comparison));
  fmt::print("{}", options.results.use_json ? format_scores_json(scores)
                                            : format_score_comparison(scores));
  // chrony makes none of the promises, but the comparison needs its runs to be valid.
  const bool is_valid =
      std::ranges::all_of(scores, [](const Score& score) { return score.invalid_reasons.empty(); });
  return is_valid ? get_exit_code(scores.front()) : kExitFailure;
}

}  // namespace

void add_compare_command(Command& program) {
  Command command = program.add_subcommand(
      "compare", "Run curlewd beside plain and tuned chronyd, by default on at most 32 hosts");
  auto& options = command.make_options<CompareOptions>();
  add_scenario_options(command, options.scenario);
  add_result_options(command, options.results);
  command.add_option("--warmup", options.comparison.warmup,
                     "How much of the scenario's warmup to run, in real time");
  command
      .add_option("--chrony-prefix", options.comparison.chrony_prefix,
                  "Directory with sbin/chronyd and bin/chronyc")
      .set_value_name("DIR");
  command.set_action([&options] { return run_compare_command(options); });
}

}  // namespace curlew
