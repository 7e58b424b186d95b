#pragma once

#include <optional>
#include <vector>

#include "merger/returned_slices.h"
#include "merger/slice_update.h"

// Invariant: a reader takes only a revision that has the events of every manifest that it has read
// of the slice. If a quorum lacks some of them, their source has a gap only if the quorum has
// merged a later listing than the one that had them. Until then the host may still deliver them.

namespace curlew {

/// What a reader knows of one slice.
struct SliceKnowledge {
  std::optional<ReturnedSlice> returned;
  /// The join of the manifests that it had read then; empty if it is no longer in memory.
  std::optional<SliceManifest> returned_manifest;
  SliceManifest joined;  ///< Of all that it has read. select_revisions() raises it.
};

struct RevisionSelection {
  /// The reader has a revision to take, now or later.
  bool is_pending = false;
  /// Those that it may take now. They have the same events, and the states of the join.
  std::vector<StoredRevision> revisions;
  /// The state that it waits with, if a merger has the slice.
  SliceManifest awaited;
  bool is_partial = false;  ///< See ReturnedSlice.
};

/// `revisions` are those that the mergers have now. A first revision needs `min_state`. A later one
/// may have a gap, which the reader must learn of.
[[nodiscard]] RevisionSelection select_revisions(SliceKnowledge& knowledge,
                                                 std::vector<StoredRevision> revisions,
                                                 SourceState min_state, bool has_quorum);

/// Returns how many events of `manifest` the reader may not have returned. That is exact if the
/// revision includes the returned one.
[[nodiscard]] std::uint64_t count_added_events(const SliceKnowledge& knowledge,
                                               const SliceManifest& manifest);

}  // namespace curlew
