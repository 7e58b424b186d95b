#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "bench/live/fleet.h"
#include "bench/process/child_process.h"

namespace curlew {

/// The machine that curlew-bench-daemon emulates, with a table counter and tunneled packets.
struct DaemonEmulation {
  std::size_t host_index = 0;
  std::string machine_id;
  std::filesystem::path fault_file;
  /// How many such daemons this machine runs.
  std::size_t daemon_count = 1;
  Duration max_read_delay{};
};

/// Executes the daemon as `process`, and returns the pipe that carries its configuration. The
/// daemon does nothing until that pipe is closed, by which time its directories must exist. Without
/// `emulation`, it is curlewd on CLOCK_MONOTONIC_RAW.
[[nodiscard]] Result<FileDescriptor> load_daemon(ChildProcess& process,
                                                 const sim::Scenario& scenario,
                                                 const HostEnvironment& environment,
                                                 const std::optional<DaemonEmulation>& emulation);

}  // namespace curlew
