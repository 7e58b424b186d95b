#pragma once

#include <memory>
#include <memory_resource>
#include <span>
#include <vector>

#include "stream/settled_runs.h"

namespace curlew {

/// The layout of a 64-bit key that has all that a slice stores of a usual event. From the top: its
/// time in the range, its file, kEscapeBit, and the stored values of its late and early distance.
/// With kEscapeBit, the lower bits are an index into SortedRange::escaped_rows instead.
struct RowKey {
  static constexpr unsigned kDistanceBitCount = 10;
  static constexpr std::uint64_t kDistanceMask = (1 << kDistanceBitCount) - 1;
  static constexpr std::uint64_t kEscapeBit = 1 << (2 * kDistanceBitCount);
  static constexpr unsigned kFileShift = 2 * kDistanceBitCount + 1;

  [[nodiscard]] std::uint64_t get_time_offset_ns(std::uint64_t key) const {
    return key >> time_shift;
  }
  [[nodiscard]] std::uint32_t get_file_index(std::uint64_t key) const {
    return static_cast<std::uint32_t>((key & ((std::uint64_t{1} << time_shift) - 1)) >> kFileShift);
  }

  unsigned time_shift = kFileShift;
};

/// The stored values of an event that do not fit in its key.
struct EscapedRow {
  std::uint64_t status;  ///< kUncertainStatus for a synchronized event.
  std::uint64_t earliest;
  std::uint64_t latest;
  std::uint64_t event_id;
};

struct SortedRange {
  [[nodiscard]] std::int64_t get_time_ns(std::size_t index) const {
    return static_cast<std::int64_t>(min_time_ns + layout.get_time_offset_ns(keys[index]));
  }

  std::span<const std::uint64_t> keys;
  RowKey layout;
  std::uint64_t min_time_ns = 0;
  std::vector<EscapedRow> escaped_rows;
  /// The stored identifier of each key. If it is empty, that is 0 unless the key is escaped.
  std::vector<std::uint64_t> event_ids;
};

/// Sorts the events of one segment, a range of times after the other. A range repays its visit to
/// each run, and is otherwise small enough for a core's cache.
class SegmentSorter {
 public:
  /// `pool` must outlive the sorter.
  SegmentSorter(std::size_t file_count, std::pmr::memory_resource& pool);

  /// Starts with the events between the two points. Keeps the reference to `runs`.
  void start_segment(std::span<const SettledRun> runs, const RunPositions& begin,
                     const RunPositions& end);
  /// Returns false after the segment's last range. The functions below refer to this range.
  [[nodiscard]] bool sort_next_range();

  [[nodiscard]] const SortedRange& get_range() const { return range_; }
  /// Returns an event with the time and the file of key `index`.
  [[nodiscard]] StampedEvent find_event(std::size_t index) const;
  /// Returns the events, in the order of the runs. list_order() has each key's index among them.
  [[nodiscard]] std::span<StampedEvent> expand_events();
  [[nodiscard]] std::span<const std::uint32_t> list_order();
  /// Sets the positions of the runs that have events in the segment.
  void update_positions(RunPositions& begin, RunPositions& end) const;

 private:
  /// What each visit to a run needs.
  struct Cursor {
    const std::uint64_t* next_word;
    /// The run's base if `is_vectorized`, or else the time of its next event.
    std::int64_t time_ns;
    std::uint32_t remaining_count;
    std::uint32_t taken_count;  ///< By the current range.
    std::uint32_t file_index;
    bool has_id_words;
    bool is_vectorized;  ///< The event before `next_word` is the file's previous event.
  };
  struct RunSpan {
    const SettledRun* run;
    std::uint32_t begin_index;
    std::uint32_t end_index;
    bool has_predicted_ids;  ///< A key needs no escape for its identifier.
  };

  [[nodiscard]] std::uint32_t get_position(std::size_t cursor_index) const {
    return spans_[cursor_index].end_index - cursors_[cursor_index].remaining_count;
  }
  /// Returns the event before `index` of the cursor's run, from which a slice predicts that one.
  [[nodiscard]] StampedEvent get_predecessor(std::size_t cursor_index, std::uint32_t index) const;
  /// Makes the keys of the events up to `max_time_ns`, and returns their number.
  std::size_t gather_keys(std::int64_t max_time_ns);
  /// Does so for one cursor, an event at a time, unless it first becomes `is_vectorized`. Returns
  /// the time of its next event.
  std::int64_t gather_events(std::size_t cursor_index, std::int64_t max_time_ns,
                             std::uint64_t* keys);

  std::span<const SettledRun> runs_;
  std::vector<Cursor> cursors_;
  std::vector<RunSpan> spans_;                ///< As `cursors_`.
  std::vector<std::uint32_t> first_cursors_;  ///< By file.
  bool lists_event_ids_ = false;
  std::size_t remaining_count_ = 0;
  std::int64_t next_time_ns_ = 0;  ///< Of the first remaining event.
  std::int64_t last_time_ns_ = 0;
  double mean_gap_ns_ = 0;
  std::pmr::memory_resource& pool_;
  std::shared_ptr<std::uint64_t> key_memory_;  ///< Arrays of `key_capacity_`.
  std::size_t key_capacity_ = 0;
  SortedRange range_;
  std::vector<std::uint32_t> order_;
  std::vector<std::uint32_t> next_indices_;  ///< By file.
  std::vector<StampedEvent> events_;
};

}  // namespace curlew
