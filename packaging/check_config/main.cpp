// Takes the command line of a service, and fails if this release would refuse it.

#include <unistd.h>

#include <cerrno>
#include <span>

#include "apps/curlewd/daemon_options.h"
#include "daemon/vmclock_monitor.h"
#include "platform/directory_lock.h"
#include "platform/missing_mount.h"
#include "platform/udp/udp_socket.h"

namespace curlew {
namespace {

Result<> check_vmclock(const std::filesystem::path& path) {
  // postinst makes the default device readable.
  if (path == "/dev/vmclock0" && ::access(path.c_str(), R_OK) != 0 && errno == EACCES) {
    return {};
  }
  CURLEW_RETURN_IF_ERROR(VmClockMonitor::open_device(path));
  return {};
}

Result<> check_directories(const DaemonConfig& config) {
  CURLEW_RETURN_IF_ERROR(
      check_lockable_directory(config.runtime_directory, DirectoryLock::Kind::kRuntime, true));
  // The unit creates and repairs the default directory, unless its file system is read-only.
  if (config.state_directory == kDefaultStateDirectory &&
      (::access(config.state_directory.c_str(), W_OK) == 0 || errno != EROFS)) {
    return {};
  }
  if (config.guards.requires_durable_ceiling) {
    CURLEW_RETURN_IF_ERROR(check_mounted(config.state_directory));
  }
  return check_lockable_directory(config.state_directory, DirectoryLock::Kind::kState,
                                  config.guards.requires_durable_ceiling);
}

void define_daemon_check(Command& program, bool has_unit_settings) {
  const DaemonOptions& options = add_daemon_options(program);
  program.set_action([&options, has_unit_settings]() -> Result<int> {
    CURLEW_ASSIGN_OR_RETURN(const DaemonConfig config, load_config(options));
    for (const std::string& warning : config.warnings) {
      log_message("warning: " + warning);
    }
    CURLEW_RETURN_IF_ERROR(check_vmclock(config.guards.vmclock_path));
    if (has_unit_settings) {
      CURLEW_RETURN_IF_ERROR(check_directories(config));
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

// The first argument is the name of the service's program. For a daemon whose user and mounts are
// unknown, it is "curlewd-without-unit".
int main(int argc, char** argv) {
  if (const std::string_view name = argc > 1 ? argv[1] : "";
      name == "curlewd" || name == "curlewd-without-unit") {
    return curlew::run_program("curlewd", "Checks the configuration before an upgrade.", argc - 1,
                               argv + 1, [name](curlew::Command& program) {
                                 curlew::define_daemon_check(program, name == "curlewd");
                               });
  }
  return curlew::check_listen_addresses({argv, argv + argc});
}
