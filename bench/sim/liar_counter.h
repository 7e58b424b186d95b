#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "bench/sim/scenario.h"

namespace curlew::sim {

/// Returns the union of `spans` as disjoint spans in time order.
[[nodiscard]] std::vector<TimeSpan> merge_overlapping_spans(std::vector<TimeSpan> spans);

/// Returns when the bound of a host of the relay `fleet` may be wrong: while more than f of its
/// votes have lied within the liar window, and after an event outside the fault model.
[[nodiscard]] std::vector<TimeSpan> find_unproved_spans(const Scenario& fleet,
                                                        std::size_t host_index);

/// Knows when each vote of one host lies to it: while any server of its group does, or a path's
/// minimum delay is below the declared one. A relay also counts while its own fault model does not
/// hold. Times may come in any order.
class LiarCounter {
 public:
  LiarCounter(const Scenario& scenario, std::size_t host_index);

  [[nodiscard]] std::size_t get_vote_count() const { return lies_.size(); }

  /// Returns disjoint spans in time order.
  [[nodiscard]] const std::vector<TimeSpan>& get_lies(std::size_t vote_index) const {
    return lies_[vote_index];
  }

  /// Returns how many votes lie at `time`, or did during the `window` before it.
  [[nodiscard]] std::size_t count_liars(ScenarioTime time, Duration window = {}) const;

  /// Returns the end of the last lie that began at or before `time`. `vote_index` is an
  /// index into Scenario::get_voter_indexes().
  [[nodiscard]] std::optional<ScenarioTime> find_last_lie_end(std::size_t vote_index,
                                                              ScenarioTime time) const;

 private:
  /// By vote index: disjoint spans in time order.
  std::vector<std::vector<TimeSpan>> lies_;
};

}  // namespace curlew::sim
