#include "daemon/settings_conversion.h"

#include <fmt/core.h>

#include "client/clock_sample.h"
#include "ntp/secret_digest.h"

namespace curlew {
namespace {

/// Returns the terms that the daemon's transports apply before the host gets a packet.
ExchangeTerms derive_transport_terms(const DaemonConfig& config, const ServerConfig& server) {
  ExchangeTerms terms;
  if (server.kind == SourceKind::kPhc) {
    const PhcPaths& paths = server.phc_paths;
    if (!paths.ptp4l_socket.empty()) {
      terms.checks.push_back({"ptp4l_socket " + paths.ptp4l_socket.string()});
    }
    if (!paths.error_bound_file.empty()) {
      terms.checks.push_back({"error_bound_file " + paths.error_bound_file.string()});
    }
    return terms;
  }
  if (const std::optional<NtsSettings>& nts = server.nts) {
    terms.checks.push_back({fmt::format("nts {} {} {}", nts->server_name, nts->key_port,
                                        format_digest(nts->trusted_certificates))});
  }
  terms.assumptions.push_back(
      {"max_slew_ppm", config.max_slew_ppm.value_or(static_cast<std::uint32_t>(kMaxSlewPpm))});
  if (server.kind == SourceKind::kPtp) {
    return terms;
  }
  const NicSettings& nics = config.nics;
  for (const std::string& name : nics.interface_names) {
    if (nics.virtual_clock_index) {
      terms.assumptions.push_back(
          {fmt::format("virtual_clock {} {}", name, *nics.virtual_clock_index)});
    }
    if (nics.trusts_nic_clock) {
      terms.assumptions.push_back({"trust_nic_clock " + name});
    }
  }
  return terms;
}

}  // namespace

HostSettings convert_to_host_settings(const DaemonConfig& config,
                                      FreezeDetection freeze_detection) {
  HostSettings settings{.envelope = config.envelope,
                        .route_floors = config.route_floors,
                        .is_relay = config.is_relay,
                        .is_single_link = config.nics.is_single_link,
                        .poll_interval = config.poll_interval,
                        .min_poll_interval = config.min_poll_interval,
                        .tolerated_liars = config.tolerated_liars,
                        .guards = config.guards.make_settings(freeze_detection),
                        .freeze_detection = freeze_detection};
  for (const ServerConfig& server : config.servers) {
    settings.servers.push_back({.name = server.name,
                                .association = server.association,
                                .min_delays = server.min_delays,
                                .max_error = server.max_error,
                                .healthy_state = server.healthy_state.value_or(HealthyState{}),
                                .group = server.group,
                                .address = server.get_address_text(),
                                .source_address = server.get_source_text(),
                                .kind = server.kind,
                                .ptp = server.ptp,
                                .terms = derive_transport_terms(config, server)});
  }
  return settings;
}

}  // namespace curlew
