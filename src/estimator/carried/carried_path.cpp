#include "estimator/carried/carried_path.h"

#include <algorithm>
#include <cmath>

namespace curlew::point::carried {
namespace {

/// A direction that stays within x of the clock confirms the clock's slope to x over this time.
constexpr double kSlopeConfirmationS = 100;
/// An error of the slope halves once it would have moved the delays by this many times what they
/// can hide.
constexpr double kConfirmationFactor = 4;
/// A queue that comes and goes is at most this multiple of the noise, and this long.
constexpr double kQueuePerNoise = 10;
constexpr double kMaxQueueUs = 300;
/// Noise and queues make a delay rise from one exchange to the next as often as they make it fall.
/// This excess of either, in a mean over this many exchanges, shows an error of the clock's slope.
constexpr double kMinRiseShare = 0.4;
constexpr double kRiseExchangeCount = 30;
/// A block's lowest delays are at most this old, unless replies were missing.
constexpr double kUsualBlockS = 7;
/// The step detector can take a steep ramp for steps that are smaller than this.
constexpr double kMinRouteStepUs = 100;
/// A change of the oscillator can offset part of a ramp that the clock follows, so a change of the
/// slope toward one end counts this much toward the other.
constexpr double kOppositeSlopeShare = 0.3;
/// A direction that steps again within this time, or a gap this long, shows nothing of the slope.
constexpr double kMinStepIntervalS = 50;
/// Beyond this error of the slope, neither direction is steady, and real delays move in opposite
/// directions by chance. Half of the excess therefore counts as drift.
constexpr double kMaxTrackedErrorPpm = 6;
/// A larger correction of the clock may have followed opposite steps of the real delays.
constexpr double kMaxTrackedAdvanceUs = 12;
/// A direction's slope is a mean, which lags behind a ramp that steepens, so it counts this much.
constexpr double kRampSlopeFactor = 2;
/// One block may be queued, so this share of the movement that a queue can hide outlasts it.
constexpr double kRetainedShare = 0.8;
/// The slope of the delays in one block can exceed that of true time by this much.
constexpr double kRampSlopeMarginPpm = 1;

double get_max_queue_us(double noise_us) {
  return select_min(kMaxQueueUs, kQueuePerNoise * noise_us);
}

/// Returns the error of the clock's slope that one direction cannot rule out. A ramp may offset
/// half of it.
double get_unresolved_slope_ppm(const DelayMovement& movement, double elapsed_s) {
  // After a gap, the slope can be twice its mean over that gap.
  const double gap_s = select_max(0.0, elapsed_s - kUsualBlockS);
  const double gap_slope_ppm =
      std::abs(movement.change_us + movement.residual_us) * gap_s / square(gap_s + kUsualBlockS);
  return 2 * select_max(std::abs(movement.slope_ppm), gap_slope_ppm) +
         (movement.noise_us + std::abs(movement.residual_us)) / kSlopeConfirmationS;
}

/// Returns the slope at which true time moves toward `end` if a queue hides that in the steadier
/// direction. A movement that is too recent for the mean slope has been as fast as the oscillator
/// permits. Beyond `max_movement_us` it is a step.
double find_ramp_slope_ppm(std::size_t end, const std::array<DelayMovement, 2>& movements,
                           double max_movement_us, const ClockStep& step) {
  const DelayMovement& own = movements[end];
  const DelayMovement& opposite = movements[1 - end];
  const double recent_us = clamp_number(
      select_max(own.residual_us - own.noise_us, -opposite.residual_us - opposite.noise_us), 0,
      max_movement_us);
  return std::max({own.slope_ppm, -opposite.slope_ppm,
                   std::sqrt(2 * step.max_curvature_ppm_per_s * recent_us)});
}

/// Returns the rise of a delay that counts in this block, or its fall if `sign` is -1.
double get_counted_movement_us(const DelayMovement& movement, double sign) {
  return select_max(0.0, sign * movement.change_us) + select_max(0.0, sign * movement.undone_us);
}

double get_jump_us(const std::array<DelayMovement, 2>& movements) {
  return select_max(movements[kForward].jump_us, movements[kReverse].jump_us);
}

/// Returns the movement toward `end` that the delays cannot check.
double get_unchecked_drift_us(std::size_t end, double slope_error_ppm, const ClockStep& step) {
  // The share of a correction that falls into a gap may have followed steps of any size.
  const double advance_us = select_max(0.0, -kDirectionSigns[end] * step.advance_us);
  const double tracked_advance_us = select_min(
      kMaxTrackedAdvanceUs, advance_us * kUsualBlockS / select_max(kUsualBlockS, step.elapsed_s));
  return advance_us - tracked_advance_us +
         select_max(0.0, slope_error_ppm - kMaxTrackedErrorPpm) * step.elapsed_s / 2;
}

}  // namespace

CarriedPath::CarriedPath(double slope_ppm, double slope_error_ppm)
    : has_started_(true), first_error_ppm_(slope_error_ppm) {
  for (const std::size_t end : kDirections) {
    sides_[end].slope_ppm = kDirectionSigns[end] * slope_ppm;
    sides_[end].ramp_slope_ppm = 0;
  }
}

DelayMovement CarriedPath::measure_movement(std::size_t direction, const RecentBlock& block,
                                            const ClockStep& step) {
  Side& side = sides_[direction];
  const DelayStatistics& delays = block.directions[direction];
  const auto count = static_cast<double>(block.exchange_count);
  side.rise_share += (delays.rise_count - count * side.rise_share) / (count + kRiseExchangeCount);
  DelayMovement movement = side.minima.add_value(delays.min_us, step.elapsed_s, delays.has_stepped,
                                                 step.max_curvature_ppm_per_s * step.elapsed_s);
  movement.interval_s = select_max(0.0, delays.min_time_s - side.min_time_s);
  side.min_time_s = delays.min_time_s;
  return movement;
}

// True time would have crossed the whole interval while it reached a larger slope.
void CarriedPath::initialize_ramps(const ClockStep& step) {
  for (Side& side : sides_) {
    if (side.ramp_slope_ppm == kInfinity) {
      const double width_us = select_max(0.0, get_limit_us(kForward) + get_limit_us(kReverse));
      side.ramp_slope_ppm = std::fmin(step.max_slope_error_ppm,
                                      std::sqrt(2 * step.max_curvature_ppm_per_s * width_us));
    }
  }
}

// Steps do not hide the slope between them from this test, as they do in a block's statistics.
bool CarriedPath::is_drifting_toward(std::size_t end) const {
  return select_min(sides_[end].rise_share, -sides_[1 - end].rise_share) > kMinRiseShare;
}

SlopeErrors CarriedPath::add_block(const RecentBlock& block, MinDelays min_delays,
                                   const ClockStep& step) {
  initialize_ramps(step);
  std::array<DelayMovement, 2> movements;
  // The steadier direction limits the error of the clock's slope.
  double unresolved_ppm = kInfinity;
  double age_s = 0;
  double server_correction_us = 0;
  double server_slope_ppm = 0;
  sides_[kForward].server_limit_us = sides_[kReverse].server_limit_us = kInfinity;
  if (!block.is_empty()) {
    for (const std::size_t direction : kDirections) {
      const DelayStatistics& delays = block.directions[direction];
      movements[direction] = measure_movement(direction, block, step);
      // A rise to the level that the filter has counted would show no movement.
      sides_[direction].uncounted_decrease_us = select_max(0.0, -movements[direction].residual_us);
      sides_[direction].server_limit_us =
          delays.min_us + sides_[direction].uncounted_decrease_us -
          to_microseconds(direction == kForward ? min_delays.forward : min_delays.reverse);
      if (delays.step_interval_s >= kMinStepIntervalS) {
        unresolved_ppm = select_min(unresolved_ppm,
                                    get_unresolved_slope_ppm(movements[direction], step.elapsed_s));
      }
      age_s = select_max(age_s, step.time_s - delays.min_time_s);
    }
    const double noise_us = select_min(movements[kForward].noise_us, movements[kReverse].noise_us);
    noise_us_ = noise_us == kInfinity ? 0 : noise_us;
    server_correction_us =
        select_max(server_error_us_, block.root_distance_us) - block.last_root_distance_us;
    server_slope_ppm = select_max(0.0, block.last_root_distance_us - server_error_us_) /
                       select_max(step.elapsed_s, 1.0);
    server_error_us_ = block.root_distance_us;
    unresolved_ppm += step.max_curvature_ppm_per_s * select_max(0.0, age_s - kUsualBlockS);
  }
  if (is_drifting_toward(kForward) || is_drifting_toward(kReverse)) {
    unresolved_ppm = kInfinity;
  }
  const double grown_error_ppm =
      clamp_number(unresolved_ppm, slope_error_ppm_,
                   slope_error_ppm_ + step.max_curvature_ppm_per_s * step.elapsed_s);
  slope_error_ppm_ =
      select_max(select_min(grown_error_ppm, step.max_slope_error_ppm),
                 std::abs(step.advance_us) / select_max(step.elapsed_s, kUsualBlockS));

  first_error_ppm_ = select_min(first_error_ppm_, step.max_slope_error_ppm);

  std::array<double, 2> slope_changes_ppm;
  for (const std::size_t end : kDirections) {
    slope_changes_ppm[end] =
        select_max(0.0, sides_[end].slope_ppm - kDirectionSigns[end] * step.slope_ppm.value);
  }
  // Steps can cancel an error of the slope, and a long gap can hide them.
  const bool may_have_stepped = block.directions[kForward].has_stepped ||
                                block.directions[kReverse].has_stepped ||
                                step.elapsed_s > kMinStepIntervalS;
  double confirmed_share = unresolved_ppm == kInfinity || may_have_stepped ? 0 : 1;
  double max_error_ppm = 0;
  double max_ramp_ppm = 0;
  const bool hides_ramp = get_jump_us(movements) > 0 || block.is_empty();
  for (const std::size_t end : kDirections) {
    const double error_ppm = slope_changes_ppm[end] +
                             kOppositeSlopeShare * slope_changes_ppm[1 - end] + slope_error_ppm_ +
                             2 * step.slope_ppm.error;
    max_error_ppm = select_max(max_error_ppm, error_ppm);
    const Drift drift{error_ppm + first_error_ppm_, age_s, server_correction_us,
                      get_unchecked_drift_us(end, error_ppm, step)};
    Side& side = sides_[end];
    // A jump or an empty block hides a ramp, but does not end it.
    const double earlier_ramp_ppm = hides_ramp ? side.ramp_slope_ppm : 0;
    confirmed_share = select_min(confirmed_share, move_end(end, movements, drift, step));
    const double ramp_ppm = find_ramp_slope_ppm(end, movements, side.hidden_us, step);
    side.ramp_slope_ppm = select_max(side.ramp_slope_ppm, hides_ramp ? 0 : ramp_ppm);
    max_ramp_ppm =
        select_max(max_ramp_ppm, select_max(ramp_ppm, earlier_ramp_ppm) - drift.slope_error_ppm);
  }
  // One direction that stays steady for minutes resolves the error too, however noisy the other is.
  const double resolved_share =
      select_max(confirmed_share, step.elapsed_s / (step.elapsed_s + 2 * kSlopeConfirmationS));
  slope_error_ppm_ =
      clamp_number(unresolved_ppm, slope_error_ppm_ * (1 - resolved_share), slope_error_ppm_);
  for (const std::size_t end : kDirections) {
    sides_[end].slope_ppm = kDirectionSigns[end] * step.slope_ppm.value +
                            (1 - confirmed_share) * slope_changes_ppm[end];
  }
  first_error_ppm_ *= 1 - confirmed_share;
  return {max_error_ppm, first_error_ppm_ + server_slope_ppm + max_ramp_ppm};
}

double CarriedPath::move_end(std::size_t end, const std::array<DelayMovement, 2>& movements,
                             const Drift& drift, const ClockStep& step) {
  // True time moves toward this end if its own direction grows and the opposite one shrinks.
  const DelayMovement& own = movements[end];
  const DelayMovement& opposite = movements[1 - end];
  const double change_us =
      is_drifting_toward(end)
          ? kInfinity
          : select_max(get_counted_movement_us(own, 1), get_counted_movement_us(opposite, -1));
  Side& side = sides_[end];
  const double max_queue_us = get_max_queue_us(select_max(own.noise_us, opposite.noise_us));
  const double max_hidden_us = select_max(
      std::max({own.noise_us + own.residual_us, opposite.noise_us - opposite.residual_us, 0.0}) +
          drift.slope_error_ppm * drift.age_s,
      select_min(kRetainedShare * side.unconfirmed_us, max_queue_us) - change_us);

  // A queue can follow the oscillator in the steadier direction. A ramp of the other is then drift,
  // and what that direction's noise can hide grows as fast as the oscillator's rate may change.
  const double ramp_ppm =
      kRampSlopeFactor *
      select_max(0.0, select_max(own.slope_ppm, -opposite.slope_ppm) - drift.slope_error_ppm);
  const double possible_us = side.hidden_us + (drift.slope_error_ppm + ramp_ppm) * step.elapsed_s;
  const double curvature_ppm_per_s = step.max_curvature_ppm_per_s;
  // A step turns hidden movement into shown movement, but true time keeps its slope.
  const double jump_us = get_jump_us(movements);
  const bool has_reliable_levels = side.ramp_tracker.has_reliable_levels();
  const bool has_recent_jump = jump_us > 0 || !has_reliable_levels;
  const double measured_ppm =
      max_hidden_us == kInfinity
          ? 0
          : side.ramp_tracker.add_block(own, opposite, step.elapsed_s,
                                        side.ramp_slope_ppm + kRampSlopeMarginPpm);
  const double growth_ppm = select_max(std::sqrt(2 * curvature_ppm_per_s * side.hidden_us),
                                       has_recent_jump ? side.ramp_slope_ppm : 0);
  const double growth_us = step.elapsed_s * (growth_ppm + curvature_ppm_per_s * step.elapsed_s / 2);
  if (max_hidden_us != kInfinity) {
    side.ramp_slope_ppm =
        select_min(growth_ppm + curvature_ppm_per_s * step.elapsed_s, step.max_slope_error_ppm);
    if (jump_us == 0) {
      side.ramp_slope_ppm = select_min(side.ramp_slope_ppm, measured_ppm);
    }
  }

  double shown_us = change_us < kMinRouteStepUs
                        ? change_us
                        : select_min(change_us, possible_us + drift.server_correction_us);
  if (has_recent_jump) {
    // A jump away from this end offsets as much movement. Once it counts, the new level includes
    // that movement, and no later delay shows it.
    const double offset_us =
        select_max(-own.change_us - own.max_noise_us, opposite.change_us - opposite.max_noise_us);
    shown_us = select_max(shown_us, select_min(offset_us, possible_us - max_hidden_us));
  }
  // A jump or a queue in the opposite direction hides as much as its size. The noise is a mean that
  // lags behind a new queue, so the block after a jump may be near the level by chance.
  const double retained_us =
      has_reliable_levels ? 0 : side.hidden_us - shown_us + measured_ppm * step.elapsed_s;
  // A queue only adds delay, so the lowest recent delay may be the route's level: the own direction
  // may have drifted up from it, and a higher delay of the opposite one does not undo its fall.
  const double uncounted_us = select_max(own.noise_us + own.residual_us - own.min_residual_us,
                                         opposite.noise_us - opposite.min_residual_us);
  const double unresolved_us =
      std::max({max_hidden_us, jump_us, opposite.residual_us, retained_us, uncounted_us});
  side.shown_us += drift.unchecked_us + shown_us;
  side.hidden_us = max_hidden_us == kInfinity
                       ? possible_us + side.ramp_slope_ppm * step.elapsed_s
                       : clamp_number(possible_us + growth_us - shown_us, 0,
                                      unresolved_us + ramp_ppm * drift.age_s);
  side.server_error_us = select_max(side.server_error_us, server_error_us_);

  const double unexplained_us = side.unconfirmed_us + drift.slope_error_ppm * step.elapsed_s;
  const double remainder_us = unexplained_us - select_min(change_us, unexplained_us);
  side.unconfirmed_us = select_min(remainder_us, max_hidden_us);
  const double excluded_us = remainder_us - side.unconfirmed_us;
  const double resolution_us =
      max_hidden_us + select_max(std::abs(own.change_us), std::abs(opposite.change_us));
  return excluded_us > 0 ? excluded_us / (excluded_us + kConfirmationFactor * resolution_us) : 0;
}

void CarriedPath::follow_vote(std::size_t end, double valid_us, double majority_us) {
  Side& side = sides_[end];
  side.shown_us = select_max(side.shown_us, majority_us - get_max_queue_us(noise_us_));
  // The delays measure the movement of the server's clock, so a proof that lies outside this path's
  // own limit on that clock already allows for so much of the server's error.
  const double included_us = clamp_number(valid_us - side.server_limit_us, 0, server_error_us_);
  // Movement is measured from the counted level, so drift can undo a decrease without showing any.
  const double shown_us = valid_us + side.uncounted_decrease_us;
  if (shown_us + server_error_us_ - included_us <
      side.shown_us + side.server_error_us - side.included_error_us) {
    side.shown_us = shown_us;
    side.server_error_us = server_error_us_;
    side.included_error_us = included_us;
  }
}

}  // namespace curlew::point::carried
