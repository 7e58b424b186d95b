#pragma once

#include <string_view>
#include <vector>

#include "daemon/config_files.h"
#include "daemon/daemon_config.h"

namespace curlew {

/// Reads the [[server]] tables into `config`, with the top-level keys that apply to all of them.
/// Errors are recorded in the document.
void read_servers(const ConfigFiles& files, ConfigPurpose purpose, DaemonConfig& config);

/// Appends a server with default settings. `address_text` is HOST[:PORT].
[[nodiscard]] Result<> add_ntp_server(std::string_view address_text,
                                      std::vector<ServerConfig>& servers);

}  // namespace curlew
