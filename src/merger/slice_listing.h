#pragma once

#include "merger/slice_builder.h"

namespace curlew {

[[nodiscard]] inline WaitPolicy get_wait_policy(const SliceJob& job) {
  return {.max_extension = Duration{job.max_extension_ns},
          .is_for_new_slice = job.kind == JobKind::kNew};
}

/// Lists the job's interval at `source_indexes`. For a new slice without a revision, it waits for
/// the watermarks that lag by less than the seal timeout, or until the sources are cancelled.
[[nodiscard]] std::vector<Result<SourceListing>> list_slice_sources(
    const BuilderContext& context, const SliceJob& job, bool has_revision,
    std::span<const std::size_t> source_indexes);

}  // namespace curlew
