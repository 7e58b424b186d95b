#pragma once

#include <memory>

#include "estimator/estimator.h"
#include "estimator/point/parameters.h"

namespace curlew {

/// Returns the production estimator with other constants, which must outlive it.
[[nodiscard]] std::unique_ptr<Estimator> make_tuned_estimator(const EstimatorSettings& settings,
                                                              const point::Parameters& parameters);

}  // namespace curlew
