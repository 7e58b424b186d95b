#include "estimator/point/baseline.h"

#include <algorithm>
#include <cmath>

#include "estimator/point/consensus.h"

namespace curlew::point {
namespace {

/// Error of a pair of unqueued exchanges. It is generous, so that the longest pair usually wins.
constexpr double kPairErrorUs = 50;
/// Temperature typically separates the mean rates of two periods by this much.
constexpr double kTypicalDifferencePpm = 0.3;

/// Returns true time minus the counter, or minus the local clock, by the exchanges of a block.
using OffsetGetter = double (*)(const Block&);

double get_counter_offset_us(const Block& block) { return block.phase_us; }
double get_clock_offset_us(const Block& block) { return block.get_offset_us(); }

/// The blocks from `start_s` until a quorum last answered. Later ones may all come from liars.
class QuorumPeriod {
 public:
  QuorumPeriod(std::span<const PathHistory> histories, double start_s, const VoteMap& votes)
      : start_s_(start_s), end_drift_variance_us2_(-votes.find_honest_limit([&](std::size_t index) {
          const std::span<const Block> blocks = histories[index].get_store().get_blocks();
          return blocks.empty() ? kInfinity : -blocks.back().drift_variance_us2;
        })) {}

  [[nodiscard]] std::span<const Block> get_blocks(const ExchangeStore& store) const {
    std::span<const Block> blocks = store.get_blocks();
    while (!blocks.empty() && blocks.back().drift_variance_us2 > end_drift_variance_us2_) {
      blocks = blocks.first(blocks.size() - 1);
    }
    return {std::ranges::lower_bound(blocks, start_s_, {}, &Block::time_s), blocks.end()};
  }

 private:
  double start_s_;
  /// It grows with time, and unlike Block::time_s it is equal for blocks that closed together.
  double end_drift_variance_us2_;
};

// A queue or a longer route moves an exchange's midpoint by at most half of its excess round trip,
// so the best pair is on the shortest route.
UncertainValue fit_path_slope(const ExchangeStore& store, const QuorumPeriod& period,
                              double server_error_us, OffsetGetter get_offset_us) {
  UncertainValue best;
  const std::span<const Block> blocks = period.get_blocks(store);
  const double min_round_trip_us = store.find_min_round_trip_us();
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    const Block& older = blocks[index];
    const auto get_error_us = [&](float newer_round_trip_us) {
      return kPairErrorUs + server_error_us + (older.round_trip_us + newer_round_trip_us) / 2 -
             min_round_trip_us;
    };
    // Most blocks are too recent to be the older one of the best pair.
    if (get_error_us(static_cast<float>(min_round_trip_us)) >=
        best.error * (blocks.back().time_s - older.time_s)) {
      continue;
    }
    for (const Block& newer : blocks.subspan(index + 1)) {
      const double span_s = newer.time_s - older.time_s;
      const double error_us = get_error_us(newer.round_trip_us);
      if (span_s > 0 && error_us < best.error * span_s) {
        best = {(get_offset_us(newer) - get_offset_us(older)) / span_s, error_us / span_s};
      }
    }
  }
  return best;
}

using PathSlopes = std::array<UncertainValue, kMaxServerCount>;

PathSlopes fit_path_slopes(std::span<const PathHistory> histories,
                           std::span<const double> server_errors_us, const QuorumPeriod& period,
                           OffsetGetter get_offset_us) {
  PathSlopes slopes;
  for (std::size_t index = 0; index < histories.size(); ++index) {
    slopes[index] = fit_path_slope(histories[index].get_store(), period, server_errors_us[index],
                                   get_offset_us);
  }
  return slopes;
}

UncertainValue vote_on_slope(const PathSlopes& slopes, const VoteMap& votes) {
  Consensus consensus(kOutlierDensityPerPpm);
  consensus.add_votes(slopes, votes);
  return consensus.find_value();
}

// A shared queue or detour moves all paths alike, so their errors do not average out.
bool is_slope_refuted(double slope_ppm, double tolerance_ppm, const PathSlopes& slopes,
                      const VoteMap& votes) {
  return std::ranges::any_of(kDirectionSigns, [&](double sign) {
    return votes.has_quorum([&](std::size_t index) {
      return sign * (slopes[index].value - slope_ppm) > tolerance_ppm + slopes[index].error;
    });
  });
}

// Liars can win the vote while honest servers are silent, but cannot form a quorum.
bool is_slope_confirmed(double slope_ppm, const PathSlopes& slopes, const VoteMap& votes) {
  return votes.has_quorum([&](std::size_t index) {
    return slopes[index].is_known() &&
           std::abs(slopes[index].value - slope_ppm) <= kTypicalDifferencePpm + slopes[index].error;
  });
}

}  // namespace

std::optional<Baseline> update_baseline(const std::optional<Baseline>& previous,
                                        std::span<const PathHistory> histories,
                                        std::span<const double> server_errors_us,
                                        double run_start_s, const VoteMap& votes) {
  const QuorumPeriod period(histories, run_start_s, votes);
  double span_s = 0;
  for (const PathHistory& history : histories) {
    const ExchangeStore& store = history.get_store();
    if (const std::span<const Block> blocks = period.get_blocks(store); !blocks.empty()) {
      span_s =
          std::max(span_s, blocks.back().time_s - std::max(blocks.front().start_s, run_start_s));
    }
  }
  const PathSlopes slopes =
      fit_path_slopes(histories, server_errors_us, period, get_counter_offset_us);
  const PathSlopes unweighted_slopes = fit_path_slopes(
      histories, std::array<double, kMaxServerCount>{}, period, get_counter_offset_us);
  UncertainValue slope = vote_on_slope(slopes, votes);
  slope.value = limit_weighted_value(slope.value, vote_on_slope(unweighted_slopes, votes).value,
                                     slopes, votes);
  const bool is_previous_valid =
      previous && !is_slope_refuted(previous->slope_ppm, kMaxThermalDifferencePpm, slopes, votes);
  if (!is_slope_confirmed(slope.value, slopes, votes)) {
    return is_previous_valid ? previous : std::nullopt;
  }
  return is_previous_valid && span_s < previous->span_s / 2 ? previous
                                                            : Baseline{slope.value, span_s};
}

double find_slope_correction_ppm(UncertainValue slope_ppm, double baseline_slope_ppm) {
  const double variance_ppm2 = square(slope_ppm.error);
  return variance_ppm2 / (variance_ppm2 + square(kTypicalDifferencePpm)) *
         std::clamp(baseline_slope_ppm - slope_ppm.value, -slope_ppm.error, slope_ppm.error);
}

bool is_clock_following_queue(std::span<const PathHistory> histories,
                              std::span<const double> server_errors_us, double start_s,
                              const VoteMap& votes) {
  return is_slope_refuted(0, kMaxClockDriftPpm,
                          fit_path_slopes(histories, server_errors_us, {histories, start_s, votes},
                                          get_clock_offset_us),
                          votes);
}

}  // namespace curlew::point
