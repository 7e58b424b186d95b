#pragma once

#include "merger/slice_scheduler.h"
#include "platform/metrics/metric_list.h"

namespace curlew {

/// Totals since the merger's start.
struct MergerCounters {
  std::array<std::uint64_t, 3> slice_counts{};  ///< First revisions, by SourceState.
  std::uint64_t revision_count = 0;
  std::uint64_t copy_count = 0;
  std::uint64_t event_count = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t source_error_count = 0;
  std::uint64_t read_error_count = 0;
  Duration merge_time{};

  void add_outcome(const SliceJob& job, const SliceOutcome& outcome);
};

void add_merger_metrics(const SliceScheduler& scheduler, const MergerCounters& counters,
                        std::span<const StreamSource> sources, std::int64_t now_ns,
                        MetricList& list);

}  // namespace curlew
