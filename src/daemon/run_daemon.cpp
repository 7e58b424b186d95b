#include "daemon/run_daemon.h"

#include <malloc.h>
#include <sys/stat.h>

#include <cstdlib>

#include "daemon/daemon.h"
#include "daemon/ended_page_file.h"
#include "platform/directory_lock.h"
#include "platform/signal_mask.h"

namespace curlew {
namespace {

// Shorter than the age at which the status counts as unresponsive. A missed final save loses at
// most one save interval of learning.
constexpr Duration kShutdownTimeout = std::chrono::seconds{3};

}  // namespace

Result<> run_daemon(const ConfigLoader& load_config, DaemonPlatform& platform) {
  // Readers under other users must be able to traverse the directories that the daemon creates.
  ::umask(S_IWGRP | S_IWOTH);
  // Workers allocate little, and each further arena would keep its own free pages.
  ::mallopt(M_ARENA_MAX, 1);
  // A reload during start-up stays pending, but a termination signal still ends a blocked load.
  std::ignore = block_signals({SIGHUP});
  CURLEW_ASSIGN_OR_RETURN(const DaemonConfig config, load_config());
  DaemonContext context{.load_config = load_config, .config = config, .platform = platform};
  CURLEW_ASSIGN_OR_RETURN(context.machine_id, platform.get_machine_id());
  CURLEW_RETURN_IF_ERROR(context.runtime_lock.acquire_lock());

  while (true) {
    CURLEW_ASSIGN_OR_RETURN(PublishedPage page, open_published_page(config));
    preserve_ended_page(config, page);
    const SteadyTime load_deadline = std::chrono::steady_clock::now() + StateStorage::kLoadTimeout;
    // After a disk fault, each write tries again.
    if (Result<> locked = context.state_lock.acquire_lock(load_deadline);
        !locked && !is_disk_fault(errno)) {
      return locked;
    }
    Daemon daemon(context, std::move(page), load_deadline);
    const Result<Daemon::StopReason> stop_reason = daemon.serve_time();
    const bool is_requested_stop = stop_reason == Daemon::StopReason::kSignal;
    if (!daemon.shut_down(std::chrono::steady_clock::now() + kShutdownTimeout)) {
      std::_Exit(is_requested_stop ? EXIT_SUCCESS : EXIT_FAILURE);
    }
    CURLEW_RETURN_IF_ERROR(stop_reason);
    if (is_requested_stop) {
      return {};
    }
  }
}

}  // namespace curlew
