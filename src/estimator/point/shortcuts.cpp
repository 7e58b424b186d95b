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

void discard_ended_shortcuts(std::span<ExchangeStore> stores, std::span<const PathOffset> offsets,
                             std::size_t liar_count, double time_s, const Parameters& parameters) {
  std::vector<double> rises_us;
  rises_us.reserve(stores.size());
  for (const ExchangeStore& store : stores) {
    const double recent_us = store.find_min_round_trip_us(time_s - kRouteTimeoutS);
    rises_us.push_back(std::isfinite(recent_us) ? recent_us - store.find_min_round_trip_us() : 0);
  }
  for (std::size_t index = 0; index < stores.size(); ++index) {
    if (rises_us[index] <= ExchangeStore::kRouteToleranceUs) {
      continue;
    }
    std::size_t lengthened_count = 0;
    Consensus others(parameters.outlier_density_per_us);
    for (std::size_t other_index = 0; other_index < stores.size(); ++other_index) {
      if (rises_us[other_index] > rises_us[index] / 3) {
        ++lengthened_count;
      } else {
        // A liar's accepted offset is from before its lie.
        others.add_voter(
            offsets[other_index].accepted_us.value_or(offsets[other_index].current_us));
      }
    }
    ExchangeStore& store = stores[index];
    const bool is_route_refuted =
        is_refuted(offsets[index].current_us.value, store.get_blocks().back(), others.find_value());
    // Successive liars can leave faked routes on more than `liar_count` paths.
    if (lengthened_count <= liar_count ||
        (is_route_refuted && 2 * lengthened_count <= stores.size() && liar_count > 0)) {
      store.discard_shortcut(store.find_min_round_trip_us() + rises_us[index], is_route_refuted);
    }
  }
}

}  // namespace curlew::point
