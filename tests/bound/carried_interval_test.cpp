#include <gtest/gtest.h>

#include "bound/bound_driver.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

class CarriedIntervalTest : public testing::Test, public BoundDriver {
 protected:
  void SetUp() override { run_for(5min); }

  void start_detour() {
    add_delay_to_all_paths(3ms, 0ms);
    EXPECT_EQ(run_for(5min), 0);
  }
};

TEST_F(CarriedIntervalTest, DetourOnAllPathsKeepsAFlaggedAnswer) {
  start_detour();
  EXPECT_EQ(run_for(2h), 0);
  EXPECT_NEAR(to_microseconds(get_max_error()), 850, 10);
  EXPECT_TRUE(bound->route_compensated);
  add_delay_to_all_paths(-3ms, 0ms);
  EXPECT_EQ(run_for(1s), 0);
  EXPECT_FALSE(bound->route_compensated);
}

TEST_F(CarriedIntervalTest, SettingTurnsItOff) {
  start_detour();
  settings.route_floors = {};
  ASSERT_TRUE(restart_from(save_state()));
  EXPECT_EQ(run_for(60s), 60);
  EXPECT_FALSE(bound->route_compensated);
}

TEST_F(CarriedIntervalTest, LiarsCannotConfirmShiftOfDetour) {
  add_delay_to_all_paths(3ms, 0ms);
  paths[0] = paths[1] = {.server_error = 1500us};
  EXPECT_EQ(run_for(20min), 0);
}

TEST_F(CarriedIntervalTest, DetourSwapsDirectionAtSameRoundTrip) {
  start_detour();
  add_delay_to_all_paths(-3ms, 3ms);
  EXPECT_EQ(run_for(10min), 0);
}

TEST(CarriedIntervalSwapTest, SwapToAnyDetourKeepsTheAnswersEvenAfterARestart) {
  for (const bool has_restart : {false, true}) {
    for (const Duration reverse_detour : {2500us, 3000us, 3500us}) {
      BoundDriver driver;
      driver.run_for(5min);
      driver.add_delay_to_all_paths(3ms, 0ms);
      driver.run_for(1min);
      ASSERT_TRUE(!has_restart || driver.restart_from(driver.save_state()));
      driver.run_for(1min);
      driver.add_delay_to_all_paths(-3ms, reverse_detour);
      EXPECT_EQ(driver.run_for(5min), 0) << has_restart << " " << reverse_detour.count();
    }
  }
}

/// A documented limit: the packets are those of detours that changed by opposite steps.
void expect_missed_freeze_and_recovery(Duration forward_detour, Duration freeze) {
  SCOPED_TRACE(testing::Message() << forward_detour.count() << " " << freeze.count());
  BoundDriver driver;
  driver.run_for(5min);
  driver.add_delay_to_all_paths(forward_detour, 3ms);
  driver.run_for(5min);
  driver.true_time += freeze;
  driver.checks_coverage = false;
  driver.run_for(1min);
  EXPECT_FALSE(driver.is_covered());
  EXPECT_LT(driver.get_miss(), freeze);
  EXPECT_TRUE(driver.bound.value().route_compensated);
  driver.add_delay_to_all_paths(-forward_detour, -3ms);
  driver.run_for(200s);
  driver.checks_coverage = true;
  EXPECT_EQ(driver.run_for(1min), 0);
}

TEST(CarriedIntervalFreezeTest, UnreportedFreezeThatADetourHidesIsMissedUntilAfterTheDetour) {
  for (const Duration forward_detour : {0ms, 1ms}) {
    for (const Duration freeze : {900us, 1500us, 2500us}) {
      expect_missed_freeze_and_recovery(forward_detour, freeze);
    }
  }
}

TEST(CarriedIntervalFreezeTest, UnreportedFreezeAsLongAsAOneWayDetourIsMissedUntilAfterIt) {
  expect_missed_freeze_and_recovery(0ms, 3ms);
}

TEST_F(CarriedIntervalTest, DetourSurvivesOutage) {
  start_detour();
  advance_time(90s);
  EXPECT_EQ(run_for(5min), 0);
}

TEST(CarriedIntervalOutageTest, SwapDuringALongOutageEndsTheAnswers) {
  for (const Duration outage : {170s, 600s}) {
    BoundDriver driver;
    driver.run_for(5min);
    driver.add_delay_to_all_paths(3ms, 0ms);
    EXPECT_EQ(driver.run_for(5min), 0);
    driver.advance_time(outage);
    driver.add_delay_to_all_paths(-1ms, 1ms);
    EXPECT_EQ(driver.run_for(60s), 60);
  }
}

TEST_F(CarriedIntervalTest, DeepQueuesInBothDirectionsKeepCoverage) {
  const int unanswered_count = run_for(12h, [&] {
    for (ScriptedPath& path : paths) {
      path.forward_delay = 150us + 2us * static_cast<int>(random() % 1000);
      path.reverse_delay = 150us + 2us * static_cast<int>(random() % 1000);
    }
  });
  EXPECT_LT(unanswered_count, 400);
}

TEST_F(CarriedIntervalTest, StepThatSoonFallsPartlyKeepsTheAnswer) {
  add_delay_to_all_paths(9ms, 0ms);
  run_for(10s);
  add_delay_to_all_paths(-2ms, 0ms);
  EXPECT_EQ(run_for(5min), 0);
}

TEST_F(CarriedIntervalTest, DetourThatStartsDuringARestartKeepsTheAnswer) {
  const Bytes state = save_state();
  advance_time(15s);
  add_delay_to_all_paths(3ms, 0ms);
  ASSERT_TRUE(restart_from(state));
  EXPECT_EQ(run_for(30min), 0);
}

TEST_F(CarriedIntervalTest, DetourSecondsAfterARebootCostsOnlySeconds) {
  run_for(1h);
  ASSERT_TRUE(restart_from(save_state(), false));
  run_for(5s);
  add_delay_to_all_paths(3ms, 0ms);
  EXPECT_LE(run_for(30min), 15);
}

// Each direction's blocks then look like those of a drifting oscillator.
TEST_F(CarriedIntervalTest, OppositeStaircasesAreNotDrift) {
  set_on_all_paths(&ScriptedPath::queue_mean, 1us);
  start_detour();
  run_for(15min, [&] {
    add_delay_to_all_paths(elapsed % 7s == 0s ? -18us : 0us, elapsed % 7s == 2s ? 18us : 0us);
  });
  EXPECT_EQ(run_for(60s), 60);
}

TEST(CarriedIntervalStartTest, SlopeLearnedInAFillingQueueCarriesNothing) {
  BoundDriver driver;
  driver.run_for(1min, [&] { driver.add_delay_to_all_paths(50us, 60us); });
  EXPECT_EQ(driver.run_for(1min), 60);
}

TEST(CarriedIntervalGroupTest, LiarsInOneGroupAreOneVote) {
  BoundDriver driver({.server_count = 7,
                      .route_floors = kCarriedRouteFloors,
                      .vote_indexes = {0, 0, 0, 1, 2, 3, 4}});
  driver.run_for(5min);
  driver.add_delay_to_all_paths(3ms, 0ms);
  driver.run_for(1min);
  EXPECT_EQ(driver.run_for(25min,
                           [&] {
                             for (const std::size_t index : {0, 1, 2}) {
                               driver.paths[index].server_error -= 1us;
                             }
                           }),
            0);
}

TEST_F(CarriedIntervalTest, MeasuresDetourUnderCongestion) {
  set_on_all_paths(&ScriptedPath::queue_mean, 200us);
  EXPECT_EQ(run_for(5min), 0);
  start_detour();
}

TEST_F(CarriedIntervalTest, MeasuresDetourAtSlowPolling) {
  poll_interval = 16s;
  EXPECT_EQ(run_for(5min), 0);
  start_detour();
}

// The same timestamps arise if the oscillator slows by 3 ppm and a queue of the replies follows it.
TEST_F(CarriedIntervalTest, GradualQueueKeepsTheAnswerAsLongAsAProof) {
  EXPECT_EQ(run_for(4min, [&] { add_delay_to_all_paths(3us, 0us); }), 0);
  run_for(6min, [&] { add_delay_to_all_paths(3us, 0us); });
  EXPECT_EQ(run_for(60s), 60);
}

TEST(CarriedIntervalDriftTest, QueueThatFollowsTheOscillatorHidesNoDrift) {
  for (const Duration queue_mean : {1us, 5us, 30us, 200us}) {
    for (const double max_change_ppb : {3'000, 12'000, 25'000}) {
      SCOPED_TRACE(testing::Message() << queue_mean.count() << " ns, " << max_change_ppb << " ppb");
      BoundDriver driver;
      driver.run_for(5min);
      driver.add_delay_to_all_paths(3ms, 0ms);
      driver.run_for(2min);
      double change_ppb = 0;
      driver.run_for(15min, [&] {
        const double step_ppb = std::min(90.0, max_change_ppb - change_ppb);
        change_ppb += step_ppb;
        driver.rate.ppb -= step_ppb;
        for (ScriptedPath& path : driver.paths) {
          const double wait_ns = std::exponential_distribution{}(driver.random);
          path.forward_delay = 3150us + round_to_duration(wait_ns * to_nanoseconds(queue_mean));
          path.reverse_delay += round_to_duration(change_ppb);
        }
      });
    }
  }
}

TEST_F(CarriedIntervalTest, StepThatDrainsGraduallyKeepsTheAnswer) {
  start_detour();
  EXPECT_EQ(run_for(3'000s, [&] { add_delay_to_all_paths(-1us, 0us); }), 0);
  EXPECT_FALSE(bound->route_compensated);
}

TEST_F(CarriedIntervalTest, OppositeRampsThatChangeRoundTripAreNotDrift) {
  run_for(10min, [&] { add_delay_to_all_paths(2us, 0us); });
  run_for(2min, [&] { add_delay_to_all_paths(-10us, 7us); });
  EXPECT_EQ(run_for(60s), 60);
  EXPECT_EQ(get_diagnostics().contradiction_count, 0);
}

TEST_F(CarriedIntervalTest, EndedLieDoesNotHelpLaterLiars) {
  start_detour();
  paths[0].server_error = paths[1].server_error = -std::chrono::years{41};
  run_for(1min);
  paths[0].server_error = paths[1].server_error = 0s;
  run_for(4min);
  paths[2] = paths[3] = {.server_error = -200us};
  EXPECT_EQ(run_for(5min), 0);
}

TEST_F(CarriedIntervalTest, LargerRootDistanceIsNotCompensated) {
  set_on_all_paths(&ScriptedPath::root_distance, 2ms);
  run_for(5min);
  EXPECT_GT(get_max_error(), 2ms);
}

TEST_F(CarriedIntervalTest, KnownSlopeExtendsHoldover) {
  set_on_all_paths(&ScriptedPath::is_reachable, false);
  EXPECT_EQ(run_for(95s), 0);
  EXPECT_TRUE(bound->route_compensated);
  run_for(30s);
  EXPECT_GT(get_max_error(), 1ms);
}

}  // namespace
}  // namespace curlew
