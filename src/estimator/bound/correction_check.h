#pragma once

#include <optional>
#include <span>
#include <vector>

#include "estimator/bound/causal_source.h"
#include "estimator/vote_map.h"

namespace curlew {

/// Compares a bound with the exchanges that follow a correction of the settings. The margins of the
/// correction come from the local clock, and the servers' stored limits from the drift limits. A
/// false setting may have misled both.
class CorrectionCheck {
 public:
  struct Verdict {
    /// Moves the ends of the bound outward.
    Interval<Duration> shifts;
    bool is_final = false;
  };

  CorrectionCheck(const EstimatorSettings& settings, CounterTime counter)
      : votes_(settings), paths_(settings.server_count), start_counter_(counter) {}

  /// Every call takes the same integrator, until discard_limits().
  void add_exchange(const Exchange& exchange, const DriftIntegrator& integrator);

  void discard_limits() {
    for (Path& path : paths_) {
      path.source.discard_limits();
    }
  }

  /// `bound` is valid at the integrator's counter value. `shortest_round_trips` has each path's
  /// lowest round trip on any route, or Duration::max(); missing elements count as that.
  [[nodiscard]] Verdict check_bound(const TimeInterval& bound, const DriftIntegrator& integrator,
                                    std::span<const Duration> shortest_round_trips) const;

 private:
  struct Path {
    CausalSource source;
    Duration min_round_trip = Duration::max();
  };

  VoteMap votes_;
  std::vector<Path> paths_;
  CounterTime start_counter_;
  std::optional<CounterTime> first_exchange_counter_;
};

}  // namespace curlew
