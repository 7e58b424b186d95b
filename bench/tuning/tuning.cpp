#include "bench/tuning/tuning.h"

#include <oneapi/tbb/parallel_for_each.h>

#include <algorithm>
#include <cmath>
#include <vector>

#include "bench/simulate/simulation.h"
#include "estimator/feed_forward_estimator.h"

namespace curlew {
namespace {

/// The natural logarithm of the factor by which a trial scales each parameter.
constexpr double kPerturbation = 0.2;
/// A parameter moves by this logarithm for each standard error of its gradient, up to a limit.
constexpr double kStepSize = 0.03;
constexpr double kMaxStandardErrors = 3;

struct Trial {
  const sim::Scenario* scenario = nullptr;
  std::uint32_t seed = 0;
  std::size_t host_index = 0;
  /// 1 or -1 for each parameter.
  std::vector<double> signs;
  double loss_difference = 0;
};

double run_trial(const Trial& trial, point::Parameters parameters, double perturbation) {
  for (std::size_t index = 0; index < trial.signs.size(); ++index) {
    parameters.*list_parameters()[index].member *= std::exp(perturbation * trial.signs[index]);
  }
  sim::Scenario scenario = *trial.scenario;
  scenario.seed = trial.seed;
  return compute_loss(score_host(scenario, trial.host_index, parameters));
}

}  // namespace

ProbeSummary score_host(const sim::Scenario& scenario, std::size_t host_index,
                        const point::Parameters& parameters) {
  SimulationOptions options{.hosts = sim::HostRange{host_index, host_index}, .thread_count = 1};
  options.configure_host = [&](std::size_t /*host_index*/, std::size_t /*boot_index*/,
                               HostSettings& host) {
    host.estimator_factory = [&](const EstimatorSettings& settings) {
      return make_tuned_estimator(settings, parameters);
    };
  };
  return score_simulation(scenario, options).fleet;
}

double compute_loss(const ProbeSummary& summary) {
  return std::log1p(100 * (1 - summary.within_target.value_or(0))) +
         std::log1p(summary.error_us.p999) + 0.1 * std::log1p(summary.rate_error_ppb.p50);
}

point::Parameters improve_parameters(const point::Parameters& parameters,
                                     std::span<const sim::Scenario> scenarios,
                                     std::size_t trial_count, std::mt19937_64& random) {
  std::vector<Trial> trials(trial_count);
  for (Trial& trial : trials) {
    trial.scenario = &scenarios[random() % scenarios.size()];
    trial.seed = static_cast<std::uint32_t>(random());
    trial.host_index = random() % trial.scenario->get_host_count();
    trial.signs.resize(list_parameters().size());
    std::ranges::generate(trial.signs, [&] { return random() % 2 == 0 ? 1 : -1; });
  }
  tbb::parallel_for_each(trials, [&](Trial& trial) {
    trial.loss_difference =
        run_trial(trial, parameters, kPerturbation) - run_trial(trial, parameters, -kPerturbation);
  });
  double standard_error = std::numeric_limits<double>::min();
  for (const Trial& trial : trials) {
    standard_error = std::hypot(standard_error, trial.loss_difference);
  }
  point::Parameters improved = parameters;
  for (std::size_t index = 0; index < list_parameters().size(); ++index) {
    double gradient = 0;
    for (const Trial& trial : trials) {
      gradient += trial.loss_difference * trial.signs[index] / standard_error;
    }
    improved.*list_parameters()[index].member *=
        std::exp(-kStepSize * std::clamp(gradient, -kMaxStandardErrors, kMaxStandardErrors));
  }
  return improved;
}

}  // namespace curlew
