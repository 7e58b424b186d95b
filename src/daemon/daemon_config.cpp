#include "daemon/daemon_config.h"

#include <net/if.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <set>
#include <tuple>
#include <utility>

#include "client/clock_sample.h"
#include "common/output_extension.h"
#include "common/text.h"
#include "common/toml_reader.h"
#include "daemon/chrony_config.h"
#include "daemon/config_files.h"
#include "daemon/healthy_state_config.h"
#include "host/host_settings.h"
#include "host/identity/vote_assignment.h"
#include "host/route_floors_toml.h"
#include "ntp/key_file.h"
#include "platform/nic_clock.h"
#include "platform/udp/udp_socket.h"
#include "ptp/message.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinPollInterval = 100ms;
constexpr Duration kMinFastPollInterval = 10ms;
// Leaves about ten samples of each server in the 3-minute window of the vote.
constexpr Duration kMaxPollInterval = 16s;
constexpr Duration kMaxDeclaredDuration = 1s;
// The longest DNS name with a port.
constexpr std::size_t kMaxNameSize = 260;
// The daemon reads the clock of each one twice in every exchange.
constexpr std::size_t kMaxInterfaceCount = 8;
constexpr std::size_t kMaxSocketPathSize = sizeof(sockaddr_un::sun_path) - 1;
constexpr std::int64_t kMaxUnsigned32 = std::numeric_limits<std::uint32_t>::max();

bool has_control_character(std::string_view text) {
  return std::ranges::any_of(text, is_control_character);
}

Result<std::string> parse_name(std::string_view text) {
  const std::string_view name = trim_whitespace(text);
  if (name.empty() || name.size() > kMaxNameSize) {
    return make_input_error("must have 1 to {} bytes, got {}", kMaxNameSize, name.size());
  }
  if (has_control_character(name)) {
    return make_input_error("must not contain control characters");
  }
  return std::string(name);
}

/// Returns whether `text` may be meant as an IPv6 address and a port. "2001:db8::1:123" is also the
/// valid address of another machine.
bool has_unbracketed_port(const std::string& text) {
  if (text.starts_with('[') || std::ranges::count(text, ':') < 2) {
    return false;
  }
  const Result<SocketAddress> prefix =
      parse_socket_address(fmt::format("[{}]", text.substr(0, text.rfind(':'))), 0);
  const auto port = parse_integer<std::uint16_t>(text.substr(text.rfind(':') + 1));
  return !parse_socket_address(text, 0) || (prefix && port &&
                                            (port == kNtpPort || port == kNtsKeyPort ||
                                             port == kPtpEventPort || prefix->is_loopback()));
}

Result<ServerConfig> parse_server(std::string_view address_text,
                                  std::uint16_t default_port = kNtpPort) {
  CURLEW_ASSIGN_OR_RETURN(const std::string name, parse_name(address_text));
  CURLEW_ASSIGN_OR_RETURN(const HostAndPort address, parse_host_and_port(name, default_port));
  if (has_unbracketed_port(name)) {
    return make_input_error(R"(address "{}" must have the form [IPV6] or [IPV6]:PORT)", name);
  }
  if (address.port == 0) {
    return make_input_error("port of address \"{}\" must not be 0", name);
  }
  if (const auto numeric = parse_socket_address(name, kNtpPort);
      numeric && numeric->is_wildcard()) {
    return make_input_error("\"{}\" is a wildcard address, which names no server", name);
  }
  return ServerConfig{.name = to_lower_case(name),
                      .address = address,
                      .association = {.use_interleaved_mode = true}};
}

Result<SocketAddress> parse_source_address(std::string_view text) {
  Result<SocketAddress> address = parse_socket_address(trim_whitespace(text), 0);
  if (!address || address->get_port() != 0 || address->is_wildcard()) {
    return make_input_error(R"(expected an IP address of this host, without a port, got "{}")",
                            text);
  }
  return address;
}

/// Returns whether the two entries are the NTP and the PTP service of one address.
bool is_same_appliance(const ServerConfig& ntp_server, const ServerConfig& ptp_server) {
  return ntp_server.address.port == kNtpPort && ptp_server.kind == SourceKind::kPtp &&
         ptp_server.address.port == kPtpEventPort &&
         normalize_address({ntp_server.address.host, kPtpEventPort}) ==
             ptp_server.get_address_text();
}

Result<> add_server(ServerConfig server, std::vector<ServerConfig>& servers) {
  if (servers.size() == kMaxServerCount) {
    return make_input_error("the limit is {} servers", kMaxServerCount);
  }
  const std::string address = server.get_address_text();
  if (const auto numeric = parse_socket_address(address, 0);
      numeric && server.source_address &&
      numeric->get_family() != server.source_address->get_family()) {
    return make_input_error("{} and its source_address are in different address families", address);
  }
  for (const ServerConfig& other : servers) {
    if (other.get_address_text() == address && other.source_address == server.source_address) {
      return make_input_error("{} is listed twice, but a server has only one vote", address);
    }
    if (equals_ignoring_case(other.name, server.name)) {
      return make_input_error("two servers have the name \"{}\"", server.name);
    }
    for (const auto& [first, second] :
         {std::tie(std::as_const(server), other), std::tie(other, std::as_const(server))}) {
      if (is_same_appliance(first, second) &&
          (first.group.empty() || first.group != second.group)) {
        return make_input_error(
            "{} and {} are one machine, which has only one vote; give both the same group",
            first.name, second.name);
      }
      if (needs_group(first.make_identity(), second.make_identity())) {
        return make_input_error(
            "{} has only an IPv6 address and {} only an IPv4 address, so they may be one machine. "
            "Set group for {} in the configuration file. If its machine has other entries, set "
            "the same group in each of them; otherwise use a new group name",
            first.name, second.name, first.name);
      }
    }
  }
  servers.push_back(std::move(server));
  return {};
}

/// Records the error of `result`, if any, at the location of `value`.
template <typename Value>
Result<Value> check_result(const TomlValue& value, Result<Value> result) {
  if (!result) {
    value.report_error(result.error().message);
  }
  return result;
}

std::optional<Duration> read_optional_duration(const TomlValue& value, Duration min, Duration max) {
  return value.is_present() ? std::optional(value.get_duration(min, max)) : std::nullopt;
}

MinDelays read_min_delays(const TomlValue& table) {
  const auto common = read_optional_duration(table.find_key("min_delay"), 0s, kMaxDeclaredDuration);
  const auto read_direction = [&](std::string_view key) {
    const TomlValue value = table.find_key(key);
    if (common && value.is_present()) {
      value.report_error("conflicts with min_delay, which sets both directions");
    }
    return value.get_duration(0s, kMaxDeclaredDuration, common.value_or(0s));
  };
  return {read_direction("min_forward_delay"), read_direction("min_reverse_delay")};
}

std::optional<SocketAddress> read_source_address(const TomlValue& value) {
  if (!value.is_present()) {
    return std::nullopt;
  }
  return check_result(value, parse_source_address(value.get_string())).value_or(SocketAddress{});
}

void warn_of_unauthenticated_servers(DaemonConfig& config) {
  const std::vector<std::size_t> vote_indexes = config.get_vote_indexes();
  std::set<std::size_t> unauthenticated_votes;
  bool has_nts = false;
  for (std::size_t index = 0; index < config.servers.size(); ++index) {
    const ServerConfig& server = config.servers[index];
    has_nts = has_nts || server.nts;
    if (!server.is_authenticated()) {
      unauthenticated_votes.insert(vote_indexes[index]);
    }
  }
  if (has_nts && unauthenticated_votes.size() > config.get_liar_count()) {
    config.warnings.push_back(fmt::format(
        "the servers that have neither nts nor key ({}) exceed the tolerated liars ({}), so forged "
        "replies can defeat the servers with nts",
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
    config_.guards.requires_durable_ceiling = root.find_key("durable_ceiling").get_boolean(false);
    read_path(find_path_key(root, "vmclock"), config_.guards.vmclock_path);
    config_.route_floors = read_route_floors(root);
    config_.tolerance = root.find_key("tolerance").get_duration(1us, 1ms, config_.tolerance);
    config_.log_level =
        static_cast<LogLevel>(root.find_key("log_level").get_choice(kLogLevelNames));
    read_counter(root.find_key("counter"));
    read_oscillator(root.find_key("oscillator"));
    read_history(root.find_key("history"));
    read_key_file(find_path_key(root, "key_file"));
    read_chrony_config(find_path_key(root, "chrony_config"));
    source_address_ = read_source_address(find_address_key(root, "source_address"));
    read_trusted_certificates(find_path_key(root, "nts_trusted_certificates"));
    for (const TomlValue& table : files.servers) {
      read_server(table);
    }
    read_tolerated_liars(root.find_key("tolerated_liars"));
    if (!root.has_error()) {
      warn_of_unauthenticated_servers(config_);
    }
  }

 private:
  static void read_path(const TomlValue& value, std::filesystem::path& path) {
    if (!value.is_present()) {
      return;
    }
    const std::string text = value.get_string();
    if (text.empty() || has_control_character(text)) {
      value.report_error("must be a non-empty path without control characters");
    }
    path = resolve_path_value(value);
  }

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
      config_.history.max_byte_count = size.get_integer(1, kMaxUnsigned32) << 20;
    }
  }

  void read_key_file(const TomlValue& value) {
    std::filesystem::path path;
    read_path(value, path);
    if (path.empty() || value.has_error()) {
      return;
    }
    if (auto key_file = check_result(value, KeyFile::load_file(path))) {
      std::ranges::copy(key_file->get_warnings(), std::back_inserter(config_.warnings));
      key_file_ = std::move(*key_file);
    }
  }

  std::optional<SymmetricKey> read_key(const TomlValue& value) const {
    if (!value.is_present()) {
      return std::nullopt;
    }
    const auto key_id = static_cast<std::uint32_t>(value.get_integer(1, kMaxUnsigned32));
    if (!key_file_) {
      value.report_error("requires the top-level key key_file");
    } else if (auto key = check_result(value, key_file_->find_key(key_id))) {
      return std::move(*key);
    }
    return std::nullopt;
  }

  void read_trusted_certificates(const TomlValue& value) {
    std::filesystem::path path;
    read_path(value, path);
    if (!path.empty() && !value.has_error()) {
      trusted_certificates_ = check_result(value, load_trusted_certificates(path)).value_or("");
    }
  }

  std::optional<NtsSettings> read_nts(const TomlValue& table, const ServerConfig& server) const {
    const TomlValue flag = table.find_key("nts");
    const TomlValue port = table.find_key("nts_port");
    if (!flag.get_boolean(false)) {
      if (port.is_present()) {
        port.report_error("requires nts = true");
      }
      return std::nullopt;
    }
    if (server.association.key) {
      flag.report_error("conflicts with key; a server has one kind of authentication");
    }
    return NtsSettings{.server_name = to_lower_case(server.address.host),
                       .key_port = port.is_present()
                                       ? static_cast<std::uint16_t>(port.get_integer(1, UINT16_MAX))
                                       : kNtsKeyPort,
                       .trusted_certificates = trusted_certificates_,
                       .source_address = server.source_address};
  }

  void read_server(const TomlValue& table) {
    const SourceKind kind = read_source_kind(table);
    reject_foreign_keys(table, kind);
    const TomlValue address = kind == SourceKind::kPhc
                                  ? table.find_key("phc")
                                  : table.require_key("address", normalize_address_value);
    ServerConfig server;
    if (kind != SourceKind::kPhc) {
      const std::uint16_t port = kind == SourceKind::kPtp ? kPtpEventPort : kNtpPort;
      server = check_result(address, parse_server(address.get_string(), port)).value_or(server);
    }
    server.kind = kind;
    const TomlValue source_address = find_address_key(table, "source_address");
    server.source_address =
        source_address.is_present() ? read_source_address(source_address) : source_address_;
    if (const TomlValue group = table.find_key("group"); group.is_present()) {
      server.group =
          to_lower_case(check_result(group, parse_name(group.get_string())).value_or(""));
    }
    server.name = read_server_name(table);
    if (const TomlValue name = table.find_key("name"); name.is_present()) {
      check_result(name, parse_name(server.name));
    }
    if (const TomlValue pool = table.find_key("pool"); pool.is_present()) {
      pool.report_error(
          "is no longer supported, because a name stands for one machine; remove the key, and give "
          "each member of a pool its own [[server]] table with its own name or address");
    }
    server.min_delays = read_min_delays(table);
    server.max_error =
        read_optional_duration(table.find_key("max_error"), 1ns, kMaxDeclaredDuration);
    if (kind == SourceKind::kNtp) {
      server.healthy_state = read_healthy_state(table, purpose_ == ConfigPurpose::kDaemon);
      server.association.key = read_key(table.find_key("key"));
      server.nts = read_nts(table, server);
      server.association.use_interleaved_mode = table.find_key("interleaved").get_boolean(true);
    } else {
      read_ptp_keys(table, server);
    }
    check_result(address, add_server(std::move(server), config_.servers));
  }

  DaemonConfig& config_;
  ConfigPurpose purpose_;
  std::optional<KeyFile> key_file_;
  std::string trusted_certificates_;
  std::optional<SocketAddress> source_address_;
};

}  // namespace

std::string ServerConfig::get_address_text() const {
  return kind == SourceKind::kPhc ? address.host : normalize_address(address);
}

ServerIdentity ServerConfig::make_identity() const {
  const std::string text = get_address_text();
  return {.name = name,
          .configured_address = text,
          .source_address = get_source_text(),
          .group = group,
          .lookup = {kind == SourceKind::kPhc || parse_socket_address(text, 0) ? Addresses{text}
                                                                               : Addresses{}}};
}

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
    const Result<> result = parse_server(address).and_then(
        [&](ServerConfig server) { return add_server(std::move(server), config.servers); });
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
