#pragma once

#include "stream/slice_layers.h"

namespace curlew {

/// Returns a reader of the files of `reader` whose element of `includes_file` is true. Its totals
/// are still those of all files.
[[nodiscard]] SliceReader select_files(SliceReader reader, const std::vector<bool>& includes_file);

struct RewriteResult {
  LayerSummary summary;
  std::uint64_t byte_count = 0;
};

/// Writes the events of `reader` as one slice file, whose bytes do not depend on `thread_count`.
/// Each thread encodes an interval with about `part_event_count` events at a time.
[[nodiscard]] Result<RewriteResult> rewrite_slice(const SliceReader& reader, int thread_count,
                                                  std::uint64_t part_event_count,
                                                  const ByteWriteFunction& write_bytes);

}  // namespace curlew
