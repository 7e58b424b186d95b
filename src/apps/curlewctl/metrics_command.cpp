#include <csignal>
#include <cstdio>

#include "apps/curlewctl/commands.h"
#include "apps/curlewctl/status/snapshot_formats.h"
#include "platform/metrics/exporter_port.h"
#include "platform/signal_mask.h"

namespace curlew {
namespace {

struct MetricsOptions {
  bool is_serving = false;
  std::string listen_address = fmt::format("127.0.0.1:{}", kDefaultExporterPort);
};

Result<int> export_metrics(const MetricsOptions& options, const GlobalOptions& global) {
  const auto collect_metrics = [&global](MetricList& list) {
    // An unreadable status is exported like an absent daemon, which raises the same alert.
    add_snapshot_metrics(
        take_service_snapshot(global.runtime_directory).value_or(ServiceSnapshot{}), list);
  };
  if (!options.is_serving) {
    fmt::print("{}", format_metric_list(collect_metrics));
    return kExitSuccess;
  }
  CURLEW_ASSIGN_OR_RETURN(const auto address,
                          parse_socket_address(options.listen_address, kDefaultExporterPort));
  std::signal(SIGPIPE, SIG_IGN);
  const sigset_t signals = block_signals({SIGINT, SIGTERM});
  const auto wait_for_signal = [&signals](const SocketAddress& bound_address) {
    fmt::print("listening on {}\n", bound_address.to_string());
    std::fflush(stdout);
    int signal_number = 0;
    ::sigwait(&signals, &signal_number);
  };
  CURLEW_RETURN_IF_ERROR(serve_metric_list(collect_metrics, address, wait_for_signal));
  return kExitSuccess;
}

}  // namespace

void add_metrics_command(Command& program, const GlobalOptions& global) {
  Command command = program.add_subcommand("metrics", "Print or serve Prometheus metrics");
  auto& options = command.make_options<MetricsOptions>();
  const Option serve_option =
      command.add_flag("--serve", options.is_serving, "Serve /metrics over HTTP");
  command.add_option("--listen", options.listen_address, "Numeric address to serve on")
      .set_value_name("ADDRESS[:PORT]")
      .require_option(serve_option);
  command.set_action([&options, &global] { return export_metrics(options, global); });
}

}  // namespace curlew
