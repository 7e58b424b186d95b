#include "bench/swarm/swarm.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "bench/swarm/recovery_check.h"
#include "bench/swarm/scenario_shrinker.h"
#include "support/temporary_directory.h"
#include "support/test_scenario.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

/// Plants a fault: the hosts assume a far better oscillator than they have.
SwarmOptions make_failing_options(const std::filesystem::path& output_directory) {
  SwarmOptions options{.scenario_count = 4,
                       .host_count = 2,
                       .max_shrink_count = 1,
                       .output_directory = output_directory};
  options.simulation.configure_host = [](std::size_t, std::size_t, HostSettings& settings) {
    settings.envelope.max_nominal_error = Rate{1000};
  };
  return options;
}

TEST(ScenarioShrinkerTest, KeepsOnlyWhatFailureNeeds) {
  const sim::Scenario scenario = make_test_scenario(
      "{at = '1m', kind = 'loss', probability = 0.5},"
      "{at = '7m', duration = '1s', every = '1m', count = 9, kind = 'server_error', step = '1s', "
      "noise = '1ms'},"
      "{at = '9m', kind = 'server_outage'}");
  const sim::Scenario shrunk = shrink_scenario(scenario, [](const sim::Scenario& candidate) {
    return std::ranges::any_of(candidate.events, [&](const sim::Event& event) {
      const auto* error = std::get_if<sim::ServerError>(&event.effect);
      return error != nullptr && error->step == 1s && event.at < candidate.duration;
    });
  });
  ASSERT_EQ(shrunk.events.size(), 1);
  EXPECT_EQ(shrunk.events[0].count, 1);
  EXPECT_EQ(std::get<sim::ServerError>(shrunk.events[0].effect).noise, 0s);
  EXPECT_EQ(shrunk.duration, 8min);
}

TEST(RecoveryCheckTest, ReportsHostThatStaysDifferentFromItsFaultFreeRun) {
  const sim::Scenario scenario = make_test_scenario(
      "{at = '1m', duration = '5s', kind = 'restart', mode = 'reboot', hosts = [3, 3]}",
      "duration = '7m'");
  EXPECT_EQ(check_recovery(scenario), std::nullopt);
  const auto break_rebooted_host = [](std::size_t, std::size_t boot_index, HostSettings& settings) {
    if (boot_index > 0) {
      settings.envelope.max_nominal_error = Rate{1};
      settings.envelope.rate_change_limit_ppb_per_s = 0;
    }
  };
  EXPECT_THAT(check_recovery(scenario, {.configure_host = break_rebooted_host}),
              testing::Optional(testing::HasSubstr("host 3 ")));
}

TEST(SwarmTest, WritesShrunkScenarioThatReproducesPlantedFault) {
  const TemporaryDirectory directory;
  const SwarmOptions options = make_failing_options(directory.get_path() / "failures");
  const SwarmFailure failure = run_swarm(options).value().failures.at(0);
  const sim::Scenario scenario = sim::load_scenario(failure.scenario_path).value();
  EXPECT_LT(scenario.duration, 20min);
  EXPECT_THAT(list_violations(score_simulation(scenario, options.simulation)),
              testing::Contains(failure.violations.at(0)));
}

TEST(SwarmTest, OneWrongAnswerIsAViolation) {
  Score score;
  score.worst_host_coverage = score.worst_host_rate_coverage = 1;
  EXPECT_THAT(list_violations(score), IsEmpty());
  score.worst_host_coverage = score.worst_host_rate_coverage = 0.999'999;
  EXPECT_THAT(list_violations(score), testing::ElementsAre("coverage", "rate"));
  score.worst_host_wide_coverage = 0.999'999;
  EXPECT_THAT(list_violations(score), testing::Contains("wide_coverage"));
  score.worst_host_refined_coverage = 0.999'999;
  EXPECT_THAT(list_violations(score), testing::Contains("refined_coverage"));
}

TEST(SwarmTest, FailsIfScenarioCannotBeWritten) {
  const TemporaryDirectory directory;
  EXPECT_FALSE(run_swarm(make_failing_options(directory.write_file("file", ""))));
}

/// The parameter is the value of `route_floors`.
class SwarmSettingTest : public testing::TestWithParam<RouteFloorsMode> {
 protected:
  static sim::Scenario load_with_setting(const std::filesystem::path& path) {
    sim::Scenario scenario = sim::load_scenario(path).value();
    scenario.route_floors = {.mode = GetParam()};
    return scenario;
  }
};

INSTANTIATE_TEST_SUITE_P(RouteFloors, SwarmSettingTest,
                         testing::Values(RouteFloorsMode::kOff, RouteFloorsMode::kCarried,
                                         RouteFloorsMode::kQuietDirection),
                         [](const auto& test) {
                           return std::string(
                               kRouteFloorsNames[static_cast<std::size_t>(test.param)]);
                         });

TEST_P(SwarmSettingTest, ShortSwarmBreaksNoPromise) {
  const TemporaryDirectory directory;
  const SwarmReport report = run_swarm({.scenario_count = 60,
                                        .route_floors = {.mode = GetParam()},
                                        .max_shrink_count = 0,
                                        .output_directory = directory.get_path()})
                                 .value();
  for (const SwarmFailure& failure : report.failures) {
    ADD_FAILURE() << "curlew-bench swarm --count 1 --first " << failure.scenario_index << ": "
                  << failure.evidence;
  }
  EXPECT_GT(report.mean_availability, 0.5);
}

TEST_P(SwarmSettingTest, RegressionScenariosBreakNoPromise) {
  for (const auto& entry :
       std::filesystem::directory_iterator(CURLEW_SOURCE_DIRECTORY "/scenarios/regressions")) {
    if (entry.path().extension() == ".toml") {
      const Score score = score_simulation(load_with_setting(entry.path()));
      auto violations = list_violations(score);
      if (GetParam() == RouteFloorsMode::kQuietDirection) {
        // system/test_quiet_assumption.py permits these only outside the bound's assumption.
        for (const std::string_view name : {"bound", "coverage", "rate"}) {
          std::erase(violations, name);
        }
        for (const PromiseVerdict& promise : score.promises) {
          EXPECT_THAT(promise.evidence, testing::Not(testing::HasSubstr("with a bound over 1 ms")))
              << entry.path();
        }
      }
      EXPECT_THAT(violations, IsEmpty()) << entry.path();
    }
  }
}

TEST_P(SwarmSettingTest, RegressionScenariosRecover) {
  for (const auto& entry : std::filesystem::directory_iterator(CURLEW_SOURCE_DIRECTORY
                                                               "/scenarios/regressions/recovery")) {
    EXPECT_EQ(check_recovery(load_with_setting(entry.path())), std::nullopt) << entry.path();
  }
}

}  // namespace
}  // namespace curlew
