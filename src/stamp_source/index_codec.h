#pragma once

#include <optional>

#include "stamp_format/writer_record.h"
#include "stamp_source/stamp_index.h"

namespace curlew {

[[nodiscard]] Bytes encode_stamp_index(const StampIndex& index);

/// Keeps only the entries whose cells overlap `interval`, if it has a value.
[[nodiscard]] Result<StampIndex> decode_stamp_index(ByteView bytes,
                                                    std::optional<StreamInterval> interval = {});

/// How far the publisher has indexed one writer.
struct WriterPosition {
  enum class State : std::uint8_t { kReading, kAwaitingNextFile, kDead, kClosed };

  State state = State::kReading;
  std::uint64_t file_index = 0;
  std::uint64_t offset = sizeof(stamp_format::FileHeader);  ///< Of the next block.
  /// The end of the last block with events, or of the last damage.
  std::uint64_t range_offset = sizeof(stamp_format::FileHeader);
  /// No later block is expected to be indexed before this time.
  std::int64_t watermark_ns = stamp_format::kNoTimeNs;
  /// The writer's own last watermark in this file, which applies to the blocks from `offset` on.
  std::int64_t file_watermark_ns = stamp_format::kNoTimeNs;
  std::int64_t max_time_ns = stamp_format::kNoTimeNs;
  /// The most by which an indexed event was behind an earlier watermark of its file.
  std::int64_t max_lateness_ns = 0;
  /// The writer's files from before this time may have been indexed, merged and deleted. It is
  /// kNoTimeNs once the position has passed it.
  std::int64_t reindexed_end_ns = stamp_format::kNoTimeNs;
  /// The `event_end_offset` of the record by which the writer was found dead.
  std::uint64_t dead_end_offset = 0;
  /// The writer's files have appeared without a registration, in a directory that was already
  /// indexed. Its lock elsewhere is then no sign of a replaced directory.
  bool is_imported = false;
  bool is_in_gap = false;  ///< Only from a checkpoint of version 1: the gap is not yet listed.
  stamp_format::Placement placement;  ///< Its checksum is 0.

  /// Returns whether an earlier index or position may have listed an event at `time_ns`.
  [[nodiscard]] bool is_reindexed(std::int64_t time_ns) const { return time_ns < reindexed_end_ns; }
  bool operator==(const WriterPosition&) const = default;
};

/// Lets a restarted publisher skip what it has indexed. It may lag behind the listing.
struct IndexCheckpoint {
  std::uint64_t index_id = 0;
  std::map<std::uint64_t, WriterPosition> writers;  ///< By writer identifier.

  bool operator==(const IndexCheckpoint&) const = default;
};

[[nodiscard]] Bytes encode_checkpoint(const IndexCheckpoint& checkpoint);
[[nodiscard]] Result<IndexCheckpoint> decode_checkpoint(ByteView bytes);

}  // namespace curlew
