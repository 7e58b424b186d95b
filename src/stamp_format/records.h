#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <string_view>

#include "curlew/reading.h"

// The records of stamp format 3, which docs/reference/stamp-file.md specifies: a FileHeader, and
// then blocks. Each block is a BlockHeader and a compressed payload of events.

namespace curlew::stamp_format {

inline constexpr std::uint32_t kVersion = 3;
inline constexpr std::size_t kMaxBlockEventCount = 4096;
/// Exceeds the payload of kMaxBlockEventCount incompressible events.
inline constexpr std::size_t kMaxPayloadSize = 160 * std::size_t{1024};
/// The largest distance from the time of a synchronized event to an end of its interval.
inline constexpr std::uint32_t kMaxSynchronizedDistanceNs = 4'000'000'000;
inline constexpr std::int64_t kNoTimeNs = std::numeric_limits<std::int64_t>::min();

/// What the host knew about an event's time. Every kind but the first is "unsynchronized".
enum class EventKind : std::uint8_t {
  kSynchronized = 0,
  kWideInterval = 1,    ///< The estimate, and a proved interval of any width.
  kEstimate = 2,        ///< The estimate, without an interval.
  kAppendEstimate = 3,  ///< The estimate for the time of the append, which may follow the event.
  kCounter = 4,         ///< No estimate existed: the time field is CLOCK_MONOTONIC_RAW.
  kAppendCounter = 5,   ///< The same, for the time of the append.
};

[[nodiscard]] constexpr bool has_interval(EventKind kind) {
  return kind <= EventKind::kWideInterval;
}
[[nodiscard]] constexpr bool has_estimate(EventKind kind) { return kind < EventKind::kCounter; }

struct RecordedEvent {
  Stamp stamp;  ///< Without an interval, both ends equal `time_ns`.
  std::uint64_t event_id;
  EventKind kind;

  bool operator==(const RecordedEvent&) const = default;
};

/// A writer's first estimate, from which counter events of the same boot are placed backward.
struct [[gnu::packed, gnu::aligned(4)]] ReferencePoint {
  std::int64_t counter_ns = 0;  ///< CLOCK_MONOTONIC_RAW, outside any time namespace.
  std::int64_t time_ns = kNoTimeNs;
  std::int32_t rate_ppb = 0;  ///< Positive when the counter runs fast.

  [[nodiscard]] bool has_value() const { return time_ns != kNoTimeNs; }
  /// Returns the estimate at `event_counter_ns`. Saturates instead of overflowing.
  [[nodiscard]] std::int64_t convert_counter(std::int64_t event_counter_ns) const;

  bool operator==(const ReferencePoint&) const = default;
};

/// Never changes after the file's creation.
struct FileHeader {
  static constexpr std::uint64_t kNoFileNumber = std::numeric_limits<std::uint64_t>::max();

  /// The first byte is invalid in UTF-8, so no CSV file starts with it.
  std::array<char, 8> magic{'\x89', 'C', 'U', 'R', 'L', 'E', 'W', 'S'};
  std::uint32_t version = kVersion;
  std::uint32_t checksum = 0;
  std::uint64_t writer_id = 0;  ///< Random.
  /// Equal for all rotating writers of one path on one host, also across reboots; or else 0.
  std::uint64_t series_id = 0;
  std::uint64_t file_index = 0;               ///< Among this writer's files: 0, 1, 2, ...
  std::uint64_t file_number = kNoFileNumber;  ///< In the name of a rotating writer's file.
  std::array<std::uint8_t, 16> boot_id{};     ///< Zero if unknown.
  std::array<char, 64> host_name{};           ///< Padded with NUL.

  [[nodiscard]] std::string_view get_host_name() const {
    const std::string_view field(host_name.data(), host_name.size());
    return field.substr(0, field.find('\0'));
  }

  bool operator==(const FileHeader&) const = default;
};
static_assert(sizeof(FileHeader) == 128);

/// Describes a file from its start to the end of one block. The times exclude counter events.
struct FileTotals {
  std::uint64_t event_count = 0;
  std::uint64_t counter_event_count = 0;  ///< Events without an estimate.
  std::uint64_t refused_event_count = 0;
  std::int64_t max_time_ns = kNoTimeNs;  ///< Never decreases, so it is the index by time.
  /// The largest amount by which an event's time is below that of an earlier event.
  std::uint64_t max_disorder_ns = 0;
  std::uint32_t max_distance_ns = 0;  ///< From a synchronized event's time to an interval end.
  /// Identifies the clock page if every synchronized event is a monotonic read of it, or else is 0.
  std::uint32_t clock_id = 0;

  bool operator==(const FileTotals&) const = default;
};

enum class BlockKind : std::uint16_t {
  kOrdinary = 0,
  kEndOfFile = 1,    ///< The file's last block. The writer continues with the next `file_index`.
  kEndOfSeries = 2,  ///< The writer's last block.
};

struct BlockHeader {
  std::array<char, 4> magic{'\xb1', 'C', 'W', 'B'};
  /// Also covers the block's offset and its file's header, so a block is valid in one place only.
  std::uint32_t checksum = 0;
  BlockKind kind = BlockKind::kOrdinary;
  std::uint16_t event_count = 0;  ///< 0 exactly if there is no payload.
  std::uint32_t payload_size = 0;
  /// The smallest time in this block, or the maximum value if no event has an estimate.
  std::int64_t min_time_ns = std::numeric_limits<std::int64_t>::max();
  FileTotals totals;
  /// The file's bytes before this offset, which is the start of a block, survive a power loss.
  std::uint64_t synced_size = 0;
  /// The writer expects no event before this time, except in the first `synced_size` bytes and in
  /// its earlier files, which are finished.
  std::int64_t watermark_ns = kNoTimeNs;
  ReferencePoint reference;
  std::uint32_t payload_checksum = 0;

  [[nodiscard]] std::size_t get_block_size() const { return sizeof(BlockHeader) + payload_size; }

  bool operator==(const BlockHeader&) const = default;
};
static_assert(sizeof(BlockHeader) == 112);

inline constexpr std::size_t kMaxBlockSize = sizeof(BlockHeader) + kMaxPayloadSize;

/// Returns the size that the encoder's block of `event_count` events cannot exceed.
[[nodiscard]] constexpr std::size_t get_max_block_size(std::size_t event_count) {
  constexpr std::size_t kFixedSize = 96;  // The columns' first values, and Zstandard's headers.
  constexpr std::size_t kEventSize = 34;  // Up to 33 planes, and Zstandard's header for each.
  return sizeof(BlockHeader) + (event_count > 0 ? kFixedSize + kEventSize * event_count : 0);
}
static_assert(get_max_block_size(kMaxBlockEventCount) <= kMaxBlockSize);

enum class DecodeStatus : std::uint8_t {
  kOk,
  kTruncated,  ///< More bytes are needed.
  kWrongMagic,
  kUnsupportedVersion,
  kHeaderChecksumMismatch,
  kPayloadChecksumMismatch,
  kInvalidContent,  ///< The checksum matches, but no writer produces these values.
  kBrokenSequence,  ///< The block does not continue the previous one.
};

/// Returns a predicate for a record, such as "has a wrong checksum".
[[nodiscard]] std::string_view describe_status(DecodeStatus status);

}  // namespace curlew::stamp_format
