#pragma once

#include <cstdint>

#include "merger/stream_settings.h"

namespace curlew {

struct SchedulerOptions {
  SliceGrid grid;
  SliceRange slices{0, kStreamLimit};
  std::uint32_t merger_index = 0;
  std::uint32_t merger_count = 1;
  std::uint32_t copy_count = 2;
  std::uint64_t run_id = 0;
  /// A slice's job starts `start_delay_ns` after its end, rounded up to `watermark_step_ns`.
  std::int64_t watermark_step_ns = 1;
  std::int64_t start_delay_ns = 0;
  std::int64_t takeover_timeout_ns = 0;
  std::int64_t retention_ns = kStreamLimit;
  std::size_t max_new_job_count = 4;
  std::size_t max_copy_job_count = 2;
  std::size_t max_background_job_count = 1;  ///< Jobs other than new slices and copies.
  std::int64_t resumed_slice = 0;            ///< MergerStatus::next_slice of the previous run.
  /// A resumed run checks this many slices before the checkpoint's next one, and announces them.
  std::int64_t rechecked_slice_count = 128;

  /// Returns how many slices before a merger's next one a takeover or a restart treats as new.
  [[nodiscard]] std::int64_t count_recent_slices() const {
    return 2 * takeover_timeout_ns / grid.length_ns + 1;
  }
};

}  // namespace curlew
