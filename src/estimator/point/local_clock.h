#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <vector>

#include "estimator/point/clock_filter.h"
#include "estimator/point/delay_level.h"
#include "estimator/vote_map.h"

namespace curlew::point {

/// What the local clock knows of one path.
struct PathLevels {
  std::array<DelayLevel, 2> levels;
  double last_sample_time_s = -kInfinity;
  double server_error_us = 0;
  /// Whether the server's time has moved against that of the majority.
  bool is_outvoted = false;
  /// While it is outvoted: when its offset was last noted, and that offset.
  double noted_time_s = 0;
  double noted_offset_us = 0;
  /// See PathExcesses.
  double equal_queue_share = 0;
  /// How far each level has moved in the last minutes.
  std::array<double, 2> recent_moves_us{};

  /// Updates the levels with their open blocks, which took `elapsed_s`.
  void close_block(double elapsed_s, const Parameters& parameters);

  [[nodiscard]] bool has_block() const { return levels[kForward].has_block(); }
  [[nodiscard]] bool has_levels() const {
    return levels[kForward].has_level() && levels[kReverse].has_level();
  }
  [[nodiscard]] double get_round_trip_excess_us() const {
    return levels[kForward].get_block_excess_us() + levels[kReverse].get_block_excess_us();
  }
};

void visit_fields(MaybeConst<PathLevels> auto& path, auto& visitor) {
  visitor(path.levels[kForward], path.levels[kReverse]);
}

/// The counter, corrected by the local rate. It runs like true time, from an arbitrary offset: it
/// keeps each unqueued one-way delay at its level, so one intact direction is enough.
class LocalClock {
 public:
  LocalClock(const Parameters& parameters, const VoteMap& votes, std::vector<PathLevels> paths,
             const Trajectory& trajectory, double slope_error_ppm);

  /// Replaces the servers, and continues the trajectory.
  void set_paths(const VoteMap& votes, std::vector<PathLevels> paths);

  /// Fits one of `blocks` for each path, which are measured with get_trajectory() and end at
  /// `time_s`. Returns how far that advanced the clock at their time.
  double fit_blocks(std::span<const RecentBlock> blocks, double time_s, double baseline_slope_ppm,
                    std::span<const double> server_errors_us);

  [[nodiscard]] const ClockFilter& get_filter() const { return filter_; }
  [[nodiscard]] const Trajectory& get_trajectory() const { return filter_.get_trajectory(); }
  [[nodiscard]] const std::vector<PathLevels>& get_paths() const { return paths_; }

 private:
  [[nodiscard]] double get_tolerance_us(const PathLevels& path, std::size_t direction) const;
  [[nodiscard]] std::array<double, 2> get_edge_limits_us(const PathLevels& path) const;
  void shift_blocks(double advance_us);
  void discard_impossible_levels(double elapsed_s);
  [[nodiscard]] double vote_on_correction() const;
  void add_measurement();
  void undo_opposite_moves();
  void mark_outvoted_paths(double time_s, double block_duration_s);

  const Parameters* parameters_;
  VoteMap configured_votes_;
  /// The same votes, with the default liar count.
  VoteMap votes_;
  std::vector<PathLevels> paths_;
  ClockFilter filter_;
};

}  // namespace curlew::point
