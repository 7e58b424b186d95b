#pragma once

#include <cstdint>
#include <span>

#include "common/units.h"
#include "stream/event_batch.h"

namespace curlew {

struct MergeOrder {
  /// The most by which an event truly precedes one that is before it in the stream, among those
  /// with an answer or an estimate.
  Duration max_inversion{};
  /// Events that truly precede one that the merge calls certainly earlier.
  std::int64_t misordered_count = 0;
  /// Unsynchronized events with an estimate, and without one.
  std::int64_t estimate_count = 0;
  std::int64_t untimed_count = 0;
};

/// Checks a merged stream of events whose payloads are their true times. Two events count as
/// certainly ordered if their intervals are disjoint, however wide those are. Two synchronized ones
/// also do if either is not marked uncertain, or their times differ by more than
/// `certain_separation`.
[[nodiscard]] MergeOrder check_merge_order(std::span<const StampedEvent> events,
                                           Duration certain_separation);

}  // namespace curlew
