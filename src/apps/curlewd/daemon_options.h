#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/command.h"
#include "daemon/daemon_config.h"

namespace curlew {

struct DaemonOptions {
  std::optional<std::filesystem::path> config_file;
  std::vector<std::string> server_addresses;
  std::optional<std::filesystem::path> state_directory;
  std::optional<std::filesystem::path> runtime_directory;
  std::optional<std::filesystem::path> trace_file;
};

/// Defines the command line of curlewd. The packages' upgrade check parses it too.
[[nodiscard]] const DaemonOptions& add_daemon_options(Command& command);

/// Reads the configuration file, if any, and applies the other options to it.
[[nodiscard]] Result<DaemonConfig> load_config(const DaemonOptions& options);

}  // namespace curlew
