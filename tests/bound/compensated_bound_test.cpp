#include <gtest/gtest.h>

#include "bound/bound_driver.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

class CompensatedBoundTest : public testing::Test, public BoundDriver {
 protected:
  void SetUp() override { run_for(5min); }

  void start_detour() {
    add_delay_to_all_paths(3ms, 0ms);
    EXPECT_EQ(run_for(5min), 0);
  }
};

TEST_F(CompensatedBoundTest, DetourOnAllPathsKeepsNarrowFlaggedBound) {
  start_detour();
  EXPECT_EQ(run_for(2h), 0);
  EXPECT_LT(get_max_error(), 400us);
  EXPECT_TRUE(bound->route_compensated);
  EXPECT_TRUE(estimator.get_diagnostics(counter).sources[0].route_compensated);
  add_delay_to_all_paths(-3ms, 0ms);
  EXPECT_EQ(run_for(1s), 0);
  EXPECT_FALSE(bound->route_compensated);
}

TEST_F(CompensatedBoundTest, SettingTurnsFloorsOff) {
  start_detour();
  settings.use_route_floors = false;
  ASSERT_TRUE(restart_from(save_state()));
  EXPECT_EQ(run_for(60s), 60);
  EXPECT_FALSE(bound->route_compensated);
}

TEST_F(CompensatedBoundTest, LiarsCannotConfirmShiftOfDetour) {
  add_delay_to_all_paths(3ms, 0ms);
  paths[0] = paths[1] = {.server_error = 1500us};
  EXPECT_EQ(run_for(20min), 0);
}

TEST_F(CompensatedBoundTest, DetourSwapsDirectionAtSameRoundTrip) {
  start_detour();
  add_delay_to_all_paths(-3ms, 3ms);
  EXPECT_EQ(run_for(10min), 0);
}

TEST_F(CompensatedBoundTest, DetourSurvivesOutage) {
  start_detour();
  advance_time(90s);
  EXPECT_EQ(run_for(5min), 0);
}

TEST_F(CompensatedBoundTest, SwapDuringOutageDiscardsFloors) {
  start_detour();
  for (const Duration outage : {170s, 600s}) {
    BoundDriver copy = static_cast<const BoundDriver&>(*this);
    copy.advance_time(outage);
    copy.add_delay_to_all_paths(-1ms, 1ms);
    EXPECT_EQ(copy.run_for(60s), 60);
  }
}

TEST_F(CompensatedBoundTest, MeasuresDetourUnderCongestion) {
  set_on_all_paths(&ScriptedPath::queue_mean, 200us);
  EXPECT_EQ(run_for(5min), 0);
  start_detour();
}

TEST_F(CompensatedBoundTest, MeasuresDetourAtSlowPolling) {
  poll_interval = 16s;
  EXPECT_EQ(run_for(5min), 0);
  start_detour();
}

TEST_F(CompensatedBoundTest, GradualQueueYieldsNoFloor) {
  run_for(10min, [&] { add_delay_to_all_paths(3us, 0us); });
  EXPECT_EQ(run_for(60s), 60);
  EXPECT_FALSE(estimator.get_diagnostics(counter).sources[0].route_compensated);
}

TEST_F(CompensatedBoundTest, StepThatDrainsGraduallyLosesItsFloor) {
  start_detour();
  EXPECT_EQ(run_for(3'000s, [&] { add_delay_to_all_paths(-1us, 0us); }), 0);
  EXPECT_FALSE(estimator.get_diagnostics(counter).sources[0].route_compensated);
}

TEST_F(CompensatedBoundTest, OppositeRampsThatChangeRoundTripAreNotDrift) {
  run_for(10min, [&] { add_delay_to_all_paths(2us, 0us); });
  run_for(2min, [&] { add_delay_to_all_paths(-10us, 7us); });
  EXPECT_EQ(run_for(60s), 60);
  EXPECT_EQ(estimator.get_contradiction_count(), 0);
}

TEST_F(CompensatedBoundTest, EndOfLieYieldsNoFloorThatLaterLiarsCanUse) {
  start_detour();
  paths[0].server_error = paths[1].server_error = -std::chrono::years{41};
  run_for(1min);
  paths[0].server_error = paths[1].server_error = 0s;
  run_for(4min);
  paths[2] = paths[3] = {.server_error = -200us};
  EXPECT_EQ(run_for(5min), 0);
}

TEST_F(CompensatedBoundTest, LargerRootDistanceIsNotCompensated) {
  set_on_all_paths(&ScriptedPath::root_distance, 2ms);
  run_for(5min);
  EXPECT_GT(get_max_error(), 2ms);
}

TEST_F(CompensatedBoundTest, PathDriftLimitsExtendHoldover) {
  set_on_all_paths(&ScriptedPath::is_reachable, false);
  EXPECT_EQ(run_for(95s), 0);
  EXPECT_TRUE(bound->route_compensated);
  run_for(30s);
  EXPECT_GT(get_max_error(), 1ms);
}

}  // namespace
}  // namespace curlew
