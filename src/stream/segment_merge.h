#pragma once

#include "stream/slice_merge.h"
#include "stream/slice_writer.h"
#include "stream/stamp_merger.h"

namespace curlew {

/// Passes all events of `merger`, which is unread and has no text, to `writer`, on the threads of
/// the current arena.
///
/// Invariant: segment k has the events whose ranks in the merged order start at k times
/// `request.segment_event_count`. So the bytes do not depend on the threads, and the segments are
/// equal work whatever the times are. Each block is decoded once, so all segments agree on where a
/// defect ends its file.
[[nodiscard]] Result<> write_segments(StampMerger& merger, const SliceRequest& request,
                                      SliceWriter& writer);

}  // namespace curlew
