#include "estimator/point/local_clock.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/min_max.h"
#include "estimator/exchange.h"
#include "estimator/point/error_vote.h"
#include "estimator/point/phase_likelihood.h"

namespace curlew::point {
namespace {

/// The fastest change of rate in the default envelope, and the clock's lag behind it.
constexpr double kMaxCurvaturePpmPerS = 0.1;
constexpr double kFilterLagS = 15;
/// Queues can hide a drift of this size, which then appears without a step.
constexpr double kMaxHiddenDriftUs = 150;
/// Two queues are equal if their sum is this many times their difference.
constexpr double kEqualQueueRatio = 4;
/// Weight of one block in PathLevels::equal_queue_share.
constexpr double kEqualQueueGain = 0.16;

}  // namespace

void PathLevels::close_block(double elapsed_s, const Parameters& parameters) {
  const bool had_levels = has_levels();
  const double round_trip_excess_us = get_round_trip_excess_us();
  const auto& [forward, reverse] = levels;
  const double min_queueing_us =
      forward.get_noise_us() + reverse.get_noise_us() + 2 * parameters.min_noise_us +
      kEqualQueueRatio * std::abs(forward.get_block_excess_us() - reverse.get_block_excess_us());
  equal_queue_share +=
      kEqualQueueGain * ((round_trip_excess_us > min_queueing_us ? 1 : 0) - equal_queue_share);

  const double retention = parameters.level_memory_s / (parameters.level_memory_s + elapsed_s);
  for (const std::size_t direction : kDirections) {
    const double old_level_us = levels[direction].get_level_us();
    levels[direction].close_block(round_trip_excess_us, parameters);
    const double move_us = levels[direction].get_level_us() - old_level_us;
    recent_moves_us[direction] = had_levels && std::abs(move_us) < kMaxHiddenDriftUs
                                     ? retention * recent_moves_us[direction] + move_us
                                     : 0;
  }
}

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
  filter_.add_phase_error(parameters_->error_share * vote_on_correction());
  add_measurement();
  const double new_phase_us = get_trajectory().get_phase_us(middle_s);
  shift_blocks(new_phase_us - predicted_phase_us);

  for (PathLevels& path : paths_) {
    if (path.has_block()) {
      path.close_block(elapsed_s, *parameters_);
    }
  }
  undo_opposite_moves();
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

void LocalClock::add_measurement() {
  std::array<PathExcesses, kMaxServerCount> excesses;
  double weight_sum = 0;
  double time_sum_s = 0;
  for (std::size_t index = 0; index < paths_.size(); ++index) {
    const PathLevels& path = paths_[index];
    if (!path.has_block() || !path.has_levels() || path.is_outvoted) {
      continue;
    }
    excesses[index].equal_queue_share = path.equal_queue_share;
    excesses[index].server_error_us = path.server_error_us;
    for (const std::size_t direction : kDirections) {
      const DelayLevel& level = path.levels[direction];
      const double variance_us2 = square(level.get_noise_us()) + level.get_level_variance_us2() +
                                  square(parameters_->min_noise_us);
      excesses[index].excesses_us[direction] = level.get_block_excess_us();
      excesses[index].noises_us[direction] = std::sqrt(variance_us2);
      weight_sum += 1 / variance_us2;
      time_sum_s += level.get_block_time_s() / variance_us2;
    }
  }
  if (weight_sum > 0) {
    filter_.add_likelihood(time_sum_s / weight_sum,
                           compute_phase_likelihood(std::span(excesses).first(paths_.size()),
                                                    std::sqrt(filter_.get_phase_variance_us2()),
                                                    configured_votes_, *parameters_));
  }
}

// Opposite moves of a path's levels leave its round trip as it was. If another path has not moved,
// they are a disagreement between the servers, which the levels must not hide from the vote.
void LocalClock::undo_opposite_moves() {
  double common_move_us = kInfinity;
  for (const PathLevels& path : paths_) {
    if (path.has_levels() && !path.is_outvoted) {
      const auto [forward_us, reverse_us] = path.recent_moves_us;
      common_move_us =
          select_min(common_move_us, select_max(std::abs(forward_us), std::abs(reverse_us)));
    }
  }
  for (PathLevels& path : paths_) {
    const auto [forward_us, reverse_us] = path.recent_moves_us;
    const double drift_us =
        std::clamp(0.0, select_min(forward_us, -reverse_us), select_max(forward_us, -reverse_us));
    if (std::abs(drift_us) > 2 * common_move_us) {
      for (const std::size_t direction : kDirections) {
        path.levels[direction].shift_level(-kDirectionSigns[direction] * drift_us);
        path.recent_moves_us[direction] -= kDirectionSigns[direction] * drift_us;
      }
    }
  }
}

std::array<double, 2> LocalClock::get_edge_limits_us(const PathLevels& path) const {
  const auto get_limit_us = [&](std::size_t direction) {
    const DelayLevel& level = path.levels[direction];
    return level.get_edge_excess_us() + get_tolerance_us(path, direction);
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
