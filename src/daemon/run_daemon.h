#pragma once

#include "daemon/config_reload.h"
#include "daemon/daemon_platform.h"

namespace curlew {

/// Serves time until a termination signal, and calls `load_config` again at each SIGHUP. Call it
/// before any thread starts. If a disk or a resolver is still blocked at the shutdown timeout, it
/// exits the process instead of returning.
[[nodiscard]] Result<> run_daemon(const ConfigLoader& load_config, DaemonPlatform& platform);

}  // namespace curlew
