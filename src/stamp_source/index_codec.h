#pragma once

#include <optional>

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
  std::uint64_t counter_event_count = 0;  ///< In this file, before `offset`.
  /// No later block is expected to be indexed before this time.
  std::int64_t watermark_ns = stamp_format::kNoTimeNs;
  std::int64_t max_time_ns = stamp_format::kNoTimeNs;
  bool is_in_gap = false;  ///< Blocks are missing, and no later one has limited their times.
  // As in ListedFile.
  stamp_format::ReferencePoint reference;
  std::int64_t initial_time_ns = stamp_format::kNoTimeNs;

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
