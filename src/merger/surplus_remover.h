#pragma once

#include "merger/merger_state.h"
#include "merger/slice_builder.h"

// Invariant: a merger removes a slice that it has stored for another one only after it has read,
// from each of the slice's `--copies` preferred mergers, a revision that includes its own.

namespace curlew {

/// Frees the copies that takeovers and changes of the mergers have left. For one thread.
class SurplusRemover {
 public:
  SurplusRemover(MergerState& state, const BuilderContext& context)
      : state_(state), context_(context) {}

  /// Examines one group's directory. Returns false if none is due. With `keeps_takeovers`, a slice
  /// stays while this merger holds it for an unavailable one.
  bool examine_next_group(bool keeps_takeovers);

 private:
  /// Returns false if the slice must be examined again.
  [[nodiscard]] bool remove_slice(std::int64_t slice_index, bool keeps_takeovers);
  [[nodiscard]] bool is_stored_by_peers(std::int64_t slice_index, const SliceManifest& own) const;

  MergerState& state_;
  const BuilderContext& context_;
  SliceSet pass_slices_;  ///< The rest of the current pass.
  SteadyTime next_pass_time_;
};

}  // namespace curlew
