#include "daemon/ptp_config.h"

#include <sys/un.h>

#include <algorithm>

#include "common/duration_text.h"
#include "common/text.h"
#include "daemon/config_files.h"
#include "daemon/daemon_config.h"
#include "host/host_settings.h"
#include "ptp/unicast_grant.h"

namespace curlew {
namespace {

constexpr std::int8_t kMinLogSyncInterval = -7;

std::filesystem::path read_absolute_path(const TomlValue& value,
                                         std::string_view default_path = {}) {
  const std::string text = value.get_string(default_path);
  if (value.is_present() &&
      (!text.starts_with('/') || text.size() >= sizeof(sockaddr_un::sun_path) ||
       std::ranges::any_of(text, is_control_character))) {
    value.report_error(
        fmt::format("must be an absolute path of at most {} bytes, without control characters",
                    sizeof(sockaddr_un::sun_path) - 1));
  }
  return text;
}

/// PTP has only powers of two, and a duration is rounded to the nearest.
std::int8_t read_log_interval(const TomlValue& value, std::int8_t default_value) {
  const Duration interval =
      value.get_duration(decode_log_interval(kMinLogSyncInterval), std::chrono::seconds{1},
                         decode_log_interval(default_value));
  return static_cast<std::int8_t>(std::lround(std::log2(to_seconds(interval))));
}

void read_phc_keys(const TomlValue& table, ServerConfig& server) {
  const TomlValue socket = table.find_key("ptp4l_socket");
  PhcPaths& paths = server.phc_paths;
  paths.device = read_absolute_path(table.find_key("phc"));
  paths.error_bound_file = read_absolute_path(table.find_key("error_bound_file"));
  server.address = {resolve_device_path(paths.device)};
  server.source_address.reset();
  server.ptp.uses_ptp4l = socket.is_present() || paths.error_bound_file.empty();
  if (server.ptp.uses_ptp4l) {
    paths.ptp4l_socket = read_absolute_path(socket, kDefaultPtp4lSocket);
  }
  for (const char* const key : {"domain", "max_clock_class", "max_reference_age"}) {
    if (const TomlValue value = table.find_key(key); value.is_present() && !server.ptp.uses_ptp4l) {
      value.report_error("describes ptp4l; beside error_bound_file, it requires ptp4l_socket");
    }
  }
  server.ptp.max_reference_age = table.find_key("max_reference_age")
                                     .get_duration(std::chrono::seconds{1}, std::chrono::minutes{1},
                                                   server.ptp.max_reference_age);
  if (server.min_delays != MinDelays{}) {
    table.find_key("phc").report_error("a hardware clock has no path, and so no minimum delay");
  }
  if (server.max_error) {
    server.ptp.max_master_offset = *server.max_error;
  } else if (paths.error_bound_file.empty()) {
    table.find_key("phc").report_error(
        "requires max_error, the most by which the clock differs from UTC while ptp4l is locked, "
        "or the device's own error_bound_file");
  }
}

}  // namespace

std::filesystem::path resolve_device_path(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path resolved = weakly_canonical(path, error);
  return error ? path.lexically_normal() : resolved;
}

SourceKind read_source_kind(const TomlValue& table) {
  const auto protocol = static_cast<SourceKind>(
      table.find_key("protocol").get_choice(std::span(kSourceKindNames).first<2>()));
  return table.find_key("phc").is_present() ? SourceKind::kPhc : protocol;
}

void reject_foreign_keys(const TomlValue& table, SourceKind kind) {
  const auto reject_keys = [&](std::initializer_list<const char*> keys, bool is_allowed,
                               std::string_view scope) {
    for (const char* const key : keys) {
      if (!is_allowed && table.find_key(key).is_present()) {
        table.find_key(key).report_error(fmt::format("applies only to {}", scope));
      }
    }
  };
  using enum SourceKind;
  reject_keys({"key", "nts", "nts_port", "interleaved", "healthy_root_distance", "healthy_stratum",
               "healthy_reference_id"},
              kind == kNtp, "an NTP server");
  reject_keys({"max_reference_age"}, kind != kPtp, "an NTP server or a table with phc");
  reject_keys({"address", "source_address", "protocol"}, kind != kPhc, "a table without phc");
  reject_keys({"domain", "max_clock_class"}, kind != kNtp,
              R"(protocol = "ptp" or a table with phc)");
  reject_keys({"sync_interval"}, kind == kPtp, R"(protocol = "ptp")");
  reject_keys({"ptp4l_socket", "error_bound_file"}, kind == kPhc, "a table with phc");
}

void read_ptp_keys(const TomlValue& table, ServerConfig& server) {
  PtpSettings& ptp = server.ptp;
  ptp.domain = static_cast<std::uint8_t>(table.find_key("domain").get_integer(0, UINT8_MAX));
  // From 128 on, a clock has never been locked, or has left its holdover specification.
  ptp.max_clock_class = static_cast<std::uint8_t>(
      table.find_key("max_clock_class").get_integer(6, 127, ptp.max_clock_class));
  ptp.log_sync_interval = read_log_interval(table.find_key("sync_interval"), ptp.log_sync_interval);
  server.healthy_state = make_ptp_healthy_state(server.kind, server.max_error);
  if (server.kind == SourceKind::kPhc) {
    read_phc_keys(table, server);
  } else if (!server.max_error) {
    table.find_key("protocol")
        .report_error(
            "requires max_error, the most by which the server differs from UTC while it is locked, "
            "because PTP has no root distance");
  } else if (server.address.port == UINT16_MAX) {
    find_address_key(table, "address")
        .report_error("the port must be below 65535, because general messages use the next one");
  } else if (const auto address = parse_socket_address(server.get_address_text(), 0);
             address && address->is_multicast()) {
    find_address_key(table, "address")
        .report_error("must be the server's unicast address; multicast PTP needs ptp4l and phc");
  }
}

}  // namespace curlew
