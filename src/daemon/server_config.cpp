#include "daemon/server_config.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "common/text.h"
#include "daemon/config_values.h"
#include "daemon/healthy_state_config.h"
#include "host/identity/vote_assignment.h"
#include "ntp/key_file.h"
#include "ptp/message.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxDeclaredDuration = 1s;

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
  return ServerConfig{.name = to_lower_case(name), .address = address};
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

class ServerReader {
 public:
  ServerReader(DaemonConfig& config, ConfigPurpose purpose) : config_(config), purpose_(purpose) {}

  void read_files(const ConfigFiles& files) {
    read_key_file(find_path_key(files.root, "key_file"));
    source_address_ = read_source_address(find_address_key(files.root, "source_address"));
    read_trusted_certificates(find_path_key(files.root, "nts_trusted_certificates"));
    for (const TomlValue& table : files.servers) {
      read_server(table);
    }
  }

 private:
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
    const auto key_id = static_cast<std::uint32_t>(value.get_integer(1, UINT32_MAX));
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
      server.association.use_interleaved_mode = table.find_key("interleaved").get_boolean(false);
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

void read_servers(const ConfigFiles& files, ConfigPurpose purpose, DaemonConfig& config) {
  ServerReader(config, purpose).read_files(files);
}

Result<> add_ntp_server(std::string_view address_text, std::vector<ServerConfig>& servers) {
  CURLEW_ASSIGN_OR_RETURN(ServerConfig server, parse_server(address_text));
  return add_server(std::move(server), servers);
}

}  // namespace curlew
