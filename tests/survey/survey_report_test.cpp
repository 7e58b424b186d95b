#include "apps/curlewctl/survey/survey_report.h"

#include <gmock/gmock.h>

#include "apps/curlewctl/survey/survey_formats.h"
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

}  // namespace
}  // namespace curlew
