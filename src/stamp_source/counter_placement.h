#pragma once

#include "stamp_format/writer_record.h"
#include "stamp_source/index_update.h"

// Invariant: a writer's counter events get their times once. The choice is durable in the stamp
// directory before a listing uses it, and outlasts the index and the files.

namespace curlew {

/// The result has no value if the publisher has not placed the writer's events.
[[nodiscard]] Result<stamp_format::Placement> load_placement(const std::filesystem::path& directory,
                                                             std::uint64_t writer_id);

/// Stores `placement` durably, unless the writer has a valid one.
[[nodiscard]] Result<> store_placement(const std::filesystem::path& directory,
                                       std::uint64_t writer_id,
                                       const stamp_format::Placement& placement);

/// Returns the stored placement of the writer of `header`, or stores one. The result has no value
/// while a better estimate is about to arrive.
[[nodiscard]] Result<stamp_format::Placement> place_counter_events(
    const IndexUpdate& update, const stamp_format::FileHeader& header);

}  // namespace curlew
