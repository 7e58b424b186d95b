#pragma once

#include "stream/overlap_marker.h"
#include "stream/range_events.h"

// At high rates every event of a range is uncertain. These functions prove that from a few of its
// events, so the others need not become a StampedEvent.
//
// Invariant: if is_range_uncertain(), marking would flag every event of the range, and its sample
// has the same effect on all other events as the whole range.

namespace curlew {

/// Returns the events that can have the most extreme interval ends. The keys are not sorted yet.
[[nodiscard]] std::vector<StampedEvent> list_extreme_events(const RangeEvents& range,
                                                            const OverlapMarker& marker);

/// Returns true only if earlier intervals of two groups reach each event. The keys are sorted, and
/// follow all events of `marker`.
[[nodiscard]] bool is_range_uncertain(const RangeEvents& range, const OverlapMarker& marker);

/// Returns `extreme_events` and the events at the first and last time, in order and uncertain.
[[nodiscard]] EventBatch make_range_sample(const RangeEvents& range,
                                           std::vector<StampedEvent> extreme_events);

}  // namespace curlew
