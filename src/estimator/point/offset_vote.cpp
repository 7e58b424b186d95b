#include "estimator/point/offset_vote.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "estimator/point/consensus.h"
#include "estimator/point/error_vote.h"

namespace curlew::point {
namespace {

bool is_agreeing(const PathOffset& path, double offset_us, const Parameters& parameters) {
  return std::abs(path.current_us.value - offset_us) <
         parameters.agreement_factor * path.current_us.error;
}

bool has_moved(const PathOffset& path, const Parameters& parameters) {
  return path.accepted_us && !is_agreeing(path, path.accepted_us->value, parameters);
}

void accept_offset(PathOffset& path, double drift_variance_us2, double elapsed_s,
                   const Parameters& parameters) {
  // The first offsets are the least precise, so a short history favours its last quarter.
  constexpr double kMaxHistoryShare = 0.25;
  if (!path.accepted_us || has_moved(path, parameters)) {
    path.accepted_us = path.current_us;
    path.accepted_duration_s = 0;
  }
  path.accepted_duration_s += elapsed_s;
  const double history_s =
      std::min(parameters.history_time_s, kMaxHistoryShare * path.accepted_duration_s);
  path.accepted_us = {std::lerp(path.accepted_us->value, path.current_us.value,
                                elapsed_s / (elapsed_s + history_s)),
                      path.current_us.error};
  path.accepted_drift_variance_us2 = drift_variance_us2;
}

/// Moves the accepted offsets by the change that all paths but the tolerated liars share, which is
/// a drift of the local clock. None moves beyond its path's current offset.
void follow_local_clock(std::span<PathOffset> paths, const VoteMap& votes,
                        const Parameters& parameters) {
  constexpr double kOffsetNoiseUs = 3;
  const auto get_change_us = [](const PathOffset& path) {
    return path.accepted_us && path.current_us.is_known()
               ? path.current_us.value - path.accepted_us->value
               : 0;
  };
  ErrorVote vote(votes.tolerate_liars(votes.get_vote_count() - votes.get_liar_count() - 1));
  for (std::size_t index = 0; index < paths.size(); ++index) {
    const double change_us = get_change_us(paths[index]);
    vote.add_interval(index, {kOffsetNoiseUs + change_us, kOffsetNoiseUs - change_us});
  }
  const double drift_us = vote.find_advance_us();
  if (drift_us == 0) {
    return;
  }
  for (PathOffset& path : paths) {
    if (path.accepted_us && is_agreeing(path, path.accepted_us->value + drift_us, parameters)) {
      const double change_us = get_change_us(path);
      path.accepted_us->value +=
          std::clamp(drift_us, std::min(0.0, change_us), std::max(0.0, change_us));
    }
  }
}

/// Returns the smallest error that cannot be a liar's.
double find_honest_error_us(std::span<const PathOffset> paths, const VoteMap& votes) {
  // Beyond this, a server's vote would count little more than an outlier's.
  constexpr double kMaxErrorUs = 100;
  return std::min(kMaxErrorUs, votes.find_honest_limit([&](std::size_t index) {
    return paths[index].current_us.error;
  }));
}

/// Returns whether no other path with the same vote is more precise.
bool is_best_of_group(std::span<const PathOffset> paths, const VoteMap& votes, std::size_t index) {
  for (std::size_t other = 0; other < paths.size() && votes.get_vote_count() < paths.size();
       ++other) {
    if (votes.get_vote_index(other) == votes.get_vote_index(index) &&
        std::pair(paths[other].current_us.error, other) <
            std::pair(paths[index].current_us.error, index)) {
      return false;
    }
  }
  return true;
}

}  // namespace

UncertainValue vote_on_offset(std::span<PathOffset> paths, const VoteMap& votes, OffsetRange range,
                              double drift_variance_us2, double elapsed_s,
                              const Parameters& parameters) {
  follow_local_clock(paths, votes, parameters);
  // If more servers have moved than may lie, it is the local clock that moved.
  const bool has_clock_moved =
      votes.has_quorum([&](std::size_t index) { return has_moved(paths[index], parameters); });
  Consensus consensus(parameters.outlier_density_per_us,
                      parameters.min_error_factor * find_honest_error_us(paths, votes));
  for (std::size_t index = 0; index < paths.size(); ++index) {
    PathOffset& path = paths[index];
    if (has_clock_moved) {
      path.accepted_us.reset();
    }
    if (!is_best_of_group(paths, votes, index)) {
      continue;
    }
    if (!path.accepted_us) {
      consensus.add_voter(path.current_us);
      continue;
    }
    const double drift_us2 = std::max(0.0, drift_variance_us2 - path.accepted_drift_variance_us2);
    const UncertainValue earlier_us{path.accepted_us->value,
                                    std::sqrt(square(path.accepted_us->error) + drift_us2)};
    if (path.is_outvoted) {
      consensus.add_voter(earlier_us);
    } else {
      // A short history may hold only the queueing of the start.
      const double filled_share =
          std::min(1.0, path.accepted_duration_s / parameters.history_time_s);
      consensus.add_voter(path.current_us, earlier_us, filled_share * parameters.history_weight);
    }
  }
  const UncertainValue offset_us = consensus.find_value(range.min_us, range.max_us);
  for (PathOffset& path : paths) {
    path.is_outlier = !is_agreeing(path, offset_us.value, parameters);
    if (path.current_us.is_known() && !path.is_outlier && !path.is_outvoted && elapsed_s > 0) {
      accept_offset(path, drift_variance_us2, elapsed_s, parameters);
    }
  }
  return offset_us;
}

}  // namespace curlew::point
