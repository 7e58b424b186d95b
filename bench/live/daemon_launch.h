#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "bench/live/fleet.h"
#include "bench/process/child_process.h"

namespace curlew {

/// The counter, and the other keys of the [bench] table in curlewd's configuration.
struct DaemonEmulation {
  CounterKind counter_kind = CounterKind::kTable;
  std::optional<std::size_t> envelope_host_index;
  std::optional<std::string> machine_id;
  std::optional<std::string> disk_fault_file;
};

/// Executes curlewd as `process`, and returns the pipe that carries its configuration. The daemon
/// does nothing until that pipe is closed, by which time its directories must exist.
[[nodiscard]] Result<FileDescriptor> load_daemon(ChildProcess& process,
                                                 const HostEnvironment& environment,
                                                 const DaemonEmulation& emulation);

}  // namespace curlew
