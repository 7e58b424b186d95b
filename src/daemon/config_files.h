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

/// Returns the same text for all spellings of one numeric address or DNS name.
[[nodiscard]] std::string normalize_address(const HostAndPort& address);

}  // namespace curlew
