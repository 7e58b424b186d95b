#pragma once

#include <span>
#include <tuple>
#include <vector>

#include "stream/merge_source.h"
#include "stream/range_events.h"

namespace curlew {

/// An event's position in the total order: its time, its source's index, and its index among the
/// source's settled events.
using EventKey = std::tuple<std::int64_t, std::uint32_t, std::size_t>;

/// A position in a source's settled events.
struct SourceCursor {
  /// Continues with the run after `run`, which ends by `max_end_index`.
  void load_run(const MergeSource& source, std::size_t max_end_index = SIZE_MAX);
  /// Advances to the first event whose key is above `key`.
  void skip_events(const MergeSource& source, const EventKey& key);

  [[nodiscard]] std::size_t get_event_index() const { return end_index - run.get_count(); }

  EventRun run;
  std::size_t end_index = 0;  ///< Of `run`.
  std::uint32_t source_index = 0;
  bool is_last_run = true;
};

/// Merges the settled events of some sources, one range of keys after the other.
///
/// Each visit to a source misses the cache and the TLB, so a range has many events of each. To stay
/// near the cache all the same, a packed event is sorted as one SortKey that contains it, and
/// becomes a StampedEvent only as it leaves.
class RangeSorter {
 public:
  /// Keeps the reference to `sources`. The caller then sets the cursors, in the sources' order.
  void set_sources(std::span<const MergeSource> sources, std::size_t cursor_count) {
    sources_ = sources;
    cursors_.resize(cursor_count);
  }
  [[nodiscard]] SourceCursor& get_cursor(std::size_t index) { return cursors_[index]; }

  /// Takes the next events, up to and including `last_key`, which is the key of one of them. None
  /// is before `min_time_ns`. `expected_count` only affects the speed.
  void gather_range(std::int64_t min_time_ns, const EventKey& last_key, std::size_t expected_count);
  void sort_range();

  [[nodiscard]] bool has_sorted_events() const { return !sorted_keys_.empty(); }
  /// Returns the next `max_count` events of that range, or all of them if one has text.
  [[nodiscard]] EventBatch take_batch(std::size_t max_count);

 private:
  /// Takes the events with times up to `max_time_ns` from the cursors in [first_index, end_index).
  void gather_events(std::size_t first_index, std::size_t end_index, std::int64_t max_time_ns);
  // These do so for one run.
  void gather_run(SourceCursor& cursor, std::int64_t max_time_ns);
  /// Stops where the events need another RunBase. Returns whether it did.
  template <bool kHasIdWords>
  bool gather_into_keys(SourceCursor& cursor, std::int64_t max_time_ns);
  void unpack_run(SourceCursor& cursor, std::int64_t max_time_ns);
  void copy_unpacked_run(SourceCursor& cursor, std::int64_t max_time_ns);
  /// In a loop of their own, the cache misses on the texts overlap.
  void join_text_parts();
  /// For the last element of RangeEvents::unpacked_events.
  void add_unpacked_key(std::int64_t time_ns);

  std::span<const MergeSource> sources_;
  std::vector<SourceCursor> cursors_;

  // Of the current range. The first two vectors only grow, and use `gathered_count_` elements.
  std::vector<SortKey> keys_;
  std::vector<SortKey> scratch_keys_;
  std::size_t gathered_count_ = 0;
  RangeEvents range_;
  std::string text_;
  std::vector<std::string_view> text_parts_;  ///< In the sources.
  std::size_t text_size_ = 0;
  bool has_unsynchronized_events_ = false;
  TimeScale scale_{0, 0, 0};
  std::size_t prefetch_count_ = 0;
  std::span<const SortKey> sorted_keys_;  ///< Those that take_batch() has not returned.
};

}  // namespace curlew
