#pragma once

#include <memory>

#include "stream/segment_gap.h"
#include "stream/slice_format.h"

namespace curlew {

struct EncodedSegment {
  /// Keeps the memory.
  void clear_events();
  /// `bits` has the bitwise OR of each column. May overwrite the rows after `row_count` with zeros.
  void append_chunk(slice_format::ChunkColumns& columns, std::size_t row_count,
                    const slice_format::ColumnBits& bits);
  /// Completes `entry`, which has its times.
  void seal_entry(SegmentGapMeter& gap_meter);

  slice_format::Segment entry;
  SliceTotals totals;  ///< Without the distances.
  Bytes bytes;
};

/// Encodes a slice file. Its bytes do not depend on how the events are divided into calls.
class SliceWriter {
 public:
  /// `clock_indices` are as for SegmentGapMeter. They and `write_bytes` must outlive the writer.
  SliceWriter(std::size_t file_count, const ByteWriteFunction& write_bytes,
              std::span<const std::uint32_t> clock_indices = {});

  /// `events` continue the time order, and have indices below `file_count` and no text.
  [[nodiscard]] Result<> write_events(std::span<const StampedEvent> events);

  /// These two replace write_events(). `event_counts` has an element for each file.
  [[nodiscard]] Result<> write_segment(const EncodedSegment& segment);
  void count_file_events(std::span<const std::size_t> event_counts);

  /// Sets the event counts in `directory`, writes it, and returns the file's size.
  [[nodiscard]] Result<std::uint64_t> finish_file(SliceDirectory& directory);

 private:
  void finish_chunk();
  Result<> finish_segment();
  /// Writes the file's header before its first bytes.
  Result<> write_part(stamp_format::Bytes bytes);

  const ByteWriteFunction& write_bytes_;
  std::uint64_t file_size_ = 0;
  SliceTotals totals_;
  std::vector<slice_format::FileState> files_;
  std::vector<slice_format::Segment> segments_;
  EncodedSegment segment_;
  SegmentGapMeter gap_meter_;
  std::unique_ptr<slice_format::ChunkColumns> columns_;
  std::size_t chunk_event_count_ = 0;
  std::int64_t chunk_start_ns_ = 0;  ///< What the time of its first event is relative to.
};

}  // namespace curlew
