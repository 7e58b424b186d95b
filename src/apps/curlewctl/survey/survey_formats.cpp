#include "apps/curlewctl/survey/survey_formats.h"

#include <algorithm>
#include <cmath>

#include "apps/curlewctl/advice/diagnosis_json.h"
#include "common/duration_text.h"
#include "common/json.h"
#include "ntp/reference_id_text.h"
#include "ptp/unicast_grant.h"

namespace curlew {
namespace {

/// TOML's basic strings have the escapes of JSON.
std::string format_key(std::string_view key, const Json& value) {
  return fmt::format("{} = {}", key, format_json(value));
}

std::string format_address_keys(const ServerConfig& server) {
  if (server.kind == SourceKind::kPhc) {
    return format_key("phc", server.phc_paths.device.string());
  }
  const auto& [host, port] = server.address;
  const bool is_ptp = server.kind == SourceKind::kPtp;
  return format_key("address",
                    (host.find(':') == std::string::npos ? host : "[" + host + "]") +
                        (is_ptp && port == kPtpEventPort ? "" : fmt::format(":{}", port))) +
         (is_ptp ? format_key("protocol", "ptp") : "");
}

/// Omits the keys that have their defaults.
std::string format_ptp_keys(const ServerConfig& server) {
  const PtpSettings& ptp = server.ptp;
  const PhcPaths& paths = server.phc_paths;
  std::string text;
  const auto add_key = [&text](bool is_needed, std::string_view key, const Json& value) {
    text += is_needed ? format_key(key, value) : "";
  };
  add_key(server.max_error.has_value(), "max_error",
          format_duration(server.max_error.value_or(Duration{})));
  add_key(ptp.domain != 0, "domain", ptp.domain);
  add_key(ptp.max_clock_class != PtpSettings{}.max_clock_class, "max_clock_class",
          ptp.max_clock_class);
  add_key(ptp.log_sync_interval != PtpSettings{}.log_sync_interval, "sync_interval",
          format_duration(decode_log_interval(ptp.log_sync_interval)));
  add_key(ptp.max_reference_age != PtpSettings{}.max_reference_age, "max_reference_age",
          format_duration(ptp.max_reference_age));
  add_key(!paths.ptp4l_socket.empty(), "ptp4l_socket", paths.ptp4l_socket.string());
  add_key(!paths.error_bound_file.empty(), "error_bound_file", paths.error_bound_file.string());
  return text;
}

/// Returns the keys of `server` other than its name, its delays and an NTP server's `max_error`.
std::string format_other_keys(const ServerConfig& server) {
  std::string text = format_address_keys(server);
  if (server.source_address) {
    const std::string source = server.get_source_text();
    text += format_key("source_address", source.substr(0, source.rfind(':')));
  }
  if (!server.group.empty()) {
    text += format_key("group", server.group);
  }
  if (server.kind != SourceKind::kNtp) {
    return text + format_ptp_keys(server);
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
  if (server.association.use_interleaved_mode) {
    text += format_key("interleaved", true);
  }
  return text;
}

/// Each line of a key starts with `prefix`.
std::string format_max_error(Duration max_error, const Result<HealthyState>& state,
                             const std::string& prefix) {
  if (!state) {
    return fmt::format("# No max_error, because {}\n", state.error().message);
  }
  return prefix + format_key("max_error", format_duration(max_error)) + prefix +
         format_key("healthy_root_distance", format_duration(state->root_distance)) + prefix +
         format_key("healthy_stratum", state->stratum) + prefix +
         format_key("max_reference_age", format_duration(state->max_reference_age)) +
         (state->reference_id ? prefix + format_key("healthy_reference_id",
                                                    format_reference_id(*state->reference_id))
                              : "");
}

Json make_healthy_state_json(const Result<HealthyState>& state) {
  if (!state) {
    return {};
  }
  return {{"healthy_root_distance_ns", state->root_distance.count()},
          {"healthy_stratum", state->stratum},
          {"max_reference_age_ns", state->max_reference_age.count()},
          {"healthy_reference_id",
           state->reference_id ? Json(format_reference_id(*state->reference_id)) : Json()}};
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
    if (report.are_delays_assumed[index] && report.errors[index].empty()) {
      text += "# An assumption: a constant queue looks like distance (see --circuit-length)\n";
    }
    text += format_declaration_table(server.name, report.min_delays[index]);
    text += is_complete ? format_other_keys(server) : "";
    // A server's healthy state is the same for all hosts, so it belongs in the main file.
    if (server.kind == SourceKind::kNtp && server.max_error &&
        (is_complete || !server.healthy_state)) {
      text += format_max_error(*server.max_error, report.healthy_states[index],
                               is_complete ? "" : "# ");
    }
  }
  return text;
}

std::string format_survey_json(const DaemonConfig& config, const SurveyReport& report) {
  Json servers = Json::array();
  const std::vector<std::size_t> vote_indexes = config.get_vote_indexes();
  for (std::size_t index = 0; index < report.paths.size(); ++index) {
    const PathSurvey& path = report.paths[index];
    const std::string& error = report.errors[index];
    const MinDelays& configured = config.servers[index].min_delays;
    const auto to_json = [&](Duration value) {
      return error.empty() ? Json(value.count()) : Json();
    };
    servers.push_back(
        {{"name", config.servers[index].name},
         {"exchange_count", path.exchange_count},
         {"port_count", path.port_count},
         {"min_round_trip_ns", to_json(path.min_round_trip)},
         {"median_round_trip_ns", to_json(path.median_round_trip)},
         {"root_distance_ns", to_json(path.min_root_distance)},
         {"min_forward_delay_ns", to_json(report.min_delays[index].forward)},
         {"min_reverse_delay_ns", to_json(report.min_delays[index].reverse)},
         {"delays_are_assumed", report.are_delays_assumed[index]},
         {"configured_delay_ns", std::min(configured.forward, configured.reverse).count()},
         {"vote_index", vote_indexes[index]},
         {"healthy_state", config.servers[index].kind == SourceKind::kNtp
                               ? make_healthy_state_json(report.healthy_states[index])
                               : Json()},
         {"error", error.empty() ? Json() : Json(error)}});
  }
  const std::optional<Duration>& median_bound = report.prediction.median_bound;
  return format_json(
      {{"servers", servers},
       {"tolerated_liars", config.get_liar_count()},
       {"hardware_timestamps", !config.nics.interface_names.empty()},
       {"assumptions", report.assumptions},
       {"predicted_share_within_target", report.prediction.share_within_target},
       {"predicted_median_bound_ns", median_bound ? Json(median_bound->count()) : Json()},
       {"cause", make_diagnosis_json(report.diagnosis)},
       {"advice", report.advice}});
}

}  // namespace curlew
