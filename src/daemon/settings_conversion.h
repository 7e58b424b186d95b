#pragma once

#include "daemon/daemon_config.h"
#include "host/host_settings.h"

namespace curlew {

/// Returns every field that follows from `config`. Lookups, the counter's identity, the seed and
/// the records of the previous daemon are left unset.
[[nodiscard]] HostSettings convert_to_host_settings(const DaemonConfig& config,
                                                    FreezeDetection freeze_detection);

}  // namespace curlew
