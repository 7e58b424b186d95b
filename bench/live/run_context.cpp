#include "bench/live/run_context.h"

namespace curlew {
namespace {

/// A common cause fails on every host; the first few messages identify it.
constexpr int kMaxReportedFailureCount = 5;

}  // namespace

void RunContext::record_failure(const Error& error) {
  const std::scoped_lock lock(mutex_);
  if (!abort_error_ && plan.clock.read_time() < plan.scenario.warmup) {
    abort_error_ = error;
  }
  tally_.record_metric("process_failure_count", 1, MetricMerge::kSum);
  if (++failure_count_ <= kMaxReportedFailureCount) {
    tally_.record_invalid_reason(error.message);
  }
}

Result<> RunContext::check_aborted() {
  const std::scoped_lock lock(mutex_);
  return abort_error_ ? tl::unexpected(*abort_error_) : Result<>{};
}

}  // namespace curlew
