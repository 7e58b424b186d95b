#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "bench/score/score.h"
#include "bench/store/result_store.h"

namespace curlew {

/// What a recorder knows about its own shard, and the store's contents do not show.
struct ShardDelivery {
  std::uint32_t shard_index = 0;
  std::uint32_t acknowledged_count = 0;
  std::uint32_t unacknowledged_count = 0;
};

/// Merges and scores the intact batches of a run. The score names those that are lost or missing.
[[nodiscard]] Result<ScoredRun> read_run(ResultStore& store, const std::string& run_id,
                                         const ShardDelivery& delivery = {});

/// Such a run needs no ResultStore::confirm_reads.
[[nodiscard]] bool has_every_batch(const ScoredRun& run);

/// Returns the ids of the `run_count` runs that started last, oldest first. A run with no intact
/// header is logged and omitted.
[[nodiscard]] Result<std::vector<std::string>> find_latest_runs(ResultStore& store,
                                                                std::size_t run_count);

}  // namespace curlew
