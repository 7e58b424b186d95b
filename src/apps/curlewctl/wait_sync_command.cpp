#include <thread>

#include "apps/curlewctl/commands.h"
#include "apps/curlewctl/status/snapshot_formats.h"
#include "common/duration_text.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCheckInterval = 20ms;

struct WaitOptions {
  Duration max_bound{kMaxBoundNs};
  Duration timeout = 60s;
};

bool is_satisfied(const ServiceSnapshot& snapshot, Duration max_bound) {
  return snapshot.is_daemon_running() && snapshot.reading.status == ClockStatus::kSynchronized &&
         Duration(snapshot.reading.get_bound_ns()) <= max_bound;
}

int report_timeout(ServiceSnapshot snapshot, const WaitOptions& options) {
  std::string cause = snapshot.describe_state();
  if (snapshot.state == ServiceState::kServing) {
    snapshot.state = ServiceState::kUnsynchronized;
    cause = snapshot.reading.status == ClockStatus::kHoldover
                ? "curlewd has no fresh quorum"
                : fmt::format("the bound of {} exceeds --max-bound {}",
                              format_duration(Duration(snapshot.reading.get_bound_ns())),
                              format_duration(options.max_bound));
  }
  fmt::print(stderr, "curlewctl: timeout of {} expired: {}\n", format_duration(options.timeout),
             cause);
  return snapshot.get_state_traits().exit_code;
}

Result<int> wait_for_synchronization(const WaitOptions& options, const GlobalOptions& global) {
  CURLEW_RETURN_IF_ERROR(check_positive("--max-bound", options.max_bound));
  CURLEW_RETURN_IF_ERROR(check_not_negative("--timeout", options.timeout));
  const auto start_time = std::chrono::steady_clock::now();
  while (true) {
    CURLEW_ASSIGN_OR_RETURN(const auto snapshot, take_service_snapshot(global.runtime_directory));
    const bool is_synchronized = is_satisfied(snapshot, options.max_bound);
    if (is_synchronized || std::chrono::steady_clock::now() - start_time >= options.timeout) {
      fmt::print("{}", global.use_json ? format_now_json(snapshot) : format_now_text(snapshot));
      return is_synchronized ? kExitSuccess : report_timeout(snapshot, options);
    }
    std::this_thread::sleep_for(kCheckInterval);
  }
}

}  // namespace

void add_wait_sync_command(Command& program, const GlobalOptions& global) {
  Command command = program.add_subcommand("wait-sync", "Wait until curlewd is synchronized");
  auto& options = command.make_options<WaitOptions>();
  command.add_option("--max-bound", options.max_bound, "Largest acceptable error bound");
  command.add_option("--timeout", options.timeout, "Time after which the command fails");
  command.set_action([&options, &global] { return wait_for_synchronization(options, global); });
}

}  // namespace curlew
