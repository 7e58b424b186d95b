#include <cmath>

#include "apps/curlewctl/commands.h"
#include "apps/curlewctl/survey/delay_proposal.h"
#include "apps/curlewctl/survey/path_measurement.h"
#include "common/duration_text.h"
#include "common/json.h"
#include "common/number_text.h"
#include "host/bound_advice.h"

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
};

struct SurveyReport {
  std::vector<PathSurvey> paths;
  /// Why a path has no proposal; empty if it has one.
  std::vector<std::string> errors;
  std::vector<std::string> assumptions;
  std::string advice;
};

std::vector<std::string> list_assumptions(const DaemonConfig& config,
                                          const SurveySettings& settings,
                                          std::span<const PathSurvey> paths) {
  std::vector<std::string> assumptions{
      "Every server that answered was within its root distance of true time.",
      fmt::format("No later packet beats the fastest one of this survey by more than {}% plus {}: "
                  "each path had its shortest route and, at times, empty queues.",
                  settings.slack_percent, format_duration(kSurveyFixedSlack)),
      fmt::format("The rate of this host's oscillator was constant within each {}.",
                  format_duration(kSurveyWindow)),
      settings.max_asymmetry
          ? fmt::format(
                "The two directions to {} differ by at most {}. No measurement can check this.",
                config.servers[find_shortest_path(paths)].name,
                format_duration(*settings.max_asymmetry))
          : "Nothing about symmetry: the nearest servers' clocks timed each direction."};
  // Larger differences would matter to the target if a server's error had caused them.
  constexpr Duration kMaxUnremarkableAsymmetry = 10us;
  for (std::size_t index = 0; index < paths.size(); ++index) {
    const auto [forward, reverse] = paths[index].proposed_delays;
    if (const Duration asymmetry = std::chrono::abs(forward - reverse);
        asymmetry > kMaxUnremarkableAsymmetry) {
      assumptions.push_back(
          fmt::format("The route to {} is asymmetric by about {}. A wrong server looks the same, "
                      "so check the circuit.",
                      config.servers[index].name, format_duration(asymmetry)));
    }
  }
  return assumptions;
}

Result<SurveyReport> run_survey(const DaemonConfig& config, const SurveyOptions& options) {
  const Duration duration = options.duration.value_or(60 * config.poll_interval);
  if (duration < kMinPollCount * config.poll_interval || duration > kMaxSurveyDuration) {
    return make_input_error("--duration must be from {} ({} polls) to {}, got {}",
                            format_duration(kMinPollCount * config.poll_interval), kMinPollCount,
                            format_duration(kMaxSurveyDuration), format_duration(duration));
  }
  if (const double slack = options.settings.slack_percent;
      std::isnan(slack) || slack < 0 || slack > 100) {
    return make_input_error("--slack must be from 0 to 100, got {}", slack);
  }
  if (const Duration asymmetry = options.settings.max_asymmetry.value_or(0s);
      asymmetry < 0s || asymmetry > 1s) {
    return make_input_error("--max-asymmetry must be from 0s to 1s, got {}",
                            format_duration(asymmetry));
  }
  fmt::print(stderr, "measuring {} for {}\n", format_count(std::ssize(config.servers), "server"),
             format_duration(duration));
  PathMeasurements measurements = measure_paths(config, duration);
  if (measurements.exchanges.empty()) {
    return make_failure("no server gave a valid reply ({}: {})", config.servers.front().name,
                        measurements.errors.front());
  }

  SurveyReport report{.errors = std::move(measurements.errors)};
  CURLEW_ASSIGN_OR_RETURN(
      report.paths, propose_min_delays(std::move(measurements.exchanges), config.servers.size(),
                                       options.settings));
  std::vector<PathSummary> summaries;
  for (std::size_t index = 0; index < report.paths.size(); ++index) {
    PathSurvey& path = report.paths[index];
    PathSummary& summary = summaries.emplace_back(PathSummary{.name = config.servers[index].name});
    if (path.exchange_count >= kMinPollCount / 2) {
      report.errors[index].clear();
      summary.min_round_trip = path.min_round_trip;
      summary.root_distance = path.min_root_distance;
      summary.min_delays = path.proposed_delays;
    } else if (path.exchange_count > 0) {
      report.errors[index] = "too few replies";
      path.proposed_delays = {};
    }
  }
  report.assumptions = list_assumptions(config, options.settings, report.paths);
  report.advice = advise_on_bound(summaries, config.get_liar_count());
  return report;
}

void print_json(const DaemonConfig& config, const SurveyReport& report) {
  Json servers = Json::array();
  for (std::size_t index = 0; index < report.paths.size(); ++index) {
    const PathSurvey& path = report.paths[index];
    const std::string& error = report.errors[index];
    const auto to_json = [&](Duration value) {
      return error.empty() ? Json(value.count()) : Json();
    };
    servers.push_back({{"name", config.servers[index].name},
                       {"exchange_count", path.exchange_count},
                       {"min_round_trip_ns", to_json(path.min_round_trip)},
                       {"root_distance_ns", to_json(path.min_root_distance)},
                       {"min_forward_delay_ns", to_json(path.proposed_delays.forward)},
                       {"min_reverse_delay_ns", to_json(path.proposed_delays.reverse)},
                       {"error", error.empty() ? Json() : Json(error)}});
  }
  fmt::print("{}", format_json({{"servers", servers},
                                {"assumptions", report.assumptions},
                                {"advice", report.advice}}));
}

void print_server_table(const ServerConfig& server, MinDelays delays) {
  // TOML's basic strings have the escapes of JSON.
  const auto print_key = [](std::string_view key, const Json& value) {
    fmt::print("{} = {}", key, format_json(value));
  };
  const auto& [host, port] = server.address;
  fmt::print("[[server]]\n");
  print_key(
      "address",
      fmt::format("{}:{}", host.find(':') == std::string::npos ? host : "[" + host + "]", port));
  print_key("name", server.name);
  if (server.association.key) {
    print_key("key", server.association.key->id);
  }
  if (!server.association.use_interleaved_mode) {
    print_key("interleaved", false);
  }
  if (server.max_error) {
    print_key("max_error", format_duration(*server.max_error));
  }
  print_key("min_forward_delay", format_duration(delays.forward));
  print_key("min_reverse_delay", format_duration(delays.reverse));
}

void print_toml(const DaemonConfig& config, const SurveyReport& report) {
  fmt::print("# These tables replace the [[server]] tables of the configuration. They assume:\n");
  for (const std::string& assumption : report.assumptions) {
    fmt::print("# - {}\n", assumption);
  }
  fmt::print("# {}.\n", report.advice.empty()
                            ? "They allow a 50 us bound"
                            : "They do not allow a 50 us bound yet: " + report.advice);
  for (std::size_t index = 0; index < report.paths.size(); ++index) {
    const PathSurvey& path = report.paths[index];
    const ServerConfig& server = config.servers[index];
    if (report.errors[index].empty()) {
      fmt::print("\n# {} exchanges, least round trip {}, root distance {}\n", path.exchange_count,
                 format_duration(path.min_round_trip), format_duration(path.min_root_distance));
      print_server_table(server, path.proposed_delays);
    } else {
      fmt::print("\n# Unchanged: {}\n", report.errors[index]);
      print_server_table(server, server.min_delays);
    }
  }
}

}  // namespace

void add_survey_command(Command& program, const GlobalOptions& global) {
  Command command =
      program.add_subcommand("survey", "Measure the paths and propose minimum delays");
  auto& options = command.make_options<SurveyOptions>();
  command.add_option("FILE", options.config_path, "Configuration file of curlewd");
  command.add_option("--duration", options.duration, "How long to measure (default 60 polls)");
  command
      .add_option("--slack", options.settings.slack_percent,
                  "Share of each delay to leave undeclared")
      .set_value_name("PERCENT");
  command.add_option("--max-asymmetry", options.settings.max_asymmetry,
                     "Assume that the two directions of the shortest path differ by at most this");
  command.set_action([&options, &global]() -> Result<int> {
    CURLEW_ASSIGN_OR_RETURN(const DaemonConfig config, load_daemon_config(options.config_path));
    CURLEW_ASSIGN_OR_RETURN(const SurveyReport report, run_survey(config, options));
    (global.use_json ? print_json : print_toml)(config, report);
    return kExitSuccess;
  });
}

}  // namespace curlew
