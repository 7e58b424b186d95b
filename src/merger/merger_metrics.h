#pragma once

#include <algorithm>
#include <array>
#include <chrono>

#include "merger/slice_scheduler.h"
#include "platform/metrics/metric_list.h"

namespace curlew {

enum class JobPhase : std::uint8_t { kPeers, kList, kFetch, kQueue, kMerge, kStore };

/// Divides the time of jobs among their phases.
class PhaseTimes {
 public:
  static constexpr auto kNames =
      std::to_array<std::string_view>({"peers", "list", "fetch", "queue", "merge", "store"});

  /// Assigns the time since the previous call, or since the construction, to `phase`.
  void finish_phase(JobPhase phase) {
    const auto now = std::chrono::steady_clock::now();
    durations_.at(static_cast<std::size_t>(phase)) += now - std::exchange(start_time_, now);
  }

  void add_times(const PhaseTimes& other) {
    std::ranges::transform(durations_, other.durations_, durations_.begin(), std::plus{});
  }

  [[nodiscard]] Duration get_duration(std::size_t index) const { return durations_.at(index); }

 private:
  std::array<Duration, kNames.size()> durations_{};
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
};

/// Totals since the merger's start.
struct MergerCounters {
  std::array<std::uint64_t, 3> slice_counts{};  ///< First revisions by SourceState, and new gaps.
  std::uint64_t revision_count = 0;
  std::uint64_t copy_count = 0;
  std::uint64_t event_count = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t source_error_count = 0;
  std::uint64_t read_error_count = 0;
  PhaseTimes phase_times;

  void add_outcome(const SliceJob& job, const SliceOutcome& outcome);
};

void add_merger_metrics(const SliceScheduler& scheduler, const MergerCounters& counters,
                        std::span<const StreamSource> sources, std::int64_t now_ns,
                        MetricList& list);

}  // namespace curlew
