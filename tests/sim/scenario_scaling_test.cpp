// Random sites, ranges and repetitions: scaling keeps every fault.

#include "bench/sim/scenario_scaling.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "bench/sim/scenario_file.h"

namespace curlew::sim {
namespace {

using namespace std::chrono_literals;

Scenario draw_scalable_scenario(std::uint32_t seed) {
  std::mt19937 generator(seed);
  const auto draw_index = [&generator](std::size_t count) { return generator() % count; };
  std::string sites;
  std::string links;
  std::size_t host_count = 0;
  for (std::size_t index = 1 + draw_index(4); index-- > 0;) {
    const std::size_t size = 1 + draw_index(draw_index(3) == 0 ? 3 : 500);
    host_count += size;
    sites += fmt::format("{{name = 's{}', hosts = {}}},", index, size);
    links += fmt::format("{{between = ['s0', 's{}'], delay = '20us'}},", index);
  }
  std::string events;
  for (std::size_t index = 1 + draw_index(5); index-- > 0;) {
    const std::size_t first = draw_index(host_count);
    const std::size_t size = draw_index(std::min(host_count - first, 1 + draw_index(300)));
    const std::size_t interval_s = 20 + draw_index(900);
    events += fmt::format(
        "{{kind = 'server_error', step = '{}us', hosts = [{}, {}], at = '{}s', duration = '{}s', "
        "every = '{}s', count = {}}},",
        index + 1, first, first + size, draw_index(2400), 1 + draw_index(interval_s - 1),
        interval_s, 1 + draw_index(8));
  }
  return parse_scenario(fmt::format("name = 'random'\nduration = '50m'\nwarmup = '20m'\n"
                                    "server = [{{name = 'a', site = 's0'}}]\n"
                                    "site = [{}]\nlink = [{}]\nevent = [{}]\n",
                                    sites, links, events),
                        "random.toml")
      .value();
}

/// Returns each site index together with the indexes of the events of one of its hosts.
std::set<std::vector<std::size_t>> list_fault_combinations(const Scenario& scenario) {
  std::set<std::vector<std::size_t>> combinations;
  for (std::size_t host_index = 0; host_index < scenario.get_host_count(); ++host_index) {
    std::vector<std::size_t> combination{scenario.get_site_index(host_index)};
    for (std::size_t index = 0; index < scenario.events.size(); ++index) {
      if (scenario.is_path_selected(scenario.events[index], host_index, 0)) {
        combination.push_back(index);
      }
    }
    combinations.insert(combination);
  }
  return combinations;
}

/// Returns the step of each occurrence, and its start and end as seconds of the warmup or as parts
/// in 1,800 of the scored time.
std::multiset<std::array<std::int64_t, 3>> list_relative_occurrences(const Scenario& scenario) {
  const auto get_position = [&scenario](ScenarioTime time) {
    const double share = to_seconds(std::max(time - scenario.warmup, Duration{})) /
                         to_seconds(scenario.duration - scenario.warmup);
    return std::llround(to_seconds(std::min(time, scenario.warmup)) + 1800 * share);
  };
  std::multiset<std::array<std::int64_t, 3>> occurrences;
  for (const Event& event : scenario.events) {
    for (std::size_t index = 0; index < event.count; ++index) {
      const TimeSpan span = event.get_occurrence(index);
      occurrences.insert({std::get<ServerError>(event.effect).step.count(),
                          get_position(span.start), get_position(span.end)});
    }
  }
  return occurrences;
}

TEST(ScenarioScalingTest, KeepsEachCombinationOfASiteAndEvents) {
  for (std::uint32_t seed = 0; seed < 300; ++seed) {
    const Scenario full = draw_scalable_scenario(seed);
    const std::size_t min_count = count_host_groups(full);
    for (const std::size_t host_count :
         {min_count, min_count + 1, std::size_t{24}, 100UL, 2000UL}) {
      const Scenario scaled = scale_scenario(full, host_count);
      ASSERT_EQ(scaled.get_host_count(), host_count);
      ASSERT_EQ(list_fault_combinations(scaled), list_fault_combinations(full))
          << "seed " << seed << ", " << host_count << " hosts";
    }
    EXPECT_EQ(limit_host_count(full, 1).get_host_count(), min_count);
  }
}

TEST(ScenarioScalingTest, KeepsEachOccurrenceAtItsRelativeTime) {
  for (std::uint32_t seed = 0; seed < 300; ++seed) {
    const Scenario full = draw_scalable_scenario(seed);
    for (const Duration duration :
         {Duration{1min}, Duration{10min}, Duration{30min}, Duration{5h}}) {
      const Scenario scaled = scale_duration(full, duration);
      ASSERT_EQ(list_relative_occurrences(scaled), list_relative_occurrences(full))
          << "seed " << seed << ", " << to_seconds(duration) << " s";
      const Result<> check = check_scaled_duration(full, scaled);
      ASSERT_TRUE(check) << check.error().message;
    }
  }
}

TEST(ScenarioScalingTest, RefusesADurationThatJoinsDowntimes) {
  Scenario full = draw_scalable_scenario(0);
  full.events = {{.effect = Restart{}, .at = 21min, .duration = 10s, .every = 1min, .count = 5}};
  EXPECT_TRUE(check_scaled_duration(full, scale_duration(full, 10min)));
  EXPECT_THAT(check_scaled_duration(full, scale_duration(full, 1min)).error().message,
              testing::HasSubstr("joins the downtimes"));
  full.events = {{.effect = Freeze{}, .at = 21min, .duration = 10s},
                 {.effect = Restart{}, .at = 22min, .duration = 10s}};
  EXPECT_TRUE(check_scaled_duration(full, scale_duration(full, 10min)));
  EXPECT_FALSE(check_scaled_duration(full, scale_duration(full, 1min)));
}

TEST(ScenarioScalingTest, RefusesADowntimeThatHidesAnEventOrTheRecovery) {
  Scenario full = draw_scalable_scenario(0);
  const Event freeze{.effect = Freeze{}, .at = 21min, .duration = 10s};
  const std::vector<std::vector<Event>> event_lists{
      {freeze, {.effect = CounterJump{.step = 1ms}, .at = 21min + 40s}},
      {freeze, {.effect = ServerOutage{}, .at = 21min + 30s, .duration = 10s}},
      {{.effect = Freeze{}, .at = full.duration - 1min, .duration = 10s}}};
  for (const std::vector<Event>& events : event_lists) {
    full.events = events;
    EXPECT_TRUE(check_scaled_duration(full, scale_duration(full, 10min)));
    EXPECT_FALSE(check_scaled_duration(full, scale_duration(full, 30s)));
  }
}

}  // namespace
}  // namespace curlew::sim
