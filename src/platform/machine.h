#pragma once

#include <string>

#include "common/units.h"

namespace curlew {

[[nodiscard]] std::string read_host_name();

/// Returns /etc/machine-id, or the host name where that file is missing or empty.
[[nodiscard]] std::string read_machine_id();

/// Returns the total time that this boot has spent suspended, plus the duration of a clock read.
[[nodiscard]] Duration read_suspended_duration();

}  // namespace curlew
