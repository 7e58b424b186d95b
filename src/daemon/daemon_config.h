#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "curlew/clock_page.h"
#include "daemon/client_transport.h"
#include "daemon/guard_config.h"
#include "daemon/nic_settings.h"
#include "daemon/ptp_config.h"
#include "estimator/estimator.h"
#include "estimator/route_floors.h"
#include "estimator/server_error.h"
#include "host/identity/server_identity.h"
#include "ntp/client_association.h"
#include "nts/key_establishment.h"
#include "platform/udp/socket_address.h"

namespace curlew {

inline constexpr std::string_view kDefaultStateDirectory = "/var/lib/curlew";

enum class LogLevel : std::uint8_t { kInfo, kWarn };
inline constexpr auto kLogLevelNames = std::to_array<std::string_view>({"info", "warn"});

struct ServerConfig {
  std::string name;
  /// The host of a hardware clock is the resolved path of its device.
  HostAndPort address;
  AssociationSettings association;
  MinDelays min_delays;
  std::optional<Duration> max_error;
  /// Of an NTP server: set if `max_error` is, except for ConfigPurpose::kSurvey.
  std::optional<HealthyState> healthy_state;
  /// In lower case; empty if the server is in no group.
  std::string group;
  /// With port 0. If unset, the route selects it.
  std::optional<SocketAddress> source_address;
  /// If set, every request and reply must have NTS.
  std::optional<NtsSettings> nts;
  SourceKind kind = SourceKind::kNtp;
  PtpSettings ptp;
  PhcPaths phc_paths;

  /// No packet can forge the time of a hardware clock that does not follow ptp4l.
  [[nodiscard]] bool is_authenticated() const { return nts || association.key || !ptp.uses_ptp4l; }
  /// Returns the same text for all spellings of one numeric address or DNS name.
  [[nodiscard]] std::string get_address_text() const;
  /// Returns an empty string without a `source_address`.
  [[nodiscard]] std::string get_source_text() const {
    return source_address ? source_address->to_string() : "";
  }
  /// Only a numeric address has a lookup result.
  [[nodiscard]] ServerIdentity make_identity() const;
};

struct HistoryConfig {
  bool is_enabled = true;
  /// Unset selects kDefaultHistorySize.
  std::optional<std::uint64_t> max_byte_count;
};

/// The settings of curlewd; see docs/reference/configuration.md.
struct DaemonConfig {
  std::vector<ServerConfig> servers;
  /// About valid input that is probably a mistake.
  std::vector<std::string> warnings;
  std::filesystem::path state_directory = kDefaultStateDirectory;
  std::filesystem::path runtime_directory = CURLEW_DEFAULT_RUNTIME_DIR;
  Duration poll_interval = std::chrono::seconds{1};
  std::optional<Duration> min_poll_interval;
  /// If unset, the count follows from the configured votes.
  std::optional<std::size_t> tolerated_liars;
  std::uint8_t dscp = 0;
  /// The operator's limit on slews of the system clock.
  std::optional<std::uint32_t> max_slew_ppm;
  NicSettings nics;
  GuardConfig guards;
  OscillatorEnvelope envelope;
  RouteFloors route_floors;
  /// See HostSettings::is_relay.
  bool is_relay = false;
  /// The bound that the host must keep. Only the alerts use it.
  Duration tolerance = std::chrono::microseconds{100};
  /// The label of the host's metrics and history; empty if it has none.
  std::string site;
  /// The smallest increase of a round trip that the daemon reports as a fault of the path.
  Duration min_delay_increase = std::chrono::microseconds{500};
  /// Unset selects the TSC where the kernel uses it, and CLOCK_MONOTONIC_RAW elsewhere.
  std::optional<CounterKind> counter_kind;
  LogLevel log_level = LogLevel::kInfo;
  /// An empty path turns the output off.
  std::filesystem::path trace_file;
  std::filesystem::path chrony_socket;
  std::filesystem::path chrony_config = "/etc/chrony/conf.d/curlew.conf";
  HistoryConfig history;

  [[nodiscard]] TransportOptions make_transport_options(const ServerConfig& server) const {
    return {.dscp = dscp,
            .source_address = server.source_address,
            .kind = server.kind,
            .socket_path = server.phc_paths.ptp4l_socket,
            .is_single_link = nics.is_single_link};
  }
  /// Returns each server's vote. Lookups can show that there are fewer.
  [[nodiscard]] std::vector<std::size_t> get_vote_indexes() const;
  [[nodiscard]] std::size_t get_vote_count() const {
    return std::ranges::max(get_vote_indexes()) + 1;
  }
  [[nodiscard]] std::size_t get_liar_count() const {
    return tolerated_liars.value_or(get_tolerated_liar_count(get_vote_count()));
  }
};

/// A survey accepts `max_error` without the healthy state, which it proposes.
enum class ConfigPurpose : std::uint8_t { kDaemon, kSurvey };

/// Reads a configuration file and the files that it names. Queries no resolver.
[[nodiscard]] Result<DaemonConfig> load_daemon_config(
    const std::filesystem::path& path, ConfigPurpose purpose = ConfigPurpose::kDaemon);

/// Returns the default configuration for the HOST[:PORT] values of --server.
[[nodiscard]] Result<DaemonConfig> make_daemon_config(const std::vector<std::string>& addresses);

/// Returns an input error if the trace's `path` names another format than uncompressed CSV.
[[nodiscard]] Result<> check_trace_extension(const std::filesystem::path& path,
                                             std::string_view option_name);

}  // namespace curlew
