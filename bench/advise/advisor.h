#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "bench/advise/change_search.h"
#include "bench/advise/deployment.h"

namespace curlew::advise {

struct SkippedChange {
  Change change{};
  std::string reason;
};

struct Advice {
  /// The input with the recommended changes. The first confirmation is its score.
  ChangedScenario result;
  SearchResult search;
  std::vector<SkippedChange> skipped_changes;
  std::vector<std::string> model_assumptions;
  /// The size of the short runs, such as "24 hosts, 1h after 20m of warmup".
  std::string search_settings;
  std::size_t simulation_count = 0;
};

struct AdvisorOptions {
  /// By default, one for each core. No result depends on it.
  std::optional<std::size_t> thread_count;
  /// Called before each group of simulations.
  std::function<void(const std::string& message)> report_progress;
};

/// Ranks the changes by short simulations of `deployment`, and confirms the best set by full ones.
[[nodiscard]] Result<Advice> compute_advice(const Deployment& deployment,
                                            const AdvisorOptions& options);

}  // namespace curlew::advise
