#pragma once

#include <functional>

#include "stamp_source/index_codec.h"
#include "stamp_source/stamp_directory.h"

namespace curlew {

/// An event can overlap those within this time of its interval, so their slices need it too.
inline constexpr std::int64_t kIndexMarginNs = 1'000'000;
/// Covers the delay between a watermark, or a later event, and the events that preceded it.
inline constexpr std::int64_t kLossMarginNs = 1'000'000'000;

/// A finer watermark would only cause more writes.
[[nodiscard]] inline std::int64_t round_watermark(std::int64_t watermark_ns) {
  const std::int64_t cell_number = get_cell_number(watermark_ns);
  return get_cell_interval(cell_number, cell_number).begin_ns;
}

struct FoundLoss {
  ListedLoss loss;
  std::string cause;
};

/// What the followers of one directory share during one update of its listing.
struct IndexUpdate {
  /// Still has the published watermark.
  StampIndex& index;
  StampDirectory& directory;
  std::uint64_t boot_key = 0;
  stamp_format::ReferencePoint host_reference;
  std::int64_t host_watermark_ns = stamp_format::kNoTimeNs;
  /// No event so far is expected after this time.
  std::int64_t present_ns = stamp_format::kNoTimeNs;
  /// A higher watermark came from a wrong estimate.
  std::int64_t max_watermark_ns = stamp_format::kNoTimeNs;
  /// Limits the entries that the update adds, and so the listing's size.
  std::int64_t remaining_entry_count = 0;
  std::vector<StreamInterval> late_intervals;
  std::vector<std::string> warnings;
  /// Returns std::nullopt for an unusable page.
  std::function<Result<std::optional<StampIndex>>(std::int64_t page_number)> load_page;
  bool needs_directory_sync = false;  ///< Before the listing is saved.

  /// Makes the bytes of `file` durable. One sync for the whole update covers the names.
  [[nodiscard]] Result<> sync_file(const LocalStampFile& file) {
    needs_directory_sync = true;
    return file.sync_file();
  }
  /// Adds a range to the cells of `interval`.
  void add_range(const ListedFile& file, const StreamInterval& interval, std::uint64_t begin_offset,
                 std::uint64_t end_offset);
  void add_gap(const StreamInterval& interval);
  /// Does nothing if the loss has no time within the index.
  void add_loss(FoundLoss found);
  void add_if_late(const StreamInterval& interval);
};

/// Returns the times of the events from `position` to the end of its file, which are lost. They
/// precede the event at `next_event_ns`, if that has a value.
[[nodiscard]] StreamInterval find_loss_interval(const IndexUpdate& update,
                                                const WriterPosition& position,
                                                const stamp_format::FileEvidence& evidence,
                                                std::optional<std::int64_t> next_event_ns);

/// Returns whether the index proves that it has never listed the last block of the file `id`.
[[nodiscard]] Result<bool> is_unlisted(const IndexUpdate& update, const StampFileId& id,
                                       const stamp_format::FileEvidence& evidence);

/// Returns the size that a file must have again, if that is known.
[[nodiscard]] inline std::uint64_t get_loss_end_offset(const stamp_format::FileEvidence& evidence) {
  return evidence.record ? evidence.get_confirmed_size() : ListedLoss::kUnknownOffset;
}

/// Returns a time that no event of the writer's files up to `id` follows by much: that of the first
/// event in its next file that is present.
[[nodiscard]] Result<std::optional<std::int64_t>> find_next_file_time(
    const IndexUpdate& update, const WriterPosition& position, const StampFileId& id);

}  // namespace curlew
