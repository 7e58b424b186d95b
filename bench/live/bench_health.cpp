#include "bench/live/bench_health.h"

#include <fmt/core.h>

namespace curlew {
namespace {

/// Lag never changes a timestamp, only how soon a host learns of it. One poll interval is the
/// point at which the host sees a different world from the scenario's.
constexpr std::chrono::seconds kMaxLag{1};

constexpr double kMaxMissShare = 0.01;

/// Keeps one short stall of the machine from invalidating a small run.
constexpr std::int64_t kToleratedMissCount = 100;

/// A longer stall can hide a whole fault from a run that has few operations.
constexpr std::chrono::seconds kMaxToleratedStall{5};

bool exceeds_miss_share(std::int64_t miss_count, std::int64_t total_count) {
  return static_cast<double>(miss_count) > kMaxMissShare * static_cast<double>(total_count);
}

}  // namespace

bool exceeds_miss_limit(std::int64_t miss_count, std::int64_t total_count) {
  return miss_count > kToleratedMissCount && exceeds_miss_share(miss_count, total_count);
}

void LagMonitor::record_lag(Duration lag) {
  ++total_count_;
  if (lag > kMaxLag) {
    ++late_count_;
  }
  std::int64_t max_lag_ns = max_lag_ns_;
  while (lag.count() > max_lag_ns && !max_lag_ns_.compare_exchange_weak(max_lag_ns, lag.count())) {
  }
}

void LagMonitor::record_outcome(std::size_t first_host_index, Tally& tally) const {
  tally.record_metric(fmt::format("max_{}_lag_ns", operation_), max_lag_ns_, MetricMerge::kMax);
  tally.record_metric(fmt::format("late_{}_count", operation_), late_count_, MetricMerge::kSum);
  if (exceeds_miss_limit(late_count_, total_count_) ||
      (Duration{max_lag_ns_} > kMaxToleratedStall &&
       exceeds_miss_share(late_count_, total_count_))) {
    tally.record_invalid_reason(fmt::format(
        "the bench could not keep up: {} of {} {}s were more than {} s late in the shard of host "
        "{}",
        late_count_.load(), total_count_.load(), operation_, kMaxLag.count(), first_host_index));
  }
}

}  // namespace curlew
