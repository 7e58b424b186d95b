#include "estimator/point/carried_path.h"

#include <algorithm>
#include <cmath>

namespace curlew::point {
namespace {

/// Behind a full queue the median is steadier than the minimum. It is used if it is this many times
/// steadier.
constexpr double kMedianAdvantage = 3;
/// A direction that stays within x of the clock confirms the clock's slope to x over this time.
constexpr double kSlopeConfirmationS = 40;
/// A range of slopes halves once it would have moved the delays by this many times what they can
/// hide.
constexpr double kConfirmationFactor = 4;
/// A delay that returns takes back what it showed, up to this multiple of the noise and this limit.
/// A larger return may be a drain that hides an earlier rise of the other direction.
constexpr double kRevocablePerNoise = 10;
constexpr double kMaxRevocableUs = 300;
/// Noise and queues make a delay rise from one exchange to the next as often as they make it fall.
/// This excess of either, in a mean over this many exchanges, shows an error of the clock's slope.
constexpr double kMinRiseShare = 0.4;
constexpr double kRiseExchangeCount = 30;
/// A correction of the clock counts as an error of its slope over at least this time.
constexpr double kMinCorrectionTimeS = 4;

double get_max_revocable_us(double noise_us) {
  return select_min(kMaxRevocableUs, kRevocablePerNoise * noise_us);
}

}  // namespace

CarriedPath::CarriedPath(const OffsetLimits& limits_us, double slope_ppm, double slope_error_ppm)
    : has_started_(true), slope_error_ppm_(slope_error_ppm) {
  for (const std::size_t end : kDirections) {
    ends_[end] = {.shown_us = limits_us[end], .slope_ppm = kDirectionSigns[end] * slope_ppm};
  }
}

DelayMovement CarriedPath::measure_movement(std::size_t direction, const DelayStatistics& delays,
                                            const ClockStep& step) {
  const auto add_value = [&](ChangeFilter& filter, double value_us) {
    return filter.add_value(value_us, step.elapsed_s, delays.has_stepped,
                            step.max_slope_change_ppm);
  };
  const DelayMovement minimum = add_value(minima_[direction], delays.min_us);
  const DelayMovement median = add_value(medians_[direction], delays.get_median_us());
  return kMedianAdvantage * median.noise_us < minimum.noise_us ? median : minimum;
}

// Steps do not hide the slope between them, as they do in a block's statistics.
bool CarriedPath::is_drifting_toward(std::size_t index) const {
  return select_min(rise_shares_[index], -rise_shares_[1 - index]) > kMinRiseShare;
}

double CarriedPath::add_block(const RecentBlock& block, const ClockStep& step) {
  std::array<DelayMovement, 2> movements;
  // The error of the clock's slope that the steadier direction cannot rule out.
  double unresolved_ppm = kInfinity;
  double age_s = 0;
  if (!block.is_empty()) {
    for (const std::size_t direction : kDirections) {
      const DelayStatistics& delays = block.directions[direction];
      const auto count = static_cast<double>(block.exchange_count);
      rise_shares_[direction] +=
          (delays.rise_count - count * rise_shares_[direction]) / (count + kRiseExchangeCount);
      movements[direction] = measure_movement(direction, delays, step);
      const auto [change_us, residual_us, noise_us, slope_ppm] = movements[direction];
      unresolved_ppm =
          select_min(unresolved_ppm, std::abs(slope_ppm) +
                                         (noise_us + std::abs(residual_us)) / kSlopeConfirmationS);
      age_s = select_max(age_s, step.time_s - delays.min_time_s);
    }
    noise_us_ = unresolved_ppm == kInfinity
                    ? 0
                    : select_min(movements[kForward].noise_us, movements[kReverse].noise_us);
    server_error_us_ = block.root_distance_us;
  }
  if (is_drifting_toward(kForward) || is_drifting_toward(kReverse)) {
    unresolved_ppm = kInfinity;
  }
  slope_error_ppm_ =
      select_max(select_min(step.max_slope_error_ppm,
                            clamp_number(unresolved_ppm, slope_error_ppm_,
                                         slope_error_ppm_ + step.max_slope_change_ppm)),
                 std::abs(step.advance_us) / select_max(step.elapsed_s, kMinCorrectionTimeS));

  const bool has_stepped =
      block.directions[kForward].has_stepped || block.directions[kReverse].has_stepped;
  double confirmed_share = unresolved_ppm == kInfinity || has_stepped ? 0 : 1;
  double max_error_ppm = 0;
  for (const std::size_t index : kDirections) {
    const double slope_ppm = kDirectionSigns[index] * step.slope_ppm.value;
    End& end = ends_[index];
    end.slope_ppm = select_max(end.slope_ppm, slope_ppm);
    const double error_ppm =
        end.slope_ppm - slope_ppm + slope_error_ppm_ + 2 * step.slope_ppm.error;
    max_error_ppm = select_max(max_error_ppm, error_ppm);
    confirmed_share = select_min(
        confirmed_share, move_end(index, movements, error_ppm * step.elapsed_s, error_ppm * age_s));
  }
  slope_error_ppm_ =
      clamp_number(unresolved_ppm, slope_error_ppm_ * (1 - confirmed_share), slope_error_ppm_);
  for (const std::size_t index : kDirections) {
    double& slope_ppm = ends_[index].slope_ppm;
    slope_ppm += confirmed_share * (kDirectionSigns[index] * step.slope_ppm.value - slope_ppm);
  }
  return max_error_ppm;
}

double CarriedPath::move_end(std::size_t index, const std::array<DelayMovement, 2>& movements,
                             double max_drift_us, double unseen_drift_us) {
  // True time moves toward this end if its own direction grows and the opposite one shrinks.
  const DelayMovement& own = movements[index];
  const DelayMovement& opposite = movements[1 - index];
  const std::array changes_us{own.change_us, -opposite.change_us};
  const std::size_t larger = changes_us[0] >= changes_us[1] ? 0 : 1;

  End& end = ends_[index];
  const double possible_us = end.hidden_us + max_drift_us;
  const double shown_us =
      is_drifting_toward(index) ? possible_us : clamp_number(changes_us[larger], 0, possible_us);
  end.shown_us += shown_us;
  end.revocable_us[larger] =
      select_min(end.revocable_us[larger] + shown_us,
                 get_max_revocable_us(select_max(own.noise_us, opposite.noise_us)));
  for (const std::size_t side : kDirections) {
    const double revoked_us =
        clamp_number(-changes_us[side], 0,
                     select_min(end.revocable_us[side], ends_[1 - index].hidden_us + max_drift_us));
    end.shown_us -= revoked_us;
    end.revocable_us[side] -= revoked_us;
  }
  end.server_error_us = select_max(end.server_error_us, server_error_us_);

  const double max_hidden_us =
      std::max({own.noise_us + own.residual_us, opposite.noise_us - opposite.residual_us, 0.0}) +
      unseen_drift_us;
  end.hidden_us = select_min(possible_us - shown_us, max_hidden_us);
  const double excluded_us = possible_us - shown_us - end.hidden_us;
  const double resolution_us =
      max_hidden_us + select_max(std::abs(own.change_us), std::abs(opposite.change_us));
  return excluded_us > 0 ? excluded_us / (excluded_us + kConfirmationFactor * resolution_us) : 0;
}

void CarriedPath::narrow_limit(std::size_t index, double limit_us) {
  End& end = ends_[index];
  if (limit_us + server_error_us_ < end.shown_us + end.server_error_us) {
    for (double& revocable_us : end.revocable_us) {
      revocable_us = clamp_number(revocable_us - (end.shown_us - limit_us), 0, revocable_us);
    }
    end.shown_us = limit_us;
    end.server_error_us = server_error_us_;
  }
}

void CarriedPath::follow_majority(std::size_t index, double limit_us) {
  double& shown_us = ends_[index].shown_us;
  shown_us = select_max(shown_us, limit_us - get_max_revocable_us(noise_us_));
}

}  // namespace curlew::point
