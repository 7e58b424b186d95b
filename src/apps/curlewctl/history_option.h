#pragma once

#include <filesystem>

#include "cli/command.h"
#include "daemon/daemon_config.h"

namespace curlew {

/// Adds the option by which the audit and restamp commands find the history.
inline Option add_state_directory_option(Command& command, std::filesystem::path& state_directory) {
  state_directory = kDefaultStateDirectory;
  return command
      .add_option("--state-dir", state_directory, "State directory of curlewd, or a copy of it")
      .set_value_name("DIR");
}

}  // namespace curlew
