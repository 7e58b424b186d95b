#include "cli/command.h"
#include "daemon/run_daemon.h"

namespace curlew {
namespace {

struct DaemonOptions {
  std::optional<std::filesystem::path> config_file;
  std::vector<std::string> server_addresses;
  std::optional<std::filesystem::path> state_directory;
  std::optional<std::filesystem::path> runtime_directory;
  std::optional<std::filesystem::path> trace_file;
};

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

Result<int> run_with_options(const DaemonOptions& options) {
  if (!options.config_file && options.server_addresses.empty()) {
    return make_input_error("--config or --server is required\nRun with --help for usage.");
  }
  DaemonPlatform platform;
  CURLEW_RETURN_IF_ERROR(run_daemon([&options] { return load_config(options); }, platform));
  return kExitSuccess;
}

void define_program(Command& program) {
  auto& options = program.make_options<DaemonOptions>();
  const Option config_option =
      program.add_option("--config", options.config_file, "Configuration file")
          .set_value_name("FILE");
  program.add_option("--server", options.server_addresses, "NTP server to poll; repeatable")
      .set_value_name("HOST[:PORT]")
      .exclude_option(config_option);
  program
      .add_option("--state-dir", options.state_directory,
                  fmt::format("Directory of the calibration and the history (default {})",
                              kDefaultStateDirectory))
      .set_value_name("DIR");
  program
      .add_option("--runtime-dir", options.runtime_directory,
                  "Directory of the clock page (default " CURLEW_DEFAULT_RUNTIME_DIR ")")
      .set_value_name("DIR");
  program.add_option("--trace", options.trace_file, "Record the exchanges for curlewctl replay")
      .set_value_name("FILE");
  program.set_action([&options] { return run_with_options(options); });
}

}  // namespace
}  // namespace curlew

int main(int argc, char** argv) {
  return curlew::run_program(
      "curlewd", "Estimates time from NTP servers and publishes it with an error bound.", argc,
      argv, curlew::define_program);
}
