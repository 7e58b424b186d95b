#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "merger/slice_set.h"
#include "merger/stream_settings.h"
#include "stamp_source/rollback_detector.h"

namespace curlew {

/// Slices of which a merger has stored a revision.
struct SliceChange {
  std::uint64_t number = 0;  ///< From 1. A run that resumes another one continues its numbers.
  SliceRange slices;

  bool operator==(const SliceChange&) const = default;
};

/// A position in a merger's changes.
struct ChangePosition {
  std::uint64_t run_id = 0;
  std::uint64_t number = 0;

  bool operator==(const ChangePosition&) const = default;
};

/// A new slice whose job is running.
struct RunningSlice {
  std::int64_t slice_index = 0;
  std::uint64_t data_id = 0;    ///< Of its merge's output, or 0 until there is one.
  std::uint64_t data_size = 0;  ///< The bytes of that output that are written.

  bool operator==(const RunningSlice&) const = default;
};

/// A new slice that its owner leaves to a peer with less work.
struct DelegatedSlice {
  std::int64_t slice_index = 0;
  std::uint32_t merger_index = 0;

  bool operator==(const DelegatedSlice&) const = default;
};

/// What a merger publishes for its peers and its readers. It is advisory: it says where to look,
/// and only manifests say what a slice has.
struct MergerStatus {
  static constexpr std::size_t kMaxChangeCount = 256;
  static constexpr std::size_t kMaxPreviousRunCount = 64;

  SliceGrid grid;
  std::uint32_t merger_index = 0;
  std::uint32_t merger_count = 0;
  std::uint64_t run_id = 0;  ///< Random for each start.
  std::uint64_t heartbeat_count = 0;
  std::int64_t first_slice = 0;  ///< The stream's first slice that has not expired.
  std::int64_t next_slice = 0;   ///< The lowest of its new slices that is not yet stored.
  std::uint32_t reachable_source_count = 0;
  bool is_finished = false;          ///< It has stored its slices up to --to, and has exited.
  std::vector<SliceChange> changes;  ///< As in stamp_source/change_log.h.
  // A status of version 1 has the defaults of these.
  std::uint32_t copy_count = 0;      ///< Its --copies.
  std::uint64_t settings_count = 0;  ///< Rises when it has stored other lifetimes in this run.
  /// It started without its settings, and has not yet checked every slice against its peers'.
  bool is_refilling = false;
  /// The first slice that is queued, running, to be retried, or waits for a source.
  std::int64_t first_pending_slice = kStreamLimit;
  std::int64_t retention_ns = kStreamLimit;
  /// It has started, or left to others, each of its new slices before this one.
  std::int64_t next_unstarted_slice = 0;
  bool is_accepting = false;         ///< It would start another new slice at once.
  std::uint64_t stored_count = 0;    ///< The revisions that it has stored in this run.
  std::uint64_t progress_count = 0;  ///< Rises while a merge writes output.
  std::vector<RunningSlice> running_slices;
  std::vector<DelegatedSlice> delegated_slices;
  std::vector<std::uint32_t> unavailable_mergers;  ///< The peers whose slices it takes over.
  /// The runs whose changes it continues, each with the last number that it has inherited.
  std::vector<ChangePosition> previous_runs;

  void add_change(SliceRange slices);
  void add_change(std::int64_t slice_index) { add_change({slice_index, slice_index + 1}); }
  [[nodiscard]] ChangePosition get_change_position() const;

  /// Adds to `slices` those that may have changed since `position`.
  void list_changes(const ChangePosition& position, SliceSet& slices, SliceRange limits) const;
  void list_changes(const std::optional<MergerStatus>& previous, SliceSet& slices,
                    SliceRange limits) const;

  bool operator==(const MergerStatus&) const = default;
};

/// What a merger has seen of its sources, itself or through its peers.
struct StreamObservations {
  struct Source {
    std::string name;
    SourceObservations observations;

    bool operator==(const Source&) const = default;
  };

  std::vector<Source> sources;

  bool operator==(const StreamObservations&) const = default;
};

}  // namespace curlew
