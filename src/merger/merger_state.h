#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>

#include "merger/condition_log.h"
#include "merger/merger_metrics.h"
#include "merger/merger_service.h"
#include "merger/settings_tracker.h"

namespace curlew {

/// What the threads of one merger share.
struct MergerState {
  explicit MergerState(MergerOptions merger_options) : options(std::move(merger_options)) {}

  /// Stops the merger at its first error, so that the peers take over. Requires `mutex`.
  void stop_on_error(const auto& step_result) {
    if (!step_result && result) {
      result = tl::unexpected(step_result.error());
      is_stopping = true;
    }
  }

  const MergerOptions options;
  std::atomic<std::uint64_t> progress_count = 0;  ///< As in MergerStatus.

  std::mutex mutex;  ///< Guards the members below.
  std::condition_variable job_condition;
  std::optional<SliceScheduler> scheduler;
  std::optional<SettingsTracker> tracker;
  SliceSet surplus_slices{64};  ///< It may have stored these without being a preferred holder.
  std::optional<std::int64_t> removed_slice;  ///< Its job waits for `removal_condition`.
  std::condition_variable removal_condition;
  bool is_stopping = false;
  Result<> result;
  MergerCounters counters;
  ConditionLog log{options.log_message};
};

}  // namespace curlew
