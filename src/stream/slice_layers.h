#pragma once

#include "stream/overlap_marker.h"
#include "stream/slice_reader.h"

// A revision is a list of slice files, its layers. Each has later blocks of the stamp files than
// those below it, and is marked as if it were alone.
//
// Invariant: the combined layers have the events, the order and the flags of one slice file with
// all their blocks. add_layer() establishes it.

namespace curlew {

inline constexpr std::size_t kMaxLayerCount = 8;

/// Returns one reader of the events of `layers`, which are oldest first and not empty. With more
/// than one, the `uncertain_count` of its directory omits the conflicts between layers.
[[nodiscard]] Result<SliceReader> combine_layers(std::vector<SliceReader> layers);

struct LayerSummary {
  SliceDirectory directory;                   ///< Of the combined layers, with exact totals.
  std::vector<std::uint64_t> certain_counts;  ///< The certain events of each of its files.
};

/// Each of `layers` reads one file. Decodes no segment whose `max_gap_ns` decides all the flags
/// that it can affect.
[[nodiscard]] Result<LayerSummary> summarize_layers(std::span<const SliceReader> layers);

/// As StampMerger::list_source_orders() for the same files.
[[nodiscard]] std::vector<OverlapMarker::SourceOrder> list_file_orders(
    std::span<const SliceSource> files);

[[nodiscard]] std::vector<SliceReader> clone_readers(std::span<const SliceReader> readers);

}  // namespace curlew
