#pragma once

#include "stream/slice_reader.h"

// A revision is a list of slice files, its layers. Each has later blocks of the stamp files than
// those below it, and is marked as if it were alone.
//
// Invariant: the combined layers have the events, the order and the flags of one slice file with
// all their blocks. add_layer() establishes it.

namespace curlew {

/// Returns one reader of the events of `layers`, which are oldest first and not empty. With more
/// than one, the `uncertain_count` of its directory omits the conflicts between layers.
[[nodiscard]] Result<SliceReader> combine_layers(std::vector<SliceReader> layers);

/// Returns the directory of the combined `layers` with its exact totals, and the number of certain
/// events of each of its files. Decodes no segment whose `max_gap_ns` decides all that it affects.
struct LayerSummary {
  SliceDirectory directory;
  std::vector<std::uint64_t> certain_counts;
};
[[nodiscard]] Result<LayerSummary> summarize_layers(std::span<const SliceReader> layers);

[[nodiscard]] std::vector<SliceReader> clone_readers(std::span<const SliceReader> readers);

}  // namespace curlew
