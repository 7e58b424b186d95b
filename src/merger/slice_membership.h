#pragma once

#include <limits>

#include "merger/slice_update.h"

// Applies the table of lifetimes to the manifest of a slice that this merger owns.

namespace curlew {

/// Returns the end of the times that the events of `listing` can affect. An event far beyond the
/// watermark does not count until the watermark approaches it.
[[nodiscard]] std::int64_t get_event_end_ns(const SourceListing& listing);

/// Identifies the file without bytes whose gap stands for the rollback of an index.
[[nodiscard]] constexpr StampFileId get_rollback_file_id(std::uint64_t index_id) {
  return {index_id, std::numeric_limits<std::uint64_t>::max()};
}

/// Adds the slice's sources to `manifest`, with their roles and the gaps of their rollbacks.
/// Returns the indexes of the `lines` to read: those of these sources, and those that may have
/// events in the slice despite their `to`.
[[nodiscard]] std::vector<std::size_t> select_members(const SliceJob& job,
                                                      std::span<const StreamSource> lines,
                                                      bool has_revision, SliceManifest& manifest);

/// Returns false if the slice may be of an earlier host of this name, about which `listing` proves
/// nothing.
[[nodiscard]] bool is_own_time(const SliceJob& job, const StreamSource& line,
                               const MergedSource& source, const SourceListing& listing);

/// Once the sources have been read, expects those that had events after their `to`, and ends the
/// wait for retired ones. Reports in `outcome` what the table must learn.
void settle_members(const SliceJob& job, std::span<const StreamSource> lines,
                    SliceManifest& manifest, SliceOutcome& outcome);

}  // namespace curlew
