#include "audit/refined_history.h"

#include <algorithm>
#include <limits>

namespace curlew {

void RefinedHistory::add_block(const HistoryBlock& block) {
  const CounterRunKey run_key = block.get_run_key();
  const auto entry = std::ranges::find(refiners_, run_key, &decltype(refiners_)::value_type::first);
  (entry != refiners_.end() ? *entry : refiners_.emplace_back(run_key, BoundRefiner()))
      .second.add_block(block);
}

RefinedLimits RefinedHistory::find_limits(const CounterRunKey& run_key,
                                          CounterTicks counter) const {
  const auto entry = std::ranges::find(refiners_, run_key, &decltype(refiners_)::value_type::first);
  return entry != refiners_.end()
             ? entry->second.find_limits(counter)
             : RefinedLimits{.end_counter = std::numeric_limits<CounterTicks>::max()};
}

}  // namespace curlew
