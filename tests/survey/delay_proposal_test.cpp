#include "apps/curlewctl/survey/delay_proposal.h"

#include <gmock/gmock.h>

#include <random>

namespace curlew {
namespace {

using namespace std::chrono_literals;

struct TestPath {
  MinDelays delays;
  Duration server_error{};
  Duration root_distance = 1us;
};

/// Queued packets at the ends of a window cost a few microseconds.
void expect_just_below(MinDelays actual, MinDelays ideal) {
  for (const Duration loss : {ideal.forward - actual.forward, ideal.reverse - actual.reverse}) {
    EXPECT_THAT(loss / 1us, testing::AllOf(testing::Ge(0), testing::Le(5)));
  }
}

class DelayProposalTest : public testing::Test {
 protected:
  Duration draw_duration(Duration max) { return Duration(generator() % (max.count() + 1)); }

  /// Polls for a minute, with a counter that is 100 ppm fast. Half of the packets meet a queue.
  Result<std::vector<PathSurvey>> run_survey(const std::vector<TestPath>& paths) {
    const auto draw_queueing = [&] { return generator() % 2 == 0 ? 0us : draw_duration(500us); };
    const auto read_counter = [](Duration time) { return CounterTime{24h + time + time / 10'000}; };
    std::vector<Exchange> exchanges;
    for (Duration time = 0s; time < 1min; time += 1s) {
      for (std::size_t index = 0; index < paths.size(); ++index) {
        const TestPath& path = paths[index];
        const Duration arrival = time + path.delays.forward + draw_queueing();
        const UnixTime server_time{1'800'000'000s + arrival + path.server_error};
        exchanges.push_back({index, read_counter(time), server_time, server_time + 10us,
                             read_counter(arrival + 10us + path.delays.reverse + draw_queueing()),
                             path.root_distance});
      }
    }
    // The last server is silent.
    return propose_min_delays(exchanges, paths.size() + 1, settings);
  }

  std::mt19937_64 generator{1};
  SurveySettings settings;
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

TEST_F(DelayProposalTest, NeverExceedsATrueDelayEvenWithoutSlack) {
  settings.slack_percent = 0;
  int positive_count = 0;
  for (int trial = 0; trial < 1'000; ++trial) {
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
  EXPECT_GT(positive_count, 1'500);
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
