#pragma once

#include <string>

#include "bench/score/score.h"

namespace curlew {

/// Returns a header and one row for each period of the run.
[[nodiscard]] std::string format_series_csv(const ScoredRun& run);

/// Returns a header and one row for each host that has a scored probe.
[[nodiscard]] std::string format_hosts_csv(const ScoredRun& run);

}  // namespace curlew
