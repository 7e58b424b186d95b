#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <vector>

#include "history/path_fault.h"

namespace curlew {

/// One exchange, measured against a clock that never steps.
struct DelaySample {
  CounterTime counter;
  double round_trip_us = 0;
  /// The forward delay plus an unknown offset, which drifts, and which a lying server changes.
  double forward_us = 0;
};

/// Finds lasting increases of one path's delay, and their direction.
///
/// Invariant: only the round trip, which depends on no clock, begins and ends an increase. A change
/// of the one-way delays only divides a simultaneous change of the round trip between the
/// directions. If it does not fit that change, the direction is unknown.
class DelayTracker {
 public:
  /// An increase begins at `threshold`, and ends below half of it. `source` reveals a detour that
  /// began before the first samples.
  void add_sample(DelaySample sample, Duration threshold, const SourceDiagnostics& source);

  /// Returns at most one fault for each direction, or one with an unknown direction.
  [[nodiscard]] std::vector<PathFault> list_faults(CounterTime now) const;

 private:
  /// Indexed by PathDirection. The element kUnknown is the round trip.
  using Delays = std::array<double, 3>;

  /// The statistics of a few seconds of samples.
  struct Block {
    CounterTime begin;
    Delays min_us{};
    /// An upper quantile minus the minimum.
    Delays spread_us{};

    [[nodiscard]] double get_level_us() const { return min_us[0] + spread_us[0]; }
  };

  struct Increase {
    PathFault fault;
    CounterTime begin;
  };

  void remove_clock_steps(DelaySample& sample, double threshold_us);
  [[nodiscard]] Block summarize_samples() const;
  void add_block(const Block& block, double min_threshold_us, const SourceDiagnostics& source);
  void adopt_earlier_route(const Block& block, const SourceDiagnostics& source,
                           double min_threshold_us);
  void update_baseline(const Block& block);
  void attribute_step(const Block& block, double threshold_us);
  void update_increases(CounterTime begin, double threshold_us);

  /// It is without the steps, whose sum is `clock_steps_us_`.
  std::optional<DelaySample> previous_sample_;
  double clock_steps_us_ = 0;
  std::vector<DelaySample> samples_;
  /// The last three, oldest first.
  std::vector<Block> blocks_;
  std::size_t block_count_ = 0;
  /// The mean of the blocks without an increase, and its weight in blocks.
  Block baseline_;
  double baseline_weight_ = 0;
  /// Not zero while the baseline is the estimator's earlier route.
  double inherited_increase_us_ = 0;
  /// The block against which the next step of the minimum delays is measured.
  std::optional<Block> reference_;
  /// The sum of the steps of each direction's minimum delay since the baseline.
  Delays steps_us_{};
  std::vector<Increase> increases_;
};

}  // namespace curlew
