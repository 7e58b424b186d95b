#pragma once

#include <optional>

#include "stamp_format/block_search.h"

// What a writer and its publisher store beside the stamp files. docs/reference/stamp-file.md
// specifies the bytes.

namespace curlew::stamp_format {

/// What a writer has confirmed of one file. It is in the writer's registration, so it outlasts the
/// file. It follows each write, and is durable before the writer confirms a sync.
struct WriterRecord {
  // The values of `flags`.
  static constexpr std::uint16_t kHasFailed = 1;  ///< `max_time_ns` includes the time since.
  static constexpr std::uint16_t kHasRefusedEvents = 2;
  static constexpr std::uint16_t kHasUnknownTimes = 4;  ///< The time range omits some events.
  /// No block counts a refusal yet, or the caller may still retry it. It is final at the writer's
  /// end.
  static constexpr std::uint16_t kHasPendingRefusal = 8;
  /// The process has called exit(), and written no event since.
  static constexpr std::uint16_t kHasExited = 16;

  std::uint32_t checksum = 0;  ///< Also covers the writer's identifier and the file's index.
  BlockKind last_block_kind = BlockKind::kOrdinary;
  std::uint16_t flags = 0;
  std::uint64_t boot_key = 0;
  std::uint64_t event_end_offset = 0;  ///< Of the last block that adds events or refusals, or 0.
  std::uint64_t synced_size = 0;
  // These include the synchronized events' intervals.
  std::int64_t min_time_ns = std::numeric_limits<std::int64_t>::max();
  std::int64_t max_time_ns = kNoTimeNs;
  std::int64_t watermark_ns = kNoTimeNs;
  /// The most by which an event was below a watermark that did not expect it.
  std::int64_t max_lateness_ns = 0;

  [[nodiscard]] bool has_flag(std::uint16_t flag) const { return (flags & flag) != 0; }
  bool operator==(const WriterRecord&) const = default;
};
static_assert(sizeof(WriterRecord) == 64);

/// Returns `record` with its checksum. The result's bytes are the encoding.
[[nodiscard]] WriterRecord seal_writer_record(WriterRecord record, std::uint64_t writer_id,
                                              std::uint64_t file_index);

/// Returns a hash of a kernel's boot identifier, which is 0 for an unknown one.
[[nodiscard]] std::uint64_t compute_boot_key(const std::array<std::uint8_t, 16>& boot_id);

/// The times of one writer's counter events. The publisher chooses them once.
struct Placement {
  std::uint32_t checksum = 0;  ///< Also covers the writer's identifier.
  ReferencePoint reference;
  std::int64_t initial_time_ns = kNoTimeNs;  ///< Of all the events, if `reference` has no value.

  [[nodiscard]] bool has_value() const {
    return reference.has_value() || initial_time_ns != kNoTimeNs;
  }
  bool operator==(const Placement&) const = default;
};
static_assert(sizeof(Placement) == 32);

/// Returns `placement` with its checksum. The result's bytes are the encoding.
[[nodiscard]] Placement seal_placement(Placement placement, std::uint64_t writer_id);

/// What is known about a stamp file that its writer has left. The file may be missing.
struct FileEvidence {
  static constexpr std::uint64_t kUnknownSize = std::numeric_limits<std::uint64_t>::max();

  std::optional<WriterRecord> record;
  /// No power loss can have followed the writes.
  bool is_of_current_boot = false;
  /// The file has a rotated file's final name, or ends with bytes that no partial write leaves.
  bool requires_last_block = false;
  std::optional<LocatedBlock> last_block;  ///< The last one that ends within the file.

  /// Returns the offset before which the file has every confirmed event: one that was synced, or
  /// written in the current boot. It is kUnknownSize if the file should be longer than it is.
  [[nodiscard]] std::uint64_t get_confirmed_size() const;
};

enum class FileCondition : std::uint8_t {
  kWhole,
  /// The file has no last block, but every confirmed event, as after a kill or a power loss.
  kUnfinished,
  kHasRefusedEvents,
  kWriterFailed,
  kLacksConfirmedBytes,
};

/// Returns the last condition that holds. All blocks before the offset `valid_size` are valid.
[[nodiscard]] FileCondition classify_file(const FileEvidence& evidence, std::uint64_t valid_size);

}  // namespace curlew::stamp_format
