#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "stamp_format/records.h"

// What a host publishes about its stamp directory. docs/reference/stream-sources.md specifies it.

namespace curlew {

/// The resolution of a source's index. A slice whose ends are multiples of it reads the least.
inline constexpr std::int64_t kIndexIntervalNs = 100'000'000;

/// The times from `begin_ns` up to, but not including, `end_ns`.
struct StreamInterval {
  std::int64_t begin_ns = 0;
  std::int64_t end_ns = 0;

  [[nodiscard]] bool overlaps(const StreamInterval& other) const {
    return begin_ns < other.end_ns && other.begin_ns < end_ns;
  }
  auto operator<=>(const StreamInterval&) const = default;
};

/// Is the same under every name of a file.
struct StampFileId {
  std::uint64_t writer_id = 0;
  std::uint64_t file_index = 0;

  auto operator<=>(const StampFileId&) const = default;
};

struct ListedFile {
  std::string name;  ///< Within the source's directory. A rotated file may since have lost ".open".
  stamp_format::FileHeader header;
  /// Places the counter events of the listed ranges. Without it, they are at `initial_time_ns`.
  stamp_format::ReferencePoint reference;
  std::int64_t initial_time_ns = stamp_format::kNoTimeNs;

  [[nodiscard]] StampFileId get_id() const { return {header.writer_id, header.file_index}; }
  bool operator==(const ListedFile&) const = default;
};

/// Whole, durable blocks of one file. They can also have events outside the requested interval.
struct ListedRange {
  ListedFile file;
  std::uint64_t begin_offset = 0;
  std::uint64_t end_offset = 0;

  [[nodiscard]] std::uint64_t get_size() const { return end_offset - begin_offset; }
  bool operator==(const ListedRange&) const = default;
};

/// Identifies one state of a source's index.
struct ListingVersion {
  std::uint64_t index_id =
      0;  ///< Random. It changes if the host loses its index, as with its disk.
  std::uint64_t late_change_count = 0;

  bool operator==(const ListingVersion&) const = default;
};

/// Events or gaps that the source added behind its watermark.
struct LateChange {
  std::uint64_t number = 0;  ///< The `late_change_count` of the first listing that has all of it.
  StreamInterval interval;

  bool operator==(const LateChange&) const = default;
};

/// What one source has for one interval.
struct SourceListing {
  ListingVersion version;
  /// The source expects no further event before this time. Within an index, it decreases only
  /// after a wrong estimate, and then with a late change.
  std::int64_t watermark_ns = stamp_format::kNoTimeNs;
  std::int64_t max_time_ns = stamp_format::kNoTimeNs;  ///< Of all listed events, at any time.
  /// Events of the interval may be lost for good: it precedes the index, as after a restart with an
  /// empty disk, or a file was damaged, or deleted too early. `ranges` has the remaining ones.
  bool has_gap = false;
  /// Every durable block with an event in the interval, or within 1 ms plus the block's
  /// `max_distance_ns` of it. They are disjoint, not adjacent, and sorted by file identifier and
  /// offset. Unless it has a gap, a later listing of the same index only adds higher offsets.
  std::vector<ListedRange> ranges;
  /// The last files of the writers that ended in the interval without their last block.
  std::vector<std::string> unfinished_file_names;
  /// For all times, and at most 32: older ones are united. An interval that was complete at
  /// `late_change_count` c is unchanged unless it overlaps a change whose number exceeds c.
  std::vector<LateChange> late_changes;

  [[nodiscard]] bool is_complete(const StreamInterval& interval) const {
    return watermark_ns >= interval.end_ns && !has_gap;
  }
};

}  // namespace curlew
