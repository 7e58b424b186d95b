#pragma once

#include <tbb/info.h>
#include <tbb/task_arena.h>

#include <algorithm>

namespace curlew {

/// Returns an arena of `thread_count` threads, but at least one and at most one for each core,
/// because TBB prints a warning for more.
[[nodiscard]] inline tbb::task_arena make_thread_arena(int thread_count) {
  return {std::clamp(thread_count, 1, tbb::info::default_concurrency())};
}

}  // namespace curlew
