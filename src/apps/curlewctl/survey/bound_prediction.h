#pragma once

#include <optional>
#include <span>
#include <vector>

#include "apps/curlewctl/survey/survey_exchange.h"
#include "estimator/estimator.h"

namespace curlew {

/// Medians over the times at which the bound exceeded the target; see PathDescription.
struct PredictedPath {
  std::optional<Duration> half_width;
  Duration forward_queueing{};
  Duration reverse_queueing{};
};

/// The proved bounds that a daemon would have served during a survey.
struct BoundPrediction {
  /// The share of the time with a bound of at most kTargetBound.
  double share_within_target = 0;
  /// Unset if there was no bound for half of the time.
  std::optional<Duration> median_bound;
  /// By server index.
  std::vector<PredictedPath> paths;
};

/// Runs the daemon's estimator on `exchanges`, which must not be empty, with `min_delays` by
/// server index. Their first third only teaches it the rate.
[[nodiscard]] BoundPrediction predict_bound(std::vector<SurveyExchange> exchanges,
                                            std::span<const MinDelays> min_delays,
                                            EstimatorSettings settings);

}  // namespace curlew
