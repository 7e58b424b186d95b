#pragma once

#include <array>
#include <cstddef>

#include "estimator/point/parameters.h"
#include "estimator/point/path_history.h"

namespace curlew::point {

/// Learns the level of one direction of a path: the usual lowest delay of a block on the current
/// route, measured with the local clock. An excess is a delay minus the level.
class DelayLevel {
 public:
  /// Opens a block with `delays`, which are not empty.
  void open_block(const DelayStatistics& delays, const Parameters& parameters);

  /// Applies a correction of the clock to the delays of the open block.
  void shift_block(double shift_us) { block_min_us_ += shift_us; }

  void shift_level(double shift_us) { level_us_ += shift_us; }

  /// `round_trip_excess_us` is the sum of both directions' block excesses. No clock error affects
  /// it, so only it or a route step can move the level far.
  void close_block(double round_trip_excess_us, const Parameters& parameters);

  /// Moves the level to the open block, and learns it again from there on.
  void adopt_block() {
    level_us_ = block_min_us_;
    start_settling();
  }

  /// Moves the level to the edge of the window.
  void adopt_edge(const Parameters& parameters) { move_level(get_edge_excess_us(), parameters); }

  [[nodiscard]] bool has_level() const { return has_level_; }
  [[nodiscard]] bool has_block() const { return block_min_us_ != kInfinity; }
  /// Whether the route has stepped and the level may still be that of the previous route.
  [[nodiscard]] bool is_settling() const { return is_settling_; }
  [[nodiscard]] double get_level_us() const { return level_us_; }
  [[nodiscard]] double get_level_variance_us2() const { return level_variance_us2_; }
  [[nodiscard]] double get_block_time_s() const { return block_time_s_; }
  [[nodiscard]] double get_block_excess_us() const { return block_min_us_ - level_us_; }
  [[nodiscard]] double get_edge_excess_us() const { return edge_us_ - level_us_; }
  /// Returns how far the blocks since a step lie above the level of the previous route.
  [[nodiscard]] double get_pending_rise_us() const {
    return is_settling_ && block_count_ > 0 ? select_max(0.0, get_edge_excess_us()) : 0;
  }
  /// Returns the spread of the lowest blocks of the window.
  [[nodiscard]] double get_noise_us() const { return noise_us_; }
  /// Returns the spread of the lowest of a few consecutive delays, which grows with a queue.
  [[nodiscard]] double get_jitter_us() const { return jitter_us_; }

  friend void visit_fields(MaybeConst<DelayLevel> auto& level, auto& visitor) {
    visitor(level.has_level_, level.level_us_, level.level_variance_us2_, level.noise_us_,
            level.jitter_us_, level.jitter_group_count_);
  }

  static constexpr std::size_t kWindowBlockCount = 8;

 private:
  /// Returns the spread of the three lowest blocks of the window.
  double update_edge(const Parameters& parameters);
  void start_settling() {
    is_settling_ = true;
    block_count_ = 0;
  }
  void move_level(double shift_us, const Parameters& parameters);

  double block_min_us_ = kInfinity;
  double block_time_s_ = 0;
  double jitter_group_count_ = 0;
  double jitter_us_ = 0;

  /// The lowest delays of the latest blocks of this route, and the lowest of them.
  std::array<double, kWindowBlockCount> window_us_{};
  std::size_t block_count_ = 0;
  double edge_us_ = 0;
  double noise_us_ = 0;

  double level_us_ = 0;
  double level_variance_us2_ = 0;
  std::size_t raised_block_count_ = 0;
  bool has_level_ = false;
  bool is_settling_ = false;
};

}  // namespace curlew::point
