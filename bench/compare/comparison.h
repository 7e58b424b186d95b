#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "bench/sim/scenario.h"
#include "bench/store/run_recorder.h"

namespace curlew {

struct ComparisonOptions {
  RecorderOptions recorder;
  /// How much of the scenario's warmup the daemons run, from a cold start and in real time. The
  /// default fills chronyd's history of 64 samples about three times.
  Duration warmup = std::chrono::minutes{3};
  std::optional<std::filesystem::path> chrony_prefix;
};

/// Runs curlewd, a plain chronyd and a tuned chronyd on every host of `scenario` at once, and
/// records three runs. Returns their scores in that order.
[[nodiscard]] Result<std::vector<Score>> run_comparison(sim::Scenario scenario,
                                                        const ComparisonOptions& options);

}  // namespace curlew
