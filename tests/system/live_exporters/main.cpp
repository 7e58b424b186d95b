// Serves the metrics of the hosts of a live bench, whose pages `curlewctl metrics` cannot read.
// Usage: live_exporters RUNTIME_DIRECTORY ADDRESS:PORT [RUNTIME_DIRECTORY ADDRESS:PORT]...

#include <csignal>
#include <thread>

#include "apps/curlewctl/status/snapshot_formats.h"
#include "bench/emulation/counter_table.h"
#include "platform/machine.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// A machine is on while its runtime directory has a status file.
void wait_for_power(const std::filesystem::path& directory, bool is_on) {
  for (std::error_code error; exists(directory / "status", error) != is_on;) {
    std::this_thread::sleep_for(50ms);
  }
}

void serve_host(const std::filesystem::path& directory, const SocketAddress& address) {
  // All hosts share the kernel's uptime. The first boot precedes the warmup.
  Duration boot_time = read_host_monotonic_clock() - 24h;
  const auto collect_metrics = [&](MetricList& list) {
    ServiceSnapshot snapshot = take_service_snapshot(directory).value_or(ServiceSnapshot{});
    snapshot.report.status.start_time -= boot_time;
    snapshot.report.status.update_time -= boot_time;
    add_snapshot_metrics(snapshot, list);
  };
  const auto wait_for_power_loss = [&](const SocketAddress&) { wait_for_power(directory, false); };
  wait_for_power(directory, true);
  Result<> result;
  while ((result = serve_metric_list(collect_metrics, address, wait_for_power_loss))) {
    wait_for_power(directory, true);
    boot_time = read_host_monotonic_clock() - 1s;
  }
  fmt::print(stderr, "{}\n", result.error().message);
}

}  // namespace
}  // namespace curlew

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  curlew::enable_table_counter();
  std::vector<std::jthread> threads;
  for (int index = 1; index + 1 < argc; index += 2) {
    threads.emplace_back(curlew::serve_host, argv[index],
                         curlew::parse_socket_address(argv[index + 1], 0).value());
  }
}
