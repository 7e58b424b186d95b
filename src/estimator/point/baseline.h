#pragma once

#include <optional>
#include <span>

#include "estimator/point/path_history.h"
#include "estimator/vote_map.h"

namespace curlew::point {

/// Prior density of a slope that a lie, a growing queue or a new counter frequency has made wrong.
inline constexpr double kOutlierDensityPerPpm = 1e-4;
/// Temperature moves the mean rate by less, so a larger difference is a new counter frequency.
inline constexpr double kMaxThermalDifferencePpm = 3;
/// The offset window absorbs a slower drift of the local clock.
inline constexpr double kMaxClockDriftPpm = 1.5;

/// The mean slope of true time against the counter over `span_s`.
struct Baseline {
  double slope_ppm = 0;
  double span_s = 0;
};

void visit_fields(MaybeConst<Baseline> auto& baseline, auto& visitor) {
  visitor(baseline.slope_ppm, baseline.span_s);
}

/// Fits the baseline to each path's best pair of low-delay exchanges since `run_start_s`, when the
/// counter was last interrupted, and lets the paths vote. The result counts only if a quorum of
/// paths agrees with it. Otherwise, or while `previous` has a much longer span, returns `previous`
/// unless a quorum contradicts that. Exchanges after the last quorum do not count.
[[nodiscard]] std::optional<Baseline> update_baseline(const std::optional<Baseline>& previous,
                                                      std::span<const PathHistory> histories,
                                                      std::span<const double> server_errors_us,
                                                      double run_start_s, const VoteMap& votes);

/// Returns how far to move the local `slope_ppm` toward the baseline: by less than its error, and
/// hardly at all if it is precise enough to show a change of temperature.
[[nodiscard]] double find_slope_correction_ppm(UncertainValue slope_ppm, double baseline_slope_ppm);

/// Returns whether the exchanges since `start_s` prove that the local clock has run at a wrong
/// rate. It does so when it follows a queue that fills slowly and empties at once.
[[nodiscard]] bool is_clock_following_queue(std::span<const PathHistory> histories,
                                            std::span<const double> server_errors_us,
                                            double start_s, const VoteMap& votes);

}  // namespace curlew::point
