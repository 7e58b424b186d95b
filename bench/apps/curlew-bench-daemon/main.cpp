#include <sched.h>
#include <sys/prctl.h>

#include <algorithm>

#include "bench/emulation/counter_table.h"
#include "bench/emulation/fault_injection.h"
#include "bench/emulation/ptp_tunnel.h"
#include "bench/emulation/tunnel_transport.h"
#include "cli/command.h"
#include "daemon/run_daemon.h"

namespace curlew {
namespace {

struct EmulationOptions {
  std::filesystem::path config_file;
  bool use_counter_table = false;
  std::optional<std::size_t> tunnel_host_index;
  Duration max_read_delay{};
  std::optional<std::string> machine_id;
  std::optional<std::filesystem::path> fault_file;
};

class EmulatedPlatform final : public DaemonPlatform {
 public:
  explicit EmulatedPlatform(const EmulationOptions& options)
      : options_(options), fault_file_(options.fault_file) {}

  Result<std::string> get_machine_id() override {
    return options_.machine_id ? *options_.machine_id : DaemonPlatform::get_machine_id();
  }

  Duration get_suspended_duration() override {
    return DaemonPlatform::get_suspended_duration() +
           (fault_file_ ? fault_file_->read_faults().suspended_duration : Duration::zero());
  }

  std::unique_ptr<FileSystem> open_state_directory(
      const std::filesystem::path& directory) override {
    std::unique_ptr<FileSystem> file_system = DaemonPlatform::open_state_directory(directory);
    if (!options_.fault_file) {
      return file_system;
    }
    return std::make_unique<FaultInjectingFileSystem>(std::move(file_system), *options_.fault_file);
  }

  Result<std::unique_ptr<ClientTransport>> open_transport(
      const SocketAddress& server_address, const TransportClocks& clocks,
      const TransportOptions& options) override {
    if (!options_.tunnel_host_index) {
      return DaemonPlatform::open_transport(server_address, clocks, options);
    }
    const TunnelSettings settings{get_host_index(), options_.max_read_delay};
    return options.kind == SourceKind::kNtp
               ? open_tunnel_transport(server_address, clocks, settings)
               : open_ptp_tunnel(server_address, options, clocks, settings);
  }

  std::unique_ptr<HardwareClock> open_hardware_clock(const PhcPaths& paths,
                                                     const TransportClocks& clocks) override {
    return options_.tunnel_host_index ? open_tunnel_clock(paths.device, clocks, get_host_index())
                                      : DaemonPlatform::open_hardware_clock(paths, clocks);
  }

 private:
  [[nodiscard]] std::uint32_t get_host_index() const {
    return static_cast<std::uint32_t>(options_.tunnel_host_index.value_or(0));
  }

  const EmulationOptions& options_;
  std::optional<FaultFile> fault_file_;
};

Result<DaemonConfig> load_emulated_config(const EmulationOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(DaemonConfig config, load_daemon_config(options.config_file));
  if (options.use_counter_table) {
    config.counter_kind = CounterKind::kExternal;
  }
  return config;
}

/// Lets the daemons of a core share timer interrupts, and keeps each from preempting the network
/// emulator that wakes it. In the tunnel, neither delay changes a timestamp.
void request_batch_scheduling(Duration max_read_delay) {
  constexpr Duration kMinTimerSlack = std::chrono::milliseconds{2};
  constexpr int kTimerSlackDivisor = 16;
  const Duration timer_slack = std::max(kMinTimerSlack, max_read_delay / kTimerSlackDivisor);
  const sched_param parameters{};
  ::sched_setscheduler(0, SCHED_BATCH, &parameters);
  ::prctl(PR_SET_TIMERSLACK, static_cast<unsigned long>(timer_slack.count()));
}

Result<int> run_emulated_daemon(const EmulationOptions& options) {
  enable_table_counter();
  if (options.tunnel_host_index) {
    request_batch_scheduling(options.max_read_delay);
  }
  EmulatedPlatform platform(options);
  CURLEW_RETURN_IF_ERROR(
      run_daemon([&options] { return load_emulated_config(options); }, platform));
  return kExitSuccess;
}

void define_program(Command& program) {
  auto& options = program.make_options<EmulationOptions>();
  program.add_option("--config", options.config_file, "Configuration file of curlewd")
      .set_value_name("FILE")
      .set_required();
  program.add_flag("--counter-table", options.use_counter_table,
                   "Read the counter and the boot ID from the table in the runtime directory");
  program
      .add_option(
          "--tunnel-host-index", options.tunnel_host_index,
          "Exchange tunneled packets with the network emulator of curlew-bench, as this host")
      .set_range(0, UINT32_MAX);
  program.add_option("--max-read-delay", options.max_read_delay,
                     "Let a tunneled packet wait this long for the next timer");
  program.add_option("--machine-id", options.machine_id, "Replaces /etc/machine-id");
  program.add_option("--fault-file", options.fault_file, "Injects disk faults and suspensions")
      .set_value_name("FILE");
  program.set_action([&options] { return run_emulated_daemon(options); });
}

}  // namespace
}  // namespace curlew

int main(int argc, char** argv) {
  return curlew::run_program("curlew-bench-daemon", "Runs Curlew's daemon on an emulated machine.",
                             argc, argv, curlew::define_program);
}
