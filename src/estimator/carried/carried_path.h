#pragma once

#include <array>

#include "estimator/carried/change_filter.h"
#include "estimator/carried/ramp_tracker.h"
#include "estimator/exchange.h"
#include "estimator/point/path_history.h"

namespace curlew::point::carried {

/// What the local clock did in one block.
struct ClockStep {
  double time_s = 0;
  double elapsed_s = 0;
  double advance_us = 0;
  UncertainValue slope_ppm;
  /// Worst-case limits on the error of the slope, and on the oscillator's change.
  double max_slope_error_ppm = 0;
  double max_curvature_ppm_per_s = 0;
};

/// The two parts of the largest error of the clock's slope.
struct SlopeErrors {
  /// It has built up as the oscillator changed, and may go on growing.
  double grown_ppm = 0;
  /// Of the first slope, of a server whose error grows, and of a ramp in one direction.
  double constant_ppm = 0;
};

/// Whether `Visitor` decodes a version 3 calibration, which has fields that are now discarded.
template <typename Visitor>
inline constexpr bool kDecodesVersion3 = false;

/// One path's limits on true time, relative to the local clock.
///
/// If true time moves against the local clock, the path's two apparent delays move in opposite
/// directions. Unless the real delays do so too, true time has moved no further than the one that
/// moved more. The limits count every such movement except large steps, and also part of the
/// movement of a clock that has no steady direction to follow.
class CarriedPath {
 public:
  CarriedPath() = default;
  CarriedPath(double slope_ppm, double slope_error_ppm);

  /// Moves the limits outward by what `block`, which may be empty, permits.
  SlopeErrors add_block(const RecentBlock& block, MinDelays min_delays, const ClockStep& step);

  /// Narrows the limit of `end` to `valid_us`. Widens it if it is further inside `majority_us` than
  /// noise explains, as a lie can leave it. It must follow add_block().
  void follow_vote(std::size_t end, double valid_us, double majority_us);

  void widen_limits(const OffsetLimits& margins_us) {
    for (const std::size_t end : kDirections) {
      sides_[end].shown_us += margins_us[end];
    }
  }

  [[nodiscard]] double get_shown_limit_us(std::size_t end) const { return sides_[end].shown_us; }

  /// Returns the limit that also allows for what noise and the server's error can hide.
  [[nodiscard]] double get_limit_us(std::size_t end) const {
    const Side& side = sides_[end];
    return side.shown_us + side.hidden_us + side.server_error_us - side.included_error_us +
           noise_us_;
  }

  /// Returns how fast true time may be moving toward `end` although the delays do not show it.
  [[nodiscard]] double get_ramp_slope_ppm(std::size_t end) const {
    return sides_[end].ramp_slope_ppm;
  }

  [[nodiscard]] bool has_started() const { return has_started_; }

  template <typename Visitor>
  friend void visit_fields(MaybeConst<CarriedPath> auto& path, Visitor& visitor) {
    visitor(path.has_started_, path.slope_error_ppm_, path.first_error_ppm_, path.noise_us_,
            path.server_error_us_);
    if constexpr (kDecodesVersion3<Visitor>) {
      double discarded = 0;
      for (auto& side : path.sides_) {
        visitor(side.minima, side.rise_share, side.slope_ppm, discarded, discarded);
      }
      for (auto& side : path.sides_) {
        visitor(discarded, side.unconfirmed_us, discarded);
      }
    } else {
      for (auto& side : path.sides_) {
        visitor(side.minima, side.rise_share, side.slope_ppm, side.unconfirmed_us,
                side.included_error_us);
      }
    }
    for (auto& side : path.sides_) {
      visitor(side.shown_us, side.hidden_us, side.server_error_us);
    }
  }

 private:
  /// A direction, and the end that it proves.
  struct Side {
    ChangeFilter minima;
    /// Recent mean of DelayStatistics::rise_count for each exchange.
    double rise_share = 0;
    /// The clock's extreme slope toward this end, since the delays last confirmed its slope. The
    /// change since then may have followed a queue instead of the oscillator.
    double slope_ppm = 0;
    /// The movement that the error of the clock's slope permits, and the delays have not ruled out.
    double unconfirmed_us = 0;
    /// The proved limit, plus the movement that lasting changes of the delays have shown since.
    double shown_us = kInfinity;
    /// Movement that the delays have not ruled out, even if the steadier direction misleads.
    double hidden_us = 0;
    /// The largest since `shown_us` was proved, and the part that this proof already included.
    double server_error_us = 0;
    double included_error_us = 0;
    /// The limit on the server's clock by the latest block alone. It is not saved.
    double server_limit_us = kInfinity;
    /// How far the latest delay is below the level that `minima` has counted. It is not saved.
    double uncounted_decrease_us = 0;
    /// How fast true time may be moving toward this end, for a next block that is empty or has a
    /// jump. It is not saved, and the width of the limits then gives the slope.
    double ramp_slope_ppm = kInfinity;
    RampTracker ramp_tracker;
    /// The time of the latest block's lowest delay. It is not saved.
    double min_time_s = kInfinity;
  };

  /// How far true time can have moved toward one end in a block.
  struct Drift {
    /// The error of the clock's slope by the steadier direction.
    double slope_error_ppm;
    /// The time since the block's lowest delays.
    double age_s;
    /// By the server's return to its reference, if the clock had followed its error.
    double server_correction_us;
    /// Whatever the delays show.
    double unchecked_us;
  };

  [[nodiscard]] DelayMovement measure_movement(std::size_t direction, const RecentBlock& block,
                                               const ClockStep& step);
  /// Replaces the slopes that a restart has lost with the largest that the limits permit.
  void initialize_ramps(const ClockStep& step);
  [[nodiscard]] bool is_drifting_toward(std::size_t end) const;
  /// Returns the share of the slope's error that the delays rule out.
  double move_end(std::size_t end, const std::array<DelayMovement, 2>& movements,
                  const Drift& drift, const ClockStep& step);

  bool has_started_ = false;
  std::array<Side, 2> sides_;
  /// How far the oscillator may be from the clock's slope because neither direction was steady.
  double slope_error_ppm_ = 0;
  /// The error of the first slope, as far as the delays have not yet ruled it out.
  double first_error_ppm_ = 0;
  /// Of the latest block: the noise of the steadier direction, and the server's maximum error.
  double noise_us_ = 0;
  double server_error_us_ = 0;
};

}  // namespace curlew::point::carried
