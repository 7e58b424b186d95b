#pragma once

#include <optional>
#include <string>
#include <vector>

#include "apps/curlewctl/advice/bound_diagnosis.h"
#include "apps/curlewctl/survey/bound_prediction.h"
#include "apps/curlewctl/survey/delay_proposal.h"
#include "apps/curlewctl/survey/path_measurement.h"

namespace curlew {

struct SurveyReport {
  std::vector<PathSurvey> paths;
  /// By server index: why the path has no proposal; empty if it has one.
  std::vector<std::string> errors;
  /// By server index: the proposal, or the configured delays of a path without one, or zero
  /// if the survey disproves those.
  std::vector<MinDelays> min_delays;
  /// By server index: whether `min_delays` holds only if the survey met no constant queue.
  std::vector<bool> are_delays_assumed;
  /// By server index: the configured state for `max_error`, or else a proposal.
  std::vector<Result<HealthyState>> healthy_states;
  std::vector<std::string> assumptions;
  /// For a daemon with `min_delays`.
  BoundPrediction prediction;
  /// What limits the predicted share. Unset if that is 100%, or if too few paths have a proposal.
  std::optional<BoundDiagnosis> diagnosis;
  /// The remedy for that limit; empty if the share is 100%.
  std::string advice;
};

/// Fails if no server answered, and as propose_min_delays() does.
[[nodiscard]] Result<SurveyReport> make_survey_report(const DaemonConfig& config,
                                                      const SurveySettings& settings,
                                                      PathMeasurements measurements);

}  // namespace curlew
