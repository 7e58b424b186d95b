#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>

#include "bench/sim/scenario.h"
#include "bench/store/run_recorder.h"
#include "cli/command.h"
#include "estimator/route_floors.h"

namespace curlew {

struct ScenarioOptions {
  std::filesystem::path path;
  std::optional<std::int64_t> host_count;
  std::optional<std::int64_t> seed;
  std::optional<double> declared_share;
  std::optional<Duration> scored_duration;
  RouteFloors route_floors;
  bool has_route_floors = false;
};

struct ResultOptions {
  RecorderOptions recorder;
  bool use_json = false;
};

/// Adds SCENARIO, --hosts, --seed, --declare and --route-floors.
void add_scenario_options(Command& command, ScenarioOptions& options);

/// Adds --declare.
void add_declare_option(Command& command, std::optional<double>& declared_share);

/// Adds --results, --outbox-dir and --json.
void add_result_options(Command& command, ResultOptions& options);

/// Adds --threads.
void add_thread_option(Command& command, std::optional<std::size_t>& thread_count);

/// Applies --hosts, --duration, --seed, --declare and --route-floors.
[[nodiscard]] Result<sim::Scenario> apply_scenario_options(sim::Scenario scenario,
                                                           const ScenarioOptions& options);

/// Loads the scenario, and applies those options.
[[nodiscard]] Result<sim::Scenario> load_selected_scenario(const ScenarioOptions& options);

/// Prints `score` on standard output, and returns the exit code.
[[nodiscard]] int print_score(const Score& score, const ResultOptions& options);

}  // namespace curlew
