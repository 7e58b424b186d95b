#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/score/run_description.h"
#include "bench/score/tally.h"

namespace curlew {

/// One figure for each period of a run; empty where the period has no observation of it.
struct SeriesColumn {
  std::string name;
  std::vector<std::optional<double>> values;
};

/// Returns the columns that bench/docs/score.md lists, which have equal lengths. The first is
/// "time_s", the scenario time at which each period starts.
[[nodiscard]] std::vector<SeriesColumn> compute_time_series(const RunDescription& run,
                                                            const Tally& tally);

}  // namespace curlew
