#include "bench/swarm/swarm.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <numeric>

#include "bench/sim/scenario_file.h"
#include "bench/simulate/worker_pool.h"
#include "bench/swarm/recovery_check.h"
#include "bench/swarm/scenario_generator.h"
#include "bench/swarm/scenario_shrinker.h"
#include "common/number_text.h"
#include "platform/output_file.h"

namespace curlew {
namespace {

/// In a swarm, one miss of any of these is a violation.
struct CoverageCheck {
  std::string_view name;
  std::string_view subject;
  Share Score::*coverage;
};

constexpr std::array<CoverageCheck, 4> kCoverageChecks{
    {{"coverage", "bounds", &Score::worst_host_coverage},
     {"rate", "rate bounds", &Score::worst_host_rate_coverage},
     {"wide_coverage", "wide intervals", &Score::worst_host_wide_coverage},
     {"refined_coverage", "refined intervals", &Score::worst_host_refined_coverage}}};

constexpr std::string_view kRelayViolation = "relay_coverage";

std::int64_t count_wrong_relay_answers(const Score& score) {
  const auto metric = score.metrics.find(kRelayWrongAnswerMetric);
  return metric == score.metrics.end() ? 0 : metric->second;
}

struct Outcome {
  Score score;
  std::vector<std::string_view> violations;
  std::string evidence;
};

Outcome run_scenario(const sim::Scenario& scenario, ScenarioFamily family,
                     const SimulationOptions& options) {
  Outcome outcome{.score = score_simulation(scenario, options)};
  outcome.violations = list_violations(outcome.score);
  std::vector<std::string> causes;
  for (const std::string_view name : outcome.violations) {
    const auto promise = std::ranges::find(outcome.score.promises, name, &PromiseVerdict::name);
    if (promise != outcome.score.promises.end()) {
      causes.push_back(fmt::format("{}: {}", name, promise->evidence));
    } else if (name == kRelayViolation) {
      causes.push_back(
          fmt::format("{}: {} of the relays excluded true time", name,
                      format_count(count_wrong_relay_answers(outcome.score), "reading")));
    } else {
      const auto* const check = std::ranges::find(kCoverageChecks, name, &CoverageCheck::name);
      causes.push_back(fmt::format("{}: {} of the worst host's {} held", name,
                                   format_share(outcome.score.*check->coverage), check->subject));
    }
  }
  if (family == ScenarioFamily::kRecovery) {
    if (const std::optional cause = check_recovery(scenario, options)) {
      outcome.violations.emplace_back("recovery");
      causes.push_back("recovery: " + *cause);
    }
  }
  outcome.evidence = fmt::to_string(fmt::join(causes, "; "));
  return outcome;
}

double compute_mean(const std::vector<double>& values) {
  return std::accumulate(values.begin(), values.end(), 0.0) / static_cast<double>(values.size());
}

class Swarm {
 public:
  explicit Swarm(const SwarmOptions& options)
      : options_(options),
        availabilities_(options.scenario_count),
        within_target_shares_(options.scenario_count),
        recorded_shares_(options.scenario_count) {
    options_.simulation.thread_count = 1;
  }

  Result<SwarmReport> run_scenarios() {
    WorkerPool pool(options_.thread_count.value_or(count_available_cores()));
    pool.run_tasks(options_.scenario_count,
                   [&](std::size_t index, std::size_t /*worker_index*/) { check_scenario(index); });
    std::ranges::sort(report_.failures, {}, &SwarmFailure::scenario_index);
    pool.run_tasks(std::min(options_.max_shrink_count, report_.failures.size()),
                   [&](std::size_t index, std::size_t /*worker_index*/) {
                     shrink_failure(report_.failures[index]);
                   });
    CURLEW_RETURN_IF_ERROR(write_result_);
    report_.mean_availability = compute_mean(availabilities_);
    report_.mean_within_target = compute_mean(within_target_shares_);
    report_.mean_recorded_within_target = compute_mean(recorded_shares_);
    return report_;
  }

 private:
  [[nodiscard]] GeneratedScenario make_scenario(std::size_t scenario_index) const {
    GeneratedScenario generated =
        generate_scenario(options_.seed, scenario_index, options_.host_count,
                          options_.declared_share, options_.sources);
    generated.scenario.route_floors = options_.route_floors;
    return generated;
  }

  void check_scenario(std::size_t task_index) {
    const std::size_t scenario_index = options_.first_index + task_index;
    const GeneratedScenario generated = make_scenario(scenario_index);
    const auto [score, violations, evidence] =
        run_scenario(generated.scenario, generated.family, options_.simulation);
    availabilities_[task_index] = score.fleet.availability.value_or(0);
    within_target_shares_[task_index] = score.fleet.within_target.value_or(0);
    recorded_shares_[task_index] = score.fleet.recorded_within_target.value_or(0);

    const std::scoped_lock lock(mutex_);
    report_.probe_count += score.fleet.probe_count;
    report_.worst_host_coverage =
        std::min(report_.worst_host_coverage, score.worst_host_coverage.value_or(1));
    report_.worst_host_rate_coverage =
        std::min(report_.worst_host_rate_coverage, score.worst_host_rate_coverage.value_or(1));
    report_.wide_interval_count += score.fleet.wide_interval_count;
    report_.worst_host_wide_coverage =
        std::min(report_.worst_host_wide_coverage, score.worst_host_wide_coverage.value_or(1));
    report_.refined_interval_count += score.fleet.refined_interval_count;
    report_.worst_host_refined_coverage = std::min(report_.worst_host_refined_coverage,
                                                   score.worst_host_refined_coverage.value_or(1));
    if (!violations.empty()) {
      report_.failures.push_back(
          {scenario_index, violations, evidence, write_scenario(generated, evidence)});
    }
    if (options_.report_progress) {
      options_.report_progress(++finished_count_, report_.failures.size());
    }
  }

  void shrink_failure(const SwarmFailure& failure) {
    GeneratedScenario generated = make_scenario(failure.scenario_index);
    std::string evidence = failure.evidence;
    generated.scenario = shrink_scenario(generated.scenario, [&](const sim::Scenario& candidate) {
      const Outcome outcome = run_scenario(candidate, generated.family, options_.simulation);
      const bool is_failing =
          std::ranges::count(outcome.violations, failure.violations.front()) > 0;
      if (is_failing) {
        evidence = outcome.evidence;
      }
      return is_failing;
    });
    const std::scoped_lock lock(mutex_);
    write_scenario(generated, evidence);
  }

  /// Returns the path of the scenario file.
  std::filesystem::path write_scenario(const GeneratedScenario& generated,
                                       std::string_view evidence) {
    for (const sim::Link& link : generated.scenario.links) {
      if (link.recording) {
        write_file(options_.output_directory / link.recorded_delays, generated.recorded_delays);
      }
    }
    std::filesystem::path path = options_.output_directory / (generated.scenario.name + ".toml");
    write_file(path, fmt::format("# {}\n{}", evidence, sim::format_scenario(generated.scenario)));
    return path;
  }

  void write_file(const std::filesystem::path& path, std::string_view text) {
    // If this fails, so does the write.
    std::error_code ignored_error;
    std::filesystem::create_directories(options_.output_directory, ignored_error);
    if (Result<> result = write_file_atomically(path, text); !result) {
      write_result_ = std::move(result);
    }
  }

  SwarmOptions options_;
  /// By task index, so that their sums do not depend on the order of completion.
  std::vector<double> availabilities_;
  std::vector<double> within_target_shares_;
  std::vector<double> recorded_shares_;
  std::mutex mutex_;
  SwarmReport report_;
  std::size_t finished_count_ = 0;
  Result<> write_result_;
};

}  // namespace

std::vector<std::string_view> list_violations(const Score& score) {
  std::vector<std::string_view> violations;
  for (const PromiseVerdict& promise : score.promises) {
    if (promise.status == PromiseStatus::kBroken) {
      violations.push_back(promise.name);
    }
  }
  for (const CoverageCheck& check : kCoverageChecks) {
    if ((score.*check.coverage).value_or(1) < 1) {
      violations.push_back(check.name);
    }
  }
  if (count_wrong_relay_answers(score) > 0) {
    violations.push_back(kRelayViolation);
  }
  return violations;
}

Result<SwarmReport> run_swarm(const SwarmOptions& options) {
  return Swarm(options).run_scenarios();
}

}  // namespace curlew
