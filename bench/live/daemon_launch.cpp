#include "bench/live/daemon_launch.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <iomanip>
#include <sstream>

#include "bench/emulation/ptp_tunnel.h"
#include "bench/simulate/worker_pool.h"
#include "common/duration_text.h"
#include "host/route_floors_toml.h"

namespace curlew {
namespace {

/// The daemons of one core together get about the scheduler weight of one thread of the bench. An
/// overloaded machine then delays the daemons, which handle more packets for each wake-up and so
/// catch up. A starved network emulator would not; see journal/where-the-time-goes.md.
int compute_nice_increment(std::size_t daemon_count) {
  constexpr double kWeightRatioPerNiceLevel = 1.25;
  static const auto core_count = static_cast<double>(count_available_cores());
  const double increment =
      std::log(static_cast<double>(daemon_count) / core_count) / std::log(kWeightRatioPerNiceLevel);
  return static_cast<int>(std::clamp(increment, 10.0, 19.0));
}

std::string format_configuration(const sim::Scenario& scenario,
                                 const HostEnvironment& environment) {
  std::ostringstream text;
  text << "state_dir = " << absolute(environment.get_state_directory())
       << "\nruntime_dir = " << absolute(environment.runtime_directory)
       << "\ncounter = \"monotonic_raw\"\nlog_level = \"warn\"\n";
  const auto write_duration = [&text](std::string_view key, Duration value) {
    text << key << " = " << std::quoted(format_duration(value)) << '\n';
  };
  write_duration("poll_interval", scenario.poll_interval);
  if (scenario.min_poll_interval) {
    write_duration("min_poll_interval", *scenario.min_poll_interval);
  }
  if (scenario.tolerated_liars) {
    text << "tolerated_liars = " << *scenario.tolerated_liars << '\n';
  }
  if (!environment.site.empty()) {
    text << "site = " << std::quoted(environment.site) << '\n';
  }
  text << format_route_floors(scenario.route_floors);
  text << "durable_ceiling = " << std::boolalpha << scenario.durable_ceiling << '\n';
  text << "relay = " << std::boolalpha << scenario.is_relay_fleet() << '\n';
  for (const ServerAddress& server : environment.servers) {
    text << "[[server]]\nname = " << std::quoted(server.name) << '\n';
    const sim::Server& source = scenario.servers[server.server_index];
    if (!source.group.empty()) {
      text << "group = " << std::quoted(source.group) << '\n';
    }
    if (source.max_error) {
      write_duration("max_error", *source.max_error);
    }
    if (source.kind == sim::ServerKind::kPhc) {
      const std::filesystem::path path = make_tunnel_path(server.address);
      text << "phc = " << path << "\nptp4l_socket = " << path << '\n';
      continue;
    }
    text << "address = " << std::quoted(server.address.to_string())
         << "\nprotocol = " << std::quoted(source.kind == sim::ServerKind::kPtp ? "ptp" : "ntp")
         << '\n';
    if (source.kind == sim::ServerKind::kNtp && source.interleaved) {
      text << "interleaved = true\n";
    }
    write_duration("min_forward_delay", server.min_delays.forward);
    write_duration("min_reverse_delay", server.min_delays.reverse);
  }
  return text.str();
}

Result<std::vector<std::string>> make_arguments(const std::optional<DaemonEmulation>& emulation) {
  CURLEW_ASSIGN_OR_RETURN(const auto program,
                          find_sibling_program(emulation ? "curlew-bench-daemon" : "curlewd"));
  std::vector<std::string> arguments{program, "--config", "/dev/stdin"};
  if (emulation) {
    arguments.insert(
        arguments.end(),
        {"--counter-table", "--tunnel-host-index", std::to_string(emulation->host_index),
         "--machine-id", emulation->machine_id, "--fault-file", emulation->fault_file,
         "--max-read-delay", format_duration(emulation->max_read_delay)});
  }
  return arguments;
}

}  // namespace

Result<FileDescriptor> load_daemon(ChildProcess& process, const sim::Scenario& scenario,
                                   const HostEnvironment& environment,
                                   const std::optional<DaemonEmulation>& emulation) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    return make_errno_failure("cannot create a pipe to curlewd");
  }
  const FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  CURLEW_ASSIGN_OR_RETURN(const auto arguments, make_arguments(emulation));
  CURLEW_RETURN_IF_ERROR(process.start_process(
      {.arguments = arguments,
       .log_path = environment.directory / "log",
       .nice_increment = emulation ? compute_nice_increment(emulation->daemon_count) : 0,
       .input_descriptor = read_end.get()}));
  const std::string text = format_configuration(scenario, environment);
  CURLEW_RETURN_IF_ERROR(write_all(write_end, view_as_bytes(text), "the pipe to curlewd"));
  return write_end;
}

}  // namespace curlew
