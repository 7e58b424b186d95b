#include "apps/curlewctl/survey/survey_report.h"

#include <algorithm>
#include <cmath>

#include "apps/curlewctl/survey/health_proposal.h"
#include "common/duration_text.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// With fewer source ports, none may have taken the shortest route.
constexpr std::size_t kMinPortCount = 8;
/// Larger differences would matter to the target if a server's error had caused them.
constexpr Duration kMaxUnremarkableAsymmetry = 10us;

/// A proposal must hold at whichever address the daemon polls. Returns null for a single address,
/// and for a proposal of zero, which holds at any.
const AddressCoverage* find_limiting_address(const PathSurvey& path,
                                             const PathMeasurements& measurements,
                                             std::size_t server_index) {
  const auto entry = measurements.least_covered_addresses.find(server_index);
  return entry == measurements.least_covered_addresses.end() || path.proposed_delays == MinDelays{}
             ? nullptr
             : &entry->second;
}

/// Returns why `path` has no proposal, or an empty string.
std::string find_path_error(const PathSurvey& path, const PathMeasurements& measurements,
                            std::size_t server_index) {
  if (path.exchange_count == 0) {
    return measurements.errors[server_index];
  }
  if (const AddressCoverage* coverage = find_limiting_address(path, measurements, server_index);
      coverage != nullptr && coverage->port_count < kMinPortCount) {
    return fmt::format(
        "only {} source ports got a reply from its address {}, and {} are needed; if that address "
        "is up, use a "
        "longer --duration, or else list the server by an address",
        coverage->port_count, coverage->address, kMinPortCount);
  }
  if (path.port_count < kMinPortCount) {
    return fmt::format(
        "only {} source ports got a reply, and {} are needed; if the server limits the rate, use a "
        "longer --duration",
        path.port_count, kMinPortCount);
  }
  if (path.has_standing_forward_queue || path.has_standing_reverse_queue) {
    return fmt::format(
        "the lowest delay of {} did not recur, as behind a standing queue; survey again while the "
        "network is quiet",
        !path.has_standing_reverse_queue  ? "requests"
        : path.has_standing_forward_queue ? "requests and replies"
                                          : "replies");
  }
  return "";
}

bool is_disproved(const MinDelays& delays, const PathSurvey& path) {
  return path.exchange_count != 0 &&
         (delays.forward + delays.reverse > std::max(path.min_round_trip, Duration::zero()) ||
          delays.forward > path.max_possible_delays.forward ||
          delays.reverse > path.max_possible_delays.reverse);
}

/// Appends the error and the delays of the next path to `report`.
void add_declaration(const PathSurvey& path, std::string error, const MinDelays& configured_delays,
                     const SurveySettings& settings, SurveyReport& report) {
  MinDelays delays = path.proposed_delays;
  if (!error.empty()) {
    delays = configured_delays;
    if (is_disproved(delays, path)) {
      delays = {};
      error += "; packets were faster than its configured delays, which must be removed";
    }
  } else if (!settings.trusts_asymmetry) {
    delays.forward = delays.reverse = std::min(delays.forward, delays.reverse);
  }
  const auto circuit = settings.circuit_delays.find(report.errors.size());
  if (circuit != settings.circuit_delays.end()) {
    delays = {std::min(delays.forward, circuit->second), std::min(delays.reverse, circuit->second)};
  }
  report.are_delays_assumed.push_back(circuit == settings.circuit_delays.end() &&
                                      delays != MinDelays{});
  report.errors.push_back(std::move(error));
  report.min_delays.push_back(delays);
}

/// Returns the state for the `max_error` of a server, and applies both to its exchanges.
Result<HealthyState> apply_healthy_state(const ServerConfig& server, std::size_t server_index,
                                         std::span<SurveyExchange> exchanges) {
  std::vector<AdvertisedError> replies;
  for (const SurveyExchange& exchange : exchanges) {
    if (exchange.server_index == server_index && exchange.advertised_error) {
      replies.push_back(*exchange.advertised_error);
    }
  }
  Result<HealthyState> state =
      server.healthy_state ? *server.healthy_state : propose_healthy_state(replies);
  for (SurveyExchange& exchange : exchanges) {
    if (state && exchange.server_index == server_index && exchange.advertised_error) {
      exchange.root_distance =
          get_server_error(*exchange.advertised_error, server.max_error, *state)
              .value_or(exchange.root_distance);
    }
  }
  return state;
}

std::string describe_route_coverage(const DaemonConfig& config, const SurveyReport& report,
                                    const PathMeasurements& measurements) {
  std::size_t port_count = 0;
  for (std::size_t index = 0; index < report.paths.size(); ++index) {
    const PathSurvey& path = report.paths[index];
    const AddressCoverage* const coverage = find_limiting_address(path, measurements, index);
    const std::size_t count = coverage != nullptr ? coverage->port_count : path.port_count;
    if (config.servers[index].kind == SourceKind::kNtp && report.errors[index].empty() &&
        (port_count == 0 || count < port_count)) {
      port_count = count;
    }
  }
  if (port_count == 0) {
    return "Nothing about routes: no path to an NTP server has a proposal.";
  }
  // The ports miss a route that has the share s of all ports with probability (1 - s)^port_count.
  const double min_share = 1 - std::pow(0.001, 1 / static_cast<double>(port_count));
  return fmt::format(
      "Each path had its shortest route, and that route's queues were empty at times. With {} "
      "source ports, a route that {:.0f}% of all ports take is missed once in 1,000 surveys.",
      port_count, std::ceil(100 * min_share));
}

std::vector<std::string> list_assumptions(const DaemonConfig& config,
                                          const SurveySettings& settings,
                                          const SurveyReport& report,
                                          const PathMeasurements& measurements) {
  std::vector<std::string> assumptions{
      "Every server that answered was within its root distance of true time.",
      fmt::format("No later packet beats the fastest one of this survey by more than {}% plus {}.",
                  settings.slack_percent, format_duration(kSurveyFixedSlack)),
      describe_route_coverage(config, report, measurements),
      fmt::format("The rate of this host's oscillator was constant within each {}.",
                  format_duration(kSurveyWindow)),
      settings.max_asymmetry
          ? fmt::format(
                "The two directions to {}{} differ by at most {}. No measurement can check this.",
                config.servers[find_shortest_path(report.paths)].name,
                std::ranges::any_of(report.paths, &PathSurvey::is_relay) ? " and to each relay"
                                                                         : "",
                format_duration(*settings.max_asymmetry))
          : "Nothing about symmetry: the nearest servers' clocks timed each direction."};
  for (std::size_t index = 0; index < report.paths.size(); ++index) {
    const auto [forward, reverse] = report.paths[index].proposed_delays;
    if (const Duration asymmetry = std::chrono::abs(forward - reverse);
        report.errors[index].empty() && asymmetry > kMaxUnremarkableAsymmetry) {
      assumptions.push_back(
          fmt::format("The route to {} is asymmetric by about {}. A constant queue or a wrong "
                      "server looks the same, so {}.",
                      config.servers[index].name, format_duration(asymmetry),
                      settings.trusts_asymmetry
                          ? "check the circuit"
                          : "both directions get the smaller delay (see --trust-asymmetry)"));
    }
    if (config.servers[index].kind == SourceKind::kPtp && report.errors[index].empty()) {
      assumptions.push_back(fmt::format(
          "The path to {} had its shortest route. PTP has fixed ports, so only one was measured.",
          config.servers[index].name));
    }
    if (const ServerConfig& server = config.servers[index];
        server.max_error && !server.healthy_state && report.healthy_states[index]) {
      assumptions.push_back(fmt::format(
          "{} was healthy, and within its max_error, throughout the survey.", server.name));
      if (report.healthy_states[index]->stratum > 1) {
        assumptions.push_back(fmt::format(
            "{} keeps its poll interval. If that varies, set max_reference_age to twice the "
            "longest (2048s for the default maxpoll), or it will count as silent.",
            server.name));
      }
    }
  }
  return assumptions;
}

void diagnose_prediction(const DaemonConfig& config, const EstimatorSettings& settings,
                         SurveyReport& report) {
  std::vector<PathDescription> paths;
  for (std::size_t index = 0; index < report.paths.size(); ++index) {
    if (const PathSurvey& path = report.paths[index]; path.exchange_count != 0) {
      const PredictedPath& predicted = report.prediction.paths[index];
      paths.push_back({.name = config.servers[index].name,
                       .min_round_trip = path.min_round_trip,
                       .root_distance = path.min_root_distance,
                       .min_delays = report.min_delays[index],
                       .vote_index = settings.get_vote_index(index),
                       .is_surveyed = report.errors[index].empty(),
                       .half_width = predicted.half_width,
                       .forward_queueing = predicted.forward_queueing,
                       .reverse_queueing = predicted.reverse_queueing,
                       .is_relay = path.is_relay});
    }
  }
  const std::size_t liar_count = settings.get_liar_count();
  const std::optional<PathDescription> deciding_path = find_deciding_path(paths, liar_count);
  if (!deciding_path) {
    report.advice = fmt::format("a bound needs replies from {} servers", liar_count + 1);
  } else if (!deciding_path->is_surveyed) {
    report.advice =
        fmt::format("{} decides the bound, and needs another survey", deciding_path->name);
  } else {
    report.diagnosis = diagnose_bound(paths, liar_count);
    report.advice = report.diagnosis ? report.diagnosis->remedy : "";
  }
}

}  // namespace

Result<SurveyReport> make_survey_report(const DaemonConfig& config, const SurveySettings& settings,
                                        PathMeasurements measurements) {
  if (measurements.exchanges.empty()) {
    return make_failure("no server gave a valid reply ({}: {})", config.servers.front().name,
                        measurements.errors.front());
  }
  SurveyReport report;
  for (std::size_t index = 0; index < config.servers.size(); ++index) {
    report.healthy_states.push_back(
        apply_healthy_state(config.servers[index], index, measurements.exchanges));
  }
  CURLEW_ASSIGN_OR_RETURN(
      report.paths, propose_min_delays(measurements.exchanges, config.servers.size(), settings));
  for (std::size_t index = 0; index < report.paths.size(); ++index) {
    PathSurvey& path = report.paths[index];
    const ServerConfig& server = config.servers[index];
    if (server.kind == SourceKind::kPhc) {
      // A read has no delay that could be declared.
      path.proposed_delays = {};
      path.has_standing_forward_queue = path.has_standing_reverse_queue = false;
    }
    add_declaration(path, find_path_error(path, measurements, index), server.min_delays, settings,
                    report);
    if (server.kind != SourceKind::kNtp) {
      path.port_count = std::min<std::size_t>(path.port_count, 1);
    }
  }
  const auto needs_healthy_state = [](const ServerConfig& server) {
    return server.max_error && !server.healthy_state;
  };
  if (std::ranges::none_of(report.errors, &std::string::empty) &&
      std::ranges::none_of(config.servers, needs_healthy_state)) {
    const std::size_t index = find_shortest_path(report.paths);
    return make_failure("no delay can be proposed ({}: {})", config.servers[index].name,
                        report.errors[index]);
  }
  report.assumptions = list_assumptions(config, settings, report, measurements);

  const EstimatorSettings estimator_settings{.server_count = config.servers.size(),
                                             .envelope = config.envelope,
                                             .tolerated_liars = config.get_liar_count(),
                                             .vote_indexes = config.get_vote_indexes()};
  report.prediction =
      predict_bound(std::move(measurements.exchanges), report.min_delays, estimator_settings);
  if (report.prediction.share_within_target < 1) {
    diagnose_prediction(config, estimator_settings, report);
  }
  return report;
}

}  // namespace curlew
