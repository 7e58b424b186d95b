#include "bench/advise/survey_model.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/duration_text.h"
#include "common/json.h"
#include "common/text.h"

namespace curlew::advise {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kTomlSurveyStart = "# Predicted bound:";
constexpr std::size_t kMaxSurveySize = 1 << 20;
constexpr std::uint64_t kMaxSurveyValue = 1'000'000'000;
constexpr std::size_t kSurveyHostCount = 24;

/// A server is in the host's site if its round trip is at most this, and at most kLocalSpread
/// longer than the shortest.
constexpr Duration kMaxLocalRoundTrip = 150us;
constexpr Duration kLocalSpread = 30us;
/// The median of the sum of two exponential waits, in units of their mean.
constexpr double kMedianOfTwoWaits = 1.678;

/// An idle Linux host. The survey keeps its core awake, so it measures only `awake_delay`.
constexpr sim::Latency kAssumedHostLatency{.delay = {15us, 15us}, .spread = 0.6};

struct SurveyedServer {
  std::string name;
  Duration min_round_trip{};
  std::optional<Duration> median_round_trip;
  Duration root_distance{};
  /// Both are the lower of the two directions.
  Duration proposed_delay{};
  Duration configured_delay{};
  std::optional<std::uint64_t> vote_index;
};

struct Survey {
  std::vector<SurveyedServer> servers;
  std::vector<std::string> unmeasured_names;
  std::optional<std::uint64_t> tolerated_liars;
  bool has_nic_timestamps = false;
};

/// Returns std::nullopt for a key that is null or absent.
Result<std::optional<std::uint64_t>> read_integer(const Json& object, const char* key) {
  if (!object.contains(key) || object[key].is_null()) {
    return std::nullopt;
  }
  if (!object[key].is_number_unsigned() || object[key] > kMaxSurveyValue) {
    return make_input_error("{} must be null or an integer from 0 to {}", key, kMaxSurveyValue);
  }
  return object[key].get<std::uint64_t>();
}

Result<> read_surveyed_server(const Json& object, Survey& survey) {
  if (!object.contains("name") || !object["name"].is_string() ||
      !object.contains("min_round_trip_ns")) {
    return make_input_error("expected a string name and the key min_round_trip_ns");
  }
  SurveyedServer server{.name = object["name"].get<std::string>()};
  CURLEW_ASSIGN_OR_RETURN(server.vote_index, read_integer(object, "vote_index"));
  CURLEW_ASSIGN_OR_RETURN(const auto round_trip, read_integer(object, "min_round_trip_ns"));
  CURLEW_ASSIGN_OR_RETURN(const auto median, read_integer(object, "median_round_trip_ns"));
  CURLEW_ASSIGN_OR_RETURN(const auto root_distance, read_integer(object, "root_distance_ns"));
  CURLEW_ASSIGN_OR_RETURN(const auto forward, read_integer(object, "min_forward_delay_ns"));
  CURLEW_ASSIGN_OR_RETURN(const auto reverse, read_integer(object, "min_reverse_delay_ns"));
  CURLEW_ASSIGN_OR_RETURN(const auto configured, read_integer(object, "configured_delay_ns"));
  if (!round_trip) {
    survey.unmeasured_names.push_back(server.name);
    return {};
  }
  if (!root_distance) {
    return make_input_error("a server with min_round_trip_ns requires root_distance_ns");
  }
  server.min_round_trip = Duration(*round_trip);
  server.median_round_trip = median ? std::optional(Duration(*median)) : std::nullopt;
  server.root_distance = Duration(*root_distance);
  server.proposed_delay = Duration(std::min(forward.value_or(0), reverse.value_or(0)));
  server.configured_delay = Duration(configured.value_or(0));
  // The model would shorten the declaration to fit, and then count on a proof that is false.
  if (2 * server.configured_delay > server.min_round_trip) {
    return make_input_error(
        "a round trip of {} disproves the configured delay of {} each way; replace that delay with "
        "the survey's proposal, and survey again",
        format_duration(server.min_round_trip), format_duration(server.configured_delay));
  }
  survey.servers.push_back(std::move(server));
  return {};
}

Result<Survey> parse_survey(std::string_view text) {
  if (text.starts_with(kTomlSurveyStart)) {
    return make_input_error("this survey has no measurements; run `curlewctl survey --json`");
  }
  if (text.size() > kMaxSurveySize) {
    return make_input_error("a survey has at most {} bytes, got {}", kMaxSurveySize, text.size());
  }
  // Copying a deeper value, as the parser does when an object grows, could overflow the stack.
  constexpr int kMaxDepth = 8;
  const auto is_shallow = [](int depth, Json::parse_event_t, Json&) { return depth <= kMaxDepth; };
  const Json root = Json::parse(text, is_shallow, /*allow_exceptions=*/false);
  if (root.is_discarded()) {
    return make_input_error("invalid JSON; expected the output of `curlewctl survey --json`");
  }
  if (!root.contains("servers") || !root["servers"].is_array() ||
      root["servers"].size() > kMaxServerCount) {
    return make_input_error(
        "expected the output of `curlewctl survey --json`, whose key servers lists at most {}",
        kMaxServerCount);
  }
  Survey survey{.has_nic_timestamps =
                    root.contains("hardware_timestamps") && root["hardware_timestamps"] == true};
  CURLEW_ASSIGN_OR_RETURN(survey.tolerated_liars, read_integer(root, "tolerated_liars"));
  for (std::size_t index = 0; index < root["servers"].size(); ++index) {
    if (const Result<> result = read_surveyed_server(root["servers"][index], survey); !result) {
      return make_input_error("servers[{}]: {}", index, result.error().message);
    }
  }
  if (survey.servers.empty()) {
    return make_input_error("no server has a min_round_trip_ns; see each server's error");
  }
  // A silent server keeps its vote, so the daemon's limit counts it.
  survey.tolerated_liars =
      survey.tolerated_liars.value_or(get_tolerated_liar_count(root["servers"].size()));
  return survey;
}

/// Adds the link from the hosts to `site_index`, with the queues that `server` measured.
void add_surveyed_link(const SurveyedServer& server, std::size_t site_index, Duration host_delay,
                       Deployment& deployment) {
  const Duration one_way_delay = server.min_round_trip / 2;
  sim::Link link{.site_indexes = {0, site_index},
                 .delay = std::max({one_way_delay - host_delay, one_way_delay / 2, Duration{1}}),
                 .asymmetry = 0};
  if (server.median_round_trip) {
    link.jitter = 1us;
    link.utilization = 0;
  }
  if (server.configured_delay > Duration::zero()) {
    link.min_delay = std::min(server.configured_delay, link.delay);
  }
  deployment.surveyed_delays[deployment.scenario.links.size()] =
      std::min(server.proposed_delay, link.delay);
  deployment.scenario.links.push_back(link);
}

void add_surveyed_server(const SurveyedServer& server, std::size_t site_index,
                         sim::Scenario& scenario) {
  if (server.median_round_trip > server.min_round_trip) {
    const double excess_ns = to_nanoseconds(*server.median_round_trip - server.min_round_trip);
    scenario.events.push_back(
        {.effect = sim::Congestion{.utilization = 1,
                                   .queue_mean = round_to_duration(excess_ns / kMedianOfTwoWaits)},
         .server_indexes = {scenario.servers.size()},
         .is_condition = true});
  }
  scenario.servers.push_back(
      {.name = server.name,
       .site_index = site_index,
       .error = std::min<Duration>(server.root_distance, 1us),
       .fine_root_distance = true,
       .min_dispersion = server.root_distance,
       .group = server.vote_index ? fmt::format("vote{}", *server.vote_index) : ""});
}

Deployment build_deployment(Survey survey) {
  Deployment deployment{.scenario = {.name = "survey",
                                     .duration = 50min,
                                     .warmup = 20min,
                                     .tolerated_liars = survey.tolerated_liars,
                                     .hardware_timestamps = survey.has_nic_timestamps,
                                     .sites = {{.name = "local", .host_count = kSurveyHostCount}}}};
  sim::Scenario& scenario = deployment.scenario;
  scenario.events.push_back({.effect = kAssumedHostLatency, .is_condition = true});
  const Duration host_delay = survey.has_nic_timestamps ? 0us : kAssumedHostLatency.awake_delay;

  std::ranges::stable_sort(survey.servers, {}, &SurveyedServer::min_round_trip);
  const Duration local_limit =
      std::min(survey.servers.front().min_round_trip + kLocalSpread, kMaxLocalRoundTrip);
  const auto first_remote =
      std::ranges::upper_bound(survey.servers, local_limit, {}, &SurveyedServer::min_round_trip);
  std::vector<std::string> local_names;
  if (first_remote != survey.servers.begin()) {
    // The local servers share one link: the longest path, with the lowest declarations.
    SurveyedServer shared = *std::prev(first_remote);
    for (const SurveyedServer& server : std::span(survey.servers.begin(), first_remote)) {
      shared.proposed_delay = std::min(shared.proposed_delay, server.proposed_delay);
      shared.configured_delay = std::min(shared.configured_delay, server.configured_delay);
      local_names.push_back(server.name);
      add_surveyed_server(server, 0, scenario);
    }
    add_surveyed_link(shared, 0, host_delay, deployment);
  }
  for (const SurveyedServer& server : std::span(first_remote, survey.servers.end())) {
    add_surveyed_server(server, scenario.sites.size(), scenario);
    add_surveyed_link(server, scenario.sites.size(), host_delay, deployment);
    scenario.sites.push_back({.name = "site of " + server.name});
  }

  const bool has_medians = std::ranges::all_of(
      survey.servers, [](const auto& server) { return server.median_round_trip.has_value(); });
  deployment.assumptions = {
      std::string(
          "All hosts have the surveyed paths and poll each second. Nothing fails, and the network "
          "stays as busy as during the survey."),
      "Each direction takes half of the lowest round trip.",
      has_medians ? "Waits are independent and exponential, fit each median round trip, and are in "
                    "queues that a priority class bypasses."
                  : "The survey has no median round trips, so 30% of the packets wait a mean of "
                    "20us, even with a priority class.",
      local_names.empty()
          ? "No server is in the hosts' site. A machine that is added there is 20us away."
          : fmt::format("The servers in the hosts' site are {}. They and any added machine have "
                        "the longest of their round trips.",
                        fmt::join(local_names, ", ")),
      std::string("Each server is an NTP server, is right, and always advertises its lowest root "
                  "distance. So "
                  "the model cannot show a gain from faster updates or a finer root distance."),
      fmt::format("A host has the bench's default oscillator, and adds a median of {} to a packet "
                  "while it is idle. The gain of NIC timestamps rests on that figure.",
                  format_duration(kAssumedHostLatency.delay.low))};
  if (!survey.unmeasured_names.empty()) {
    deployment.assumptions.push_back(
        fmt::format("These servers have no usable measurement, and are left out: {}.",
                    fmt::join(survey.unmeasured_names, ", ")));
  }
  return deployment;
}

}  // namespace

bool is_survey(std::string_view text) {
  return trim_whitespace(text).starts_with('{') || text.starts_with(kTomlSurveyStart);
}

Result<Deployment> model_survey(std::string_view text, std::string_view file_name) {
  Result<Survey> survey = parse_survey(text);
  if (!survey) {
    return make_input_error("{}: {}", file_name, survey.error().message);
  }
  Deployment deployment = build_deployment(*survey);
  const std::size_t vote_count = deployment.scenario.get_voter_indexes(0).size();
  if (survey->tolerated_liars > get_tolerated_liar_count(vote_count)) {
    return make_input_error(
        "{}: the {} measured votes are too few for tolerated_liars = {}; see each server's error",
        file_name, vote_count, survey->tolerated_liars.value_or(0));
  }
  if (const auto validated = apply_changes(deployment, {}); !validated) {
    return make_input_error("{}: {}", file_name, validated.error().message);
  }
  return deployment;
}

}  // namespace curlew::advise
