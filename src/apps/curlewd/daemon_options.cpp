#include "apps/curlewd/daemon_options.h"

namespace curlew {

const DaemonOptions& add_daemon_options(Command& command) {
  auto& options = command.make_options<DaemonOptions>();
  const Option config_option =
      command.add_option("--config", options.config_file, "Configuration file")
          .set_value_name("FILE");
  command.add_option("--server", options.server_addresses, "NTP server to poll; repeatable")
      .set_value_name("HOST[:PORT]")
      .exclude_option(config_option);
  command
      .add_option("--state-dir", options.state_directory,
                  fmt::format("Directory of the calibration and the history (default {})",
                              kDefaultStateDirectory))
      .set_value_name("DIR");
  command
      .add_option("--runtime-dir", options.runtime_directory,
                  "Directory of the clock page (default " CURLEW_DEFAULT_RUNTIME_DIR ")")
      .set_value_name("DIR");
  command.add_option("--trace", options.trace_file, "Record the exchanges for curlewctl replay")
      .set_value_name("FILE");
  return options;
}

Result<DaemonConfig> load_config(const DaemonOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(DaemonConfig config, options.config_file
                                                   ? load_daemon_config(*options.config_file)
                                                   : make_daemon_config(options.server_addresses));
  config.state_directory = options.state_directory.value_or(config.state_directory);
  config.runtime_directory = options.runtime_directory.value_or(config.runtime_directory);
  CURLEW_RETURN_IF_ERROR(check_trace_extension(options.trace_file.value_or(""), "--trace"));
  config.trace_file = options.trace_file.value_or(config.trace_file);
  return config;
}

}  // namespace curlew
