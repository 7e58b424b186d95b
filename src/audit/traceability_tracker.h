#pragma once

#include <optional>
#include <string>
#include <unordered_map>

#include "audit/history_block.h"
#include "audit/span_dater.h"

namespace curlew {

/// Finds when a host's time rested on more servers with a local clock than may lie.
class TraceabilityTracker {
 public:
  /// Call for every block of one machine, in order; `period` is that of `block`. Returns the
  /// period that the block shows to be untraceable, which may start in an earlier block.
  [[nodiscard]] std::optional<Period> add_block(const HistoryBlock& block,
                                                BlockTransition transition, const Period& period);

 private:
  /// By name, whether the host may still depend on a reply that named a local clock. A server that
  /// has not replied in this boot has no element.
  std::unordered_map<std::string, bool> is_local_by_name_;
  /// The answers, recovered after a crash, for which no block so far has a reference.
  std::optional<Period> unattributed_period_;
};

}  // namespace curlew
