#include "apps/curlewctl/survey/survey_report.h"

#include <gmock/gmock.h>

#include "apps/curlewctl/survey/survey_arguments.h"
#include "apps/curlewctl/survey/survey_formats.h"
#include "common/json.h"
#include "survey/survey_fixture.h"

namespace curlew {
namespace {

using testing::HasSubstr;

/// Two near servers and three remote ones, so the first remote one decides the bound.
class SurveyReportTest : public SurveyFixture {
 protected:
  SurveyReportTest() {
    for (const char* name : {"a1", "a2", "b1", "b2", "b3"}) {
      config.servers.push_back({.name = name, .address = {name, 123}});
    }
  }

  SurveyReport make_report() {
    return make_survey_report(
               config, settings,
               {measure_test_paths({near, near, remote, remote, remote}), {5, "no reply"}})
        .value();
  }

  DaemonConfig config;
  TestPath near{{10us, 10us}};
  TestPath remote{{180us, 180us}};
};

TEST_F(SurveyReportTest, PredictsTheTargetOnAQuietNetwork) {
  const SurveyReport report = make_report();
  EXPECT_EQ(report.prediction.share_within_target, 1);
  // The proposals leave 25 us undeclared. The servers' error and the drift come on top.
  EXPECT_THAT(*report.prediction.median_bound / 1us,
              testing::AllOf(testing::Ge(26), testing::Le(35)));
  EXPECT_FALSE(report.diagnosis);
  EXPECT_EQ(report.advice, "");
}

TEST_F(SurveyReportTest, PredictsAndNamesQueuesThatComeAndGo) {
  // The queue is full for half of the predicted 40 s.
  near.reverse_extra_delay = remote.reverse_extra_delay = [&](Duration time, std::uint32_t) {
    return time > 30s && time < 50s ? 200us + draw_duration(100us) : 0us;
  };
  const SurveyReport report = make_report();
  EXPECT_NEAR(report.prediction.share_within_target, 0.65, 0.15);
  EXPECT_EQ(report.diagnosis.value().cause, BoundCause::kReverseQueue);
}

TEST_F(SurveyReportTest, NamesTheHostsLatencyAndAdvisesNoDeclaration) {
  near.delays = {60us, 60us};
  const SurveyReport report = make_report();
  EXPECT_EQ(report.prediction.share_within_target, 0);
  EXPECT_EQ(report.diagnosis.value().cause, BoundCause::kHostLatency);
  EXPECT_THAT(report.advice, testing::Not(HasSubstr("min_delay")));
}

TEST_F(SurveyReportTest, RefusedPathKeepsItsConfiguredDelays) {
  remote.forward_extra_delay = [&](Duration, std::uint32_t) { return 500us + draw_duration(2ms); };
  config.servers[2].min_delays = {100us, 90us};
  const SurveyReport report = make_report();
  EXPECT_THAT(report.errors[2], HasSubstr("lowest delay of requests did not recur"));
  EXPECT_EQ(report.min_delays[2], (MinDelays{100us, 90us}));
  EXPECT_EQ(report.min_delays[3], MinDelays{});
  EXPECT_THAT(report.advice, HasSubstr("needs another survey"));
  EXPECT_THAT(format_survey_toml(config, report, SurveyTables::kDeclarations),
              HasSubstr("quiet\n[[server]]\nname = \"b1\"\nmin_forward_delay = \"100us\"\n"));
}

TEST_F(SurveyReportTest, RefusedPathLosesConfiguredDelaysThatThePacketsDisprove) {
  remote.forward_extra_delay = [&](Duration, std::uint32_t) { return 500us + draw_duration(2ms); };
  // Replies take 180 us. The queue hides that from the round trip.
  config.servers[2].min_delays = {200us, 200us};
  config.servers[3].min_delays = {800us, 100us};
  config.servers[4].min_delays = {180us, 180us};
  const SurveyReport report = make_report();
  EXPECT_EQ(report.min_delays[2], MinDelays{});
  EXPECT_EQ(report.min_delays[3], MinDelays{});
  EXPECT_EQ(report.min_delays[4], (MinDelays{180us, 180us}));
  EXPECT_THAT(format_survey_toml(config, report, SurveyTables::kDeclarations),
              HasSubstr("# Removed: "));
}

TEST_F(SurveyReportTest, ConstantQueueInOneDirectionIsNotDeclared) {
  for (int trial = 0; trial < 20; ++trial) {
    const Duration queue_delay = 20us + draw_duration(2ms);
    remote = {{180us, 180us}};
    (trial % 2 == 0 ? remote.forward_extra_delay : remote.reverse_extra_delay) =
        [&](Duration, std::uint32_t) { return queue_delay + draw_duration(20us); };
    const SurveyReport report = make_report();
    const Json server = Json::parse(format_survey_json(config, report))["servers"][2];
    for (const char* key : {"min_forward_delay_ns", "min_reverse_delay_ns"}) {
      EXPECT_THAT(server[key].get<int>(),
                  testing::AllOf(testing::Ge(140'000), testing::Le(180'000)));
    }
  }
}

TEST_F(SurveyReportTest, TrustedAsymmetryKeepsTheDelayOfEachDirection) {
  remote.delays = {400us, 180us};
  EXPECT_LT(make_report().min_delays[2].forward, 180us);
  settings.trusts_asymmetry = true;
  EXPECT_GT(make_report().min_delays[2].forward, 350us);
}

TEST_F(SurveyReportTest, ConstantQueuesInBothDirectionsAreNotDeclaredOnACircuitOfKnownLength) {
  remote.forward_extra_delay =
      remote.reverse_extra_delay = [](Duration, std::uint32_t) { return 150us; };
  settings.circuit_delays =
      parse_circuit_delays(std::vector<std::string>{"B1=36km:fiber", "b2 = 50 km"}, config.servers)
          .value();
  const SurveyReport report = make_report();
  EXPECT_EQ(report.min_delays[2], (MinDelays{172us, 172us}));
  EXPECT_EQ(report.min_delays[3], (MinDelays{166us, 166us}));
  EXPECT_GT(report.min_delays[4].forward, remote.delays.forward);
  const Json servers = Json::parse(format_survey_json(config, report))["servers"];
  EXPECT_EQ(servers[2]["delays_are_assumed"], false);
  EXPECT_EQ(servers[4]["delays_are_assumed"], true);
  EXPECT_THAT(format_survey_toml(config, report, SurveyTables::kDeclarations),
              HasSubstr("(see --circuit-length)\n[[server]]\nname = \"b3\""));
}

TEST_F(SurveyReportTest, CircuitLengthNeverRaisesAProposal) {
  settings.circuit_delays = {{2, 1ms}};
  EXPECT_LT(make_report().min_delays[2].forward, remote.delays.forward);
}

TEST_F(SurveyReportTest, ArgumentsNeedUnambiguousUnits) {
  for (const char* const text : {"b1=30", "b1=30m", "b1=30mi", "b1=-1km", "b1=nankm", "b1=1,5km",
                                 "30km", "c1=30km", "b1=30km:air", "b1=100001km", ""}) {
    EXPECT_FALSE(parse_circuit_delays(std::vector<std::string>{text}, config.servers)) << text;
  }
  EXPECT_FALSE(parse_circuit_delays(std::vector<std::string>{"b1=1km", "b1=2km"}, config.servers));
  EXPECT_EQ(parse_slack_percent("6"), 6);
  EXPECT_EQ(parse_slack_percent("0"), 0);
  EXPECT_EQ(parse_slack_percent("0.5%"), 0.5);
  EXPECT_THAT(parse_slack_percent("0.06").error().message, HasSubstr("0.06% or 6%"));
  for (const char* const text : {"0x10", "nan", "101", "-1", "%"}) {
    EXPECT_FALSE(parse_slack_percent(text)) << text;
  }
}

}  // namespace
}  // namespace curlew
