#include "estimator/point/offset_vote.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "estimator/point/consensus.h"
#include "estimator/point/error_vote.h"

namespace curlew::point {
namespace {

/// A shorter history of accepted offsets may hold only the errors of the start.
constexpr double kMinHistoryS = 100;
/// A shorter one cannot tell a creeping server from one that has always been a little off.
constexpr double kRivalHistoryS = 900;

/// Returns the accepted offset of `path`, with the local clock's drift since then in its error.
UncertainValue get_earlier_offset_us(const PathOffset& path, double drift_variance_us2) {
  const UncertainValue accepted_us = path.accepted_us.value_or(UncertainValue{});
  const double drift_us2 = select_max(0.0, drift_variance_us2 - path.accepted_drift_variance_us2);
  return {accepted_us.value, std::sqrt(square(accepted_us.error) + drift_us2)};
}

/// The average takes the error of the most precise offset, so its value must not remain from far
/// worse ones, as of a holdover or a detour. A better one is kept, because it exposes a creep.
void discard_imprecise_history(PathOffset& path, double honest_error_us) {
  constexpr double kMaxErrorRatio = 1.5;
  if (path.accepted_us && path.accepted_us->error >
                              select_max(kMaxErrorRatio * path.current_us.error, honest_error_us)) {
    path.accepted_us.reset();
  }
}

/// The average is as long as the local clock permits, so that a creeping server departs from it.
void accept_offset(PathOffset& path, double drift_variance_us2, double elapsed_s,
                   const Parameters& parameters) {
  // The first offsets are the least precise, so the average favours the last quarter of the run.
  constexpr double kMaxHistoryShare = 0.25;
  const UncertainValue current_us = path.current_us;
  const UncertainValue earlier_us =
      path.accepted_us ? get_earlier_offset_us(path, drift_variance_us2) : current_us;
  path.accepted_duration_s += elapsed_s;
  const double drift_us2 =
      drift_variance_us2 - std::exchange(path.accepted_drift_variance_us2, drift_variance_us2);
  const double error_us = select_min(earlier_us.error, current_us.error);
  const double gain =
      square(error_us / current_us.error) *
      clamp_number(elapsed_s / (elapsed_s + kMaxHistoryShare * path.accepted_duration_s) +
                       drift_us2 / square(parameters.history_drift_us),
                   0, 1);
  path.accepted_us = {earlier_us.value + gain * (current_us.value - earlier_us.value), error_us};
}

/// Moves all accepted offsets by the change that all paths but the tolerated liars share, which is
/// a drift of the local clock. A fall that only some paths show is a route change and no evidence.
void follow_local_clock(std::span<PathOffset> paths, const VoteMap& votes,
                        const Parameters& parameters) {
  double common_fall_us = kInfinity;
  for (const PathOffset& path : paths) {
    if (path.current_us.is_known() && !path.is_distrusted) {
      common_fall_us = select_min(common_fall_us, path.current_us.fall_us);
    }
  }
  ErrorVote vote(votes.tolerate_liars(votes.get_vote_count() - votes.get_liar_count() - 1));
  for (std::size_t index = 0; index < paths.size(); ++index) {
    if (const PathOffset& path = paths[index]; path.accepted_us && path.current_us.is_known()) {
      const double change_us = path.current_us.value - path.accepted_us->value;
      const double tolerance_us = parameters.get_min_offset_error_us() +
                                  select_max(0.0, path.current_us.fall_us - common_fall_us);
      vote.add_interval(index, {tolerance_us + change_us, tolerance_us - change_us});
    }
  }
  const double drift_us = vote.find_advance_us();
  for (PathOffset& path : paths) {
    if (path.accepted_us) {
      path.accepted_us->value += drift_us;
    }
  }
}

/// Returns whether the current offset has departed from a long history of accepted ones.
bool may_be_creeping(const PathOffset& path) {
  return path.accepted_duration_s >= kRivalHistoryS &&
         !(std::abs(path.current_us.value - path.accepted_us.value_or(UncertainValue{}).value) <
           Consensus::kRivalErrorCount * path.current_us.error);
}

/// The arguments of Consensus::add_voter() for each server, and the error of its current offset.
struct OffsetVoters {
  std::array<UncertainValue, kMaxServerCount> primaries_us;
  std::array<UncertainValue, kMaxServerCount> alternatives_us;
  std::array<double, kMaxServerCount> alternative_weights{};
  std::array<double, kMaxServerCount> current_errors_us{};

  [[nodiscard]] UncertainValue find_offset_us(const VoteMap& votes, OffsetRange range,
                                              const Parameters& parameters) const {
    const auto get_error_us = [&](std::size_t index) { return current_errors_us[index]; };
    // In choosing between groups of servers, no error counts as less than an honest server's.
    Consensus consensus(parameters.outlier_density_per_us, votes.find_honest_limit(get_error_us));
    for (std::size_t index = 0; index < votes.get_server_count(); ++index) {
      if (votes.is_best_of_group(index, get_error_us)) {
        consensus.add_voter(primaries_us[index], alternatives_us[index],
                            alternative_weights[index]);
      }
    }
    return consensus.find_value(range.min_us, range.max_us);
  }

  void remove_advertised_errors(std::span<const PathOffset> paths) {
    for (std::size_t index = 0; index < paths.size(); ++index) {
      const WindowOffset& current_us = paths[index].current_us;
      current_errors_us[index] = current_us.path_error_us;
      for (double* error_us : {&primaries_us[index].error, &alternatives_us[index].error}) {
        if (current_us.path_error_us < select_min(*error_us, current_us.error)) {
          *error_us = std::sqrt(square(current_us.path_error_us) +
                                select_max(0.0, square(*error_us) - square(current_us.error)));
        }
      }
    }
  }
};

}  // namespace

UncertainValue vote_on_offset(std::span<PathOffset> paths, const VoteMap& votes, OffsetRange range,
                              double drift_variance_us2, double elapsed_s,
                              const Parameters& parameters) {
  follow_local_clock(paths, votes, parameters);
  OffsetVoters voters;
  for (std::size_t index = 0; index < paths.size(); ++index) {
    const PathOffset& path = paths[index];
    const UncertainValue earlier_us = get_earlier_offset_us(path, drift_variance_us2);
    voters.current_errors_us[index] = path.current_us.error;
    if (path.is_distrusted && path.accepted_us) {
      voters.primaries_us[index] = earlier_us;
    } else {
      const double filled_share = select_min(1.0, path.accepted_duration_s / kMinHistoryS);
      voters.primaries_us[index] = {path.current_us.value, path.current_us.error};
      voters.alternatives_us[index] = earlier_us;
      voters.alternative_weights[index] = filled_share * parameters.history_weight;
    }
  }
  UncertainValue offset_us = voters.find_offset_us(votes, range, parameters);
  voters.remove_advertised_errors(paths);
  offset_us.value =
      limit_weighted_value(offset_us.value, voters.find_offset_us(votes, range, parameters).value,
                           voters.primaries_us, votes);
  const double honest_error_us =
      votes.find_honest_limit([&](std::size_t index) { return paths[index].current_us.error; });
  // Advertised errors do not count, or a liar far from imprecise servers would be their rival.
  const double rival_error_us = votes.find_honest_limit([&](std::size_t index) {
    return select_min(paths[index].current_us.error, paths[index].current_us.path_error_us);
  });
  for (PathOffset& path : paths) {
    // A rival that the others cannot refute must keep a history, or the first winner would stay.
    const bool is_rival = rival_error_us < kInfinity && !may_be_creeping(path);
    path.is_outlier = !(std::abs(path.current_us.value - offset_us.value) <
                        select_max(parameters.agreement_factor * path.current_us.error,
                                   is_rival ? Consensus::kRivalErrorCount * rival_error_us : 0));
    if (path.current_us.is_known() && !path.is_outlier && !path.is_distrusted && elapsed_s > 0) {
      discard_imprecise_history(path, honest_error_us);
      accept_offset(path, drift_variance_us2, elapsed_s, parameters);
    }
  }
  return offset_us;
}

}  // namespace curlew::point
