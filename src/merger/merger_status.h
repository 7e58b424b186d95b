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
  std::uint64_t number = 0;  ///< From 1 in each run.
  SliceRange slices;

  bool operator==(const SliceChange&) const = default;
};

/// What a merger publishes for its peers and its readers. It is advisory: it says where to look,
/// and only manifests say what a slice has.
struct MergerStatus {
  static constexpr std::size_t kMaxChangeCount = 256;

  SliceGrid grid;
  std::uint32_t merger_index = 0;
  std::uint32_t merger_count = 0;
  std::uint64_t run_id = 0;  ///< Random for each start.
  std::uint64_t heartbeat_count = 0;
  std::int64_t first_slice = 0;  ///< The stream's first slice that has not expired.
  std::int64_t next_slice = 0;   ///< The lowest of its new slices that is not yet stored.
  std::uint32_t reachable_source_count = 0;
  bool is_finished = false;          ///< It has stored its slices up to --to, and has exited.
  std::vector<SliceChange> changes;  ///< In ascending order. The first unites all older ones.
  // A status of version 1 has the defaults of these.
  std::uint32_t copy_count = 0;      ///< Its --copies.
  std::uint64_t settings_count = 0;  ///< Rises when it has stored other lifetimes in this run.
  /// It started without its settings, and has not yet checked every slice against its peers'.
  bool is_refilling = false;
  /// The first slice that is queued, running, to be retried, or waits for a source.
  std::int64_t first_pending_slice = kStreamLimit;

  void add_change(std::int64_t slice_index);

  /// Adds to `slices` those that may have changed since `previous`.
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
