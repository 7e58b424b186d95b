#pragma once

#include "stamp_format/writer_record.h"
#include "stamp_source/index_update.h"

// Invariant: a writer's counter events get their times once. The choice is durable in the stamp
// directory before a listing uses it, and outlasts the index and the files.

namespace curlew {

/// The `initial_time_ns` of events that the index does not list. No `.placement` file has it.
inline constexpr std::int64_t kOmittedEventTimeNs = -1;

/// The result has no value if the publisher has not placed the writer's events.
[[nodiscard]] Result<stamp_format::Placement> load_placement(const std::filesystem::path& directory,
                                                             std::uint64_t writer_id);

/// Stores `placement` durably, unless the writer has a valid one.
[[nodiscard]] Result<> store_placement(const std::filesystem::path& directory,
                                       std::uint64_t writer_id,
                                       const stamp_format::Placement& placement);

/// Returns the stored placement of the writer of `header`, or stores one. The result has no value
/// while a better estimate is about to arrive.
/// With `precedes_index`, events that nothing dates are omitted: their time is a gap, and an
/// earlier index may have listed them at another one, whose placement a rollback has undone.
[[nodiscard]] Result<stamp_format::Placement> place_counter_events(
    const IndexUpdate& update, const stamp_format::FileHeader& header, bool precedes_index);

}  // namespace curlew
