#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <set>

#include "common/text.h"
#include "common/time_text.h"
#include "fleet/fleet_sample.h"
#include "fleet/query/fleet_query.h"

namespace curlew {
namespace {

/// About ten times the faults of every path of 40,000 hosts.
constexpr std::size_t kMaxQueryResponseSize = std::size_t{1} << 29;
/// Prometheus runs each query on one thread.
constexpr std::size_t kMaxInstanceListSize = 500;

struct MetricQuery {
  FleetMetric metric{};
  std::string expression;
};

using MetricExpression = std::pair<FleetMetric, std::string_view>;

// In these, "{0}" is the selector. Prometheus takes time for each series that it reads, and several
// times as much for each that it joins, so the client does the joining.

constexpr auto kFleetExpressions = std::to_array<MetricExpression>({
    {FleetMetric::kHostCount, "count by (site) (curlew_daemon_up{0})"},
    {FleetMetric::kPollerCount, "count by (site, server, exported_server) (curlew_server_kind{0})"},
    {FleetMetric::kWideBoundCount,
     "count(curlew_error_bound_seconds{0} < +Inf > curlew_tolerance_seconds{0})"},
    {FleetMetric::kOutdatedCount,
     "count(curlew_uptime_seconds{0}) - (count(curlew_min_delay_increase_seconds{0}) or "
     "vector(0))"},
    {FleetMetric::kFaultAge, "curlew_server_fault_age_seconds{0}"},
    {FleetMetric::kDelayIncrease, "curlew_server_delay_increase_seconds{0}"},
    {FleetMetric::kUnsynchronized,
     "curlew_limit{0} and ignoring (limit) curlew_synchronized{0} == 0"},
    {FleetMetric::kBootAge, "curlew_host_uptime_seconds{0} < {1}"},
    {FleetMetric::kScrapeAge, "time() - timestamp(curlew_daemon_up{0})"},
    {FleetMetric::kDaemonDown, "curlew_daemon_up{0} == 0"},
    {FleetMetric::kUnreachable, "(up{0}{2}) unless on (instance) curlew_daemon_up{0}"},
    // Service discovery removes dead hosts, and `up` lacks the label `site` of curlewd.toml.
    {FleetMetric::kUnreachable,
     "last_over_time(curlew_daemon_up{0}[1h]) unless on (instance) curlew_daemon_up{0}"},
});

/// "{2}" above, if the selector names no job. The other targets of a machine are not hosts.
constexpr std::string_view kCurlewJobFilter = " and on (job) count by (job) (curlew_daemon_up)";

/// "{1}" is one of kOutageRanges. Each finds the older outages, with a lower resolution.
constexpr std::string_view kLastReportExpression =
    "time() - max_over_time(timestamp(curlew_uptime_seconds{0})[{1}])";
constexpr std::array kOutageRanges = {"30s:1s", "10m:10s", "1d:10m"};

std::string quote_promql_text(std::string_view text) {
  std::string quoted = "\"";
  for (const char character : text) {
    quoted += is_control_character(character) || character == '"' || character == '\\'
                  ? fmt::format("\\x{:02x}", static_cast<unsigned char>(character))
                  : std::string(1, character);
  }
  return quoted + '"';
}

std::string escape_regex_text(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    const bool is_special =
        std::string_view(R"(\.+*?()|[]{}^$)").find(character) != std::string::npos;
    escaped.append(is_special ? 1 : 0, '\\').push_back(character);
  }
  return escaped;
}

Result<std::string> make_label_matchers(const std::vector<std::string>& labels) {
  std::vector<std::string> matchers;
  for (const std::string& label : labels) {
    const std::string name = label.substr(0, label.find('='));
    const auto is_name_character = [](unsigned char byte) {
      return std::isalnum(byte) || byte == '_';
    };
    if (name == label || name.empty() || std::isdigit(static_cast<unsigned char>(name[0])) != 0 ||
        !std::ranges::all_of(name, is_name_character)) {
      return make_input_error("--label: expected NAME=VALUE with a Prometheus label name, got {}",
                              quote_promql_text(label));
    }
    matchers.push_back(name + "=" + quote_promql_text(label.substr(name.size() + 1)));
  }
  return fmt::to_string(fmt::join(matchers, ","));
}

class PrometheusClient {
 public:
  PrometheusClient(HttpClient& client, std::string url, Duration timeout, ErrorDetail error_detail)
      : client_(client),
        url_(std::move(url)),
        deadline_(std::chrono::steady_clock::now() + timeout),
        error_detail_(error_detail) {
    url_.erase(url_.find_last_not_of('/') + 1);
  }

  /// Runs the queries concurrently, and appends their results to `samples`.
  Result<> run_queries(const std::vector<MetricQuery>& queries, std::optional<UnixTime> time,
                       std::vector<FleetSample>& samples) const {
    std::vector<HttpRequest> requests;
    requests.reserve(queries.size());
    for (const MetricQuery& query : queries) {
      requests.push_back({.url = url_ + "/api/v1/query",
                          .deadline = deadline_,
                          .form_body = "query=" + escape_url_text(query.expression) +
                                       (time ? "&time=" + escape_url_text(format_time(*time)) : ""),
                          .accepts_compression = true,
                          .max_body_size = kMaxQueryResponseSize});
    }
    const std::vector<Result<HttpResponse>> responses = client_.run_requests(std::move(requests));
    for (std::size_t index = 0; index < responses.size(); ++index) {
      if (!responses[index]) {
        return make_failure("{}: {}", url_, responses[index].error().message);
      }
      CURLEW_ASSIGN_OR_RETURN(auto result, read_response(*responses[index], queries[index].metric));
      std::ranges::move(result, std::back_inserter(samples));
    }
    return {};
  }

 private:
  [[nodiscard]] Result<std::vector<FleetSample>> read_response(const HttpResponse& response,
                                                               FleetMetric metric) const {
    if (response.status == 401 || response.status == 403) {
      return make_failure("{}: HTTP status {}; check --password-file or --token-file", url_,
                          response.status);
    }
    auto samples = parse_query_response(response.body, metric, error_detail_);
    if (!samples) {
      return make_failure("{}: HTTP status {}: {}", url_, response.status, samples.error().message);
    }
    return samples;
  }

  HttpClient& client_;
  std::string url_;
  std::chrono::steady_clock::time_point deadline_;
  ErrorDetail error_detail_;
};

/// A host that is down exports nothing, so its site and the start of its outage are in the past.
std::vector<MetricQuery> make_outage_queries(const std::vector<FleetSample>& samples,
                                             const std::string& matchers, std::string_view range) {
  std::set<std::string_view> instances;
  for (const FleetSample& sample : samples) {
    if (sample.metric == FleetMetric::kDaemonDown || sample.metric == FleetMetric::kUnreachable) {
      instances.insert(sample.labels.instance);
    } else if (sample.metric == FleetMetric::kLastReportAge) {
      instances.erase(sample.labels.instance);
    }
  }
  std::vector<std::string> patterns;
  std::ranges::transform(instances, std::back_inserter(patterns), escape_regex_text);
  std::vector<MetricQuery> queries;
  for (std::size_t index = 0; index < patterns.size(); index += kMaxInstanceListSize) {
    const auto part =
        std::span(patterns).subspan(index, std::min(kMaxInstanceListSize, patterns.size() - index));
    const std::string selector = fmt::format(
        "{{instance=~{},{}}}", quote_promql_text(fmt::to_string(fmt::join(part, "|"))), matchers);
    queries.push_back(
        {FleetMetric::kLastReportAge, fmt::format(kLastReportExpression, selector, range)});
  }
  return queries;
}

/// The counts of hosts are of series, and the faults are of instances. One target that is listed
/// twice distorts little, and must not withhold the report.
Result<> check_distinct_instances(const std::vector<FleetSample>& samples) {
  std::set<std::string_view> instances;
  std::vector<std::string_view> duplicates;
  for (const FleetSample& sample : samples) {
    if (sample.metric == FleetMetric::kScrapeAge &&
        !instances.insert(sample.labels.instance).second) {
      duplicates.push_back(sample.labels.instance);
    }
  }
  if (10 * duplicates.size() > instances.size()) {
    return make_failure(
        "several series of curlew_daemon_up have the label instance=\"{}\"; give each host its own "
        "instance, or select one job or replica with --label",
        replace_control_characters(duplicates.front()));
  }
  return {};
}

}  // namespace

Result<FleetObservation> query_prometheus(const PrometheusQuery& query,
                                          const HttpCredentials& credentials, Duration timeout) {
  if (const Result<> status = check_http_url(query.url, credentials); !status) {
    return make_input_error("--prometheus: {}", status.error().message);
  }
  CURLEW_ASSIGN_OR_RETURN(const std::string matchers, make_label_matchers(query.labels));
  CURLEW_ASSIGN_OR_RETURN(
      const auto http_client,
      HttpClient::create(credentials, kFleetExpressions.size(), kFleetExpressions.size()));
  // A proxy's error message may repeat the Authorization header.
  const PrometheusClient client(*http_client, query.url, timeout,
                                credentials.has_secret() ? ErrorDetail::kType : ErrorDetail::kText);

  std::vector<FleetSample> samples;
  std::optional<UnixTime> time = query.time;
  if (!time) {
    CURLEW_RETURN_IF_ERROR(client.run_queries({{{}, "vector(time())"}}, {}, samples));
    if (samples.size() != 1 || !(samples[0].value > 0 && samples[0].value < 4e9)) {
      return make_failure("{}: the query time() gave no valid time", query.url);
    }
    time = UnixTime{std::chrono::milliseconds{std::llround(1e3 * samples[0].value)}};
    samples.clear();
  }
  std::vector<MetricQuery> queries;
  queries.reserve(kFleetExpressions.size());
  const bool has_job = std::ranges::any_of(
      query.labels, [](const std::string& label) { return label.starts_with("job="); });
  for (const auto& [metric, expression] : kFleetExpressions) {
    queries.push_back(
        {metric, fmt::format(fmt::runtime(expression), "{" + matchers + "}",
                             to_seconds(kRebootVisibility), has_job ? "" : kCurlewJobFilter)});
  }
  CURLEW_RETURN_IF_ERROR(client.run_queries(queries, time, samples));
  CURLEW_RETURN_IF_ERROR(check_distinct_instances(samples));
  for (const std::string_view range : kOutageRanges) {
    CURLEW_RETURN_IF_ERROR(
        client.run_queries(make_outage_queries(samples, matchers, range), time, samples));
  }
  FleetObservation observation = make_observation(samples, *time);
  if (observation.sites.empty()) {
    return make_failure("{} has no Curlew host with the labels {{{}}} at {}; check --label",
                        query.url, matchers, format_time(*time));
  }
  return observation;
}

}  // namespace curlew
