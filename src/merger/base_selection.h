#pragma once

#include "merger/slice_update.h"

namespace curlew {

/// Assigns each file of `joined` to one of `revisions` that has all of it, and uses few of them.
/// A single base has no `files` unless `has_new_blocks`, because nothing is then merged.
[[nodiscard]] std::vector<MergeBase> select_bases(std::span<const StoredRevision> revisions,
                                                  const SliceManifest& joined, bool has_new_blocks);

}  // namespace curlew
