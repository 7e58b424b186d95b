#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "bench/score/score.h"
#include "bench/simulate/simulation.h"
#include "bench/swarm/source_generator.h"
#include "common/result.h"
#include "estimator/route_floors.h"

namespace curlew {

struct SwarmOptions {
  std::uint64_t seed = 1;
  std::size_t first_index = 0;
  std::size_t scenario_count = 100;
  std::size_t host_count = 16;
  std::optional<double> declared_share;
  RouteFloors route_floors;
  NearSources sources;
  std::optional<std::size_t> thread_count;
  /// Shrinking costs some tens of runs, so only this many failures, the first ones, are shrunk.
  std::size_t max_shrink_count = 20;
  /// Created at the first failure.
  std::filesystem::path output_directory = "swarm-failures";
  /// For each scenario. It runs on one thread.
  SimulationOptions simulation;
  /// Called concurrently.
  std::function<void(std::size_t finished_count, std::size_t failure_count)> report_progress;
};

struct SwarmFailure {
  std::size_t scenario_index = 0;
  /// Of the scenario before shrinking.
  std::vector<std::string_view> violations;
  std::string evidence;
  std::filesystem::path scenario_path;
};

struct SwarmReport {
  /// By scenario index.
  std::vector<SwarmFailure> failures;
  std::int64_t probe_count = 0;
  double worst_host_coverage = 1;
  double worst_host_rate_coverage = 1;
  std::int64_t wide_interval_count = 0;
  double worst_host_wide_coverage = 1;
  std::int64_t refined_interval_count = 0;
  double worst_host_refined_coverage = 1;
  double mean_availability = 0;
  double mean_within_target = 0;
  double mean_recorded_within_target = 0;
};

/// Returns the names of the broken promises, then "coverage" if any answer excludes true time,
/// "rate" if any excludes the true rate, "wide_coverage" or "refined_coverage" if such an interval
/// excludes true time, and "relay_coverage" if a relay's reading does.
[[nodiscard]] std::vector<std::string_view> list_violations(const Score& score);

/// Runs random scenarios, and writes each one with a violation to a file. Fails if it cannot.
[[nodiscard]] Result<SwarmReport> run_swarm(const SwarmOptions& options);

}  // namespace curlew
