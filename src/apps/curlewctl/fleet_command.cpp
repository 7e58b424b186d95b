#include <cstdio>
#include <limits>

#include "apps/curlewctl/commands.h"
#include "apps/curlewctl/credential_options.h"
#include "common/duration_text.h"
#include "common/time_text.h"
#include "fleet/incident_report.h"
#include "fleet/query/fleet_query.h"

namespace curlew {
namespace {

constexpr int kExitIncident = 3;
constexpr std::size_t kListedHostCount = 5;
constexpr std::size_t kMaxScrapeErrorCount = 10;

struct FleetOptions {
  PrometheusQuery prometheus;
  std::vector<std::string> exporters;
  HttpCredentials credentials;
  std::optional<Duration> timeout;
  bool lists_all_hosts = false;
  bool fails_on_incident = false;
};

Result<FleetObservation> observe_fleet(FleetOptions options) {
  using namespace std::chrono_literals;
  if (options.prometheus.url.empty() == options.exporters.empty()) {
    return make_input_error("expected either --prometheus URL or the exporters' addresses");
  }
  const Duration timeout = options.timeout.value_or(options.exporters.empty() ? 60s : 3s);
  CURLEW_RETURN_IF_ERROR(check_positive("--timeout", timeout));
  if (options.exporters.empty()) {
    if (options.prometheus.labels.empty()) {
      options.prometheus.labels = {"job=curlew"};
    }
    return query_prometheus(options.prometheus, options.credentials, timeout);
  }
  std::vector<std::string> errors;
  auto observation = query_exporters(options.exporters, options.credentials, timeout, errors);
  errors.resize(std::min(errors.size(), kMaxScrapeErrorCount));
  for (const std::string& error : errors) {
    fmt::print(stderr, "curlewctl: warning: {}\n", error);
  }
  return observation;
}

Result<int> report_incidents(const FleetOptions& options, const GlobalOptions& global) {
  CURLEW_ASSIGN_OR_RETURN(const FleetObservation observation, observe_fleet(options));
  const IncidentGrouping grouping = group_incidents(observation);
  const std::size_t max_host_count =
      options.lists_all_hosts ? std::numeric_limits<std::size_t>::max() : kListedHostCount;
  fmt::print("{}", global.use_json ? format_incident_json(observation, grouping)
                                   : format_incident_text(observation, grouping, max_host_count));
  return options.fails_on_incident && !grouping.incidents.empty() ? kExitIncident : kExitSuccess;
}

}  // namespace

void add_fleet_command(Command& program, const GlobalOptions& global) {
  Command command = program.add_subcommand("fleet", "Group a fleet's faults into incidents");
  auto& options = command.make_options<FleetOptions>();
  command
      .add_option("exporters", options.exporters,
                  "The hosts' exporters, for a small fleet without Prometheus")
      .set_value_name("[SITE=]HOST[:PORT]");
  const Option prometheus_option =
      command.add_option("--prometheus", options.prometheus.url, "The Prometheus server to query")
          .set_value_name("URL");
  command
      .add_option("--label", options.prometheus.labels,
                  "A label of the hosts' targets; job=curlew by default")
      .set_value_name("NAME=VALUE")
      .take_one_value()
      .require_option(prometheus_option);
  const auto set_time = [&options](const std::string& text) {
    return parse_time(text).map([&](UnixTime time) { options.prometheus.time = time; });
  };
  command.add_parsed_option("--at", set_time, "Report a past instant")
      .set_value_name("TIME")
      .require_option(prometheus_option);
  command.add_option("--timeout", options.timeout, "60s for Prometheus, 3s for exporters");
  command.add_flag("--all-hosts", options.lists_all_hosts, "List every host of each incident");
  command.add_flag("--fail-on-incident", options.fails_on_incident, "Exit with 3 if there is one");
  add_credential_options(command, options.credentials);
  command.set_action([&options, &global] { return report_incidents(options, global); });
}

}  // namespace curlew
