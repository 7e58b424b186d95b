#pragma once

#include <memory>

#include "stream/range_events.h"
#include "stream/segment_gap.h"
#include "stream/slice_format.h"

namespace curlew {

/// Encodes a slice file. Its bytes do not depend on how the events are divided into calls.
class SliceWriter {
 public:
  /// `clock_indices` are as for SegmentGapMeter. They and `write_bytes` must outlive the writer.
  SliceWriter(std::size_t file_count, const ByteWriteFunction& write_bytes,
              std::span<const std::uint32_t> clock_indices = {});

  /// `events` continue the time order, and have indices below `file_count` and no text.
  [[nodiscard]] Result<> write_events(std::span<const StampedEvent> events);

  /// As write_events() for the events of `range`, whose keys are sorted, with all set to uncertain.
  /// It expands only those that the previous key of their run does not predict.
  [[nodiscard]] Result<> write_uncertain_range(RangeEvents& range);

  /// Sets the event counts in `directory`, writes it, and returns the file's size.
  [[nodiscard]] Result<std::uint64_t> finish_file(SliceDirectory& directory);

 private:
  /// Accounts for `event_count` further rows of the chunk, and finishes what they fill.
  Result<> commit_rows(std::size_t event_count, std::int64_t first_ns, std::int64_t last_ns);
  /// Stores the next rows for at most RangeEvents::kExpandedCount `keys`.
  void store_key_rows(RangeEvents& range, std::span<const SortKey> keys);
  void finish_chunk();
  Result<> finish_segment();
  /// Writes the file's header before its first bytes.
  Result<> write_part(stamp_format::Bytes bytes);

  const ByteWriteFunction& write_bytes_;
  std::uint64_t file_size_ = 0;
  SliceTotals totals_;
  std::vector<slice_format::FileState> files_;
  std::vector<slice_format::Segment> segments_;
  std::vector<std::uint64_t> run_states_;  ///< For each run of the current range.
  slice_format::Segment segment_;
  SegmentGapMeter gap_meter_;
  Bytes segment_bytes_;
  std::unique_ptr<slice_format::ChunkColumns> columns_;
  std::size_t chunk_event_count_ = 0;
  std::int64_t chunk_start_ns_ = 0;  ///< What the time of its first event is relative to.
};

}  // namespace curlew
