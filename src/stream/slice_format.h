#pragma once

#include <array>

#include "stamp_format/simd_lanes.h"
#include "stream/event_batch.h"
#include "stream/packed_column.h"
#include "stream/slice_directory.h"

// The records of docs/reference/slice-file.md, which SliceWriter and SliceReader share.

namespace curlew::slice_format {

inline constexpr std::uint32_t kVersion = 2;
inline constexpr std::size_t kChunkEventCount = ColumnValues::kMaxCount;
inline constexpr std::size_t kMaxSegmentEventCount = std::size_t{1} << 20;
/// Six columns in which every value is an exception, and their padding.
inline constexpr std::size_t kMaxSegmentSize = 64 * kMaxSegmentEventCount;
inline constexpr std::size_t kMaxDirectorySize = std::size_t{256} << 20;
inline constexpr std::uint32_t kUnknownGapNs = UINT32_MAX;

struct Header {
  std::array<char, 8> magic{'\x89', 'C', 'U', 'R', 'L', 'E', 'W', 'M'};
  std::uint64_t version = kVersion;
};

struct Trailer {
  std::uint32_t directory_size = 0;
  std::uint32_t directory_checksum = 0;
};

/// Consecutive events that decode without the others.
struct Segment {
  std::int64_t first_time_ns = 0;
  std::int64_t last_time_ns = 0;
  std::uint32_t event_count = 0;
  std::uint32_t size = 0;
  std::uint32_t checksum = 0;
  /// Unless it is kUnknownGapNs, all events are uncertain, and every interval of this length
  /// between the two times has synchronized events of two clocks.
  std::uint32_t max_gap_ns = kUnknownGapNs;
};

/// The columns of one chunk, in their stored order.
enum Column : std::uint8_t { kFile, kTime, kStatus, kEarliest, kLatest, kEventId, kColumnCount };
using ChunkColumns = std::array<ColumnValues, kColumnCount>;
using ColumnBits = std::array<std::uint64_t, kColumnCount>;

// An unsynchronized event has kFirstUnsynchronizedStatus plus its EstimateKind.
inline constexpr std::uint64_t kUncertainStatus = 0;
inline constexpr std::uint64_t kCertainStatus = 1;
inline constexpr std::uint64_t kFirstUnsynchronizedStatus = 2;

/// The previous event of one file in the segment, from which the next one is predicted.
struct alignas(sizeof(Lanes)) FileState {
  std::uint64_t event_count = 0;  ///< Only the writer uses it.
  std::uint64_t earliest_distance_ns = 0;
  std::uint64_t latest_distance_ns = 0;
  std::uint64_t next_event_id = 0;
};

/// Maps 0, -1, 1, -2, ... to 0, 1, 2, 3, ...
[[nodiscard]] constexpr std::uint64_t encode_zigzag(std::uint64_t difference) {
  return (difference << 1) ^ (0 - (difference >> 63));
}
[[nodiscard]] constexpr std::uint64_t decode_zigzag(std::uint64_t value) {
  return (value >> 1) ^ (0 - (value & 1));
}

/// Returns the compressed directory.
[[nodiscard]] Result<Bytes> encode_directory(const SliceDirectory& directory,
                                             std::span<const Segment> segments);
/// Returns false if `bytes` are malformed or inconsistent.
[[nodiscard]] bool decode_directory(ByteView bytes, std::uint64_t version,
                                    SliceDirectory& directory, std::vector<Segment>& segments);

}  // namespace curlew::slice_format
