#include <csignal>
#include <thread>

#include "apps/curlewctl/commands.h"
#include "apps/curlewctl/status/service_snapshot.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr Duration kConfirmationPollInterval = 50ms;
constexpr Duration kConfirmationTimeout = 10s;

bool is_refusing_jump(const HostStatus& host) { return needs_consent(host.limit); }

Result<> wait_for_confirmation(const std::filesystem::path& runtime_directory) {
  for (Duration elapsed{}; elapsed < kConfirmationTimeout; elapsed += kConfirmationPollInterval) {
    std::this_thread::sleep_for(kConfirmationPollInterval);
    CURLEW_ASSIGN_OR_RETURN(const DaemonReport report, read_daemon_status(runtime_directory));
    if (!is_refusing_jump(report.status.host)) {
      return {};
    }
  }
  return make_failure("the consent was sent, but curlewd still refuses the jump; see its log");
}

Result<int> accept_jump(const GlobalOptions& global) {
  CURLEW_ASSIGN_OR_RETURN(const auto snapshot, take_service_snapshot(global.runtime_directory));
  const HostStatus& host = snapshot.report.status.host;
  const pid_t process_id = snapshot.report.local_process_id;
  if (!snapshot.is_daemon_running() || !is_refusing_jump(host)) {
    return make_failure("no time jump awaits consent: {}", snapshot.describe_state());
  }
  if (process_id == 0) {
    return make_failure("curlewd runs in another PID namespace");
  }
  // The kernel permits the signal only to root and to the daemon's user, and names the sender.
  if (::kill(process_id, get_consent_signal()) != 0) {
    return make_errno_failure("cannot signal curlewd (process {})", process_id);
  }
  CURLEW_RETURN_IF_ERROR(wait_for_confirmation(global.runtime_directory));
  fmt::print(stderr, "curlewd accepted the jump and follows its servers\n");
  return kExitSuccess;
}

}  // namespace

void add_accept_jump_command(Command& program, const GlobalOptions& global) {
  program
      .add_subcommand("accept-jump", "Consent to a refused time jump; served time may go backward")
      .set_action([&global] { return accept_jump(global); });
}

}  // namespace curlew
