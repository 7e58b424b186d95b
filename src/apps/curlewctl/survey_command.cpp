#include "apps/curlewctl/commands.h"
#include "apps/curlewctl/survey/survey_arguments.h"
#include "apps/curlewctl/survey/survey_combination.h"
#include "apps/curlewctl/survey/survey_formats.h"
#include "common/duration_text.h"
#include "common/number_text.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// With fewer requests, none may have met empty queues.
constexpr int kMinPollCount = 10;
constexpr Duration kMaxSurveyDuration = 24h;

struct SurveyOptions {
  std::filesystem::path config_path = kDefaultConfigPath;
  std::optional<Duration> duration;
  SurveySettings settings;
  std::string slack = fmt::format("{}%", settings.slack_percent);
  std::vector<std::string> circuit_lengths;
  bool prints_declarations_only = false;
};

Result<SurveyReport> run_survey(const DaemonConfig& config, const SurveyOptions& options) {
  const Duration duration = options.duration.value_or(60 * config.poll_interval);
  if (duration < kMinPollCount * config.poll_interval || duration > kMaxSurveyDuration) {
    return make_input_error("--duration must be from {} ({} polls) to {}, got {}",
                            format_duration(kMinPollCount * config.poll_interval), kMinPollCount,
                            format_duration(kMaxSurveyDuration), format_duration(duration));
  }
  SurveySettings settings = options.settings;
  CURLEW_ASSIGN_OR_RETURN(settings.slack_percent, parse_slack_percent(options.slack));
  CURLEW_ASSIGN_OR_RETURN(settings.circuit_delays,
                          parse_circuit_delays(options.circuit_lengths, config.servers));
  if (const Duration asymmetry = options.settings.max_asymmetry.value_or(0s);
      asymmetry < 0s || asymmetry > 1s) {
    return make_input_error("--max-asymmetry must be from 0s to 1s, got {}",
                            format_duration(asymmetry));
  }
  fmt::print(stderr, "measuring {} for {}\n", format_count(std::ssize(config.servers), "server"),
             format_duration(duration));
  CURLEW_ASSIGN_OR_RETURN(const PathMeasurements measurements, measure_paths(config, duration));
  return make_survey_report(config, settings, measurements);
}

void warn_of_missing_proposal(const std::string& server_name, const std::string& error) {
  if (!error.empty()) {
    fmt::print(stderr, "warning: no delay for {}: {}\n", server_name, error);
  }
}

void add_combine_surveys_command(Command& program, const GlobalOptions& global) {
  Command command = program.add_subcommand(
      "combine-surveys", "Print the minimum delays that hold on all of the surveyed hosts");
  auto& paths = command.make_options<std::vector<std::filesystem::path>>();
  command.add_option("FILE", paths, "Outputs of survey --json").set_required();
  command.set_action([&paths, &global]() -> Result<int> {
    CURLEW_ASSIGN_OR_RETURN(const auto declarations, combine_surveys(paths));
    for (const CombinedDeclaration& declaration : declarations) {
      warn_of_missing_proposal(declaration.server_name, declaration.error);
    }
    fmt::print("{}", global.use_json ? format_combination_json(declarations)
                                     : format_combination_toml(declarations, paths.size()));
    return kExitSuccess;
  });
}

}  // namespace

void add_survey_command(Command& program, const GlobalOptions& global) {
  Command command =
      program.add_subcommand("survey", "Measure the paths and propose minimum delays");
  auto& options = command.make_options<SurveyOptions>();
  command.add_option("FILE", options.config_path, "Configuration file of curlewd");
  command.add_option("--duration", options.duration, "How long to measure (default 60 polls)");
  command.add_option("--slack", options.slack, "Share of each delay to leave undeclared")
      .set_value_name("PERCENT");
  command
      .add_option("--circuit-length", options.circuit_lengths,
                  "Propose no more for this server than light needs for its shortest route, in a "
                  "vacuum or in glass; repeatable")
      .set_value_name("NAME=LENGTHkm[:fiber]")
      .take_one_value();
  command.add_option("--max-asymmetry", options.settings.max_asymmetry,
                     "Assume that the two directions of the shortest path, and of each path to a "
                     "relay, differ by at most this");
  command.add_flag("--trust-asymmetry", options.settings.trusts_asymmetry,
                   "Propose each direction's own delay, and not the smaller one for both");
  command.add_flag("--declarations", options.prints_declarations_only,
                   "Print only names and delays, as a file for the configuration to include");
  command.set_action([&options, &global]() -> Result<int> {
    CURLEW_ASSIGN_OR_RETURN(const DaemonConfig config,
                            load_daemon_config(options.config_path, ConfigPurpose::kSurvey));
    CURLEW_ASSIGN_OR_RETURN(const SurveyReport report, run_survey(config, options));
    for (std::size_t index = 0; index < config.servers.size(); ++index) {
      warn_of_missing_proposal(config.servers[index].name, report.errors[index]);
      if (const auto& state = report.healthy_states[index];
          config.servers[index].max_error && !state) {
        fmt::print(stderr, "warning: no max_error for {}: {}\n", config.servers[index].name,
                   state.error().message);
      }
    }
    const SurveyTables tables =
        options.prints_declarations_only ? SurveyTables::kDeclarations : SurveyTables::kComplete;
    fmt::print("{}", global.use_json ? format_survey_json(config, report)
                                     : format_survey_toml(config, report, tables));
    return kExitSuccess;
  });
  add_combine_surveys_command(program, global);
}

}  // namespace curlew
