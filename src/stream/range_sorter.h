#pragma once

#include <span>
#include <tuple>
#include <vector>

#include "stream/event_batch.h"

namespace curlew {

/// The events of one source that are still to be merged, in time order.
struct EventRun {
  const StampedEvent* next;
  const StampedEvent* end;
  const char* text;  ///< What the events' offsets refer to; null if they have no text.
  std::uint32_t source_index;
};

/// An event's position in the total order: its time, its run's source index, and its address.
using EventKey = std::tuple<std::int64_t, std::uint32_t, const StampedEvent*>;

/// Advances each of `runs` to its first event that does not precede `key`.
void skip_events_before(std::span<EventRun> runs, const EventKey& key);

/// Removes the events up to and including `last_key` from `runs`, which are sorted by source index,
/// and returns them in order. None is before `min_time_ns`. `expected_count` only affects the speed.
[[nodiscard]] EventBatch merge_range(std::span<EventRun> runs, std::int64_t min_time_ns,
                                     const EventKey& last_key, std::size_t expected_count);

}  // namespace curlew
