#pragma once

#include <span>

#include "stream/extreme_ends.h"
#include "stream/merge_options.h"
#include "stream/settled_runs.h"

// Applies the rules of OverlapMarker to any range of a round, without the result of another range.

namespace curlew {

struct FileClock {
  std::uint32_t overlap_group = 0;  ///< As OverlapMarker::get_overlap_group().
  // Of the file's synchronized events so far.
  std::uint64_t max_earliest_distance_ns = 0;
  std::uint64_t max_latest_distance_ns = 0;
};

/// The synchronized events on one side of a point in the merged order.
template <typename Ends>
struct SideEnds {
  /// Adds an event at the time that is nearest to the point. Returns whether another file has one.
  bool add_tie(std::int64_t time_ns, std::uint32_t file_index) {
    const bool has_conflict =
        time_ns == tie_time_ns && tie_file_index != Ends::kNoGroup && tie_file_index != file_index;
    tie_time_ns = time_ns;
    tie_file_index = has_conflict ? kUnorderedGroup : file_index;
    return has_conflict;
  }

  Ends intervals;
  std::int64_t tie_time_ns = 0;
  std::uint32_t tie_file_index = Ends::kNoGroup;  ///< kUnorderedGroup for several.
};

/// The settled events of all files, and what is known of the others.
struct SliceRound {
  /// Returns the ends of the events before `positions`, including earlier rounds. It may omit those
  /// below `limit_ns`. No event before `positions` is later than `time_ns`, and none after earlier.
  [[nodiscard]] SideEnds<LatestEnds> find_earlier_ends(const RunPositions& positions,
                                                       std::int64_t time_ns,
                                                       std::int64_t limit_ns) const;
  /// The same for the events after `positions`, and ends above `limit_ns`. Omits unsettled events.
  [[nodiscard]] SideEnds<EarliestEnds> find_later_ends(const RunPositions& positions,
                                                       std::int64_t time_ns,
                                                       std::int64_t limit_ns) const;

  /// Sets `is_uncertain` for `events`, which are those between the two points, in any order.
  /// `order` has their indices in the merged order.
  void mark_events(const RunPositions& begin, const RunPositions& end,
                   std::span<const std::uint32_t> order, std::span<StampedEvent> events) const;

  std::vector<SettledRun> runs;
  std::vector<FileClock> clocks;      ///< By file.
  SideEnds<LatestEnds> earlier_ends;  ///< Of earlier rounds, and the events before the slice.
  SideEnds<EarliestEnds> later_ends;  ///< Of the events after the slice that have been read.
};

}  // namespace curlew
