#pragma once

#include <memory>

#include "estimator/estimator.h"

// Estimators that the bench compares with the production one.
// bench/docs/reference-estimators.md lists where they depart from their sources.
namespace curlew {

/// Fits a line through all recent exchanges, whatever their delay or server.
[[nodiscard]] std::unique_ptr<Estimator> make_mean_estimator(const EstimatorSettings& settings);

/// RFC 5905's clock filter, selection, clustering, combining and phase-locked loop.
[[nodiscard]] std::unique_ptr<Estimator> make_rfc5905_estimator(const EstimatorSettings& settings);

/// RADclock: one feed-forward clock for each server, of which the best is served.
[[nodiscard]] std::unique_ptr<Estimator> make_radclock_estimator(const EstimatorSettings& settings);

}  // namespace curlew
