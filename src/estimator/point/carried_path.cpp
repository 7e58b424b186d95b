#include "estimator/point/carried_path.h"

#include <algorithm>
#include <cmath>

namespace curlew::point {
namespace {

/// A direction that stays within x of the clock confirms the clock's slope to x over this time.
constexpr double kSlopeConfirmationS = 100;
/// An error of the slope halves once it would have moved the delays by this many times what they
/// can hide.
constexpr double kConfirmationFactor = 4;
/// A queue that comes and goes is at most this multiple of the noise, and this long. A delay that
/// returns takes back no more, because a larger return may be a drain that hides an earlier rise.
constexpr double kQueuePerNoise = 10;
constexpr double kMaxQueueUs = 300;
/// Noise and queues make a delay rise from one exchange to the next as often as they make it fall.
/// This excess of either, in a mean over this many exchanges, shows an error of the clock's slope.
constexpr double kMinRiseShare = 0.4;
constexpr double kRiseExchangeCount = 30;
/// A block's lowest delays are at most this old, unless replies were missing.
constexpr double kUsualBlockS = 7;
/// The step detector can take a steep ramp for steps that are smaller than this.
constexpr double kMinStrictStepUs = 100;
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
/// One block may be queued, so this share of the movement that a queue can hide outlasts it.
constexpr double kRetainedShare = 0.8;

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
  }
}

DelayMovement CarriedPath::measure_movement(std::size_t direction, const RecentBlock& block,
                                            const ClockStep& step) {
  Side& side = sides_[direction];
  const DelayStatistics& delays = block.directions[direction];
  const auto count = static_cast<double>(block.exchange_count);
  side.rise_share += (delays.rise_count - count * side.rise_share) / (count + kRiseExchangeCount);
  return side.minima.add_value(delays.min_us, step.elapsed_s, delays.has_stepped,
                               step.max_curvature_ppm_per_s * step.elapsed_s);
}

// Steps do not hide the slope between them from this test, as they do in a block's statistics.
bool CarriedPath::is_drifting_toward(std::size_t end) const {
  return select_min(sides_[end].rise_share, -sides_[1 - end].rise_share) > kMinRiseShare;
}

SlopeErrors CarriedPath::add_block(const RecentBlock& block, const ClockStep& step) {
  std::array<DelayMovement, 2> movements;
  // The steadier direction limits the error of the clock's slope.
  double unresolved_ppm = kInfinity;
  double age_s = 0;
  double server_correction_us = 0;
  double server_slope_ppm = 0;
  if (!block.is_empty()) {
    for (const std::size_t direction : kDirections) {
      const DelayStatistics& delays = block.directions[direction];
      movements[direction] = measure_movement(direction, block, step);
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
  for (const std::size_t end : kDirections) {
    const double error_ppm = slope_changes_ppm[end] +
                             kOppositeSlopeShare * slope_changes_ppm[1 - end] + slope_error_ppm_ +
                             2 * step.slope_ppm.error;
    max_error_ppm = select_max(max_error_ppm, error_ppm);
    const double total_ppm = error_ppm + first_error_ppm_;
    const Drift drift{total_ppm * step.elapsed_s, total_ppm * age_s, server_correction_us,
                      get_unchecked_drift_us(end, error_ppm, step)};
    confirmed_share = select_min(confirmed_share, move_end(end, movements, drift));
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
  return {max_error_ppm, first_error_ppm_ + server_slope_ppm};
}

double CarriedPath::move_end(std::size_t end, const std::array<DelayMovement, 2>& movements,
                             const Drift& drift) {
  // True time moves toward this end if its own direction grows and the opposite one shrinks.
  const DelayMovement& own = movements[end];
  const DelayMovement& opposite = movements[1 - end];
  const std::array changes_us{own.change_us, -opposite.change_us};
  const std::size_t larger = changes_us[0] >= changes_us[1] ? 0 : 1;
  const double change_us =
      is_drifting_toward(end) ? kInfinity : select_max(0.0, changes_us[larger]);
  PathLimit& limit = limits_[end];
  const double max_queue_us = get_max_queue_us(select_max(own.noise_us, opposite.noise_us));
  const double max_hidden_us = select_max(
      std::max({own.noise_us + own.residual_us, opposite.noise_us - opposite.residual_us, 0.0}) +
          drift.unseen_us,
      select_min(kRetainedShare * limit.hidden_us, max_queue_us) - change_us);

  const double possible_us = limit.hidden_us + drift.max_us;
  const double shown_us = select_min(change_us, possible_us);
  limit.shown_us +=
      drift.unchecked_us + select_min(change_us, possible_us + drift.server_correction_us);
  limit.hidden_us = select_min(possible_us - shown_us, max_hidden_us);
  limit.server_error_us = select_max(limit.server_error_us, server_error_us_);
  std::array<double, 2>& revocable_us = sides_[end].revocable_us;
  revocable_us[larger] = select_min(revocable_us[larger] + shown_us, max_queue_us);
  for (const std::size_t index : kDirections) {
    const double revoked_us =
        clamp_number(-changes_us[index], 0,
                     select_min(revocable_us[index], limits_[1 - end].hidden_us + drift.max_us));
    limit.shown_us -= revoked_us;
    revocable_us[index] -= revoked_us;
  }

  PathLimit& strict = limits_[end + 2];
  const double strict_possible_us = strict.hidden_us + drift.max_us;
  strict.shown_us += drift.unchecked_us +
                     (change_us < kMinStrictStepUs
                          ? change_us
                          : select_min(change_us, strict_possible_us + drift.server_correction_us));
  const double residual_us = select_max(own.residual_us, -opposite.residual_us);
  strict.hidden_us =
      max_hidden_us == kInfinity
          ? strict_possible_us
          : select_max(limit.hidden_us,
                       select_min(residual_us, strict_possible_us + kMinStrictStepUs / 4));
  strict.server_error_us = select_max(strict.server_error_us, server_error_us_);

  const double excluded_us = possible_us - shown_us - limit.hidden_us;
  const double resolution_us =
      max_hidden_us + select_max(std::abs(own.change_us), std::abs(opposite.change_us));
  return excluded_us > 0 ? excluded_us / (excluded_us + kConfirmationFactor * resolution_us) : 0;
}

void CarriedPath::follow_vote(std::size_t index, double valid_us, double majority_us) {
  PathLimit& limit = limits_[index];
  limit.shown_us = select_max(limit.shown_us, majority_us - get_max_queue_us(noise_us_));
  if (valid_us + server_error_us_ < limit.shown_us + limit.server_error_us) {
    if (index < sides_.size()) {
      for (double& revocable_us : sides_[index].revocable_us) {
        revocable_us = clamp_number(revocable_us - (limit.shown_us - valid_us), 0, revocable_us);
      }
    }
    limit.shown_us = valid_us;
    limit.server_error_us = server_error_us_;
  }
}

}  // namespace curlew::point
