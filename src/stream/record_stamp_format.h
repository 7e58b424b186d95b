#pragma once

#include <array>
#include <cstdint>

// Stamp files of versions 1 and 2, which docs/reference/stamp-file.md specifies: a header, from
// version 2 its metadata, one record for each event, and an end record.

namespace curlew {

struct StampRecord {
  // Values of `earliest_distance_ns` that mark other kinds of record.
  static constexpr std::uint32_t kUnsynchronized = 0xffff'ffff;
  static constexpr std::uint32_t kEnd = 0xffff'fffe;

  /// If unsynchronized, from version 2: the time of the preceding synchronized event.
  /// In the end record, a RecordFileId.
  std::int64_t time_ns = 0;
  std::uint32_t earliest_distance_ns = 0;
  /// If unsynchronized, from version 2: the number of synchronized events so far, modulo 2^32.
  /// In the end record, the final StampFileMetadata::get_checksum().
  std::uint32_t latest_distance_ns = 0;
  std::uint64_t event_id = 0;  ///< In the end record, the number of events.

  [[nodiscard]] bool is_synchronized() const { return earliest_distance_ns != kUnsynchronized; }
  bool operator==(const StampRecord&) const = default;
};
static_assert(sizeof(StampRecord) == 24);

/// Identifies a finished file among those of one boot, whatever its name. Zero in files of 0.2.0.
struct RecordFileId {
  static constexpr std::uint64_t kMaxOrdinal = (std::uint64_t{1} << 28) - 1;
  static constexpr std::uint64_t kMaxWriterId = (std::uint64_t{1} << 36) - 1;

  /// One more than the file's rotation number, modulo 2^28; 0 if the writer does not rotate.
  std::uint64_t ordinal : 28;
  std::uint64_t writer_id : 36;  ///< Random, and not 0.
};
static_assert(sizeof(RecordFileId) == sizeof(StampRecord::time_ns));

/// Returns the identifier that a rotating writer has after one restart.
[[nodiscard]] constexpr std::uint64_t get_successor_id(std::uint64_t writer_id) {
  return writer_id % RecordFileId::kMaxWriterId + 1;
}

struct StampFileHeader {
  /// The first byte is invalid in UTF-8, so no CSV file starts with it.
  std::array<char, 8> magic{'\x89', 'C', 'U', 'R', 'L', 'E', 'W', 'S'};
  std::uint32_t version = 2;
  std::uint32_t record_size = sizeof(StampRecord);
};
static_assert(sizeof(StampFileHeader) == 16);

/// The writer updates this before it writes the records that it covers.
struct StampFileMetadata {
  std::uint32_t max_distance_ns = 0;
  /// LastRead::page_id if every stamp is a monotonic read of that page, or else 0. A nonzero one
  /// is stored through mask_page_id().
  std::uint32_t page_id = 0;
  /// The largest amount by which a record's time is below that of an earlier record.
  std::uint64_t max_disorder_ns = 0;
  std::uint64_t refused_event_count = 0;
  std::array<std::uint8_t, 16> boot_id{};  ///< Zero if unknown.
  /// Padded with NUL. The padding may contain a writer identifier and kSeriesContinues.
  std::array<char, 64> host_name{};

  /// Marks each file of a rotating writer, except the last one once the writer is closed. Readers
  /// that predate it end the host name at the first NUL.
  static constexpr char kSeriesContinues = 1;
  /// If the host name and a NUL fit before this index of `host_name`, a rotating writer stores
  /// RecordFileId::writer_id there in hexadecimal, which identifies a file without an end record.
  static constexpr std::size_t kWriterIdIndex = 54;
  static constexpr std::size_t kWriterIdSize = 9;

  /// Converts a LastRead::page_id to `page_id`, and back. Releases up to 0.4.0 stored it unchanged.
  [[nodiscard]] std::uint32_t mask_page_id(std::uint32_t id) const {
    return id != 0 ? id ^ static_cast<std::uint32_t>(refused_event_count) : 0;
  }

  /// Changes with `page_id` and `refused_event_count`, so the end record exposes a stale header.
  /// The merge of 0.4.0 requires it to equal a nonzero `page_id`.
  [[nodiscard]] std::uint32_t get_checksum() const {
    return page_id != 0 ? page_id : static_cast<std::uint32_t>(refused_event_count);
  }

  bool operator==(const StampFileMetadata&) const = default;
};
static_assert(sizeof(StampFileMetadata) == 104);

}  // namespace curlew
