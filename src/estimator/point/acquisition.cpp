#include "estimator/point/acquisition.h"

#include <algorithm>
#include <cmath>

#include "estimator/point/consensus.h"

namespace curlew::point {
namespace {

/// Prior density of a slope that a lie, a growing queue or a new counter frequency has made wrong.
constexpr double kOutlierDensityPerPpm = 1e-4;
/// The spread of fewer than about this many delays can be small by chance.
constexpr double kReliableSampleCount = 10;
/// A server's error changes by its own size in no less than about this time.
constexpr double kServerErrorTimeS = 100;
/// A prior with a larger error is no calibration, and then one edge alone has this weight.
constexpr double kMaxCalibratedErrorPpm = 10;
constexpr double kSingleEdgeWeight = 0.1;
/// Servers that may all be liars move a calibrated slope by at most this.
constexpr double kMaxUnconfirmedChangePpm = 1;
/// Without levels, the earlier clock's offset is as unknown as this.
constexpr double kUnalignedErrorUs = 1e6;

/// Returns the distance from the lowest of `values` to their lower quartile, or to the fourth.
double find_edge_spread(std::vector<double>& values) {
  std::ranges::sort(values);
  return values[std::min(values.size() - 1, std::max<std::size_t>(3, values.size() / 4))] -
         values[0];
}

/// Returns the slope of the lower convex hull of the delays at the middle of their period.
double find_hull_slope(std::span<const Sample> samples, std::size_t direction) {
  const auto get_slope = [direction](const Sample* first, const Sample* second) {
    return (second->delays_us[direction] - first->delays_us[direction]) /
           (second->time_s - first->time_s);
  };
  std::vector<const Sample*> hull{&samples.front()};
  for (const Sample& sample : samples) {
    if (sample.time_s <= hull.back()->time_s) {
      continue;
    }
    while (hull.size() > 1 &&
           get_slope(hull.end()[-2], hull.back()) >= get_slope(hull.back(), &sample)) {
      hull.pop_back();
    }
    hull.push_back(&sample);
  }
  const double middle_s = (samples.front().time_s + samples.back().time_s) / 2;
  const auto later =
      std::ranges::lower_bound(hull.begin() + 1, hull.end() - 1, middle_s, {}, &Sample::time_s);
  return get_slope(later[-1], *later);
}

UncertainValue fit_edge_slope(std::span<const Sample> samples, std::size_t direction,
                              bool is_calibrated, const Parameters& parameters) {
  if (samples.size() < (is_calibrated ? 3U : 2U) ||
      samples.back().time_s <= samples.front().time_s) {
    return {};
  }
  const double slope_ppm = find_hull_slope(samples, direction);
  std::vector<double> residuals_us;
  residuals_us.reserve(samples.size());
  for (const Sample& sample : samples) {
    residuals_us.push_back(sample.delays_us[direction] -
                           slope_ppm * (sample.time_s - samples.front().time_s));
  }
  // A few delays are better than no calibration, but must not overrule one.
  const double scarcity = kReliableSampleCount / static_cast<double>(samples.size());
  const double min_spread_us =
      parameters.min_noise_us * (1 + (is_calibrated ? square(scarcity) : scarcity));
  return {kDirectionSigns[direction] * slope_ppm,
          2 * (find_edge_spread(residuals_us) + min_spread_us) /
              (samples.back().time_s - samples.front().time_s)};
}

/// Returns the largest slope that one step of the midpoint, at a constant round trip, can fake.
double find_step_slope_ppm(std::span<const Sample> samples, double slope_ppm) {
  double step_us = 0;
  for (std::size_t index = 1; index < samples.size(); ++index) {
    const Sample& previous = samples[index - 1];
    const double drift_us = slope_ppm * (samples[index].time_s - previous.time_s);
    const double forward_us =
        samples[index].delays_us[kForward] - previous.delays_us[kForward] - drift_us;
    const double reverse_us =
        samples[index].delays_us[kReverse] - previous.delays_us[kReverse] + drift_us;
    step_us =
        std::max({step_us, std::min(forward_us, -reverse_us), std::min(-forward_us, reverse_us)});
  }
  return 2 * step_us / (samples.back().time_s - samples.front().time_s);
}

/// Returns the largest slope that the typical queueing of `samples` can fake.
double find_queueing_slope_ppm(std::span<const Sample> samples) {
  std::vector<double> round_trips_us;
  round_trips_us.reserve(samples.size());
  for (const Sample& sample : samples) {
    round_trips_us.push_back(sample.delays_us[kForward] + sample.delays_us[kReverse]);
  }
  std::ranges::sort(round_trips_us);
  return (round_trips_us[samples.size() / 2] - round_trips_us[0]) /
         (samples.back().time_s - samples.front().time_s);
}

/// Returns `fitted_ppm` if more servers than may lie can tell it from `prior_ppm` and prefer it.
/// Otherwise the result is near the prior, and its error includes the distance to the fit.
UncertainValue confirm_slope(UncertainValue fitted_ppm, double prior_ppm,
                             std::span<const UncertainValue> server_slopes_ppm,
                             const VoteMap& votes) {
  const auto is_confirming = [&](std::size_t index) {
    const UncertainValue slope_ppm = server_slopes_ppm[index];
    return std::abs(slope_ppm.value - prior_ppm) - std::abs(slope_ppm.value - fitted_ppm.value) >
           slope_ppm.error / 2;
  };
  if (votes.has_quorum(is_confirming)) {
    return fitted_ppm;
  }
  const double slope_ppm = std::clamp(fitted_ppm.value, prior_ppm - kMaxUnconfirmedChangePpm,
                                      prior_ppm + kMaxUnconfirmedChangePpm);
  return {slope_ppm, fitted_ppm.error + std::abs(fitted_ppm.value - slope_ppm)};
}

}  // namespace

UncertainValue acquire_slope(std::span<const std::vector<Sample>> samples,
                             std::span<const double> server_errors_us, UncertainValue prior_ppm,
                             double min_ppm, double max_ppm, const VoteMap& votes,
                             const Parameters& parameters) {
  const bool is_calibrated = prior_ppm.error <= kMaxCalibratedErrorPpm;
  Consensus consensus(kOutlierDensityPerPpm);
  consensus.add_voter({std::clamp(prior_ppm.value, min_ppm, max_ppm), prior_ppm.error});
  std::vector<UncertainValue> server_slopes_ppm(samples.size());
  for (std::size_t index = 0; index < samples.size(); ++index) {
    const UncertainValue forward =
        fit_edge_slope(samples[index], kForward, is_calibrated, parameters);
    const UncertainValue reverse =
        fit_edge_slope(samples[index], kReverse, is_calibrated, parameters);
    if (!forward.is_known()) {
      continue;
    }
    // A changing queue makes the two edges differ, and either can be the one that it tilts.
    const double server_error_ppm = server_errors_us[index] / kServerErrorTimeS;
    const double mean_ppm = (forward.value + reverse.value) / 2;
    const UncertainValue mean{
        mean_ppm,
        find_queueing_slope_ppm(samples[index]) + find_step_slope_ppm(samples[index], mean_ppm) +
            (std::abs(forward.value - reverse.value) + forward.error + reverse.error) / 2 +
            server_error_ppm};
    server_slopes_ppm[index] = mean;
    // One sharp edge is better than nothing, but it must not overrule a calibration.
    const UncertainValue sharper = std::ranges::min(forward, reverse, {}, &UncertainValue::error);
    consensus.add_voter(mean,
                        !is_calibrated
                            ? UncertainValue{sharper.value, sharper.error + server_error_ppm}
                            : UncertainValue{},
                        kSingleEdgeWeight);
  }
  UncertainValue slope_ppm = consensus.find_value(min_ppm, max_ppm);
  if (is_calibrated && min_ppm <= prior_ppm.value && prior_ppm.value <= max_ppm) {
    slope_ppm = confirm_slope(slope_ppm, prior_ppm.value, server_slopes_ppm, votes);
  }
  return {slope_ppm.value, std::min(slope_ppm.error, max_ppm - min_ppm)};
}

Block acquire_block(std::span<const Sample> samples, double time_s, UncertainValue slope_ppm) {
  Block block;
  if (samples.empty()) {
    return block;
  }
  for (const Sample& sample : samples) {
    block.add_sample(sample);
  }
  for (const std::size_t direction : kDirections) {
    std::vector<double> delays_us;
    double lowest_cost_us = kInfinity;
    for (const Sample& sample : samples) {
      const double age_s = time_s - sample.time_s;
      delays_us.push_back(sample.delays_us[direction] +
                          age_s * kDirectionSigns[direction] * slope_ppm.value);
      // An old exchange counts only if the slope's error cannot explain its advantage.
      if (const double cost_us = delays_us.back() + 2 * age_s * slope_ppm.error;
          cost_us < lowest_cost_us) {
        lowest_cost_us = cost_us;
        block.delays_us[direction] = delays_us.back();
      }
    }
    if (static_cast<double>(samples.size()) >= kReliableSampleCount) {
      block.jitters_us[direction] = static_cast<float>(find_edge_spread(delays_us));
    }
  }
  return block;
}

UncertainValue align_with_levels(std::span<const Block> blocks, std::span<const PathLevels> paths,
                                 const Parameters& parameters) {
  Consensus consensus(parameters.outlier_density_per_us);
  for (std::size_t index = 0; index < paths.size(); ++index) {
    if (blocks[index].is_empty() || !paths[index].has_levels()) {
      continue;
    }
    const auto& [forward, reverse] = paths[index].levels;
    const double forward_excess_us = blocks[index].delays_us[kForward] - forward.get_level_us();
    const double reverse_excess_us = blocks[index].delays_us[kReverse] - reverse.get_level_us();
    consensus.add_voter(
        {(forward_excess_us - reverse_excess_us) / 2,
         parameters.min_noise_us + (std::abs(forward_excess_us + reverse_excess_us) +
                                    forward.get_noise_us() + reverse.get_noise_us()) /
                                       2});
  }
  const UncertainValue advance_us = consensus.find_value();
  return {advance_us.value, std::min(advance_us.error, kUnalignedErrorUs)};
}

double confirm_first_offset(double offset_us, OffsetRange range,
                            std::span<const PathOffset> offsets,
                            std::span<const std::vector<Sample>> samples,
                            std::span<const Block> blocks, const VoteMap& votes,
                            const Parameters& parameters) {
  // The queueing of one exchange, as a share of its round trip.
  constexpr double kQueueingShare = 0.05;
  constexpr double kMaxErrorCount = 3;
  std::vector<UncertainValue> offsets_us(offsets.size());
  for (std::size_t index = 0; index < offsets.size(); ++index) {
    if (!samples[index].empty()) {
      const auto [value_us, error_us] = offsets[index].current_us;
      const double queueing_us = kQueueingShare * blocks[index].round_trip_us /
                                 std::sqrt(static_cast<double>(samples[index].size()));
      offsets_us[index] = {value_us, std::sqrt(square(error_us) + square(queueing_us))};
    }
  }
  if (votes.count_votes([&](std::size_t index) { return !samples[index].empty(); }) <=
      2 * votes.get_liar_count()) {
    return offset_us;
  }
  const double honest_error_us =
      votes.find_honest_limit([&](std::size_t index) { return offsets_us[index].error; });
  Consensus consensus(parameters.outlier_density_per_us, honest_error_us);
  for (const UncertainValue& path_us : offsets_us) {
    consensus.add_voter(path_us);
  }
  const double majority_us = consensus.find_value(range.min_us, range.max_us).value;
  return std::abs(majority_us - offset_us) > kMaxErrorCount * honest_error_us ? majority_us
                                                                              : offset_us;
}

}  // namespace curlew::point
