// Random combinations of the bench's overrides, on the swarm's scenarios with every kind of event.

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "bench/sim/scenario_file.h"
#include "bench/sim/scenario_scaling.h"
#include "bench/swarm/scenario_generator.h"

namespace curlew {
namespace {

/// Counts the occurrences by kind, by the site and the server of a selected path, and by whether
/// they start after the warmup.
auto count_path_occurrences(const sim::Scenario& scenario) {
  std::map<std::tuple<std::string_view, std::size_t, std::size_t, bool>, int> counts;
  for (const sim::Event& event : scenario.events) {
    std::set<std::pair<std::size_t, std::size_t>> paths;
    for (std::size_t host_index = 0; host_index < scenario.get_host_count(); ++host_index) {
      for (std::size_t server_index = 0; server_index < scenario.servers.size(); ++server_index) {
        if (scenario.is_path_selected(event, host_index, server_index)) {
          paths.emplace(scenario.get_site_index(host_index), server_index);
        }
      }
    }
    for (std::size_t index = 0; index < event.count_started_occurrences(scenario.duration);
         ++index) {
      const bool is_scored = event.get_occurrence(index).start >= scenario.warmup;
      for (const auto& [site_index, server_index] : paths) {
        ++counts[{sim::get_kind_name(event), site_index, server_index, is_scored}];
      }
    }
  }
  return counts;
}

TEST(ScenarioOverrideTest, EachEventKeepsItsPathsAndOccurrencesOrTheRunIsRefused) {
  constexpr int kScenarioCount = 500;
  int accepted_count = 0;
  for (int index = 0; index < kScenarioCount; ++index) {
    std::mt19937 generator(index);
    const sim::Scenario full = generate_scenario(56, index, 12 + generator() % 100).scenario;
    const Duration duration = std::chrono::seconds{10 << (generator() % 10)};
    sim::Scenario scaled = sim::scale_duration(full, duration);
    if (!sim::check_scaled_duration(full, scaled)) {
      continue;
    }
    if (generator() % 2 == 0) {
      scaled = sim::declare_min_delays(scaled, 0.9);
    }
    scaled.seed = generator();
    const std::size_t added_count = generator() % 2 == 0 ? 0 : generator() % 200;
    scaled = sim::scale_scenario(scaled, sim::count_host_groups(scaled) + added_count);
    ASSERT_EQ(count_path_occurrences(scaled), count_path_occurrences(full)) << "scenario " << index;
    ++accepted_count;
  }
  EXPECT_GT(accepted_count, kScenarioCount / 2) << "refusing everything keeps every event too";
}

}  // namespace
}  // namespace curlew
