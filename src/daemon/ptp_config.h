#pragma once

#include <filesystem>

#include "common/toml_reader.h"
#include "ptp/ptp_settings.h"

namespace curlew {

struct ServerConfig;

inline constexpr std::string_view kDefaultPtp4lSocket = "/run/ptp4l";

/// The files of a hardware clock. Each of the last two is empty if it is not used.
struct PhcPaths {
  std::filesystem::path device;
  std::filesystem::path ptp4l_socket;
  std::filesystem::path error_bound_file;
};

/// Follows symbolic links, so that all names of one device give the same path.
[[nodiscard]] std::filesystem::path resolve_device_path(const std::filesystem::path& path);

/// Returns the kind of a [[server]] table.
[[nodiscard]] SourceKind read_source_kind(const TomlValue& table);

/// Reports each key of `table` that does not apply to `kind`.
void reject_foreign_keys(const TomlValue& table, SourceKind kind);

/// Reads the keys of a PTP server or a hardware clock, whose `kind` and `max_error` are set.
void read_ptp_keys(const TomlValue& table, ServerConfig& server);

}  // namespace curlew
