#pragma once

#include "host/polling/delay_matcher.h"

namespace curlew {

/// Holds a server that its clients can saturate at a target load. For a queue in the forward delay
/// that is about 1/2, where the most requests a second do not wait. See
/// journal/utilization-control.md.
///
/// Invariant: while it is active, each DelayMatch moves the rate by at most kGain, and the expected
/// move is zero only if forward delays match as often as they do at the target load. The target is
/// higher for a lower rate, so the rates of all clients converge. The rate stays at or above half
/// of the one that activate() got, and a quarter of the highest one since.
///
/// It deactivates itself when forward delays keep matching under half as often as expected: a queue
/// that shedding does not shorten is the network's.
class UtilizationController {
 public:
  static constexpr double kGain = 0.05;

  /// Call for each match of the forward delay, also while inactive. `rate` is the current one.
  void record_match(double rate, const DelayMatch& match);
  /// Whether the last 16 or so of those show spare capacity. A queue that grows nevertheless is a
  /// burst or a fault of the network.
  [[nodiscard]] bool is_load_below_target() const { return mean_match_surplus_ > 0; }

  /// Call when an overload has halved the rate to `rate`. The rate never falls below `min_rate`.
  void activate(double rate, double min_rate);
  void deactivate() { match_credit_ = 0; }

  [[nodiscard]] bool is_active() const { return match_credit_ > 0; }

  /// Returns the rate that follows `rate`. Rates are in requests for each poll
  /// interval. `weight` is in (0, 1], and scales the step.
  [[nodiscard]] double update_rate(double rate, const DelayMatch& match, double weight);

 private:
  double min_rate_ = 1;
  /// A cumulative sum of the forward matches, minus half of the expected ones.
  double match_credit_ = 0;
  /// Moving average of the forward matches minus the expected ones.
  double mean_match_surplus_ = 0;
};

}  // namespace curlew
