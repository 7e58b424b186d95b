#pragma once

#include <memory>

#include "stream/batch_queue.h"
#include "stream/block_cursor.h"
#include "stream/slice_merge.h"
#include "stream/stamp_reader.h"

namespace curlew {

/// Some blocks of a stamp file of version 3, and what its other blocks tell about them.
struct BlockRange {
  [[nodiscard]] static BlockRange from_input(const SliceInput& input);

  /// Returns a file that ends with the range, in which a failed read is a defect.
  [[nodiscard]] InputFile open_file() const;
  /// Returns a time that no event's sort key is below. Reads only the blocks' headers.
  [[nodiscard]] std::int64_t find_min_time_ns() const;
  /// Returns a limit on how far an event is behind an earlier one of the file, from those headers.
  [[nodiscard]] std::uint64_t find_max_disorder_ns() const;
  /// Returns false if the headers cannot be read, or do not have the times of all events.
  [[nodiscard]] bool visit_headers(
      const std::function<void(const stamp_format::BlockHeader&)>& visit) const;

  stamp_format::FileHeader header;
  std::string path;
  std::vector<BlockBytes> ranges;  ///< None is empty.
  RangeReadFunction read_range;
  stamp_format::FileTotals totals;  ///< Of the whole file. A block that exceeds them is a defect.
  stamp_format::ReferencePoint reference;
  std::int64_t initial_time_ns = TimeSlice::kMinNs;   ///< As SliceInput::initial_time_ns.
  std::int64_t previous_time_ns = TimeSlice::kMinNs;  ///< The last sort key before the range.
  /// Events of the blocks before the range, in time order, which the reader returns first.
  std::shared_ptr<BatchQueue> earlier_events;
  std::int64_t max_earlier_time_ns = TimeSlice::kMinNs;
};

/// The result is ready for read_events(). `options` must outlive it.
[[nodiscard]] std::unique_ptr<StampReader> open_block_range(const BlockRange& range,
                                                            const MergeOptions& options);

}  // namespace curlew
