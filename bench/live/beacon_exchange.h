#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <thread>

#include "bench/live/run_clock.h"
#include "bench/live/shard_layout.h"
#include "bench/live/start_agreement.h"

namespace curlew {

/// The outcome of the shards' agreement. While it exists, a thread announces it to the other
/// shards, so that one that is late joins this run, and one that restarts begins no second run.
struct AgreedStart {
  std::string run_id;
  /// Shows the time since the start.
  RunClock elapsed_clock;
  std::jthread announcer;
};

/// Exchanges beacons until all shards are ready or `timeout` expires. Fails if a peer has another
/// `configuration_digest`. A single shard starts at once and opens no socket.
[[nodiscard]] Result<AgreedStart> agree_on_start(const ShardLayout& layout,
                                                 std::uint32_t configuration_digest,
                                                 Duration timeout);

}  // namespace curlew
