#pragma once

#include <optional>

#include "stamp_format/payload.h"
#include "stamp_source/index_codec.h"
#include "stamp_source/stamp_directory.h"

namespace curlew {

/// What the followers of one directory share during one update of its listing.
struct IndexUpdate {
  /// Still has the published watermark.
  StampIndex& index;
  StampDirectory& directory;
  std::int64_t host_watermark_ns = stamp_format::kNoTimeNs;
  /// A higher watermark came from a wrong estimate.
  std::int64_t max_watermark_ns = stamp_format::kNoTimeNs;
  /// Limits the entries that the update adds, and so the listing's size.
  std::int64_t remaining_entry_count = 0;
  std::vector<StreamInterval> late_intervals;
  std::vector<std::string> warnings;

  /// Adds a range to the cells of `interval`.
  void add_range(const ListedFile& file, const StreamInterval& interval, std::uint64_t begin_offset,
                 std::uint64_t end_offset);
  void add_gap(const StreamInterval& interval);
  void add_if_late(const StreamInterval& interval);
};

/// Indexes the durable blocks of one writer's files, in order.
///
/// Invariant: each block before the position is indexed, or its times are in a gap.
class WriterFollower {
 public:
  WriterFollower(std::uint64_t writer_id, const WriterPosition& position)
      : writer_id_(writer_id), position_(position) {}

  /// Returns whether the writer has ended, and all its blocks are indexed. After an error, the next
  /// call continues at the same block.
  [[nodiscard]] Result<bool> index_new_blocks(IndexUpdate& update);

  [[nodiscard]] const WriterPosition& get_position() const { return position_; }

 private:
  /// Returns whether the current file is indexed to its final size.
  Result<bool> index_file(IndexUpdate& update, bool is_alive);
  /// Returns whether the position has reached `end_offset`, or the last whole block of `size`.
  Result<bool> index_blocks(IndexUpdate& update, std::uint64_t end_offset, std::uint64_t size);
  /// These return false if the events cannot be placed yet.
  Result<bool> index_block(IndexUpdate& update, const stamp_format::LocatedBlock& block,
                           stamp_format::Bytes payload);
  Result<bool> choose_reference(IndexUpdate& update);

  /// Returns the writer's first file whose index is at least `file_index`, or null.
  [[nodiscard]] const ListedFile* find_file(const IndexUpdate& update,
                                            std::uint64_t file_index) const;
  /// Returns whether the writer can neither continue with `next`, which may be null, nor count as
  /// dead.
  [[nodiscard]] bool needs_more_evidence(const IndexUpdate& update, const ListedFile* next) const;
  /// Returns false if the block's watermark is ahead of the host's time.
  bool raise_watermark(const IndexUpdate& update, const stamp_format::BlockHeader& header);
  void begin_next_file(IndexUpdate& update, const ListedFile& next);
  void begin_gap(IndexUpdate& update, std::string_view cause);
  void end_gap(IndexUpdate& update, std::int64_t end_ns);
  void record_death(IndexUpdate& update);

  std::uint64_t writer_id_;
  WriterPosition position_;
  /// Stays open, so that the lock is visible even if the file is moved away.
  std::optional<LocalStampFile> file_;
  bool uses_lock_ = false;       ///< The writer is known to lock its files.
  std::uint64_t seen_size_ = 0;  ///< Of the current file when it was last indexed to its end.
};

}  // namespace curlew
