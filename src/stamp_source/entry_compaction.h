#pragma once

#include <functional>
#include <span>

#include "stamp_source/stamp_index.h"

// Invariant: no order of a file's events takes an index past a reader's limits. A range may have
// blocks without an event of its cell, so ranges are united until they fit.

namespace curlew {

/// Unites the entries of each file and cell across ever larger distances, until `is_small` is true
/// for the last distance in bytes, which starts at 0. No entry is extended over bytes of `losses`.
/// The entries must be normalized. Returns false if even the largest distance is not enough.
[[nodiscard]] bool compact_entries(std::map<StampFileId, IndexedFile>& files,
                                   std::span<const ListedLoss> losses,
                                   const std::function<bool(std::uint64_t)>& is_small);

/// Compacts a listing or a page that exceeds kMaxIndexFileSize. Returns whether it then fits.
[[nodiscard]] bool fit_index_file(StampIndex& index, std::span<const ListedLoss> losses);

}  // namespace curlew
