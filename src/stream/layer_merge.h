#pragma once

#include "stream/slice_merge.h"

namespace curlew {

/// A new, empty file. `read_range` is thread-safe, and is called only after the last write.
struct LayerOutput {
  ByteWriteFunction write_bytes;
  RangeReadFunction read_range;
};

struct LayerIo {
  /// The last output is the result. The earlier ones must stay readable until add_layer() returns.
  std::function<Result<LayerOutput>()> create_output;
  /// Sets the request's threads and buffer, and calls the function.
  std::function<void(SliceRequest&, const std::function<void()>&)> run_merge =
      [](SliceRequest& /*request*/, const std::function<void()>& merge) { merge(); };
};

struct LayerResult {
  SliceResult merge;           ///< Its directory is that of the whole revision.
  std::size_t kept_count = 0;  ///< The revision is this many of the layers, and then the output.
};

/// Revises `layers` by the inputs of `request`. The output replaces the top layers that are not
/// several times its size, so a revision costs what it adds, times a logarithm.
///
/// A request with `previous` takes no `layers`, and gives one file with all the events.
[[nodiscard]] Result<LayerResult> add_layer(SliceRequest request,
                                            std::span<const SliceReader> layers, const LayerIo& io);

}  // namespace curlew
