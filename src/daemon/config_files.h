#pragma once

#include <string>
#include <vector>

#include "common/toml_reader.h"
#include "platform/udp/socket_address.h"

namespace curlew {

/// The tables of a configuration file, merged with those of the files that it includes.
struct ConfigFiles {
  TomlValue root;
  /// One for each [[server]]. A table that names an entry of an earlier file is merged into it.
  std::vector<TomlValue> servers;
};

/// Reads the files that the key `include` of `main_root` matches. Errors are recorded in the
/// document.
[[nodiscard]] ConfigFiles include_config_files(const TomlValue& main_root);

/// Returns the `name` of a server's table, or its default.
[[nodiscard]] std::string read_server_name(const TomlValue& table);

/// As normalize_address(). Returns other text unchanged.
[[nodiscard]] std::string normalize_address_value(const TomlValue& value);

/// Two files may spell the address of `key` differently.
[[nodiscard]] inline TomlValue find_address_key(const TomlValue& table, std::string_view key) {
  return table.find_key(key, normalize_address_value);
}

/// A relative path starts at the directory of the file that has `value`.
[[nodiscard]] std::filesystem::path resolve_path_value(const TomlValue& value);

/// Two files agree on `key` if its paths resolve to the same one.
[[nodiscard]] TomlValue find_path_key(const TomlValue& table, std::string_view key);

/// Returns the same text for all spellings of one numeric address or DNS name.
[[nodiscard]] std::string normalize_address(const HostAndPort& address);

}  // namespace curlew
