#include "apps/curlewctl/survey/survey_formats.h"

#include <cmath>

#include "apps/curlewctl/advice/diagnosis_json.h"
#include "common/duration_text.h"
#include "common/json.h"

namespace curlew {
namespace {

/// TOML's basic strings have the escapes of JSON.
std::string format_key(std::string_view key, const Json& value) {
  return fmt::format("{} = {}", key, format_json(value));
}

/// Returns the keys of `server` other than its name and its delays.
std::string format_other_keys(const ServerConfig& server) {
  const auto& [host, port] = server.address;
  std::string text = format_key(
      "address",
      fmt::format("{}:{}", host.find(':') == std::string::npos ? host : "[" + host + "]", port));
  if (server.source_address) {
    const std::string source = server.get_source_text();
    text += format_key("source_address", source.substr(0, source.rfind(':')));
  }
  if (!server.group.empty()) {
    text += format_key("group", server.group);
  }
  if (server.is_pool) {
    text += format_key("pool", true);
  }
  if (server.association.key) {
    text += format_key("key", server.association.key->id);
  }
  if (server.nts) {
    text += format_key("nts", true);
    if (server.nts->key_port != kNtsKeyPort) {
      text += format_key("nts_port", server.nts->key_port);
    }
  }
  if (!server.association.use_interleaved_mode) {
    text += format_key("interleaved", false);
  }
  if (server.max_error) {
    text += format_key("max_error", format_duration(*server.max_error));
  }
  return text;
}

std::string format_prediction(const SurveyReport& report) {
  const BoundPrediction& prediction = report.prediction;
  std::string text = fmt::format(
      "# Predicted bound: within 50 us for {:.0f}% of the time; median {}.\n",
      std::floor(100 * prediction.share_within_target),
      prediction.median_bound
          ? format_duration(std::chrono::round<std::chrono::microseconds>(*prediction.median_bound))
          : "unknown");
  if (const std::optional<BoundDiagnosis>& diagnosis = report.diagnosis) {
    text += fmt::format("# Limit: {}: {}.\n", get_name(diagnosis->cause), diagnosis->description);
  }
  if (!report.advice.empty()) {
    text += fmt::format("# Remedy: {}.\n", report.advice);
  }
  return text;
}

}  // namespace

std::string format_declaration_table(const std::string& server_name, MinDelays delays) {
  return "[[server]]\n" + format_key("name", server_name) +
         format_key("min_forward_delay", format_duration(delays.forward)) +
         format_key("min_reverse_delay", format_duration(delays.reverse));
}

std::string format_survey_toml(const DaemonConfig& config, const SurveyReport& report,
                               SurveyTables tables) {
  const bool is_complete = tables == SurveyTables::kComplete;
  std::string text = format_prediction(report);
  text +=
      fmt::format("#\n# These tables {} the [[server]] tables of the configuration. They assume:\n",
                  is_complete ? "replace" : "add to");
  for (const std::string& assumption : report.assumptions) {
    text += fmt::format("# - {}\n", assumption);
  }
  for (std::size_t index = 0; index < report.paths.size(); ++index) {
    const PathSurvey& path = report.paths[index];
    const ServerConfig& server = config.servers[index];
    text +=
        report.errors[index].empty()
            ? fmt::format("\n# {} exchanges on {} ports, least round trip {}, root distance {}\n",
                          path.exchange_count, path.port_count,
                          format_duration(path.min_round_trip),
                          format_duration(path.min_root_distance))
            : fmt::format("\n# {}: {}\n",
                          report.min_delays[index] == server.min_delays ? "Unchanged" : "Removed",
                          report.errors[index]);
    text += format_declaration_table(server.name, report.min_delays[index]);
    text += is_complete ? format_other_keys(server) : "";
  }
  return text;
}

std::string format_survey_json(const DaemonConfig& config, const SurveyReport& report) {
  Json servers = Json::array();
  for (std::size_t index = 0; index < report.paths.size(); ++index) {
    const PathSurvey& path = report.paths[index];
    const std::string& error = report.errors[index];
    const auto to_json = [&](Duration value) {
      return error.empty() ? Json(value.count()) : Json();
    };
    servers.push_back({{"name", config.servers[index].name},
                       {"exchange_count", path.exchange_count},
                       {"port_count", path.port_count},
                       {"min_round_trip_ns", to_json(path.min_round_trip)},
                       {"root_distance_ns", to_json(path.min_root_distance)},
                       {"min_forward_delay_ns", to_json(report.min_delays[index].forward)},
                       {"min_reverse_delay_ns", to_json(report.min_delays[index].reverse)},
                       {"error", error.empty() ? Json() : Json(error)}});
  }
  const std::optional<Duration>& median_bound = report.prediction.median_bound;
  return format_json(
      {{"servers", servers},
       {"assumptions", report.assumptions},
       {"predicted_share_within_target", report.prediction.share_within_target},
       {"predicted_median_bound_ns", median_bound ? Json(median_bound->count()) : Json()},
       {"cause", make_diagnosis_json(report.diagnosis)},
       {"advice", report.advice}});
}

}  // namespace curlew
