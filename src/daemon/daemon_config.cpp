#include "daemon/daemon_config.h"

#include <net/if.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <set>
#include <tuple>
#include <utility>

#include "client/clock_sample.h"
#include "common/output_extension.h"
#include "common/text.h"
#include "common/toml_reader.h"
#include "daemon/chrony_config.h"
#include "daemon/config_files.h"
#include "daemon/config_values.h"
#include "daemon/server_config.h"
#include "host/host_settings.h"
#include "host/identity/vote_assignment.h"
#include "host/route_floors_toml.h"
#include "platform/nic_clock.h"
#include "platform/udp/udp_socket.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinPollInterval = 100ms;
constexpr Duration kMinFastPollInterval = 10ms;
// Leaves about ten samples of each server in the 3-minute window of the vote.
constexpr Duration kMaxPollInterval = 16s;
// The daemon reads the clock of each one twice in every exchange.
constexpr std::size_t kMaxInterfaceCount = 8;
constexpr std::size_t kMaxSocketPathSize = sizeof(sockaddr_un::sun_path) - 1;

/// `has_credentials` is true if the configuration names a file of keys or certificates.
void warn_of_unauthenticated_servers(DaemonConfig& config, bool has_credentials) {
  const std::vector<std::size_t> vote_indexes = config.get_vote_indexes();
  std::set<std::size_t> unauthenticated_votes;
  for (std::size_t index = 0; index < config.servers.size(); ++index) {
    const ServerConfig& server = config.servers[index];
    if (server.is_authenticated()) {
      has_credentials = true;
    } else {
      unauthenticated_votes.insert(vote_indexes[index]);
    }
  }
  if (has_credentials && unauthenticated_votes.size() > config.get_liar_count()) {
    config.warnings.push_back(fmt::format(
        "the servers that have neither nts nor key ({}) exceed the tolerated liars ({}), so forged "
        "replies can defeat the authentication",
        unauthenticated_votes.size(), config.get_liar_count()));
  }
}

class ConfigReader {
 public:
  ConfigReader(DaemonConfig& config, ConfigPurpose purpose) : config_(config), purpose_(purpose) {}

  void read_files(const ConfigFiles& files) {
    const TomlValue& root = files.root;
    read_path(find_path_key(root, "state_dir"), config_.state_directory);
    read_path(find_path_key(root, "runtime_dir"), config_.runtime_directory);
    const TomlValue trace_value = find_path_key(root, "trace_file");
    read_path(trace_value, config_.trace_file);
    std::ignore = check_result(trace_value, check_trace_extension(config_.trace_file, ""));
    read_chrony_socket(find_path_key(root, "chrony_socket"));
    config_.is_relay = root.find_key("relay").get_boolean(false);
    config_.poll_interval =
        root.find_key("poll_interval")
            .get_duration(kMinPollInterval, kMaxPollInterval,
                          config_.is_relay ? kRelayPollInterval : config_.poll_interval);
    config_.min_poll_interval = read_optional_duration(root.find_key("min_poll_interval"),
                                                       kMinFastPollInterval, config_.poll_interval);
    config_.dscp = static_cast<std::uint8_t>(root.find_key("dscp").get_integer(0, kMaxDscp));
    if (const TomlValue value = root.find_key("max_slew_ppm"); value.is_present()) {
      config_.max_slew_ppm =
          static_cast<std::uint32_t>(std::ceil(value.get_number(0, kMaxSlewPpm)));
    }
    read_hardware_timestamps(root.find_key("hardware_timestamps"));
    config_.nics.is_single_link = root.find_key("single_link").get_boolean(false);
    read_virtual_clock(root.find_key("virtual_clock"));
    read_nic_trust(root.find_key("trust_nic_clock"));
    config_.guards.max_forward_jump =
        read_optional_duration(root.find_key("max_forward_jump"), 10ms, 24h);
    config_.guards.requires_durable_ceiling =
        root.find_key("durable_ceiling").get_boolean(config_.guards.requires_durable_ceiling);
    read_path(find_path_key(root, "vmclock"), config_.guards.vmclock_path);
    config_.route_floors = read_route_floors(root);
    config_.tolerance = root.find_key("tolerance").get_duration(1us, 1ms, config_.tolerance);
    if (const TomlValue site = root.find_key("site"); site.is_present()) {
      config_.site = check_result(site, parse_name(site.get_string())).value_or("");
    }
    config_.min_delay_increase =
        root.find_key("min_delay_increase").get_duration(50us, 1s, config_.min_delay_increase);
    config_.log_level =
        static_cast<LogLevel>(root.find_key("log_level").get_choice(kLogLevelNames));
    read_counter(root.find_key("counter"));
    read_oscillator(root.find_key("oscillator"));
    read_history(root.find_key("history"));
    read_chrony_config(find_path_key(root, "chrony_config"));
    read_servers(files, purpose_, config_);
    read_tolerated_liars(root.find_key("tolerated_liars"));
    if (!root.has_error()) {
      warn_of_unauthenticated_servers(config_,
                                      root.find_key("key_file").is_present() ||
                                          root.find_key("nts_trusted_certificates").is_present());
    }
  }

 private:
  void read_tolerated_liars(const TomlValue& value) {
    if (value.has_error() || !value.is_present()) {
      return;
    }
    const auto liar_count = static_cast<std::size_t>(value.get_integer(0, kMaxServerCount));
    if (const std::size_t vote_count = config_.get_vote_count();
        liar_count > get_tolerated_liar_count(vote_count)) {
      value.report_error(fmt::format(
          "{} requires at least {} servers, got {}{}", liar_count, 2 * liar_count + 1, vote_count,
          vote_count < config_.servers.size() ? " (one group or address counts once)" : ""));
    }
    config_.tolerated_liars = liar_count;
  }

  void read_chrony_socket(const TomlValue& value) {
    read_path(value, config_.chrony_socket);
    if (const std::size_t size = config_.chrony_socket.native().size(); size > kMaxSocketPathSize) {
      value.report_error(
          fmt::format("a socket path has at most {} bytes, got {}", kMaxSocketPathSize, size));
    }
  }

  void read_chrony_config(const TomlValue& value) {
    read_path(value, config_.chrony_config);
    if (!config_.chrony_socket.empty() && !value.has_error()) {
      // Without the line's options, a timing loop has the packets of a healthy hierarchy.
      check_result(value, check_refclock_line(config_.chrony_config, config_.chrony_socket));
    }
  }

  void read_hardware_timestamps(const TomlValue& list) {
    for (const TomlValue& value : list.get_elements(0, kMaxInterfaceCount)) {
      const std::string name = value.get_string();
      if (name.empty() || name.size() >= IFNAMSIZ || name.starts_with('.') ||
          name.find_first_of("/:* ") != std::string::npos || has_control_character(name)) {
        value.report_error(
            fmt::format("must be the name of a network interface, of 1 to {} bytes", IFNAMSIZ - 1));
      }
      config_.nics.interface_names.push_back(name);
    }
  }

  void read_virtual_clock(const TomlValue& value) {
    if (!value.is_present()) {
      return;
    }
    config_.nics.virtual_clock_index = parse_clock_path(value.get_string());
    if (!config_.nics.virtual_clock_index) {
      value.report_error("must be a path such as \"/dev/ptp1\"");
    } else if (config_.nics.interface_names.size() != 1) {
      value.report_error(fmt::format("needs exactly 1 interface in hardware_timestamps, got {}",
                                     config_.nics.interface_names.size()));
    }
  }

  void read_nic_trust(const TomlValue& value) {
    NicSettings& nics = config_.nics;
    nics.trusts_nic_clock = value.get_boolean(false);
    if (!nics.interface_names.empty() && !nics.virtual_clock_index && !nics.trusts_nic_clock) {
      config_.warnings.emplace_back(
          "hardware_timestamps has no effect without virtual_clock or trust_nic_clock = true");
    }
  }

  void read_counter(const TomlValue& value) {
    if (value.get_choice(std::to_array<std::string_view>({"auto", "monotonic_raw"})) != 0) {
      config_.counter_kind = CounterKind::kMonotonicRaw;
    }
  }

  void read_oscillator(const TomlValue& table) {
    const auto read_ppm = [&table](std::string_view key, double min, double max, double& ppb) {
      ppb = 1e3 * table.find_key(key).get_number(min, max, ppb / 1e3);
    };
    // The ranges span oven-controlled crystals to the worst commodity ones.
    OscillatorEnvelope& envelope = config_.envelope;
    read_ppm("max_nominal_error_ppm", 100, 2000, envelope.max_nominal_error.ppb);
    read_ppm("max_baseline_deviation_ppm", 0.1, 500, envelope.max_baseline_deviation.ppb);
    read_ppm("max_rate_change_ppm_per_s", 0.001, 10, envelope.rate_change_limit_ppb_per_s);
  }

  void read_history(const TomlValue& table) {
    config_.history.is_enabled = table.find_key("enabled").get_boolean(true);
    if (const TomlValue size = table.find_key("max_size_mib"); size.is_present()) {
      config_.history.max_byte_count = size.get_integer(1, UINT32_MAX) << 20;
    }
  }

  DaemonConfig& config_;
  ConfigPurpose purpose_;
};

}  // namespace

std::vector<std::size_t> DaemonConfig::get_vote_indexes() const {
  std::vector<ServerIdentity> identities;
  std::ranges::transform(servers, std::back_inserter(identities), &ServerConfig::make_identity);
  return find_configured_votes(identities);
}

Result<DaemonConfig> load_daemon_config(const std::filesystem::path& path, ConfigPurpose purpose) {
  DaemonConfig config;
  CURLEW_RETURN_IF_ERROR(read_toml_file(path, [&](TomlValue root) {
    ConfigReader(config, purpose).read_files(include_config_files(root));
  }));
  return config;
}

Result<DaemonConfig> make_daemon_config(const std::vector<std::string>& addresses) {
  DaemonConfig config;
  for (const std::string& address : addresses) {
    const Result<> result = add_ntp_server(address, config.servers);
    if (!result) {
      return make_input_error("--server: {}", result.error().message);
    }
  }
  return config;
}

Result<> check_trace_extension(const std::filesystem::path& path, std::string_view option_name) {
  constexpr auto kExtensions = std::to_array<std::string_view>({".csv"});
  return check_output_extension("curlewd", path, kExtensions, option_name);
}

}  // namespace curlew
