#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "stream/batch_queue.h"
#include "stream/extreme_ends.h"
#include "stream/merge_options.h"

namespace curlew {

/// Sets `is_uncertain` on a stream of events in time order. Two events conflict if they come from
/// different clocks or interfaces and their intervals overlap, or if their times are equal and no
/// source orders them. A batch is held back while a future event could conflict with one of its
/// unmarked events.
class OverlapMarker {
 public:
  /// What decides whether a set of events conflicts with an event on one side of it.
  template <typename Ends>
  struct Frontier {
    Ends intervals;  ///< Grouped by get_overlap_group().
    Ends times;      ///< Grouped by get_tie_group(). Empty unless `checks_ties_`.

    void add_frontier(const Frontier& other) {
      intervals.add_ends(other.intervals);
      times.add_ends(other.times);
    }
    [[nodiscard]] bool has_conflict(const auto& opposite) const {
      return intervals.meets_ends(opposite.intervals) || times.meets_ends(opposite.times);
    }
  };

  /// Both frontiers of a set of events.
  struct Extent {
    Frontier<EarliestEnds> earliest;
    Frontier<LatestEnds> latest;
  };

  /// A batch whose events are marked against each other.
  struct MarkedBatch {
    EventBatch batch;
    Extent all_events;
    Extent certain_events;
    std::uint64_t certain_count = 0;
    std::size_t certain_prefix_size = 0;  ///< Every later event is uncertain.
  };

  struct SourceOrder {
    std::uint32_t clock_index = 0;
    bool has_ordered_ties = true;
    bool has_ordered_overlaps = true;
    bool has_interfaces = false;
  };

  OverlapMarker(std::vector<SourceOrder> sources, std::size_t max_byte_count);

  /// `batch` is in time order, and not empty. Thread-safe.
  [[nodiscard]] MarkedBatch mark_batch(EventBatch batch) const;

  /// Adds intervals of a source that precede or follow the whole stream. It takes effect with the
  /// next add_batches().
  void add_outside_ends(const OutsideEnds& ends, std::uint32_t source_index);

  [[nodiscard]] Result<> add_batches(std::vector<MarkedBatch> batches);

  /// Returns false if an event conflicts with one that was already released as certain.
  [[nodiscard]] bool is_consistent() const { return is_consistent_; }

  /// Returns the oldest batch, unless a future event whose interval starts up to `lookahead_ns`
  /// before its time could change it. An empty `lookahead_ns` means that there is no future event.
  [[nodiscard]] Result<std::optional<EventBatch>> release_batch(
      std::optional<std::uint64_t> lookahead_ns);

  [[nodiscard]] const std::vector<SourceOrder>& get_source_orders() const { return sources_; }

  /// Counts the released events only.
  [[nodiscard]] std::uint64_t get_uncertain_count() const { return uncertain_count_; }

 private:
  struct HeldBatch {
    MarkedBatch marked;  ///< Its events are in `queued_batches_` until it is the oldest.
    Frontier<EarliestEnds> later_events;  ///< See `summarized_count_`.
  };

  /// Each interface of a capture counts as a clock.
  [[nodiscard]] std::uint32_t get_clock_index(std::uint32_t source_index) const {
    const std::uint32_t file_index = source_index % StampedEvent::kMaxSourceCount;
    return source_index - file_index + sources_[file_index].clock_index;
  }
  /// Events whose intervals overlap conflict unless their groups are equal.
  [[nodiscard]] std::uint32_t get_overlap_group(std::uint32_t source_index) const;
  /// Events with equal times conflict unless their groups are equal.
  [[nodiscard]] std::uint32_t get_tie_group(std::uint32_t source_index) const;
  /// Scans away from `outside`, and marks each event whose interval conflicts with it or with a
  /// scanned event. Returns the ends of both.
  template <typename Ends>
  Ends mark_overlaps(std::span<StampedEvent> events, Ends outside) const;
  /// Marks the events that conflict with an event at the same time.
  void mark_ties(std::span<StampedEvent> events) const;
  /// Marks `events`, which all conflict with earlier ones, and adds their intervals to `extent`.
  void mark_covered_events(std::span<StampedEvent> events, Extent& extent) const;
  /// These cover the events whose attribute bits under `mask` are just those of a synchronized one.
  template <typename Ends>
  [[nodiscard]] Ends find_interval_ends(std::span<const StampedEvent> events,
                                        std::uint64_t mask) const;
  template <typename Ends>
  [[nodiscard]] Ends find_time_ends(std::span<const StampedEvent> events, std::uint64_t mask) const;
  void summarize_certain_events(MarkedBatch& marked) const;
  /// Marks the events that conflict with `frontier`, whose events are outside the batch.
  template <typename Ends>
  void mark_against(MarkedBatch& marked, const Frontier<Ends>& frontier) const;

  std::vector<SourceOrder> sources_;
  bool has_interfaces_ = false;
  bool checks_ties_ = false;  ///< Some sources share a clock, or one has unordered ties.
  std::deque<HeldBatch> held_batches_;
  /// What follows one of the first this many held batches is its `later_events` and
  /// `recent_events_`. They are computed again once none is left, so each batch costs O(1).
  std::size_t summarized_count_ = 0;
  Frontier<EarliestEnds> recent_events_;
  BatchQueue queued_batches_;
  std::int64_t last_time_ns_ = 0;
  Frontier<LatestEnds> earlier_events_;
  Frontier<EarliestEnds> events_after_stream_;
  Frontier<LatestEnds> released_certain_events_;
  std::uint64_t uncertain_count_ = 0;
  bool is_consistent_ = true;
};

}  // namespace curlew
