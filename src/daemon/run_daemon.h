#pragma once

#include "daemon/daemon_config.h"
#include "daemon/daemon_platform.h"

namespace curlew {

/// Serves time until a termination signal. Call it before any thread starts. If a disk or a
/// resolver is still blocked at the shutdown timeout, it exits the process instead of returning.
[[nodiscard]] Result<> run_daemon(const DaemonConfig& config, DaemonPlatform& platform);

}  // namespace curlew
