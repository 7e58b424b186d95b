#include "apps/curlewctl/advice/bound_advice.h"

#include <gmock/gmock.h>

namespace curlew {
namespace {

using namespace std::chrono_literals;

TEST(BoundAdviceTest, NamesTheSettingsThatTheBestQuorumLacks) {
  std::vector<PathDescription> paths = {
      {"c1", 680us, 15us}, {"a1", 40us, 15us}, {"a2", 40us, 15us}, {"b1", 360us, 15us}, {"b2"}};
  EXPECT_EQ(advise_on_bound(paths, 2),
            "declare min_delay for b1 (see curlewctl survey), or add 1 nearby source (a relay, or "
            "an NTP or PTP source that shares no antenna with another) with "
            "tolerated_liars = 2, or accept fewer faults with tolerated_liars = 1");
  EXPECT_EQ(advise_on_bound(paths, 1), "");
  paths[3].min_delays = {170us, 170us};
  EXPECT_EQ(advise_on_bound(paths, 2), "");
  paths[3].root_distance = 100us;
  EXPECT_THAT(advise_on_bound(paths, 2),
              testing::StartsWith("set max_error or lower the root distance for b1,"));
  paths[3].max_error = 5us;
  EXPECT_EQ(advise_on_bound(paths, 2), "");
}

TEST(BoundAdviceTest, ProposesNoDeclarationForAPathWhoseSlackExceedsTheTarget) {
  const std::vector<PathDescription> paths(3, {"far", 20ms, 1us});
  EXPECT_THAT(advise_on_bound(paths, 1),
              testing::MatchesRegex(R"(add 2 nearby sources \(.*\) with tolerated_liars = 1)"));
}

TEST(BoundAdviceTest, ProposesNoDeclarationForADeclaredOrSurveyedPath) {
  std::vector<PathDescription> paths{{"a1", 400us, 1us, {120us, 120us}}};
  EXPECT_THAT(advise_on_bound(paths, 0),
              testing::MatchesRegex(R"(add 1 nearby source \(.*\) with tolerated_liars = 0)"));
  paths = {{.name = "a1", .min_round_trip = 400us, .is_surveyed = true}};
  EXPECT_THAT(advise_on_bound(paths, 0),
              testing::MatchesRegex(R"(add 1 nearby source \(.*\) with tolerated_liars = 0)"));
}

TEST(BoundAdviceTest, ProposesNoMaxErrorForARelay) {
  const std::vector<PathDescription> paths{{.name = "r1",
                                            .min_round_trip = 20us,
                                            .root_distance = 180us,
                                            .max_error = 1us,
                                            .is_relay = true}};
  EXPECT_THAT(advise_on_bound(paths, 0), testing::StartsWith("narrow the relay's own bound on r1"));
}

TEST(BoundAdviceTest, CountsOnePathOfEachVote) {
  std::vector<PathDescription> paths{{.name = "a1-red", .min_delays = {9us, 9us}, .vote_index = 0},
                                     {.name = "a1-blue", .min_delays = {9us, 9us}, .vote_index = 0},
                                     {.name = "b1", .vote_index = 1}};
  EXPECT_THAT(advise_on_bound(paths, 1), testing::HasSubstr("needs 2 of the servers"));
  paths[0].min_round_trip = paths[1].min_round_trip = 40us;
  paths[2].min_round_trip = 360us;
  EXPECT_THAT(advise_on_bound(paths, 1), testing::StartsWith("declare min_delay for b1 "));
}

}  // namespace
}  // namespace curlew
