#include <csignal>
#include <cstdio>

#include "bench/emulation/relay_page.h"
#include "bench/emulation/tunnel_handler.h"
#include "bench/sim/relay_fleet.h"
#include "bench/sim/scenario_file.h"
#include "bench/sim/server_model.h"
#include "cli/command.h"
#include "platform/signal_mask.h"
#include "server/server.h"

namespace curlew {
namespace {

/// Evaluates a server's errors and faults at each header's wire time, for that header's host.
class SimulatedReference {
 public:
  SimulatedReference(const sim::Scenario& scenario, std::size_t server_index,
                     const sim::ServerModel::RelayReader& read_relay)
      : scenario_(scenario), service_time_(scenario.servers[server_index].service_time) {
    for (std::size_t host_index = 0; host_index < scenario_.get_host_count(); ++host_index) {
      models_.emplace_back(scenario_, host_index, server_index, read_relay);
    }
  }

  std::optional<ReferenceReading> operator()(const TunnelHeader& header) {
    const sim::ScenarioTime dequeue_time{header.wire_time};
    if (header.host_index >= models_.size() ||
        !sim::TimeSpan{{}, scenario_.duration}.contains_time(dequeue_time)) {
      return std::nullopt;
    }
    const sim::ServerResponse response = models_[header.host_index].draw_response(
        {dequeue_time - Duration{header.stamped_wait_ns}, dequeue_time + service_time_},
        {Duration{header.context[0]}, Duration{header.context[1]}});
    return response.is_down ? std::nullopt : std::optional(sim::to_reference_reading(response));
  }

 private:
  const sim::Scenario& scenario_;
  Duration service_time_;
  /// By host index.
  std::vector<sim::ServerModel> models_;
};

struct SimulatedServerOptions {
  std::string listen_address = "127.0.0.1:0";
  std::filesystem::path scenario_path;
  std::size_t server_index = 0;
  bool serves_relays = false;
  std::optional<std::filesystem::path> relay_directory;
  std::size_t origin_raw_ns = 0;
};

Result<int> run_simulated_server(const SimulatedServerOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(sim::Scenario scenario, sim::load_scenario(options.scenario_path));
  if (options.serves_relays) {
    if (!scenario.has_relays()) {
      return make_input_error("--for-relays needs a scenario with a relay");
    }
    scenario = sim::make_relay_fleet(scenario);
  }
  if (options.server_index >= scenario.servers.size()) {
    return make_input_error("--server-index must be less than {}, got {}", scenario.servers.size(),
                            options.server_index);
  }
  if (scenario.servers[options.server_index].is_relay() != options.relay_directory.has_value()) {
    return make_input_error("--relay is required for a relay, and invalid for another server");
  }
  sim::ServerModel::RelayReader read_relay;
  if (options.relay_directory) {
    read_relay =
        std::bind_front(&RelayPage::read_reference,
                        std::make_shared<RelayPage>(
                            RelayUptime(scenario, options.server_index), *options.relay_directory,
                            static_cast<std::int64_t>(options.origin_raw_ns)));
  }
  CURLEW_ASSIGN_OR_RETURN(const auto address, parse_socket_address(options.listen_address, 0));
  const NtpServerSettings settings{.listen_addresses = {address}};
  // The server has one thread, and so one handler.
  SimulatedReference reference(scenario, options.server_index, read_relay);
  const auto make_handler = [&] {
    return make_tunnel_handler(settings, std::ref(reference),
                               scenario.servers[options.server_index]);
  };
  const sigset_t signals = block_signals({SIGINT, SIGTERM});
  CURLEW_ASSIGN_OR_RETURN(const auto server,
                          NtpServer::start_with_handlers(settings, make_handler));
  fmt::print("listening on {}\n", server->get_addresses().front().to_string());
  std::fflush(stdout);
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  return kExitSuccess;
}

void define_program(Command& program) {
  auto& options = program.make_options<SimulatedServerOptions>();
  program.add_option("--listen", options.listen_address, "Numeric address to serve on")
      .set_value_name("ADDRESS[:PORT]");
  program.add_option("--scenario", options.scenario_path, "Scenario file")
      .set_value_name("FILE")
      .set_required();
  program.add_option("--server-index", options.server_index,
                     "Which server of the scenario, from 0");
  program.add_flag("--for-relays", options.serves_relays, "Answer the relays, and not the hosts");
  const Option origin = program.add_option("--origin-raw-ns", options.origin_raw_ns,
                                           "CLOCK_MONOTONIC_RAW at scenario time 0, modulo 2^64");
  program.add_option("--relay", options.relay_directory, "Runtime directory of a relay's daemon")
      .set_value_name("RUNTIME_DIR")
      .require_option(origin);
  program.set_action([&options] { return run_simulated_server(options); });
}

}  // namespace
}  // namespace curlew

int main(int argc, char** argv) {
  return curlew::run_program(
      "curlew-bench-server",
      "Answers the network emulator of curlew-bench as a server of a scenario.", argc, argv,
      curlew::define_program);
}
