#pragma once

#include <array>
#include <cstddef>

#include "estimator/block_summary.h"
#include "estimator/point/exchange_store.h"
#include "estimator/point/step_detector.h"

namespace curlew::point {

/// One direction's delays in a block, from its last step on.
struct DelayStatistics {
  double min_us = kInfinity;
  double min_time_s = 0;
  bool has_stepped = false;
  /// From the step before that one.
  double step_interval_s = kInfinity;
  /// The delays above the previous one, less those below it.
  int rise_count = 0;
  /// Sums over groups of consecutive delays: of the median, and of the distance between the two
  /// lowest. A group has a fixed size, so neither depends on the poll rate.
  double median_sum_us = 0;
  double spread_sum_us = 0;
  double group_count = 0;

  [[nodiscard]] double get_median_us() const {
    return group_count > 0 ? median_sum_us / group_count : min_us;
  }
};

/// One path's exchanges of a few seconds.
struct RecentBlock {
  Block lowest;
  std::array<DelayStatistics, 2> directions;
  double root_distance_us = 0;
  double last_root_distance_us = 0;
  double last_time_s = 0;
  std::size_t exchange_count = 0;

  [[nodiscard]] bool is_empty() const { return exchange_count == 0; }
};

/// Reduces one path's exchanges to blocks, and finds its route changes. It is the only part of the
/// estimate that runs for each exchange: the local clock, the offset and the carried interval read
/// its blocks.
class PathHistory {
 public:
  PathHistory() = default;
  explicit PathHistory(ExchangeStore store) : store_(std::move(store)) {}

  /// Continues the route that `direction` had at `time_s`, so that a step since then is detected.
  void resume_route(std::size_t direction, const StepDetector& step_detector, double time_s) {
    directions_[direction].step_detector = step_detector;
    last_time_s_ = time_s;
  }

  /// `sample` is measured with a clock whose slope is wrong by at most `slope_error_ppm`.
  void add_sample(const Sample& sample, double slope_error_ppm);

  /// Applies an advance of the clock to the open block.
  void shift_delays(double advance_us);

  /// Moves the open block, which is not empty, to the store. `levels_us` are the route's usual
  /// lowest delays.
  void close_block(double drift_variance_us2, const std::array<float, 2>& jitters_us,
                   const std::array<double, 2>& levels_us);

  [[nodiscard]] const RecentBlock& get_open_block() const { return block_; }
  [[nodiscard]] const ExchangeStore& get_store() const { return store_; }
  [[nodiscard]] ExchangeStore& get_store() { return store_; }
  [[nodiscard]] const BlockSummary& get_summary() const { return summary_; }

  friend void visit_fields(MaybeConst<PathHistory> auto& history, auto& visitor) {
    visitor(history.store_);
  }

 private:
  struct Direction {
    StepDetector step_detector;
    double previous_us = 0;
    double step_time_s = -kInfinity;
    LowestValues group;
    std::size_t group_size = 0;
  };

  RecentBlock block_;
  std::array<Direction, 2> directions_;
  double last_time_s_ = kInfinity;
  /// The lowest round trip since the last step.
  double route_round_trip_us_ = kInfinity;
  BlockSummary summary_;
  ExchangeStore store_;
};

}  // namespace curlew::point
