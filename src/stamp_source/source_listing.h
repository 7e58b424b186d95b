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

/// Events that the host never listed, although their writer confirmed or refused them.
struct ListedLoss {
  /// Is past the end of any file.
  static constexpr std::uint64_t kUnknownOffset = std::uint64_t{1} << 55;

  StampFileId file_id;  ///< Zero for a union of losses, which keeps the list short.
  /// The loss ends if the file returns with these bytes. It is 0 if no file has the events, as
  /// after a refusal, and `end_offset` is then kUnknownOffset.
  std::uint64_t begin_offset = 0;
  std::uint64_t end_offset = kUnknownOffset;
  StreamInterval interval;
  /// An earlier index may have listed the events, so to a merger this is only a gap.
  bool may_be_merged = false;

  auto operator<=>(const ListedLoss&) const = default;
};

/// A boot of the host in which the publisher ran.
struct HostBoot {
  std::uint64_t boot_key = 0;  ///< A hash of the kernel's boot identifier, or 0 if it is unknown.
  /// The host's own watermark at the publisher's first update in this boot.
  std::int64_t first_watermark_ns = stamp_format::kNoTimeNs;
  /// The highest last watermark among the publisher and the writers that an earlier boot's end left
  /// unclosed. Until such a writer counts here, it holds the listing's watermark.
  std::int64_t unclosed_watermark_ns = stamp_format::kNoTimeNs;
  /// The highest watermark of a running writer in this boot, rounded down to an interval of the
  /// index. One slow writer holds the listing's watermark, but not this one.
  std::int64_t max_writer_watermark_ns = stamp_format::kNoTimeNs;
  /// An unclosed writer is of a boot in which no publisher ran, so no merger has observed its end.
  bool follows_unlisted_boot = false;

  bool operator==(const HostBoot&) const = default;
};

/// What one source has for one interval.
struct SourceListing {
  ListingVersion version;
  /// The source expects no further event before this time. Within an index, it decreases only
  /// after a wrong estimate, and then with a late change.
  std::int64_t watermark_ns = stamp_format::kNoTimeNs;
  std::int64_t max_time_ns = stamp_format::kNoTimeNs;  ///< Of all listed events, at any time.
  /// `ranges` may lack events of the interval: it has `losses`, precedes the index, or its files
  /// have been deleted. Without `losses`, a slice that was complete has all of those events.
  bool has_gap = false;
  /// Those that overlap the interval. A slice lacks their events even if it was complete. Adding or
  /// removing one behind the watermark is a late change.
  std::vector<ListedLoss> losses;
  /// Every durable block with an event in the interval, or within 1 ms plus the block's
  /// `max_distance_ns` of it. They are disjoint, not adjacent, and sorted by file identifier and
  /// offset. Unless it has a gap, a later listing of the same index only adds higher offsets.
  std::vector<ListedRange> ranges;
  /// The last files of the writers that ended in the interval without their last block.
  std::vector<std::string> unfinished_file_names;
  /// For all times, and at most 32: older ones are united. An interval that was complete at
  /// `late_change_count` c is unchanged unless it overlaps a change whose number exceeds c.
  std::vector<LateChange> late_changes;
  std::vector<HostBoot> boots;  ///< The latest ones, in order.
  /// For all times: where the host may have been rolled back, according to RollbackDetector.
  std::vector<StreamInterval> unproved_gaps;
  /// The interval's losses that `may_be_merged`. They say which bytes `ranges` omit.
  std::vector<ListedLoss> reindexed_losses;
  /// Any interval before this time has a gap, and neither ranges nor losses.
  std::int64_t begin_ns = stamp_format::kNoTimeNs;

  [[nodiscard]] bool is_complete(const StreamInterval& interval) const {
    return watermark_ns >= interval.end_ns && !has_gap;
  }
};

}  // namespace curlew
