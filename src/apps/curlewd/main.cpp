#include "apps/curlewd/daemon_options.h"
#include "daemon/run_daemon.h"
#include "daemon/service_notifier.h"

namespace curlew {
namespace {

Result<int> run_with_options(const DaemonOptions& options) {
  if (!options.config_file && options.server_addresses.empty()) {
    return make_input_error("--config or --server is required\nRun with --help for usage.");
  }
  const std::jthread watchdog_thread = start_watchdog_thread();
  DaemonPlatform platform;
  CURLEW_RETURN_IF_ERROR(run_daemon([&options] { return load_config(options); }, platform));
  return kExitSuccess;
}

void define_program(Command& program) {
  const DaemonOptions& options = add_daemon_options(program);
  program.set_action([&options] { return run_with_options(options); });
}

}  // namespace
}  // namespace curlew

int main(int argc, char** argv) {
  return curlew::run_program(
      "curlewd", "Estimates time from NTP servers and publishes it with an error bound.", argc,
      argv, curlew::define_program);
}
