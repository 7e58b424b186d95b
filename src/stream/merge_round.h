#pragma once

#include <span>
#include <vector>

#include "stream/merge_source.h"
#include "stream/overlap_marker.h"
#include "stream/range_sorter.h"

namespace curlew {

/// Merges every buffered event that no unread event can precede, by time, then source index, then
/// input order. It divides them into ranges that fit in a core's cache.
class MergeRound {
 public:
  MergeRound() = default;
  /// Requires refill_sources(). If the new round is finished, every source has ended. Nothing else
  /// may change `sources` until it is.
  explicit MergeRound(std::span<MergeSource> sources);

  [[nodiscard]] bool is_finished() const { return next_range_ == last_keys_.size(); }

  /// Returns the next ranges, which are not empty: all of them on several threads, and otherwise
  /// one, which then stays in the cache for its consumer. The last call consumes the sources'
  /// events. Requires !is_finished().
  [[nodiscard]] std::vector<OverlapMarker::MarkedBatch> merge_next_ranges(
      const OverlapMarker& marker);

 private:
  void find_ready_events();
  void split_into_ranges();
  [[nodiscard]] OverlapMarker::MarkedBatch merge_range(RangeSorter& sorter, std::size_t range,
                                                       const OverlapMarker& marker) const;
  [[nodiscard]] std::vector<OverlapMarker::MarkedBatch> merge_in_parallel(
      std::size_t task_count, const OverlapMarker& marker) const;
  void consume_events();

  std::span<MergeSource> sources_;
  std::vector<SourceInterval> ready_;  ///< Omits the sources without a ready event.
  std::vector<std::int64_t> last_times_ns_;  ///< Of each element of `ready_`.
  std::optional<RangeSorter> sorter_;  ///< For a round on one thread.
  std::vector<EventKey> last_keys_;  ///< Of each range.
  std::int64_t min_time_ns_ = TimeSlice::kMaxNs;
  std::size_t mean_range_size_ = 0;
  std::size_t next_range_ = 0;
};

}  // namespace curlew
