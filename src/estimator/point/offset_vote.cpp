#include "estimator/point/offset_vote.h"

#include <algorithm>
#include <array>
#include <cmath>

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

/// Moves the accepted offsets by the change that all but `liar_count` paths share, which is a drift
/// of the local clock. None moves beyond its path's current offset.
void follow_local_clock(std::span<PathOffset> paths, std::size_t liar_count,
                        const Parameters& parameters) {
  constexpr double kOffsetNoiseUs = 3;
  const auto get_change_us = [](const PathOffset& path) {
    return path.accepted_us && path.current_us.is_known()
               ? path.current_us.value - path.accepted_us->value
               : 0;
  };
  ErrorVote vote;
  for (const PathOffset& path : paths) {
    vote.add_interval({kOffsetNoiseUs + get_change_us(path), kOffsetNoiseUs - get_change_us(path)});
  }
  const double drift_us = vote.find_advance_us(paths.size() - liar_count - 1);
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
double find_honest_error_us(std::span<const PathOffset> paths, std::size_t liar_count) {
  // Beyond this, a server's vote would count little more than an outlier's.
  constexpr double kMaxErrorUs = 100;
  std::array<double, kMaxServerCount> errors_us;
  const auto end = std::ranges::transform(paths, errors_us.begin(), [](const PathOffset& path) {
                     return path.current_us.error;
                   }).out;
  std::sort(errors_us.begin(), end);
  return std::min(kMaxErrorUs, errors_us[liar_count]);
}

}  // namespace

UncertainValue vote_on_offset(std::span<PathOffset> paths, std::size_t liar_count,
                              OffsetRange range, double drift_variance_us2, double elapsed_s,
                              const Parameters& parameters) {
  follow_local_clock(paths, liar_count, parameters);
  // If more servers have moved than may lie, it is the local clock that moved.
  const bool has_clock_moved = std::ranges::count_if(paths, [&](const PathOffset& path) {
                                 return has_moved(path, parameters);
                               }) > static_cast<std::ptrdiff_t>(liar_count);
  Consensus consensus(parameters.outlier_density_per_us,
                      parameters.min_error_factor * find_honest_error_us(paths, liar_count));
  for (PathOffset& path : paths) {
    if (has_clock_moved || !path.accepted_us) {
      path.accepted_us.reset();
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
