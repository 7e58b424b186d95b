#pragma once

#include <optional>
#include <vector>

#include "merger/merger_status.h"

// Invariant: each change that a source or a peer has reported up to its position here is in the
// stored slices, or its slice is in one of the sets here. A run that resumes from a checkpoint is
// thus like one that was paused since, however old the checkpoint is.
//
// Invariant: no slice is stored before a durable checkpoint has it in `writable_slices`. The next
// run can thus announce every revision that the peers may have missed.

namespace curlew {

/// What the scheduler needs of a listing to find the changes in a later one.
struct ListingPosition {
  ListingVersion version;
  std::int64_t watermark_ns = 0;
  std::int64_t begin_ns = 0;
  std::vector<StreamInterval> unproved_gaps;
};

struct SourceCheckpoint {
  std::optional<ListingPosition> position;
  SliceSet waiting_slices;
  SliceSet unverified_slices;  ///< They are checked when the source answers.
  std::int64_t partial_begin_slice = 0;
};

struct PeerCheckpoint {
  std::optional<ChangePosition> position;
  std::uint64_t heartbeat_count = 0;
  bool is_available = true;
  SliceSet unread_slices;  ///< They are checked when the peer answers.
  SliceSet repaired_slices;
  std::int64_t retention_ns = 0;  ///< 0 if it is unknown.
};

struct SchedulerCheckpoint {
  /// Identifies the settings that decide what a slice needs and which mergers hold it.
  std::uint64_t configuration_id = 0;
  SliceRange slices;  ///< It describes only these.
  SliceSet pending_slices;
  SliceSet unlisted_slices;
  SliceSet writable_slices;
  std::vector<SliceChange> changes;
  std::vector<ChangePosition> runs;  ///< The last one has written it.
  std::vector<SourceCheckpoint> sources;
  std::vector<PeerCheckpoint> peers;
};

}  // namespace curlew
