#pragma once

#include <algorithm>
#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "audit/span_dater.h"
#include "history/history_block.h"

namespace curlew {

/// Finds the holdovers of one machine: the periods from a quorum's last replies to the next fresh
/// segment, if the host answered without a fresh quorum meanwhile or the daemon was restarted.
/// A carried segment rests on an earlier proof, so it counts as a holdover although it is fresh.
///
/// A block describes the servers and declarations at the time of its statuses. An answer in a
/// holdover may instead rest on those of any earlier instant of that holdover.
class HoldoverTracker {
 public:
  void start_block(const HistoryBlock& block, BlockTransition transition);

  /// Call with each span that `dater` visits.
  void add_span(const ServedSpan& span, const SpanDater& dater);

  /// Returns the holdovers that ended in the current block or are still open, in ascending order.
  [[nodiscard]] std::span<const Period> get_block_holdovers() const { return holdovers_; }

  /// Call after start_block(), with LegacyCheckpoint::holdover_begin of the blocks before that one.
  void restore_holdover_begin(UnixTime begin) { quorum_time_ = begin; }

  /// Extends the period of the current block over the recovered answers that precede it. No status
  /// describes those, so the blocks up to the restarted daemon's first quorum also apply to them.
  [[nodiscard]] Period include_recovered_answers(const Period& block_period) const {
    return {std::min(block_period.begin, recovery_begin_.value_or(block_period.begin)),
            block_period.end};
  }

 private:
  static constexpr CounterTicks kUnknownCounter = std::numeric_limits<CounterTicks>::max();

  std::vector<Period> holdovers_;
  /// Whether the last element of `holdovers_` can still grow.
  bool is_holdover_open_ = false;
  /// When the quorum of the last fresh segment had replied.
  std::optional<UnixTime> quorum_time_;
  /// The longest that an exchange has counted as fresh in this run of the counter.
  CounterTicks max_fresh_ticks_ = 0;
  /// Set from an interruption of the records to the next fresh segment: the first status after the
  /// interruption. Earlier segments may be those of another daemon.
  std::optional<CounterTicks> restart_counter_;
  /// The first answer after that interruption.
  std::optional<UnixTime> recovery_begin_;
};

}  // namespace curlew
