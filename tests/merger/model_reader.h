#pragma once

#include "merger/revision_selection.h"

namespace curlew {

/// Uses select_revisions() for one slice, as StreamFollower does.
class ModelReader {
 public:
  explicit ModelReader(SourceState min_state) : min_state_(min_state) {}

  /// Returns the revision that it takes.
  std::optional<SliceManifest> examine_revisions(const std::vector<StoredRevision>& revisions,
                                                 bool has_quorum, bool can_download = true) {
    const RevisionSelection selection =
        select_revisions(knowledge, revisions, min_state_, has_quorum);
    is_pending = selection.is_pending;
    is_partial = selection.is_partial;
    awaited_state = selection.awaited.get_state();
    if (selection.revisions.empty() || !can_download) {
      return std::nullopt;
    }
    const SliceManifest& manifest = selection.revisions.back().manifest;
    added_count = count_added_events(knowledge, manifest);
    knowledge.returned = {manifest.data.totals.event_count, 0, manifest.get_state(),
                          selection.is_partial};
    knowledge.returned_manifest = knowledge.joined;
    is_pending = false;
    return manifest;
  }

  SliceKnowledge knowledge;
  bool is_pending = false;
  bool is_partial = false;
  SourceState awaited_state = SourceState::kMissing;
  std::uint64_t added_count = 0;

 private:
  SourceState min_state_;
};

}  // namespace curlew
