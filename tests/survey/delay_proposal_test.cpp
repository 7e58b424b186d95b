#include "apps/curlewctl/survey/delay_proposal.h"

#include <gmock/gmock.h>

#include "survey/survey_fixture.h"

namespace curlew {
namespace {

/// Queued packets at the ends of a window cost a few microseconds.
void expect_just_below(MinDelays actual, MinDelays ideal) {
  for (const Duration loss : {ideal.forward - actual.forward, ideal.reverse - actual.reverse}) {
    EXPECT_THAT(loss / 1us, testing::AllOf(testing::Ge(0), testing::Le(5)));
  }
}

class DelayProposalTest : public SurveyFixture {
 protected:
  /// Adds a silent server.
  Result<std::vector<PathSurvey>> run_survey(const std::vector<TestPath>& paths) {
    return propose_min_delays(measure_test_paths(paths), paths.size() + 1, settings);
  }

  /// Returns the share of 40 surveys that refuse the requests of a 204 us path.
  double measure_refused_share(const ExtraDelay& extra_delay) {
    constexpr int kSurveyCount = 40;
    int refused_count = 0;
    for (int trial = 0; trial < kSurveyCount; ++trial) {
      const auto paths = run_survey({{.delays = {204us, 204us}, .forward_extra_delay = extra_delay},
                                     {{10us, 10us}}})
                             .value();
      EXPECT_FALSE(paths[0].has_standing_reverse_queue);
      refused_count += paths[0].has_standing_forward_queue ? 1 : 0;
    }
    return static_cast<double>(refused_count) / kSurveyCount;
  }
};

TEST_F(DelayProposalTest, MeasuresEachDirectionOfAnAsymmetricPath) {
  const auto paths = run_survey({{{300us, 100us}}, {{10us, 10us}}}).value();
  // The near path and two root distances hide 12 us. The slack is 6% and 2 us.
  expect_just_below(paths[0].proposed_delays, {268us, 80us});
  EXPECT_EQ(paths[1].proposed_delays, MinDelays{});
  EXPECT_EQ(paths[2].exchange_count, 0U);
  EXPECT_EQ(find_shortest_path(paths), 1U);
}

TEST_F(DelayProposalTest, AssumedSymmetryAppliesOnlyToTheShortestPath) {
  settings.max_asymmetry = 4us;
  const auto paths = run_survey({{{300us, 100us}}, {{40us, 40us}}}).value();
  EXPECT_EQ(paths[1].proposed_delays, (MinDelays{33us, 33us}));
  expect_just_below(paths[0].proposed_delays, {271us, 83us});
}

TEST_F(DelayProposalTest, AssumedSymmetryGivesEachRelayTheDelayOfTheShortestPath) {
  std::vector<TestPath> relays;
  for (const Duration delay : {40us, 38us, 44us}) {
    relays.push_back({.delays = {delay, delay + 4us}, .root_distance = 25us, .is_relay = true});
  }
  const auto unassumed_paths = run_survey(relays).value();
  settings.max_asymmetry = 4us;
  const auto paths = run_survey(relays).value();
  for (std::size_t index = 0; index < relays.size(); ++index) {
    EXPECT_EQ(unassumed_paths[index].proposed_delays, MinDelays{});
    EXPECT_EQ(paths[index].proposed_delays, (MinDelays{33us, 33us}));
    EXPECT_FALSE(paths[index].has_standing_forward_queue);
  }
}

TEST_F(DelayProposalTest, NeverExceedsATrueDelayEvenWithoutSlack) {
  settings.slack_percent = 0;
  int positive_count = 0;
  for (int trial = 0; trial < 300; ++trial) {
    std::vector<TestPath> paths(1 + generator() % 6);
    for (TestPath& path : paths) {
      const Duration scale = generator() % 3 == 0 ? 30us : 3ms;
      path = {.delays = {draw_duration(scale), draw_duration(scale)},
              .root_distance = draw_duration(30us)};
      path.server_error = draw_duration(2 * path.root_distance) - path.root_distance;
    }
    const auto surveys = run_survey(paths).value();
    for (std::size_t index = 0; index < paths.size(); ++index) {
      ASSERT_LE(surveys[index].proposed_delays.forward, paths[index].delays.forward) << trial;
      ASSERT_LE(surveys[index].proposed_delays.reverse, paths[index].delays.reverse) << trial;
      positive_count += surveys[index].proposed_delays.forward > 0us ? 1 : 0;
    }
  }
  EXPECT_GT(positive_count, 450);
}

TEST_F(DelayProposalTest, RefusesAQueueThatNeverEmpties) {
  for (const Duration variation : std::to_array<Duration>({500us, 2500us})) {
    EXPECT_EQ(measure_refused_share(
                  [&](Duration, std::uint32_t) { return 500us + draw_duration(variation); }),
              1);
  }
  const auto get_draining_queue = [](Duration time, std::uint32_t) { return 3ms - time / 30'000; };
  EXPECT_EQ(measure_refused_share(get_draining_queue), 1);
}

TEST_F(DelayProposalTest, AcceptsBusyMultipathMembersOfUnequalLength) {
  const auto draw_extra_delay = [&](Duration, std::uint32_t port_index) {
    return port_index % 4 * 50us + (generator() % 3 == 0 ? 0us : draw_duration(300us));
  };
  EXPECT_EQ(measure_refused_share(draw_extra_delay), 0);
}

TEST_F(DelayProposalTest, HoldsForTheShortestOfManyMembers) {
  const auto get_extra_delay = [](Duration, std::uint32_t port_index) {
    return port_index % 24 == 5 ? 0us : 100us;
  };
  const auto paths = run_survey({{.delays = {300us, 100us}, .forward_extra_delay = get_extra_delay},
                                 {{10us, 10us}}})
                         .value();
  EXPECT_FALSE(paths[0].has_standing_forward_queue);
  EXPECT_EQ(paths[0].port_count, 96U);
  expect_just_below(paths[0].proposed_delays, {268us, 80us});
}

TEST_F(DelayProposalTest, SymmetryDoesNotSplitAQueuedRoundTrip) {
  settings.max_asymmetry = 4us;
  const auto draw_queue = [&](Duration, std::uint32_t) { return 500us + draw_duration(2ms); };
  const auto result = run_survey({{.delays = {40us, 40us}, .forward_extra_delay = draw_queue}});
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("standing queue"));
}

TEST_F(DelayProposalTest, RefusesServersThatDisagree) {
  for (const Duration error : std::to_array<Duration>({200us, -200us, 1h, -200'000h})) {
    const auto result = run_survey({{{100us, 100us}, error}, {{10us, 10us}}});
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, testing::HasSubstr("disagree"));
  }
  EXPECT_FALSE(run_survey({}));
}

}  // namespace
}  // namespace curlew
