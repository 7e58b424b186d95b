#pragma once

#include <array>

#include "estimator/point/change_filter.h"
#include "estimator/point/path_history.h"

namespace curlew::point {

/// One element for each end of an interval, by the direction that proves it: true time is at most
/// [kForward] ahead of some clock, and at most [kReverse] behind.
using OffsetLimits = std::array<double, 2>;

/// What the local clock did in one block.
struct ClockStep {
  double time_s = 0;
  double elapsed_s = 0;
  double advance_us = 0;
  UncertainValue slope_ppm;
  /// Worst-case limits on the error of the slope, and on the oscillator's change in this block.
  double max_slope_error_ppm = 0;
  double max_slope_change_ppm = 0;
};

/// One path's limits on true time, relative to the local clock.
///
/// If true time moves against the local clock, the path's two apparent delays move in opposite
/// directions. Unless the real delays do so too, true time has moved no further than the one that
/// moved more. Nor has it moved faster than the clock's slope can be wrong, which exempts steps and
/// fast queues.
class CarriedPath {
 public:
  CarriedPath() = default;
  CarriedPath(const OffsetLimits& limits_us, double slope_ppm, double slope_error_ppm);

  /// Moves the limits outward by what `block`, which may be empty, permits. Returns the largest
  /// error of the clock's slope.
  double add_block(const RecentBlock& block, const ClockStep& step);

  /// Narrows an end to `limit_us`, which is known to hold.
  void narrow_limit(std::size_t index, double limit_us);

  /// Widens an end that is further inside `limit_us` than noise explains, as a lie can leave it.
  void follow_majority(std::size_t index, double limit_us);

  /// Returns the limit by the lasting changes alone.
  [[nodiscard]] double get_shown_limit_us(std::size_t end) const { return ends_[end].shown_us; }

  /// Returns the limit that also allows for what noise and the server's error can hide.
  [[nodiscard]] double get_limit_us(std::size_t end) const {
    return ends_[end].shown_us + ends_[end].hidden_us + ends_[end].server_error_us + noise_us_;
  }

  [[nodiscard]] bool has_started() const { return has_started_; }

  friend void visit_fields(MaybeConst<CarriedPath> auto& path, auto& visitor) {
    visitor(path.has_started_, path.slope_error_ppm_, path.noise_us_, path.server_error_us_);
    for (const std::size_t index : kDirections) {
      auto& end = path.ends_[index];
      visitor(path.minima_[index], path.medians_[index], path.rise_shares_[index], end.shown_us,
              end.hidden_us, end.server_error_us, end.revocable_us[0], end.revocable_us[1],
              end.slope_ppm);
    }
  }

 private:
  struct End {
    double shown_us = kInfinity;
    /// Movement that the delays have not yet ruled out.
    double hidden_us = 0;
    /// The largest since `shown_us` was proved.
    double server_error_us = 0;
    /// For each direction, the part of `shown_us` that its return takes back.
    std::array<double, 2> revocable_us{};
    /// The clock's extreme slope toward this end, since the delays last confirmed its slope. The
    /// change since then may have followed a queue instead of the oscillator.
    double slope_ppm = 0;
  };

  [[nodiscard]] DelayMovement measure_movement(std::size_t direction, const DelayStatistics& delays,
                                               const ClockStep& step);

  [[nodiscard]] bool is_drifting_toward(std::size_t index) const;
  /// The clock's slope permits `max_drift_us` in this block, and `unseen_drift_us` after its lowest
  /// delays. Returns the share of the slope's error that the delays rule out.
  double move_end(std::size_t index, const std::array<DelayMovement, 2>& movements,
                  double max_drift_us, double unseen_drift_us);

  bool has_started_ = false;
  std::array<ChangeFilter, 2> minima_;
  std::array<ChangeFilter, 2> medians_;
  /// Recent mean of DelayStatistics::rise_count for each exchange.
  std::array<double, 2> rise_shares_{};
  std::array<End, 2> ends_;
  /// How far the oscillator may be from the clock's slope because neither direction was steady.
  double slope_error_ppm_ = 0;
  /// Of the latest block: the noise of the steadier direction, and the server's maximum error.
  double noise_us_ = 0;
  double server_error_us_ = 0;
};

}  // namespace curlew::point
