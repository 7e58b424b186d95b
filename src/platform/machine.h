#pragma once

#include <string>

#include "common/result.h"
#include "common/units.h"

namespace curlew {

[[nodiscard]] std::string read_host_name();

/// Returns /etc/machine-id, or make_host_name_id() where that file is missing or empty. A transient
/// error is a failure, because another identifier would discard the calibration.
[[nodiscard]] Result<std::string> read_machine_id();

/// Returns whether the processor reports a hypervisor, and true on one that has no such report.
[[nodiscard]] bool may_have_hypervisor();

/// Returns CLOCK_MONOTONIC of the initial time namespace, which all processes can compare.
[[nodiscard]] Duration read_host_monotonic_clock();

/// Returns the total time that this boot has spent suspended, plus the duration of a clock read.
[[nodiscard]] Duration read_suspended_duration();

}  // namespace curlew
