#pragma once

#include "stream/block_range.h"
#include "stream/slice_writer.h"
#include "stream/stamp_merger.h"

namespace curlew {

/// A file of a slice, with its new blocks, its events in a previous revision, or both.
struct SliceFile {
  SliceSource entry;
  const SliceInput* input = nullptr;
  const SliceReader* previous_reader = nullptr;
  std::uint32_t previous_index = 0;  ///< In that reader's directory.
};

/// Interleaves the events of previous revisions with the merge of the late blocks, and marks the
/// result again. More events never make one certain, so the previous flags stay.
///
/// Invariant: the events of a file that are left in the previous revision precede all its late
/// ones, in time as in the file. Only the merge of the late blocks therefore meets disorder.
class SliceRevision {
 public:
  /// Keeps the references.
  SliceRevision(std::span<const PreviousRevision> previous, std::span<const SliceFile> files,
                std::size_t buffer_byte_count);

  /// Establishes the invariant: moves the other events to the front of their file's range.
  [[nodiscard]] Result<> move_overtaken_events(std::span<BlockRange> ranges);

  /// `merger` reads those ranges.
  [[nodiscard]] Result<> write_events(StampMerger& merger, SliceWriter& writer);

 private:
  struct PreviousEvents {
    /// Returns the next events that were not moved, with their new indices. Empty at the end.
    Result<std::span<const StampedEvent>> read_remaining_events();

    SliceReader* reader;
    // By the index in the reader's directory.
    std::vector<std::uint32_t> new_indices;
    std::vector<std::int64_t> max_remaining_times_ns;
    EventBatch batch;
  };

  Result<> move_events(PreviousEvents& previous, std::span<BlockRange> ranges);

  std::vector<PreviousEvents> previous_;
  std::span<const SliceFile> files_;
  std::size_t buffer_byte_count_;
};

}  // namespace curlew
