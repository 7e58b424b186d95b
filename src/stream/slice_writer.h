#pragma once

#include <memory>

#include "stream/slice_format.h"

namespace curlew {

/// Encodes a slice file. Its bytes do not depend on how the events are divided into calls.
class SliceWriter {
 public:
  /// `write_bytes` must outlive the writer.
  SliceWriter(std::size_t file_count, const ByteWriteFunction& write_bytes);

  /// `events` continue the time order, and have indices below `file_count` and no text.
  [[nodiscard]] Result<> write_events(std::span<const StampedEvent> events);

  /// Sets the event counts in `directory`, writes it, and returns the file's size.
  [[nodiscard]] Result<std::uint64_t> finish_file(SliceDirectory& directory);

 private:
  /// `events` fit in the current chunk.
  void append_to_chunk(std::span<const StampedEvent> events);
  void finish_chunk();
  Result<> finish_segment();
  /// Writes the file's header before its first bytes.
  Result<> write_part(stamp_format::Bytes bytes);

  const ByteWriteFunction& write_bytes_;
  std::uint64_t file_size_ = 0;
  SliceTotals totals_;
  std::vector<slice_format::FileState> files_;
  std::vector<slice_format::Segment> segments_;
  slice_format::Segment segment_;
  Bytes segment_bytes_;
  std::unique_ptr<slice_format::ChunkColumns> columns_;
  std::size_t chunk_event_count_ = 0;
  std::int64_t chunk_start_ns_ = 0;  ///< What the time of its first event is relative to.
};

}  // namespace curlew
