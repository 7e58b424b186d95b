#pragma once

#include <span>
#include <vector>

#include "stream/merge_source.h"
#include "stream/overlap_marker.h"

namespace curlew {

/// Consumes every buffered event that no unread event can precede, and returns them in nonempty
/// batches, ordered by time, then source index, then input order. Requires refill_sources(). An
/// empty result means that every source has ended.
[[nodiscard]] std::vector<OverlapMarker::MarkedBatch> merge_buffered_events(
    std::span<MergeSource> sources, const OverlapMarker& marker);

}  // namespace curlew
