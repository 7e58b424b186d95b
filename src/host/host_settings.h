#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "estimator/estimator.h"
#include "estimator/route_floors.h"
#include "estimator/server_error.h"
#include "host/counter_identity.h"
#include "host/exchange_terms.h"
#include "host/freeze_detection.h"
#include "host/guard_settings.h"
#include "host/identity/server_identity.h"
#include "ntp/client_association.h"
#include "ptp/ptp_source.h"
#include "ptp/unicast_grant.h"

namespace curlew {

struct ServerSettings {
  /// Unique among the host's servers. Learned state follows the server's address, not this name.
  std::string name;
  AssociationSettings association;
  MinDelays min_delays;
  /// The operator's limit on the error of this server while it advertises `healthy_state`.
  std::optional<Duration> max_error;
  HealthyState healthy_state;
  /// Servers with the same non-empty group are one fault domain, and have one vote.
  std::string group;
  /// The configured name or number. If it is empty, `name` is the address and needs no lookup.
  std::string address;
  /// Empty if the kernel selects it.
  std::string source_address;
  /// What `address` is known to resolve to; Host::set_server_lookup() reports later results.
  LookupResult lookup;
  /// The other kinds ignore `association` and `healthy_state`. They need `max_error`, unless the
  /// device of a hardware clock reports an error bound.
  SourceKind kind = SourceKind::kNtp;
  PtpSettings ptp;
  /// Those that only the driver's I/O applies, such as NTS. The host adds its own.
  ExchangeTerms terms;

  [[nodiscard]] ServerIdentity make_identity() const {
    return {.name = name,
            .configured_address = address.empty() ? name : address,
            .source_address = source_address,
            .group = group,
            .lookup = address.empty() ? LookupResult{{name}} : lookup};
  }
};

/// Returns the state with which the error of a PTP server or a hardware clock is the larger of
/// `max_error` and the error that the source admits.
[[nodiscard]] inline HealthyState make_ptp_healthy_state(SourceKind kind,
                                                         std::optional<Duration> max_error) {
  return {.root_distance = max_error.value_or(Duration{}),
          .stratum = 1,
          .reference_id = get_reference_id(kind)};
}

/// Requests to a server in one poll interval while faster polls narrow the bound.
inline constexpr int kDefaultFastPollCount = 8;

/// A relay's bound is a part of each client's, so it polls quickly even when that bound is narrow.
inline constexpr Duration kRelayPollInterval = std::chrono::milliseconds{125};

/// Answers that rest on earlier settings end this long after a change.
inline constexpr Duration kWithdrawalTimeout = std::chrono::milliseconds{1500};

struct HostSettings {
  /// From 1 to kMaxServerCount entries.
  std::vector<ServerSettings> servers;
  CounterIdentity counter_identity;
  OscillatorEnvelope envelope;
  RouteFloors route_floors;
  /// Accepts only original sources, and publishes segments that `curlew-server --relay` serves.
  bool is_relay = false;
  /// Whether transmit timestamps may rest on the `single_link` declaration.
  bool is_single_link = false;
  /// Mean time between two requests to one server.
  Duration poll_interval = std::chrono::seconds{1};
  /// The shortest mean time between them while faster polls narrow the bound; unset for the
  /// default.
  std::optional<Duration> min_poll_interval;
  std::optional<std::size_t> tolerated_liars;
  /// Seeds the poll jitter and the save phase. It must differ between hosts.
  std::uint64_t seed = 0;
  /// Host::reconfigure() ignores it.
  GuardSettings guards;
  /// Only for the history.
  FreezeDetection freeze_detection = FreezeDetection::kBareMetal;
  /// The system clock at start-up. It is evidence of the date and the downtime, and is never
  /// served.
  std::optional<UnixTime> system_time;
  /// If set, shows a later correction of `system_time`.
  std::function<UnixTime()> read_system_time;
  /// The last argument of HostActions::write_settings_record(); any other bytes end the inherited
  /// page's answers. If the driver keeps no record, it is unset and the calibration's applies.
  std::optional<Bytes> settings_record;
  /// The last argument of HostActions::write_distrust_record(). Other bytes are ignored.
  Bytes distrust_record;
  EstimatorFactory estimator_factory = make_feed_forward_estimator;

  [[nodiscard]] std::vector<ServerIdentity> make_identities() const {
    std::vector<ServerIdentity> identities(servers.size());
    std::ranges::transform(servers, identities.begin(), &ServerSettings::make_identity);
    return identities;
  }

  /// Returns the most requests to one server in a poll interval.
  [[nodiscard]] int get_max_request_count() const {
    return static_cast<int>(poll_interval /
                            std::clamp(get_min_poll_interval(), Duration{1}, poll_interval));
  }

  /// A PTP server grants as many requests as Sync messages.
  [[nodiscard]] int get_max_request_count(const ServerSettings& server) const {
    const auto granted_count =
        static_cast<int>(poll_interval / decode_log_interval(server.ptp.log_sync_interval));
    return server.kind == SourceKind::kPtp ? std::clamp(granted_count, 1, get_max_request_count())
                                           : get_max_request_count();
  }

  [[nodiscard]] Duration get_min_poll_interval() const {
    return min_poll_interval.value_or(poll_interval / kDefaultFastPollCount);
  }
};

}  // namespace curlew
