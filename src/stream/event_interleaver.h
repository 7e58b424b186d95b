#pragma once

#include "stream/overlap_marker.h"
#include "stream/slice_directory.h"

namespace curlew {

/// Merges a few sorted streams of one slice's events, and marks the result again. More events never
/// make one certain, so the streams' flags stay. Equal keys keep the order of the streams.
class EventInterleaver {
 public:
  /// Returns the next events, which stay valid until the next call; or none at the end.
  using EventStream = std::function<Result<std::span<const StampedEvent>>()>;

  /// No interval starts more than `lookahead_ns` before its time. Beyond `buffer_byte_count`,
  /// events whose flags are not final move to TMPDIR.
  EventInterleaver(std::vector<OverlapMarker::SourceOrder> files, std::uint64_t lookahead_ns,
                   std::size_t buffer_byte_count)
      : marker_(std::move(files), buffer_byte_count), lookahead_ns_(lookahead_ns) {}

  void add_stream(EventStream stream) {
    streams_.push_back(std::move(stream));
    unread_events_.emplace_back();
  }

  // These add the ends of a file's events outside the slice. A stream may call them: for those
  // before the slice in its first call, and for those after it in any.
  void add_outside_ends(const OutsideEnds& ends, std::uint32_t file_index) {
    marker_.add_outside_ends(ends, file_index);
  }
  void add_file_ends(const SliceSource& file, std::uint32_t file_index);

  /// As SliceReader::read_batch().
  [[nodiscard]] Result<bool> read_batch(EventBatch& batch);
  /// The same with the streams' own flags. A caller uses only one of the two.
  [[nodiscard]] Result<bool> read_unmarked_batch(EventBatch& batch);

 private:
  /// Returns false, and appends nothing, at the end.
  Result<bool> append_events(EventBatch& batch);
  /// Reuses the memory of `batch`.
  Result<> mark_next_events(EventBatch batch);

  OverlapMarker marker_;
  std::optional<std::uint64_t> lookahead_ns_;  ///< Empty once all streams have ended.
  std::vector<EventStream> streams_;           ///< Null after its end.
  std::vector<std::span<const StampedEvent>> unread_events_;
};

}  // namespace curlew
