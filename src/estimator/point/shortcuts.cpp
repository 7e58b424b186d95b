#include "estimator/point/shortcuts.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "estimator/point/consensus.h"

namespace curlew::point {
namespace {

/// A route that has not been seen for this long has ended.
constexpr double kRouteTimeoutS = 150;

/// Returns whether the midpoint of `latest` is much nearer to the other paths than `offset_us` is.
bool is_refuted(double offset_us, const Block& latest, UncertainValue others_us) {
  return others_us.is_known() && 3 * std::abs(latest.get_offset_us() - others_us.value) <
                                     std::abs(offset_us - others_us.value);
}

}  // namespace

void discard_ended_shortcuts(std::span<PathHistory> histories, std::span<const PathOffset> offsets,
                             const VoteMap& votes, double time_s, const Parameters& parameters) {
  std::vector<double> rises_us;
  rises_us.reserve(histories.size());
  for (const PathHistory& history : histories) {
    const ExchangeStore& store = history.get_store();
    const double recent_us = store.find_min_round_trip_us(time_s - kRouteTimeoutS);
    rises_us.push_back(std::isfinite(recent_us) ? recent_us - store.find_min_round_trip_us() : 0);
  }
  for (std::size_t index = 0; index < histories.size(); ++index) {
    if (rises_us[index] <= ExchangeStore::kRouteToleranceUs) {
      continue;
    }
    const auto is_lengthened = [&](std::size_t other_index) {
      return rises_us[other_index] > rises_us[index] / 3;
    };
    const std::size_t lengthened_count = votes.count_votes(is_lengthened);
    Consensus others(parameters.outlier_density_per_us);
    for (std::size_t other_index = 0; other_index < histories.size(); ++other_index) {
      if (!is_lengthened(other_index)) {
        // A liar's accepted offset is from before its lie.
        others.add_voter(
            offsets[other_index].accepted_us.value_or(offsets[other_index].current_us));
      }
    }
    ExchangeStore& store = histories[index].get_store();
    const bool is_route_refuted =
        is_refuted(offsets[index].current_us.value, store.get_blocks().back(), others.find_value());
    // Successive liars can leave faked routes on more paths than may lie.
    if (lengthened_count <= votes.get_liar_count() ||
        (is_route_refuted && 2 * lengthened_count <= votes.get_vote_count() &&
         votes.get_liar_count() > 0)) {
      store.discard_shortcut(store.find_min_round_trip_us() + rises_us[index], is_route_refuted);
    }
  }
}

}  // namespace curlew::point
