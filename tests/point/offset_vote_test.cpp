#include "estimator/point/offset_vote.h"

#include <gtest/gtest.h>

#include <tuple>
#include <vector>

namespace curlew::point {
namespace {

TEST(OffsetVoteTest, AcceptedOffsetsFollowADriftThatAllHonestPathsShare) {
  std::vector<PathOffset> paths(
      6, {.current_us = {{15, 3}}, .accepted_us = {{0, 3}}, .accepted_duration_s = 1e4});
  paths[0].current_us.value = paths[1].current_us.value = 200;
  EXPECT_NEAR(
      vote_on_offset(paths, VoteMap({.server_count = 6}), {}, 0, 5, kDefaultParameters).value, 15,
      3);
  EXPECT_NEAR(paths[0].accepted_us->value, 15, 3) << "the clock drifted for the liars too";
  EXPECT_NEAR(paths[2].accepted_us->value, 15, 3);
}

TEST(OffsetVoteTest, DoesNotAlternateBetweenTwoNearServersThatDistantOnesCannotTellApart) {
  for (const double distant_us : {-0.1, 0.1}) {
    std::vector<PathOffset> paths(6, {.current_us = {{distant_us, 15}}});
    paths[0].current_us = {{-13, 2}};
    paths[1].current_us = {{13, 2}};
    EXPECT_NEAR(
        vote_on_offset(paths, VoteMap({.server_count = 6}), {}, 0, 5, kDefaultParameters).value, 0,
        3);
  }
}

TEST(OffsetVoteTest, ForgetsWhichOfTwoNearServersWonFirst) {
  const VoteMap votes({.server_count = 6});
  const auto find_offset_after_start_us = [&](double start_us) {
    std::vector<PathOffset> paths(6);
    double offset_us = 0;
    for (int block = 0; block < 100; ++block) {
      for (std::size_t index = 0; index < paths.size(); ++index) {
        const double value_us = index < 2 ? -16.0 * static_cast<double>(index) : -4;
        paths[index].current_us = {{block < 2 ? start_us : value_us, index < 2 ? 2.0 : 14.0}};
      }
      offset_us = vote_on_offset(paths, votes, {}, 0, 7, kDefaultParameters).value;
    }
    return offset_us;
  };
  EXPECT_NEAR(find_offset_after_start_us(-16), find_offset_after_start_us(0), 1);
}

TEST(OffsetVoteTest, PreciseOffsetReplacesTheHistoryOfAHoldover) {
  std::vector<PathOffset> paths(
      6, {.current_us = {{0, 12}}, .accepted_us = {{0, 12}}, .accepted_duration_s = 1e4});
  paths[0].current_us.error = 2;
  paths[0].accepted_us = {-60, 60};
  std::ignore = vote_on_offset(paths, VoteMap({.server_count = 6}), {}, 0, 7, kDefaultParameters);
  EXPECT_NEAR(paths[0].accepted_us->value, 0, 2);
}

TEST(OffsetVoteTest, NearServerWithAConstantOffsetStaysARivalButACreepingOneDoesNot) {
  for (const bool is_creeping : {false, true}) {
    std::vector<PathOffset> paths(
        6, {.current_us = {{0, 12}}, .accepted_us = {{0, 12}}, .accepted_duration_s = 1e4});
    paths[0].current_us = {{0, 2}};
    paths[0].accepted_us = {0, 2};
    paths[1].current_us = {{25, 2}};
    paths[1].accepted_us = {is_creeping ? 0.0 : 25.0, 2};
    std::ignore = vote_on_offset(paths, VoteMap({.server_count = 6}), {}, 0, 7, kDefaultParameters);
    EXPECT_EQ(paths[1].is_outlier, is_creeping);
  }
}

}  // namespace
}  // namespace curlew::point
