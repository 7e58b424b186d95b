#include "bench/live/machine_limits.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace curlew {
namespace {

/// A daemon's private memory, with the kernel's memory for its threads and sockets.
constexpr double kDaemonByteCount = 3e6;

/// One counter knot in the bench and one in the host's table.
constexpr double kBytesPerHostSecond = 40;

std::size_t count_ephemeral_ports() {
  std::size_t first_port = 0;
  std::size_t last_port = UINT16_MAX;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_port >> last_port;
  return last_port - first_port + 1;
}

}  // namespace

Result<> prepare_machine(const sim::Scenario& scenario, std::size_t host_count) {
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }

  std::size_t port_count = 0;
  for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
    port_count = std::max(port_count, host_count * scenario.get_server_indexes(index).size());
  }
  if (port_count > count_ephemeral_ports()) {
    return make_input_error(
        "the run needs {} UDP ports on this machine, and net.ipv4.ip_local_port_range has {}; "
        "reduce --hosts",
        port_count, count_ephemeral_ports());
  }

  const double byte_count =
      static_cast<double>(host_count) *
      (kDaemonByteCount + kBytesPerHostSecond * to_seconds(scenario.duration - scenario.warmup));
  const auto max_byte_count = static_cast<double>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  if (byte_count > max_byte_count) {
    return make_input_error(
        "the run needs about {:.1f} GB of memory, and this machine has {:.1f} GB; reduce --hosts",
        byte_count * 1e-9, max_byte_count * 1e-9);
  }
  return {};
}

}  // namespace curlew
