#include "bench/advise/advice_format.h"
#include "bench/advise/survey_model.h"
#include "bench/apps/curlew-bench/commands.h"
#include "bench/apps/curlew-bench/run_options.h"
#include "bench/console/progress_display.h"
#include "bench/sim/scenario_file.h"
#include "bench/sim/scenario_scaling.h"
#include "common/text.h"
#include "common/toml_reader.h"
#include "platform/output_file.h"

namespace curlew {
namespace {

/// Without --hosts, a larger fleet is scaled down to this. The rest still loads the servers.
constexpr std::size_t kMaxAdvisedHostCount = 96;

struct AdviseOptions {
  ScenarioOptions scenario;
  std::optional<std::size_t> thread_count;
  std::optional<std::filesystem::path> output_path;
  bool use_json = false;
};

Result<advise::Deployment> load_deployment(const ScenarioOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(const std::string text, read_text_file(options.path, kMaxTomlByteCount));
  if (trim_whitespace(text).empty()) {
    return make_input_error("{}: the file is empty; expected a scenario or a JSON survey",
                            options.path.string());
  }
  advise::Deployment deployment;
  if (advise::is_survey(text)) {
    CURLEW_ASSIGN_OR_RETURN(deployment, advise::model_survey(text, options.path.string()));
  } else if (std::error_code error; std::filesystem::is_regular_file(options.path, error)) {
    CURLEW_ASSIGN_OR_RETURN(deployment.scenario, sim::load_scenario(options.path));
  } else {
    return make_input_error("{}: expected a JSON survey; a scenario must be a regular file",
                            options.path.string());
  }
  CURLEW_ASSIGN_OR_RETURN(deployment.scenario,
                          apply_scenario_options(deployment.scenario, options));
  if (!options.host_count) {
    deployment.scenario = sim::limit_host_count(deployment.scenario, kMaxAdvisedHostCount);
  }
  return deployment;
}

Result<int> run_advise_command(const AdviseOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(const advise::Deployment deployment, load_deployment(options.scenario));
  std::optional<OutputFile> output;
  if (options.output_path) {
    CURLEW_ASSIGN_OR_RETURN(
        OutputFile file,
        OutputFile::create_output(*options.output_path, OutputKind::kAdvisedScenario));
    output.emplace(std::move(file));
  }
  CURLEW_ASSIGN_OR_RETURN(
      const advise::Advice advice,
      advise::compute_advice(deployment, {options.thread_count, print_log_line}));
  fmt::print("{}", options.use_json ? format_advice_json(advice) : format_advice_text(advice));
  if (output) {
    CURLEW_RETURN_IF_ERROR(output->write_text(format_advised_scenario(advice)));
    CURLEW_RETURN_IF_ERROR(output->commit_file());
  }
  return advice.search.meets_goal() ? kExitSuccess : kExitFailure;
}

}  // namespace

void add_advise_command(Command& program) {
  Command command = program.add_subcommand(
      "advise", "Rank the changes that would prove 50 us, for a scenario or a JSON survey");
  auto& options = command.make_options<AdviseOptions>();
  add_scenario_options(command, options.scenario);
  add_thread_option(command, options.thread_count);
  command
      .add_option("-o,--output", options.output_path,
                  "Write the scenario with the recommended changes to this file")
      .set_value_name("FILE");
  command.add_flag("--json", options.use_json, "Print the advice as JSON");
  command.set_action([&options] { return run_advise_command(options); });
}

}  // namespace curlew
