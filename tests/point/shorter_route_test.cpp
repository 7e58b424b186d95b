// A liar can fake a shorter route.

#include "point/point_fixture.h"

namespace curlew::point {
namespace {

using namespace std::chrono_literals;

TEST_F(PointEstimatorTest, ForgetsAShorterRouteThatTwoServersFaked) {
  run_for(5min);
  paths[0].forward_delay = paths[1].forward_delay = 0us;
  EXPECT_GT(run_for(15min), 5);
  paths[0].forward_delay = paths[1].forward_delay = 20us;
  run_for(5min);
  EXPECT_LT(run_for(10min), 2);
}

TEST_F(PointEstimatorTest, ForgetsAShorterRouteThatWasFakedFromTheStart) {
  add_delay_to_all_paths(40us, 40us);
  paths[0].forward_delay = paths[1].forward_delay = 0us;
  EXPECT_GT(run_for(15min), 20);
  paths[0].forward_delay = paths[1].forward_delay = 60us;
  run_for(5min);
  EXPECT_LT(run_for(10min), 2);
}

TEST_F(PointEstimatorTest, ForgetsAFakedShorterRouteThatOnlyTheOtherNearServerRefutes) {
  for (const std::size_t index : {2, 3, 4, 5}) {
    paths[index].reverse_delay = paths[index].forward_delay + 18us;
  }
  paths[0].forward_delay = 0us;
  run_for(15min);
  paths[0].forward_delay = 20us;
  run_for(5min);
  EXPECT_LT(run_for(10min), 2);
}

TEST_F(PointEstimatorTest, ForgetsShorterRoutesThatSuccessiveLiarsFaked) {
  add_delay_to_all_paths(20us, 20us);
  paths[2].forward_delay -= 60us;
  paths[4].forward_delay -= 60us;
  run_for(1min);
  paths[2].forward_delay += 60us;
  paths[4].forward_delay += 60us;
  paths[2].is_reachable = paths[4].is_reachable = false;
  run_for(4min);
  paths[0].forward_delay -= 24us;
  run_for(15min);
  paths[0].forward_delay += 24us;
  paths[2].is_reachable = paths[4].is_reachable = true;
  run_for(7min);
  EXPECT_LT(run_for(10min), 2);
}

TEST_F(PointEstimatorTest, KeepsTheShorterRouteWhenNearLiarsAgreeWithADetour) {
  run_for(10min);
  run_for(5min, [&] { shift_near_servers(400ns); });
  paths[4].forward_delay += 240us;
  paths[5].forward_delay += 240us;
  EXPECT_LT(run_for(15min), 5);
}

}  // namespace
}  // namespace curlew::point
