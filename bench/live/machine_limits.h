#pragma once

#include <cstddef>

#include "bench/sim/scenario.h"
#include "common/result.h"

namespace curlew {

/// Raises this process's limit on open files as far as permitted. Returns an input error if this
/// machine lacks the UDP ports or the memory to run `host_count` hosts of `scenario`.
[[nodiscard]] Result<> prepare_machine(const sim::Scenario& scenario, std::size_t host_count);

}  // namespace curlew
