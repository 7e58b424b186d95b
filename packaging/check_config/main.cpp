// Takes the command line of a service, and fails if this release would refuse it.

#include <span>

#include "apps/curlewd/daemon_options.h"
#include "platform/udp/udp_socket.h"

namespace curlew {
namespace {

void define_daemon_check(Command& program) {
  const DaemonOptions& options = add_daemon_options(program);
  program.set_action([&options]() -> Result<int> {
    CURLEW_ASSIGN_OR_RETURN(const DaemonConfig config, load_config(options));
    for (const std::string& warning : config.warnings) {
      log_message("warning: " + warning);
    }
    return kExitSuccess;
  });
}

/// Addresses are the only values of curlew-server and curlewctl metrics that this release parses
/// more strictly than an earlier one.
int check_listen_addresses(std::span<char*> arguments) {
  std::string_view option_name;
  for (std::string_view value : arguments) {
    if (value.starts_with("--")) {
      option_name = value.substr(0, value.find('='));
      value.remove_prefix(std::min(value.size(), option_name.size() + 1));
    }
    if (!value.empty() && (option_name == "--listen" || option_name == "--metrics-listen")) {
      if (const auto address = parse_socket_address(value, 1); !address) {
        log_message(fmt::format("{}: {}", option_name, address.error().message));
        return kExitBadInput;
      }
    }
  }
  return kExitSuccess;
}

}  // namespace
}  // namespace curlew

// The first argument is the name of the service's program.
int main(int argc, char** argv) {
  if (argc > 1 && std::string_view(argv[1]) == "curlewd") {
    return curlew::run_program("curlewd", "Checks the configuration before an upgrade.", argc - 1,
                               argv + 1, curlew::define_daemon_check);
  }
  return curlew::check_listen_addresses({argv, argv + argc});
}
