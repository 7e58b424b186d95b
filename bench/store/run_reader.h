#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "bench/score/score.h"
#include "bench/store/store_location.h"

namespace curlew {

/// The recorded runs that a command reads: those in `run_ids`, or else the latest ones.
struct RunSelection {
  std::vector<std::string> run_ids;
  std::uint32_t latest_count = 1;
};

/// What a recorder knows about its own shard, and the stores' contents do not show.
struct ShardDelivery {
  std::uint32_t shard_index = 0;
  std::string start_id;
  std::uint32_t acknowledged_count = 0;
  std::uint32_t unacknowledged_count = 0;
};

struct StoredRuns {
  /// The latest runs are in the order of their start.
  std::vector<ScoredRun> runs;
  /// Fails if a store that was not read may have a later run, or a batch that a run lacks.
  Result<> completeness;
  /// A majority of the stores has every batch that the ShardDelivery counts as acknowledged.
  bool is_delivery_replicated = false;
};

/// Merges and scores the intact batches of the selected runs, from the union of the stores, and
/// repairs the stores. Each score names the batches that are lost or missing. A run that is
/// selected by its id and has every batch needs no particular store.
[[nodiscard]] Result<StoredRuns> read_runs(const StoreLocations& locations,
                                           const RunSelection& selection,
                                           const ShardDelivery& delivery = {});

}  // namespace curlew
