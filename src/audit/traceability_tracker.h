#pragma once

#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "audit/holdover_tracker.h"
#include "audit/span_dater.h"
#include "history/history_block.h"

namespace curlew {

/// Finds when a host's time rested on more servers with a local clock than may lie.
class TraceabilityTracker {
 public:
  /// Call with each span that `dater` visits, before add_block() for its block.
  void add_span(const ServedSpan& span, const SpanDater& dater);

  /// Call for every block of one machine, in order; `period` is that of `block`, and `holdovers`
  /// has visited it. Returns the period that the block shows to be untraceable, which may start in
  /// an earlier block.
  [[nodiscard]] std::optional<Period> add_block(const HistoryBlock& block,
                                                BlockTransition transition, const Period& period,
                                                const HoldoverTracker& holdovers);

 private:
  /// Returns whether the servers of `block` are untraceable.
  [[nodiscard]] bool update_references(const HistoryBlock& block, BlockTransition transition);

  /// By name, whether the host may still depend on a reply that named a local clock. A server that
  /// has not replied in this boot has no element.
  std::unordered_map<std::string, bool> is_local_by_name_;
  /// The servers of the last block for which `is_local_by_name_` has the value false.
  std::vector<std::string> traceable_names_;
  /// The end of the last untraceable period in this boot.
  std::optional<UnixTime> untraceable_end_;
  /// Covers the answers of the current block that have kUntraceableFlag.
  std::optional<Period> flagged_period_;
};

}  // namespace curlew
