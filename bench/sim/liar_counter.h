#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "bench/sim/scenario.h"

namespace curlew::sim {

/// Knows when each server of one host lies to it. A path lies too while its minimum delay is below
/// the declared one. Times may come in any order.
class LiarCounter {
 public:
  LiarCounter(const Scenario& scenario, std::size_t host_index);

  [[nodiscard]] std::size_t get_server_count() const { return lies_.size(); }

  /// Returns how many servers lie at `time`, or did during the `window` before it.
  [[nodiscard]] std::size_t count_liars(ScenarioTime time, Duration window = {}) const;

  /// Returns the end of the last lie that began at or before `time`. `path_index` is the server's
  /// index among those that the host polls.
  [[nodiscard]] std::optional<ScenarioTime> find_last_lie_end(std::size_t path_index,
                                                              ScenarioTime time) const;

 private:
  /// By path index: disjoint spans in time order.
  std::vector<std::vector<TimeSpan>> lies_;
};

}  // namespace curlew::sim
