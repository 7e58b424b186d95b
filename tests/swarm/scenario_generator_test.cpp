#include "bench/swarm/scenario_generator.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <set>

#include "bench/sim/liar_counter.h"
#include "bench/sim/oscillator.h"
#include "bench/sim/relay_fleet.h"
#include "bench/sim/scenario_file.h"
#include "estimator/bound/fault_model.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

std::vector<sim::Scenario> generate_scenarios(std::size_t count) {
  std::vector<sim::Scenario> scenarios;
  for (std::size_t index = 0; index < count; ++index) {
    scenarios.push_back(generate_scenario(7, index, 16).scenario);
  }
  return scenarios;
}

TEST(ScenarioGeneratorTest, GeneratesValidFilesWithEveryKindInsideFaultModel) {
  std::set<std::string_view> kinds;
  for (const sim::Scenario& scenario : generate_scenarios(500)) {
    const std::string text = sim::format_scenario(scenario);
    const Result<sim::Scenario> copy = sim::parse_scenario(text, scenario.name);
    ASSERT_TRUE(copy) << copy.error().message;
    ASSERT_EQ(sim::format_scenario(*copy), text);
    for (const sim::Event& event : scenario.events) {
      kinds.insert(sim::get_kind_name(event));
    }
  }
  EXPECT_THAT(kinds, testing::ElementsAre("adaptive_error", "congestion", "correlated_queue",
                                          "disk_fault", "duplicate", "fake_delay", "false_leap",
                                          "kiss_code", "latency", "loss", "multipath", "nic_fault",
                                          "pause", "poll_lockstep", "replay", "restart",
                                          "route_change", "server_error", "server_holdover",
                                          "server_outage", "tcp_flow", "temperature_step"));
}

TEST(ScenarioGeneratorTest, KeepsLiarsAndFalseDeclarationsWithinToleranceInEveryWindow) {
  std::size_t changed_liar_count = 0;
  std::size_t false_declaration_count = 0;
  for (sim::Scenario& scenario : generate_scenarios(500)) {
    for (std::size_t host_index = 0; host_index < 16; ++host_index) {
      const sim::LiarCounter counter(scenario, host_index);
      const std::size_t limit = scenario.get_liar_limit(scenario.get_site_index(host_index));
      ASSERT_LE(counter.count_liars(0s), limit) << scenario.name;
      // The count can rise only where an occurrence starts.
      for (const sim::Event& event : scenario.events) {
        for (std::size_t index = 0; index < event.count; ++index) {
          ASSERT_LE(counter.count_liars(event.get_occurrence(index).start, kLiarWindow), limit)
              << scenario.name;
        }
      }
      changed_liar_count +=
          counter.count_liars(scenario.duration, scenario.duration) > limit ? 1 : 0;
    }
    scenario.events.clear();
    false_declaration_count += sim::LiarCounter(scenario, 0).count_liars(0s);
  }
  EXPECT_GT(changed_liar_count, 1000);
  EXPECT_GT(false_declaration_count, 10);
}

bool has_only_tolerated_liars(const sim::Scenario& scenario) {
  for (std::size_t host_index = 0; host_index < scenario.get_host_count(); ++host_index) {
    const sim::LiarCounter counter(scenario, host_index);
    const std::size_t limit = scenario.get_liar_limit(scenario.get_site_index(host_index));
    for (std::size_t vote_index = 0; vote_index < counter.get_vote_count(); ++vote_index) {
      for (const sim::TimeSpan lie : counter.get_lies(vote_index)) {
        if (counter.count_liars(lie.start, kLiarWindow) > limit) {
          return false;
        }
      }
    }
  }
  return true;
}

TEST(ScenarioGeneratorTest, KeepsHostsAndRelaysInsideFaultModelWithNearSources) {
  std::set<sim::ServerKind> source_kinds;
  std::set<std::string_view> relay_faults;
  std::size_t unlock_count = 0;
  for (std::size_t index = 0; index < 300; ++index) {
    const sim::Scenario scenario =
        generate_scenario(7, index, 3, {}, {index % 3 != 0, index % 3 != 1}).scenario;
    const std::string text = sim::format_scenario(scenario);
    const Result<sim::Scenario> copy = sim::parse_scenario(text, scenario.name);
    ASSERT_TRUE(copy) << copy.error().message;
    ASSERT_EQ(sim::format_scenario(*copy), text);
    for (const sim::Server& server : scenario.servers) {
      source_kinds.insert(server.kind);
    }
    for (const sim::Event& event : scenario.events) {
      unlock_count += event.has_kind<sim::SourceUnlock>() ? 1 : 0;
      if (!event.relay_indexes.empty()) {
        relay_faults.insert(sim::get_kind_name(event));
      }
    }
    ASSERT_TRUE(has_only_tolerated_liars(scenario)) << scenario.name;
    ASSERT_TRUE(!scenario.has_relays() || has_only_tolerated_liars(sim::make_relay_fleet(scenario)))
        << scenario.name;
  }
  EXPECT_EQ(source_kinds.size(), 4);
  EXPECT_GT(unlock_count, 50);
  EXPECT_THAT(relay_faults, testing::IsSupersetOf({"restart", "pause", "loss", "route_change"}));
}

TEST(ScenarioGeneratorTest, KeepsExtremeOscillatorInEnvelope) {
  for (sim::Scenario& scenario : generate_scenarios(500)) {
    sim::OscillatorSettings& settings = scenario.oscillator;
    for (sim::UniformRange* range :
         {&settings.frequency_error_ppm, &settings.drift_ppm_per_day,
          &settings.temperature_coefficient_ppm, &settings.load_step_ppm}) {
      range->low = range->high;
    }
    sim::Oscillator oscillator(scenario, 0);
    std::vector<double> rates_ppb = {oscillator.get_rate(0s).ppb};
    for (sim::ScenarioTime time = 1s; time <= scenario.duration; time += 1s) {
      ASSERT_NEAR(oscillator.get_rate(time).ppb, rates_ppb.back(), 100) << scenario.name;
      rates_ppb.push_back(oscillator.get_rate(time).ppb);
    }
    const auto [min_ppb, max_ppb] = std::ranges::minmax(rates_ppb);
    EXPECT_LE(max_ppb - min_ppb, 15'000) << scenario.name;
    EXPECT_LE(max_ppb, 500'000) << scenario.name;
  }
}

}  // namespace
}  // namespace curlew
