#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "audit/period_set.h"
#include "history/bound_refiner.h"

namespace curlew {

/// The refined limits of a part of one machine's history. Its const functions are thread-safe.
class RefinedHistory {
 public:
  /// `unrefined_periods` is from ContradictionFinder::list_unrefined_periods().
  explicit RefinedHistory(std::shared_ptr<const PeriodSet> unrefined_periods)
      : unrefined_periods_(std::move(unrefined_periods)) {}

  /// Blocks are added in the order of the history.
  void add_block(const HistoryBlock& block);

  [[nodiscard]] RefinedLimits find_limits(const CounterRunKey& run_key, CounterTicks counter,
                                          ProofSearchHint hint) const;

  /// As RefinedLimits::refine_time(), but uses no proof that later evidence puts in doubt.
  [[nodiscard]] RecordedTime refine_time(const RefinedLimits& limits, const RecordedTime& served,
                                         CounterTicks counter) const {
    return unrefined_periods_->contains(UnixTime{Duration{served.time_ns}})
               ? served
               : limits.refine_time(served, counter);
  }

 private:
  std::shared_ptr<const PeriodSet> unrefined_periods_;
  std::vector<std::pair<CounterRunKey, BoundRefiner>> refiners_;
};

}  // namespace curlew
