#include "estimator/point/baseline.h"

#include <algorithm>
#include <cmath>

#include "estimator/point/consensus.h"

namespace curlew::point {
namespace {

/// Error of a pair of unqueued exchanges. It is generous, so that the longest pair usually wins.
constexpr double kPairErrorUs = 50;
/// Prior density of a liar's slope.
constexpr double kLiarDensityPerPpm = 1e-3;
/// Temperature moves the mean rate by less, so a larger difference is a new counter frequency.
constexpr double kMaxThermalDifferencePpm = 3;

// A queue or a longer route moves an exchange's midpoint by at most half of its excess round trip,
// so the best pair is on the shortest route.
UncertainValue fit_path_slope(std::span<const Block> blocks, double server_error_us) {
  UncertainValue best;
  if (blocks.empty()) {
    return best;
  }
  const double min_round_trip_us =
      std::ranges::min(blocks, {}, &Block::round_trip_us).round_trip_us;
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    const Block& older = blocks[index];
    for (const Block& newer : blocks.subspan(index + 1)) {
      const double span_s = newer.time_s - older.time_s;
      const double error_us = kPairErrorUs + server_error_us +
                              (older.round_trip_us + newer.round_trip_us) / 2 - min_round_trip_us;
      if (span_s > 0 && error_us < best.error * span_s) {
        best = {(newer.phase_us - older.phase_us) / span_s, error_us / span_s};
      }
    }
  }
  return best;
}

}  // namespace

std::optional<Baseline> update_baseline(const std::optional<Baseline>& previous,
                                        std::span<const ExchangeStore> stores,
                                        std::span<const double> server_errors_us,
                                        double run_start_s) {
  Consensus consensus(kLiarDensityPerPpm);
  double span_s = 0;
  for (std::size_t index = 0; index < stores.size(); ++index) {
    const std::span<const Block> stored = stores[index].get_blocks();
    const std::span<const Block> blocks(
        std::ranges::lower_bound(stored, run_start_s, {}, &Block::time_s), stored.end());
    if (const UncertainValue slope = fit_path_slope(blocks, server_errors_us[index]);
        slope.is_known()) {
      consensus.add_voter(slope);
      span_s =
          std::max(span_s, blocks.back().time_s - std::max(blocks.front().start_s, run_start_s));
    }
  }
  const UncertainValue slope = consensus.find_value();
  const bool keeps_previous =
      previous && span_s < previous->span_s / 2 &&
      std::abs(slope.value - previous->slope_ppm) < kMaxThermalDifferencePpm + slope.error;
  return !slope.is_known() || keeps_previous ? previous : Baseline{slope.value, span_s};
}

}  // namespace curlew::point
