#pragma once

#include <functional>

#include "daemon/daemon_config.h"

namespace curlew {

/// Reads the configuration from its source. It may block.
using ConfigLoader = std::function<Result<DaemonConfig>()>;

/// Returns the result of `load_config`, or an error if a setting that needs a restart differs from
/// that of `current`.
[[nodiscard]] Result<DaemonConfig> reload_config(const ConfigLoader& load_config,
                                                 const DaemonConfig& current);

}  // namespace curlew
