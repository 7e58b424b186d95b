#include "bench/advise/advisor.h"

#include <algorithm>
#include <limits>

#include "bench/score/score_format.h"
#include "bench/sim/scenario_scaling.h"
#include "bench/simulate/scenario_description.h"
#include "bench/simulate/simulation.h"
#include "bench/simulate/worker_pool.h"
#include "common/number_text.h"

namespace curlew::advise {
namespace {

/// See journal/advise.md for what these save, and how far they move the figures.
constexpr std::size_t kSearchHostCount = 24;
constexpr Duration kSearchWarmup = std::chrono::minutes{20};

/// Removes the start of the warmup, up to the first event.
sim::Scenario shorten_warmup(sim::Scenario scenario) {
  Duration cut = std::max(scenario.warmup - kSearchWarmup, Duration::zero());
  for (const sim::Event& event : scenario.events) {
    cut = event.is_condition ? cut : std::min(cut, event.at);
  }
  cut = std::chrono::floor<std::chrono::seconds>(cut);
  for (sim::Event& event : scenario.events) {
    event.at -= event.is_condition ? Duration::zero() : cut;
  }
  scenario.start_time += cut;
  scenario.warmup -= cut;
  scenario.duration -= cut;
  return scenario;
}

Outcome summarize_score(const Score& score) {
  const ProbeSummary& fleet = score.fleet;
  Outcome outcome{.seed = score.run.seed,
                  .proved_share = fleet.proved_within_target.value_or(0),
                  .availability = fleet.availability.value_or(0),
                  .bound_terms_us = score.bound_terms_us};
  if (fleet.bound_us.sample_count > 0) {
    outcome.median_bound_us = fleet.bound_us.p50;
    outcome.p99_bound_us = fleet.bound_us.p99;
  }
  for (const PromiseVerdict& promise : score.promises) {
    if (promise.status == PromiseStatus::kBroken) {
      outcome.broken_promises.emplace_back(promise.name);
    }
  }
  return outcome;
}

std::vector<Outcome> simulate_scenarios(const std::vector<Result<ChangedScenario>>& scenarios,
                                        std::optional<std::size_t> thread_count) {
  WorkerPool pool(std::min(scenarios.size(), thread_count.value_or(count_available_cores())));
  // Without a limit, the runs share all cores, so a slow one gets those of the finished ones.
  SimulationOptions options;
  if (thread_count) {
    options.thread_count = std::max<std::size_t>(*thread_count / scenarios.size(), 1);
  }
  std::vector<Outcome> outcomes(scenarios.size(), {.is_valid = false});
  pool.run_tasks(scenarios.size(), [&](std::size_t index, std::size_t /*worker_index*/) {
    if (scenarios[index]) {
      outcomes[index] = summarize_score(score_simulation(scenarios[index]->scenario, options));
    }
  });
  return outcomes;
}

}  // namespace

Result<Advice> compute_advice(const Deployment& deployment, const AdvisorOptions& options) {
  CURLEW_RETURN_IF_ERROR(apply_changes(deployment, {}));
  Advice advice;
  advice.model_assumptions = deployment.assumptions;
  ChangeSet candidates;
  for (const Change change : ChangeSet::make_full_set().list_changes()) {
    if (const auto changed = apply_changes(deployment, ChangeSet{}.add_change(change))) {
      candidates = candidates.add_change(change);
    } else {
      advice.skipped_changes.push_back({change, changed.error().message});
    }
  }
  Deployment short_deployment = deployment;
  short_deployment.scenario =
      shorten_warmup(sim::limit_host_count(deployment.scenario, kSearchHostCount));
  // Scaling can make host ranges overlap, and so make their route changes invalid.
  if (!apply_changes(short_deployment, {})) {
    short_deployment = deployment;
  }
  advice.search_settings = format_run_settings(describe_run(short_deployment.scenario, "simulate"));
  Deployment reseeded_deployment = deployment;
  reseeded_deployment.scenario.seed =
      (deployment.scenario.seed + 1) & std::numeric_limits<std::int64_t>::max();

  const auto simulate = [&](const std::vector<Result<ChangedScenario>>& scenarios,
                            std::string_view purpose) {
    if (options.report_progress) {
      options.report_progress(
          fmt::format("{}: {}", purpose, format_count(std::ssize(scenarios), "simulation")));
    }
    advice.simulation_count +=
        std::ranges::count_if(scenarios, [](const auto& scenario) { return scenario.has_value(); });
    return simulate_scenarios(scenarios, options.thread_count);
  };
  const auto screen_sets = [&](std::span<const ChangeSet> sets) {
    std::vector<Result<ChangedScenario>> scenarios;
    for (const ChangeSet set : sets) {
      scenarios.push_back(apply_changes(short_deployment, set));
    }
    return simulate(scenarios, "searching");
  };
  const auto confirm_set = [&](ChangeSet set) {
    return simulate({apply_changes(deployment, set), apply_changes(reseeded_deployment, set)},
                    "confirming");
  };
  advice.search = search_changes(candidates, {screen_sets, confirm_set});
  CURLEW_ASSIGN_OR_RETURN(advice.result, apply_changes(deployment, advice.search.recommended));
  return advice;
}

}  // namespace curlew::advise
