#pragma once

#include <span>
#include <vector>

#include "stream/overlap_marker.h"
#include "stream/range_sorter.h"

namespace curlew {

/// Merges every settled event that no unread event can precede, by time, then source index, then
/// input order. It divides them into ranges of about equal size.
class MergeRound {
 public:
  /// Requires refill_sources(). If the new round is finished at once, every source has ended.
  /// Nothing else may change `sources` until it is finished.
  void start_round(std::span<MergeSource> sources);

  [[nodiscard]] bool is_finished() const { return last_keys_.empty(); }

  /// Returns the next batches, which are not empty: all of them on several threads, and otherwise a
  /// small one, which stays in the cache for its consumer. The last call consumes the sources'
  /// events. Requires !is_finished().
  [[nodiscard]] std::vector<OverlapMarker::MarkedBatch> merge_next_batches(
      const OverlapMarker& marker);

 private:
  void split_into_ranges(const EventKey& last_key);
  /// Gives each task's sorter the start of its first range.
  void place_cursors();
  [[nodiscard]] std::size_t get_first_range(std::size_t task) const {
    return task * last_keys_.size() / task_count_;
  }
  [[nodiscard]] std::int64_t get_min_time_ns(std::size_t range) const {
    return range == 0 ? min_time_ns_ : std::get<0>(last_keys_[range - 1]);
  }
  void gather_range(RangeSorter& sorter, std::size_t range) const;
  [[nodiscard]] std::vector<OverlapMarker::MarkedBatch> merge_in_parallel(
      const OverlapMarker& marker);
  void consume_events();

  std::span<MergeSource> sources_;
  std::vector<std::uint32_t>
      source_indices_;               ///< Omits most of the sources without an event in the round.
  std::vector<EventKey> last_keys_;  ///< Of each range.
  std::int64_t min_time_ns_ = 0;
  std::size_t mean_range_size_ = 0;
  std::size_t task_count_ = 0;
  std::vector<RangeSorter> sorters_;  ///< One for each task. Later rounds reuse their memory.
  std::size_t next_range_ = 0;
};

}  // namespace curlew
