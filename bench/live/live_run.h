#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "bench/sim/scenario.h"
#include "bench/store/run_recorder.h"

namespace curlew {

struct ShardOptions {
  std::size_t shard_index = 0;
  /// "HOST[:PORT]" of every shard, this one included. Empty for a run on one machine.
  std::vector<std::string> peers;
  /// Each shard's relative share of the hosts. Empty for equal shares.
  std::vector<std::uint16_t> weights;
  /// How long a shard that has finished its warmup waits for the others.
  Duration start_timeout = std::chrono::minutes{2};
  /// How long a shard waits at the end for the result store and the other shards' results.
  Duration finish_timeout = kDefaultFinishTimeout;
};

/// Runs the warmup in virtual time and the rest of `scenario` as real processes, and returns the
/// score of all shards. Sets the run ID and shard index of `recorder_options` itself.
[[nodiscard]] Result<Score> run_live_cluster(const sim::Scenario& scenario,
                                             const ShardOptions& options,
                                             RecorderOptions recorder_options);

}  // namespace curlew
