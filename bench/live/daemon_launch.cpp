#include "bench/live/daemon_launch.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <iomanip>
#include <sstream>

#include "host/counter_identification.h"

namespace curlew {
namespace {

/// Without it, a relay thread on a busy machine gets no more CPU time than each of the thousands of
/// daemons that it wakes. With the envelope, a daemon's scheduling delay changes no timestamp.
constexpr int kEnvelopeNiceIncrement = 10;

std::string format_configuration(const HostEnvironment& environment,
                                 const DaemonEmulation& emulation) {
  std::ostringstream text;
  const bool uses_table = emulation.counter_kind == CounterKind::kTable;
  const std::string counter_key =
      fmt::format("counter = \"{}\"\n", get_name(emulation.counter_kind));
  text << (uses_table ? "" : counter_key) << "log_level = \"warn\"\n[history]\nenabled = false\n";
  for (const ServerAddress& server : environment.servers) {
    text << "[[server]]\nname = " << std::quoted(server.name)
         << "\naddress = " << std::quoted(server.address.to_string()) << '\n';
  }
  text << "[bench]\n" << (uses_table ? counter_key : "");
  if (emulation.envelope_host_index) {
    text << "envelope_host_index = " << *emulation.envelope_host_index << '\n';
  }
  if (emulation.machine_id) {
    text << "machine_id = " << std::quoted(*emulation.machine_id) << '\n';
  }
  if (emulation.disk_fault_file) {
    text << "disk_fault_file = " << std::quoted(*emulation.disk_fault_file) << '\n';
  }
  return text.str();
}

}  // namespace

Result<FileDescriptor> load_daemon(ChildProcess& process, const HostEnvironment& environment,
                                   const DaemonEmulation& emulation) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    return make_errno_failure("cannot create a pipe to curlewd");
  }
  const FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  CURLEW_ASSIGN_OR_RETURN(const auto program, find_sibling_program("curlewd"));
  CURLEW_RETURN_IF_ERROR(process.start_process(
      {.arguments = {program, "--config", "/dev/stdin", "--state-dir",
                     environment.get_state_directory(), "--runtime-dir",
                     environment.runtime_directory},
       .log_path = environment.directory / "log",
       .nice_increment = emulation.envelope_host_index ? kEnvelopeNiceIncrement : 0,
       .input_descriptor = read_end.get()}));
  const std::string text = format_configuration(environment, emulation);
  CURLEW_RETURN_IF_ERROR(write_all(write_end, view_as_bytes(text), "the pipe to curlewd"));
  return write_end;
}

}  // namespace curlew
