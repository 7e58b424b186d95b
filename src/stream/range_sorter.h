#pragma once

#include <span>

#include "stream/event_batch.h"

namespace curlew {

/// Consecutive events of one source, in time order. Not empty.
struct EventRun {
  std::span<const StampedEvent> events;
  const EventBatch* buffer;  ///< Has the events' text.
  std::uint32_t source_index;
};

/// Merges `runs` by time. Equal times keep the order of `runs`, which must not be empty.
[[nodiscard]] EventBatch merge_runs(std::span<const EventRun> runs);

}  // namespace curlew
