#pragma once

#include <cstddef>
#include <random>
#include <span>
#include <string_view>

#include "bench/score/score.h"
#include "bench/sim/scenario.h"
#include "estimator/point/parameters.h"

namespace curlew {

struct NamedParameter {
  std::string_view name;
  double point::Parameters::*member;
};

/// A value of a parameter that turns `mechanism` off.
struct Ablation {
  std::string_view mechanism;
  double point::Parameters::*member;
  double value;
};

[[nodiscard]] std::span<const NamedParameter> list_parameters();
[[nodiscard]] std::span<const Ablation> list_ablations();

/// Simulates one host of `scenario` with `parameters`.
[[nodiscard]] ProbeSummary score_host(const sim::Scenario& scenario, std::size_t host_index,
                                      const point::Parameters& parameters);

/// Combines the missed share, the p99.9 error and the median rate error. The scales are
/// logarithmic, so that easy and hard scenarios both count.
[[nodiscard]] double compute_loss(const ProbeSummary& summary);

/// Returns `parameters` after one step of simultaneous perturbation. Each of `trial_count` trials
/// runs a random host and seed twice, with all parameters scaled in opposite random directions.
[[nodiscard]] point::Parameters improve_parameters(const point::Parameters& parameters,
                                                   std::span<const sim::Scenario> scenarios,
                                                   std::size_t trial_count,
                                                   std::mt19937_64& random);

}  // namespace curlew
