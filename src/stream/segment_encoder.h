#pragma once

#include "stream/range_marker.h"
#include "stream/segment_sorter.h"
#include "stream/slice_writer.h"

namespace curlew {

/// Sorts, marks and encodes one segment of a round after the other, on one thread.
class SegmentEncoder {
 public:
  /// `clock_indices` has an element for each file. It and `pool` must outlive the encoder.
  SegmentEncoder(std::span<const std::uint32_t> clock_indices, std::pmr::memory_resource& pool)
      : sorter_(clock_indices.size(), pool),
        clock_indices_(clock_indices),
        gap_meter_(clock_indices) {}

  /// Overwrites `segment` with the events between the two points, of which there is at least one.
  /// Returns the latest end of a certain event, if any: an unsettled event must not reach it.
  [[nodiscard]] std::optional<std::int64_t> encode_segment(const SliceRound& round,
                                                           const RunPositions& begin,
                                                           const RunPositions& end,
                                                           EncodedSegment& segment);

 private:
  /// Returns true if each time of the range is within intervals of two clocks, so that every event
  /// is uncertain. At a high rate, that takes a few of the events.
  bool is_range_covered();
  /// Fills `certain_flags_` for the range.
  void mark_range(const SliceRound& round, std::optional<std::int64_t>& certain_latest_ns);
  /// Appends `count` keys of the range to the chunk.
  void append_rows(std::size_t first_index, std::size_t count, EncodedSegment& segment);
  void finish_chunk(EncodedSegment& segment);

  SegmentSorter sorter_;
  std::span<const std::uint32_t> clock_indices_;
  SegmentGapMeter gap_meter_;
  RunPositions range_begin_;
  RunPositions range_end_;
  LatestEnds covering_ends_;  ///< Of intervals that start no later than any further event's time.
  std::vector<std::uint8_t> certain_flags_;  ///< For each key of the range, or empty.
  std::int64_t previous_time_ns_ = 0;
  std::size_t row_count_ = 0;
  /// The bitwise OR of each column. The status and the identifier are all zeros between chunks.
  slice_format::ColumnBits column_bits_{};
  slice_format::ChunkColumns columns_{};
};

}  // namespace curlew
