#include "estimator/point/offset_window.h"

#include <algorithm>
#include <cmath>
#include <iterator>

#include "common/min_max.h"

namespace curlew::point {
namespace {

struct RoundTripFloor {
  double lowest_us = 0;
  /// The part of `lowest_us` that is likely to be queueing, because no other block comes near it.
  double unconfirmed_us = 0;
  /// That part, and what a direction that has never been quiet can hide.
  double doubtful_us = 0;
};

/// The lowest delay in each direction of a window.
struct WindowDelays {
  std::array<double, 2> delays_us;
  std::array<float, 2> jitters_us;
  /// Standard deviation of the local clock's drift since each delay was measured.
  std::array<double, 2> drifts_us{};
  /// See WindowOffset.
  double fall_us = 0;

  [[nodiscard]] double get_round_trip_us() const {
    return delays_us[kForward] + delays_us[kReverse];
  }

  /// A queue's jitter grows with its length, so the jitters show where the queueing is.
  [[nodiscard]] double get_forward_share(const Parameters& parameters) const {
    return (jitters_us[kForward] + parameters.min_noise_us) /
           (jitters_us[kForward] + jitters_us[kReverse] + 2 * parameters.min_noise_us);
  }

  [[nodiscard]] double get_offset_us(double queueing_us, double forward_share) const {
    return (delays_us[kForward] - delays_us[kReverse]) / 2 + queueing_us * (0.5 - forward_share);
  }
};

RoundTripFloor find_floor(std::span<const Block> blocks, const Parameters& parameters) {
  // A path's first jitters rest on a few delays.
  constexpr double kJitterSettlingS = 30;
  const Block& latest = blocks.back();
  LowestValues round_trips;
  std::array<float, 2> jitters_us = latest.jitters_us;
  for (const Block& block : blocks) {
    round_trips.add_value(block.round_trip_us);
    if (block.time_s > blocks.front().start_s + kJitterSettlingS) {
      jitters_us = {std::min(jitters_us[kForward], block.jitters_us[kForward]),
                    std::min(jitters_us[kReverse], block.jitters_us[kReverse])};
    }
  }
  const auto [quiet_us, noisy_us] = std::minmax(jitters_us[kForward], jitters_us[kReverse]);
  const double hidden_us =
      parameters.hidden_queue_factor *
      std::max(0.0, noisy_us - parameters.outlier_factor * quiet_us - parameters.min_noise_us);
  // A wider spread than the jitter explains is that of several routes.
  const double spread_us = std::min(round_trips.third - round_trips.first,
                                    parameters.max_spread_ratio * (quiet_us + noisy_us));
  const double max_us = std::abs(round_trips.first);
  return {round_trips.first, std::min(spread_us, max_us), std::min(spread_us + hidden_us, max_us)};
}

/// Extends the window from the latest of `blocks` backward. An older delay replaces a newer one if
/// it is lower by more than its additional drift.
WindowDelays extend_window(std::span<const Block> blocks, double min_round_trip_us) {
  // A vector with one lane for each direction makes the unpredictable choices without branches.
  const auto to_lanes = [](const auto& values) {
    return Lanes{values[kForward], values[kReverse]};
  };
  const Block& latest = blocks.back();
  Lanes delays_us = to_lanes(latest.delays_us);
  Lanes jitters_us = to_lanes(latest.jitters_us);
  Lanes drifts_us{};
  Lanes falls_us{};
  for (auto block = std::next(blocks.rbegin()); block != blocks.rend(); ++block) {
    const double queueing_us = delays_us[kForward] + delays_us[kReverse] - min_round_trip_us;
    const double drift_us =
        std::sqrt(std::max(0.0, latest.drift_variance_us2 - block->drift_variance_us2));
    // No delay can fall by more than the queueing, and the drift grows with the age.
    if (queueing_us <= 0 ||
        drift_us > queueing_us + select_max(drifts_us[kForward], drifts_us[kReverse])) {
      break;
    }
    // Newer exchanges overrule older ones, so a past error of the local clock has no lasting
    // effect.
    const Lanes min_delays_us = min_round_trip_us - Lanes{delays_us[kReverse], delays_us[kForward]};
    const Lanes stored_us = to_lanes(block->delays_us);
    const Lanes older_us = stored_us < min_delays_us ? min_delays_us : stored_us;
    const auto is_lower = older_us + drift_us < delays_us + drifts_us;
    falls_us = is_lower ? older_us - stored_us : falls_us;
    delays_us = is_lower ? older_us : delays_us;
    jitters_us = is_lower ? to_lanes(block->jitters_us) : jitters_us;
    drifts_us = is_lower ? Lanes{drift_us, drift_us} : drifts_us;
  }
  return {{delays_us[kForward], delays_us[kReverse]},
          {static_cast<float>(jitters_us[kForward]), static_cast<float>(jitters_us[kReverse])},
          {drifts_us[kForward], drifts_us[kReverse]},
          falls_us[kForward] + falls_us[kReverse]};
}

/// Returns the asymmetry nearest to zero that lies `margin_us` inside what `min_delays` permit.
double find_declared_asymmetry_us(MinDelays min_delays, double round_trip_us, double margin_us) {
  const double slack_us = round_trip_us - to_microseconds(min_delays.forward + min_delays.reverse);
  const double middle_us = to_microseconds(min_delays.forward - min_delays.reverse) / 2;
  const double radius_us = std::max(0.0, slack_us / 2 - margin_us);
  return slack_us < 0 ? 0 : std::clamp(0.0, middle_us - radius_us, middle_us + radius_us);
}

}  // namespace

WindowOffset estimate_path_offset(std::span<const Block> blocks, double server_error_us,
                                  MinDelays min_delays, const Parameters& parameters) {
  if (blocks.empty()) {
    return {};
  }
  const RoundTripFloor floor = find_floor(blocks, parameters);
  const double unqueued_us = floor.lowest_us - parameters.spread_share * floor.unconfirmed_us;
  const auto get_queueing_us = [&](const WindowDelays& delays) {
    return std::max(0.0, delays.get_round_trip_us() - unqueued_us);
  };

  // The latest block has no drift, but its queueing must be divided between the directions.
  const WindowDelays latest{blocks.back().delays_us, blocks.back().jitters_us};
  const double latest_share = latest.get_forward_share(parameters);
  const double explained_us = std::min(
      get_queueing_us(latest),
      parameters.max_spread_ratio * (latest.jitters_us[kForward] + latest.jitters_us[kReverse]));
  const double unexplained_us = get_queueing_us(latest) - explained_us;
  const double latest_variance_us2 =
      square(parameters.error_share * explained_us) * 4 * latest_share * (1 - latest_share) +
      square(unexplained_us) + square(parameters.min_noise_us);

  // The window has little queueing, but the clock has drifted since its exchanges.
  const WindowDelays window = extend_window(blocks, unqueued_us);
  const double window_share = window.get_forward_share(parameters);
  const auto [forward_drift_us, reverse_drift_us] = window.drifts_us;
  const double window_variance_us2 = square(
      parameters.age_error_factor * std::lerp(forward_drift_us, reverse_drift_us, window_share));

  const double offset_us =
      std::lerp(window.get_offset_us(get_queueing_us(window), window_share),
                latest.get_offset_us(explained_us, latest_share),
                window_variance_us2 / (window_variance_us2 + latest_variance_us2));
  // Delays that sum to less than any round trip were measured before and after a server's step.
  const double inconsistency_us =
      std::max(0.0, floor.lowest_us - floor.unconfirmed_us - latest.get_round_trip_us());
  const double asymmetry_error_us = parameters.asymmetry_share * floor.lowest_us / 2;
  const double path_variance_us2 = square(parameters.get_min_offset_error_us()) +
                                   square(asymmetry_error_us) + square(inconsistency_us) +
                                   square(window.fall_us) +
                                   square(parameters.error_share * floor.doubtful_us);
  return {{offset_us - find_declared_asymmetry_us(min_delays, floor.lowest_us, asymmetry_error_us),
           std::sqrt(path_variance_us2 + square(server_error_us))},
          window.fall_us,
          std::sqrt(path_variance_us2)};
}

}  // namespace curlew::point
