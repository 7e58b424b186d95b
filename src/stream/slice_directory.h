#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "common/result.h"
#include "stamp_format/headers.h"

// What a slice file, which docs/reference/slice-file.md specifies, stores besides its events.

namespace curlew {

struct ByteRange {
  std::uint64_t begin_offset = 0;
  std::uint64_t end_offset = 0;
};

/// Fills `bytes` from `offset` of a file, or fails. It may block.
using RangeReadFunction = std::function<Result<>(std::uint64_t offset, std::span<std::byte> bytes)>;
using ByteWriteFunction = std::function<Result<>(stamp_format::Bytes bytes)>;

/// A stamp file that was an input of this revision or of an earlier one.
struct SliceSource {
  std::string source;  ///< The name of its writer in the output.
  stamp_format::FileHeader header;
  std::uint32_t clock_id = 0;                           ///< As FileTotals::clock_id.
  std::uint64_t event_count = 0;                        ///< In the slice.
  std::int64_t last_time_ns = stamp_format::kNoTimeNs;  ///< The sort key of the last event read.
  // The extreme ends of its synchronized events before and after the slice.
  std::optional<std::int64_t> latest_before_ns;
  std::optional<std::int64_t> earliest_after_ns;

  bool operator==(const SliceSource&) const = default;
};

/// Returns what identifies a file in a slice, and orders the events with equal times.
template <typename File>
[[nodiscard]] auto get_file_order(const File& file) {
  return std::tie(file.source, file.header.file_number, file.header.writer_id,
                  file.header.file_index);
}

struct SliceTotals {
  std::uint64_t event_count = 0;
  std::uint64_t uncertain_count = 0;  ///< Includes the unsynchronized events.
  std::uint64_t unsynchronized_count = 0;
  std::uint64_t estimated_count = 0;  ///< The unsynchronized events that have an estimate.
  // Of the synchronized events that were read, also outside the slice.
  std::uint64_t max_earliest_distance_ns = 0;
  std::uint64_t max_latest_distance_ns = 0;

  /// Any two synchronized events whose times differ by more than this are in true order.
  [[nodiscard]] std::uint64_t get_certain_separation_ns() const {
    return max_earliest_distance_ns + max_latest_distance_ns;
  }

  bool operator==(const SliceTotals&) const = default;
};

struct SliceDirectory {
  std::int64_t from_ns = 0;
  std::int64_t to_ns = 0;  ///< Exclusive.
  SliceTotals totals;
  /// Sorted by get_file_order(). StampedEvent::source_index is an index into it.
  std::vector<SliceSource> files;

  bool operator==(const SliceDirectory&) const = default;
};

}  // namespace curlew
