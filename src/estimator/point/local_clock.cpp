#include "estimator/point/local_clock.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/min_max.h"
#include "estimator/exchange.h"
#include "estimator/point/consensus.h"
#include "estimator/point/error_vote.h"

namespace curlew::point {
namespace {

/// The fastest change of rate in the default envelope, and the clock's lag behind it.
constexpr double kMaxCurvaturePpmPerS = 0.1;
constexpr double kFilterLagS = 15;
/// Queues can hide a drift of this size, which then appears without a step.
constexpr double kMaxHiddenDriftUs = 150;

}  // namespace

struct LocalClock::WeightedResidual {
  double weight = 0;
  double residual_us = 0;
  double time_s = 0;

  void add_scaled(const WeightedResidual& other, double scale) {
    weight += scale * other.weight;
    residual_us += scale * other.residual_us;
    time_s += scale * other.time_s;
  }

  [[nodiscard]] UncertainValue get_mean_us() const {
    return {residual_us / weight, 1 / std::sqrt(weight)};
  }
};

LocalClock::LocalClock(const Parameters& parameters, const VoteMap& votes,
                       std::vector<PathLevels> paths, const Trajectory& trajectory,
                       double slope_error_ppm)
    : parameters_(&parameters),
      configured_votes_(votes),
      votes_(votes),
      filter_(parameters, trajectory, slope_error_ppm) {
  set_paths(votes, std::move(paths));
}

// As in CarriedInterval: a minority of paths that ramp must not move the clock, even if the
// operator tolerates no liar.
void LocalClock::set_paths(const VoteMap& votes, std::vector<PathLevels> paths) {
  configured_votes_ = votes;
  votes_ = votes.tolerate_liars(get_tolerated_liar_count(votes.get_vote_count()));
  paths_ = std::move(paths);
}

double LocalClock::fit_blocks(std::span<const RecentBlock> blocks, double time_s,
                              double baseline_slope_ppm, std::span<const double> server_errors_us) {
  for (std::size_t index = 0; index < paths_.size(); ++index) {
    PathLevels& path = paths_[index];
    path.server_error_us = server_errors_us[index];
    if (const RecentBlock& block = blocks[index]; !block.is_empty()) {
      path.last_sample_time_s = block.last_time_s;
      for (const std::size_t direction : kDirections) {
        path.levels[direction].open_block(block.directions[direction], *parameters_);
      }
    }
  }
  const double elapsed_s = time_s - get_trajectory().time_s;
  const double middle_s = time_s - select_min(elapsed_s, parameters_->block_duration_s) / 2;
  const double old_phase_us = get_trajectory().get_phase_us(middle_s);
  filter_.advance_time(time_s, baseline_slope_ppm);
  const double predicted_phase_us = get_trajectory().get_phase_us(middle_s);
  shift_blocks(predicted_phase_us - old_phase_us);

  discard_impossible_levels(elapsed_s);
  const double correction_us = vote_on_correction();
  filter_.add_phase_error(parameters_->error_share * correction_us);
  add_measurement(
      {correction_us, std::sqrt(filter_.get_phase_variance_us2() + square(correction_us))});
  const double new_phase_us = get_trajectory().get_phase_us(middle_s);
  shift_blocks(new_phase_us - predicted_phase_us);

  for (PathLevels& path : paths_) {
    if (path.has_block()) {
      const double round_trip_excess_us = path.get_round_trip_excess_us();
      for (DelayLevel& level : path.levels) {
        level.close_block(round_trip_excess_us, *parameters_);
      }
    }
  }
  mark_outvoted_paths(time_s, elapsed_s);
  return new_phase_us - old_phase_us;
}

void LocalClock::shift_blocks(double advance_us) {
  for (PathLevels& path : paths_) {
    for (const std::size_t direction : kDirections) {
      path.levels[direction].shift_block(-kDirectionSigns[direction] * advance_us);
    }
  }
}

double LocalClock::get_tolerance_us(const PathLevels& path, std::size_t direction) const {
  return parameters_->outlier_factor *
             (path.levels[direction].get_noise_us() + parameters_->min_noise_us) +
         path.server_error_us;
}

// No queue lowers a delay, and no oscillator lowers it this fast, so the route has changed. The
// level falls at once, or the clock would follow the step while the level settles.
void LocalClock::discard_impossible_levels(double elapsed_s) {
  const double drift_us = kMaxCurvaturePpmPerS / 2 * square(elapsed_s + kFilterLagS);
  const double phase_error_us = 3 * std::sqrt(filter_.get_phase_variance_us2());
  for (PathLevels& path : paths_) {
    for (const std::size_t direction : kDirections) {
      DelayLevel& level = path.levels[direction];
      const double max_error_us =
          select_max(drift_us, level.is_settling() ? 0 : kMaxHiddenDriftUs) + phase_error_us +
          get_tolerance_us(path, direction);
      if (level.has_level() && level.get_block_excess_us() < -max_error_us) {
        level.adopt_block();
      }
    }
  }
}

// Queues only add delay. A delay below its level therefore shows an error of the clock, except for
// the part by which the round trip is shorter too.
double LocalClock::vote_on_correction() const {
  ErrorVote vote(votes_);
  for (std::size_t index = 0; index < paths_.size(); ++index) {
    const PathLevels& path = paths_[index];
    if (!path.has_block() || !path.has_levels()) {
      continue;
    }
    const double round_trip_excess_us = path.get_round_trip_excess_us() -
                                        path.levels[kForward].get_pending_rise_us() -
                                        path.levels[kReverse].get_pending_rise_us();
    const auto get_limit_us = [&](std::size_t direction) {
      const DelayLevel& level = path.levels[direction];
      return level.is_settling()
                 ? kInfinity
                 : level.get_block_excess_us() - select_min(0.0, round_trip_excess_us) +
                       parameters_->correction_tolerance_share * get_tolerance_us(path, direction);
    };
    vote.add_interval(index, {get_limit_us(kForward), get_limit_us(kReverse)});
  }
  return vote.find_advance_us();
}

// A path offers three residuals: for an unqueued request, an unqueued reply, and equal queues.
LocalClock::WeightedResidual LocalClock::measure_path(const PathLevels& path,
                                                      UncertainValue expected_us) const {
  const Parameters& parameters = *parameters_;
  WeightedResidual sum;
  const auto get_weight = [&](const WeightedResidual& residual, double variance_us2) {
    const double scale_us2 = square(parameters.residual_scale) * variance_us2 +
                             square(parameters.prediction_scale * expected_us.error);
    const double distance_us2 = square(residual.residual_us - expected_us.value);
    return square(scale_us2) / (variance_us2 * square(scale_us2 + distance_us2));
  };
  WeightedResidual midpoint;
  double midpoint_variance_us2 = 0;
  for (const std::size_t direction : kDirections) {
    const DelayLevel& level = path.levels[direction];
    const double suspected_us =
        select_min(std::abs(path.get_round_trip_excess_us()),
                   parameters.outlier_factor * level.get_noise_us() + expected_us.error);
    const double variance_us2 = square(level.get_noise_us()) + level.get_level_variance_us2() +
                                square(parameters.min_noise_us) +
                                square(parameters.error_share * suspected_us);
    const WeightedResidual residual{1, kDirectionSigns[direction] * level.get_block_excess_us(),
                                    level.get_block_time_s()};
    sum.add_scaled(residual, get_weight(residual, variance_us2));
    midpoint.add_scaled(residual, 0.5);
    midpoint_variance_us2 += variance_us2 / 2;
  }
  sum.add_scaled(midpoint,
                 parameters.midpoint_weight * get_weight(midpoint, midpoint_variance_us2));
  return sum;
}

LocalClock::WeightedResidual LocalClock::sum_residuals(std::span<const WeightedResidual> residuals,
                                                       bool uses_server_errors) const {
  std::array<double, kMaxServerCount> server_weights{};
  std::array<double, kMaxServerCount> ranked_weights{};
  for (std::size_t index = 0; index < paths_.size(); ++index) {
    const PathLevels& path = paths_[index];
    if (residuals[index].weight > 0) {
      const double variance_us2 = square(parameters_->min_noise_us) +
                                  square(select_min(path.levels[kForward].get_noise_us(),
                                                    path.levels[kReverse].get_noise_us()));
      const double server_variance_us2 = uses_server_errors ? square(path.server_error_us) : 0;
      server_weights[index] = variance_us2 / (variance_us2 + server_variance_us2);
      // An imprecise server is expected to disagree, so it must not lower the limit on the others.
      ranked_weights[index] =
          residuals[index].weight + square(square(1 - server_weights[index])) / variance_us2;
    }
  }
  const double honest_weight =
      -votes_.find_honest_limit([&](std::size_t index) { return -ranked_weights[index]; });
  const double max_weight =
      honest_weight > 0 ? parameters_->max_weight_ratio * honest_weight : kInfinity;
  const auto get_negated_weight = [&](std::size_t index) {
    return -server_weights[index] * residuals[index].weight;
  };
  WeightedResidual sum;
  for (std::size_t index = 0; index < paths_.size(); ++index) {
    if (residuals[index].weight > 0 && votes_.is_best_of_group(index, get_negated_weight)) {
      sum.add_scaled(residuals[index],
                     server_weights[index] * select_min(1.0, max_weight / residuals[index].weight));
    }
  }
  return sum;
}

void LocalClock::add_measurement(UncertainValue expected_us) {
  std::array<WeightedResidual, kMaxServerCount> residuals;
  std::array<UncertainValue, kMaxServerCount> means_us;
  for (std::size_t index = 0; index < paths_.size(); ++index) {
    const PathLevels& path = paths_[index];
    if (path.has_block() && path.has_levels()) {
      const WeightedResidual residual = measure_path(path, expected_us);
      means_us[index] = residual.get_mean_us();
      residuals[index] = path.is_outvoted ? WeightedResidual{} : residual;
    }
  }
  const WeightedResidual sum = sum_residuals(residuals, true);
  if (sum.weight > 0) {
    const UncertainValue mean_us = sum.get_mean_us();
    const double limited_us =
        limit_weighted_value(mean_us.value, sum_residuals(residuals, false).get_mean_us().value,
                             means_us, configured_votes_);
    filter_.add_residual(sum.time_s / sum.weight,
                         {limited_us, mean_us.error + parameters_->error_share *
                                                          std::abs(limited_us - mean_us.value)});
  }
}

std::array<double, 2> LocalClock::get_edge_limits_us(const PathLevels& path) const {
  const auto get_limit_us = [&](std::size_t direction) {
    const DelayLevel& level = path.levels[direction];
    return level.has_edge() ? level.get_edge_excess_us() + get_tolerance_us(path, direction)
                            : kInfinity;
  };
  return {get_limit_us(kForward), get_limit_us(kReverse)};
}

void LocalClock::mark_outvoted_paths(double time_s, double block_duration_s) {
  const auto is_voting = [&](const PathLevels& path) {
    return path.has_levels() &&
           time_s - path.last_sample_time_s < DelayLevel::kWindowBlockCount * block_duration_s;
  };
  ErrorVote vote(votes_);
  for (std::size_t index = 0; index < paths_.size(); ++index) {
    const PathLevels& path = paths_[index];
    if (is_voting(path)) {
      vote.add_interval(index, get_edge_limits_us(path));
    }
  }
  const double advance_us = vote.find_advance_us();
  const auto is_agreeing = [&](const PathLevels& path) {
    const std::array<double, 2> limits_us = get_edge_limits_us(path);
    return advance_us <= limits_us[kForward] && -advance_us <= limits_us[kReverse];
  };
  // A recent error of the clock itself can leave every path's window in disagreement.
  const bool has_quorum = votes_.has_quorum(
      [&](std::size_t index) { return is_voting(paths_[index]) && is_agreeing(paths_[index]); });
  for (PathLevels& path : paths_) {
    if (!path.has_levels()) {
      continue;
    }
    auto& [forward, reverse] = path.levels;
    const bool was_outvoted = std::exchange(path.is_outvoted, has_quorum && !is_agreeing(path));
    if (was_outvoted && time_s - path.noted_time_s < parameters_->outvoted_timeout_s) {
      continue;
    }
    const double offset_us = (forward.get_edge_excess_us() - reverse.get_edge_excess_us()) / 2;
    const double max_movement_us =
        (get_tolerance_us(path, kForward) + get_tolerance_us(path, kReverse)) / 4;
    if (was_outvoted && path.is_outvoted &&
        std::abs(offset_us - path.noted_offset_us) < max_movement_us) {
      forward.adopt_edge(*parameters_);
      reverse.adopt_edge(*parameters_);
    }
    path.noted_time_s = time_s;
    path.noted_offset_us = offset_us;
  }
}

}  // namespace curlew::point
