#include "audit/refined_history.h"

#include <algorithm>
#include <limits>

namespace curlew {

void RefinedHistory::add_block(const HistoryBlock& block) {
  const auto entry = std::ranges::find_if(
      refiners_, [&block](const auto& candidate) { return block.has_run_key(candidate.first); });
  (entry != refiners_.end() ? *entry : refiners_.emplace_back(block.get_run_key(), BoundRefiner()))
      .second.add_block(block);
}

RefinedLimits RefinedHistory::find_limits(const CounterRunKey& run_key, CounterTicks counter,
                                          ProofSearchHint hint) const {
  const auto entry = std::ranges::find(refiners_, run_key, &decltype(refiners_)::value_type::first);
  return entry != refiners_.end()
             ? entry->second.find_limits(counter, hint)
             : RefinedLimits{.end_counter = std::numeric_limits<CounterTicks>::max()};
}

}  // namespace curlew
