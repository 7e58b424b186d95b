#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "common/system_clock.h"
#include "common/text.h"
#include "fleet/fleet_sample.h"
#include "fleet/query/fleet_query.h"
#include "platform/metrics/exporter_port.h"

namespace curlew {
namespace {

/// About 20 times the metrics of a host with 16 servers.
constexpr std::size_t kMaxExporterResponseSize = std::size_t{1} << 20;
constexpr std::size_t kScrapeBatchSize = 128;

/// Parses "[SITE=]ADDRESS". A shell that expands a file of targets keeps its carriage returns and
/// its byte order mark.
ObservedHost parse_exporter_target(std::string_view target) {
  target = trim_whitespace(strip_byte_order_mark(target));
  const std::size_t site_size = target.find('=');
  if (site_size >= std::min(target.find_first_of(":/"), target.size())) {
    return {std::string(target)};
  }
  return {std::string(target.substr(site_size + 1)), std::string(target.substr(0, site_size))};
}

/// Completes "[SCHEME://]HOST[:PORT][/PATH]". With a scheme, the default port is the scheme's.
std::string make_exporter_url(const std::string& address) {
  const std::size_t scheme_size = address.find("://");
  const bool has_scheme = scheme_size != std::string::npos;
  std::string origin = address.substr(0, address.find('/', has_scheme ? scheme_size + 3 : 0));
  const std::string path = address.substr(origin.size());
  if (origin.find(':') == std::string::npos || (!has_scheme && origin.ends_with(']'))) {
    origin += fmt::format(":{}", kDefaultExporterPort);
  }
  return (has_scheme ? "" : "http://") + origin + (path.size() > 1 ? path : "/metrics");
}

Result<std::vector<FleetSample>> read_exporter_response(const Result<HttpResponse>& response,
                                                        const ObservedHost& host) {
  CURLEW_RETURN_IF_ERROR(response);
  if (response->status != 200) {
    return make_failure("HTTP status {}", response->status);
  }
  return parse_exporter_text(response->body, host);
}

void advance_sample_ages(std::vector<FleetSample>& samples, Duration elapsed) {
  for (FleetSample& sample : samples) {
    if (sample.metric == FleetMetric::kFaultAge || sample.metric == FleetMetric::kBootAge) {
      sample.value += to_seconds(elapsed);
    }
  }
}

}  // namespace

Result<FleetObservation> query_exporters(std::span<const std::string> targets,
                                         const HttpCredentials& credentials, Duration timeout,
                                         std::vector<std::string>& errors) {
  std::vector<ObservedHost> hosts;
  std::vector<HttpRequest> requests;
  std::set<std::string> urls;
  for (const std::string& target : targets) {
    const ObservedHost host = parse_exporter_target(target);
    if (host.name.empty() && host.site.empty()) {
      continue;
    }
    const std::string url = make_exporter_url(host.name);
    if (const Result<> status = check_http_url(url, credentials); !status) {
      return make_input_error("exporter {}: {}", hosts.size() + 1, status.error().message);
    }
    if (!urls.insert(url).second) {
      return make_input_error("the exporter {} is given twice", url);
    }
    hosts.push_back(host);
    requests.push_back(
        {.url = url, .accepts_compression = true, .max_body_size = kMaxExporterResponseSize});
  }
  if (hosts.empty()) {
    return make_input_error("every exporter's address is empty");
  }
  CURLEW_ASSIGN_OR_RETURN(const auto client,
                          HttpClient::create(credentials, kScrapeBatchSize, kScrapeBatchSize));
  // Each batch has its own deadline, so a host does not time out behind others that do not answer.
  std::vector<Result<HttpResponse>> responses;
  std::vector<UnixTime> batch_times;
  for (std::size_t index = 0; index < requests.size(); index += kScrapeBatchSize) {
    const auto batch =
        std::span(requests).subspan(index, std::min(kScrapeBatchSize, requests.size() - index));
    for (HttpRequest& request : batch) {
      request.deadline = std::chrono::steady_clock::now() + timeout;
    }
    // The exporters that answer do so at once.
    batch_times.push_back(read_system_clock());
    std::ranges::move(client->run_requests({batch.begin(), batch.end()}),
                      std::back_inserter(responses));
  }
  const UnixTime time = batch_times.back();
  std::vector<FleetSample> samples;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const ObservedHost& host = hosts[index];
    if (auto host_samples = read_exporter_response(responses[index], host)) {
      advance_sample_ages(*host_samples, time - batch_times[index / kScrapeBatchSize]);
      std::ranges::move(*host_samples, std::back_inserter(samples));
    } else {
      samples.push_back({FleetMetric::kUnreachable, {host.name, host.site}});
      errors.push_back(fmt::format("{}: {}", host.name, host_samples.error().message));
    }
  }
  return make_observation(samples, time);
}

}  // namespace curlew
