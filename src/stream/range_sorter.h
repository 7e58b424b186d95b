#pragma once

#include <span>
#include <tuple>
#include <vector>

#include "stream/merge_source.h"
#include "stream/time_sort.h"

namespace curlew {

/// An event's position in the total order: its time, its source's index, and its index among the
/// source's settled events.
using EventKey = std::tuple<std::int64_t, std::uint32_t, std::size_t>;

/// A position in a source's settled events.
struct SourcePosition {
  std::uint32_t source_index = 0;
  std::size_t event_index = 0;
};

/// Merges the settled events of some sources, one range of keys after the other.
///
/// Each visit to a source misses the cache and the TLB, so a range has many events of each. They
/// are copied once, in 16 bytes each, and become StampedEvent objects only as they leave.
class RangeSorter {
 public:
  /// `starts` are sorted by source index. Keeps the reference to `sources`.
  void start_at(std::span<const MergeSource> sources, std::span<const SourcePosition> starts);

  /// Sorts the next events, up to and including `last_key`, which is the key of one of them. None
  /// is before `min_time_ns`. `expected_count` only affects the speed.
  void sort_range(std::int64_t min_time_ns, const EventKey& last_key, std::size_t expected_count);

  [[nodiscard]] bool has_sorted_events() const { return !sorted_keys_.empty(); }
  /// Returns the next `max_count` events of that range, or all of them if one has text.
  [[nodiscard]] EventBatch take_batch(std::size_t max_count);

  /// Returns the position after the sorted events, for the element `index` of `starts`.
  [[nodiscard]] SourcePosition get_position(std::size_t index) const {
    return {runs_[index].source_index, run_end_indices_[index] - runs_[index].get_count()};
  }

 private:
  static constexpr std::uint32_t kUnpacked = UINT32_MAX;

  struct GatheredEvent {
    std::uint64_t word;         ///< As in PackedEvents.
    std::uint32_t base_index;   ///< Into `bases_`, or kUnpacked.
    std::uint32_t extra_index;  ///< Into `event_ids_` or, with kUnpacked, `unpacked_events_`.
  };

  /// What the gathered events of one run share. The identifier of the one at index i is `first_id`,
  /// plus i times `id_step`, plus its element of `event_ids_`.
  struct RunBase {
    stamp_format::PackedEvents::Base base;
    std::uint64_t attributes;
    std::uint64_t first_id;
    std::uint64_t id_step;
  };

  /// Replaces the run `index` by the next one of its source, which ends by `end_index`.
  void load_run(std::size_t index, std::size_t end_index);
  /// Takes the events with times up to `max_time_ns` from the runs in [first_index, end_index).
  void gather_events(std::size_t first_index, std::size_t end_index, std::int64_t max_time_ns);
  // These do so for one run.
  void gather_run(EventRun& run, std::int64_t max_time_ns);
  template <bool kHasIdWords>
  void gather_packed_run(EventRun& run, std::int64_t max_time_ns);
  void gather_unpacked_run(EventRun& run, std::int64_t max_time_ns);

  std::span<const MergeSource> sources_;
  std::vector<EventRun> runs_;
  std::vector<std::size_t> run_end_indices_;

  // Of the current range. The first three vectors only grow, and use `gathered_count_` elements.
  std::vector<GatheredEvent> gathered_events_;
  std::vector<SortKey> keys_;
  std::vector<SortKey> scratch_keys_;
  std::size_t gathered_count_ = 0;
  std::vector<RunBase> bases_;
  std::vector<std::uint64_t> event_ids_;  ///< Starts with 0.
  std::vector<StampedEvent> unpacked_events_;
  std::string text_;
  bool has_unsynchronized_events_ = false;
  TimeScale scale_{0, 0, 0};
  std::size_t prefetch_count_ = 0;
  std::span<const SortKey> sorted_keys_;  ///< Those that take_batch() has not returned.
};

}  // namespace curlew
