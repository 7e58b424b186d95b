#include <gtest/gtest.h>

#include "bound/bound_driver.h"
#include "support/open_bug.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// The declarations leave 5 us on each side, so a carried end that is slightly wrong excludes true
/// time, which the driver checks at every update.
class CarriedTargetTest : public testing::Test, public BoundDriver {
 protected:
  void SetUp() override {
    set_on_all_paths(&ScriptedPath::min_delays, {.forward = 145us, .reverse = 145us});
    set_on_all_paths(&ScriptedPath::root_distance, 1us);
    run_for(5min);
  }

  void start_detour() {
    add_delay_to_all_paths(3ms, 0ms);
    EXPECT_EQ(run_for(2min), 0);
  }

  /// Ends the detour, of which `moved` is now in the reverse direction.
  void expect_recovery(Duration moved) {
    add_delay_to_all_paths(moved - 3ms, -moved);
    run_for(5s);
    checks_coverage = true;
    EXPECT_EQ(run_for(5min), 0);
  }

  void run_ramp(Duration forward, Duration reverse, std::chrono::seconds duration) {
    run_for(duration, [&] {
      add_delay_to_all_paths(forward / duration.count(), reverse / duration.count());
    });
  }
};

TEST(FewLiarsTest, TwoWrongPathsAreOutvotedAtEveryLiarCount) {
  for (const std::size_t liar_count : {0, 1, 2}) {
    BoundDriver driver(
        {.server_count = 6, .route_floors = kCarriedRouteFloors, .tolerated_liars = liar_count});
    driver.set_on_all_paths(&ScriptedPath::min_delays, {.forward = 145us, .reverse = 145us});
    driver.run_for(5min);
    driver.add_delay_to_all_paths(3ms, 0ms);
    driver.run_for(2min);
    // No path can tell these opposite ramps from drift.
    driver.run_for(10min, [&] {
      for (const std::size_t index : {0, 1}) {
        driver.paths[index].forward_delay -= 200ns;
        driver.paths[index].reverse_delay += 200ns;
      }
    });
    EXPECT_LT(driver.get_max_error(), 851us);
  }
}

TEST_F(CarriedTargetTest, KeepsBoundWithinTargetAtEachPollRate) {
  for (const Duration interval : {1000ms, 125ms}) {
    poll_interval = interval;
    start_detour();
    Duration max_error{};
    run_for(45min, [&] { max_error = std::max(max_error, get_max_error()); });
    EXPECT_LT(max_error, 50us);
    add_delay_to_all_paths(-3ms, 0ms);
    run_for(2min);
    EXPECT_FALSE(bound.value().route_compensated);
  }
}

TEST_F(CarriedTargetTest, EarlierQueueDoesNotHideDrain) {
  start_detour();
  run_ramp(0us, 400us, 300s);
  run_for(200s);
  run_ramp(-400us, 0us, 300s);
  EXPECT_EQ(run_for(1min), 0);
}

TEST_F(CarriedTargetTest, DrainThatStartsAsOppositeFillEndsIsSeen) {
  for (const Duration size : {200us, 2000us}) {
    add_delay_to_all_paths(3ms, 0ms);
    EXPECT_EQ(run_for(2min), 0);
    run_ramp(0us, size, 100s);
    run_ramp(-size, 0us, 100s);
    add_delay_to_all_paths(size - 3ms, -size);
    run_for(5min);
  }
}

TEST_F(CarriedTargetTest, OppositeRampsThatNoOscillatorExplainsKeepCoverage) {
  start_detour();
  run_ramp(-1ms, 1ms, 100s);
  run_for(5min);
}

TEST_F(CarriedTargetTest, DrainIsSeenUnderOppositeFill) {
  start_detour();
  run_ramp(-1ms, 500us, 100s);
  run_for(1min);
}

TEST_F(CarriedTargetTest, SlowEqualOppositeRampsMoveAnEndByAtMostTheirSizeUntilTheyEnd) {
  start_detour();
  checks_coverage = false;
  Duration moved{};
  run_for(400s, [&] {
    EXPECT_LE(get_miss(), moved);
    add_delay_to_all_paths(-5us, 5us);
    moved += 5us;
  });
  EXPECT_FALSE(is_covered());
  expect_recovery(moved);
}

TEST_F(CarriedTargetTest, DrainIsSeenWhileOppositeDirectionFlaps) {
  start_detour();
  for (int cycle = 0; cycle < 12; ++cycle) {
    const Duration change_per_second = cycle < 6 ? 0us : -25us;
    add_delay_to_all_paths(0ms, 4ms);
    run_ramp(18 * change_per_second, 0us, 18s);
    add_delay_to_all_paths(0ms, -4ms);
    run_ramp(change_per_second, 0us, 1s);
  }
  EXPECT_EQ(run_for(1min), 0);
}

TEST_F(CarriedTargetTest, AlternatingRampsAddUp) {
  start_detour();
  for (int cycle = 0; cycle < 12; ++cycle) {
    run_ramp(0us, 70us, 100s);
    run_for(30s);
    run_ramp(-70us, 0us, 100s);
    run_for(30s);
  }
  EXPECT_EQ(run_for(1min), 0);
}

TEST_F(CarriedTargetTest, SmallStepsBetweenDirectionsAddUp) {
  set_on_all_paths(&ScriptedPath::queue_mean, 1us);
  run_for(30min);
  start_detour();
  for (const Duration lag : {0s, 12s}) {
    for (int cycle = 0; cycle < 15; ++cycle) {
      add_delay_to_all_paths(0us, 22us);
      run_for(lag);
      add_delay_to_all_paths(-22us, 0us);
      EXPECT_EQ(run_for(1min), 0);
    }
  }
}

/// Returns whether every bound holds true time while 125 us move to the replies in small steps.
bool run_small_steps_during_gaps(BoundDriver& driver) {
  bool is_covered = true;
  driver.checks_coverage = false;
  for (int cycle = 0; cycle < 25; ++cycle) {
    driver.advance_time(5s);
    driver.add_delay_to_all_paths(-5us, 5us);
    for (int second = 0; second < 20; ++second) {
      EXPECT_EQ(driver.run_for(1s), 0);
      is_covered &= driver.is_covered();
    }
  }
  return is_covered;
}

TEST_F(CarriedTargetTest, DelayThatMovesDuringGapsMovesAnEndByAtMostItsSizeUntilItEnds) {
  start_detour();
  EXPECT_FALSE(run_small_steps_during_gaps(*this));
  EXPECT_LE(get_miss(), 125us);
  expect_recovery(125us);
}

TEST_F(CarriedTargetTest, DelayThatMovesDuringGapsStaysInsideTheUndeclaredMargin) {
  set_on_all_paths(&ScriptedPath::min_delays, {});
  start_detour();
  EXPECT_TRUE(run_small_steps_during_gaps(*this));
}

// A server without the fine root distance advertises at least 15.26 us.
TEST(CarriedServerErrorTest, ErrorThatTheProofIncludesCountsOnce) {
  BoundDriver driver;
  driver.set_on_all_paths(&ScriptedPath::min_delays, {.forward = 145us, .reverse = 145us});
  driver.run_for(5min);
  driver.add_delay_to_all_paths(3ms, 0ms);
  int wide_count = 0;
  const auto count_wide_bound = [&] { wide_count += driver.get_max_error() > 50us ? 1 : 0; };
  // After the step, the end has the margin for an unresolved ramp.
  driver.run_for(1min, count_wide_bound);
  const int first_count = wide_count;
  driver.run_for(4min, count_wide_bound);
  EXPECT_LE(wide_count - first_count, 3);
  EXPECT_OPEN_BUG(wide_count, testing::Le(3), testing::Le(12), "journal/hidden-drift-margin.md");
}

TEST(CarriedServerErrorTest, DetourInTheFirstMinuteKeepsTheTarget) {
  BoundDriver driver;
  driver.set_on_all_paths(&ScriptedPath::min_delays, {.forward = 145us, .reverse = 145us});
  driver.set_on_all_paths(&ScriptedPath::queue_mean, 8us);
  driver.run_for(50s);
  driver.add_delay_to_all_paths(3ms, 0ms);
  int wide_count = 0;
  driver.run_for(60s, [&] { wide_count += driver.get_max_error() > 50us ? 1 : 0; });
  EXPECT_OPEN_BUG(wide_count, testing::Le(30), testing::Le(60),
                  "journal/bug-server-error-counts-twice.md");
}

TEST(CarriedServerErrorTest, LargeConstantRootDistanceKeepsTheAnswer) {
  BoundDriver driver;
  driver.set_on_all_paths(&ScriptedPath::root_distance, 400us);
  driver.run_for(5min);
  driver.add_delay_to_all_paths(3ms, 0ms);
  EXPECT_EQ(driver.run_for(10min), 0);
}

TEST(CarriedServerErrorTest, ServersMayCrossTheirWholeRootDistance) {
  BoundDriver driver;
  driver.set_on_all_paths(&ScriptedPath::min_delays, {.forward = 150us, .reverse = 150us});
  driver.set_on_all_paths(&ScriptedPath::server_error, 15us);
  driver.run_for(5min);
  driver.add_delay_to_all_paths(3ms, 0ms);
  EXPECT_EQ(driver.run_for(10min,
                           [&] {
                             for (ScriptedPath& path : driver.paths) {
                               path.server_error -= 50ns;
                             }
                           }),
            0);
}

TEST_F(CarriedTargetTest, OppositeStepsDuringAGapAreNotDrift) {
  start_detour();
  for (const Duration size : {70us, 150us, 600us}) {
    advance_time(45s);
    add_delay_to_all_paths(-size, size);
    run_for(3min);
    add_delay_to_all_paths(size - 3ms, -size);
    run_for(5min);
    start_detour();
  }
}

TEST_F(CarriedTargetTest, RepeatedServerHoldoversAddUp) {
  add_delay_to_all_paths(3ms, 3ms);
  for (int cycle = 0; cycle < 8; ++cycle) {
    run_for(2min, [&] {
      for (ScriptedPath& path : paths) {
        path.root_distance += 1500ns;
        path.server_error += 1500ns;
      }
    });
    set_on_all_paths(&ScriptedPath::root_distance, 1us);
    set_on_all_paths(&ScriptedPath::server_error, 0us);
    run_for(14s);
  }
}

TEST_F(CarriedTargetTest, DirectionThatKeepsSteppingDoesNotConfirmTheSlope) {
  add_delay_to_all_paths(3ms, 3ms);
  run_for(2min);
  for (int cycle = 0; cycle < 30; ++cycle) {
    const Duration step = cycle % 2 == 0 ? 700us : -700us;
    add_delay_to_all_paths(step, step);
    run_for(6s, [&] { rate.ppb += cycle < 24 ? 99 : 0; });
  }
}

TEST_F(CarriedTargetTest, EndedSlewDoesNotHelpLaterLiars) {
  start_detour();
  paths[0].server_error = 650us;
  run_for(650s, [&] { paths[0].server_error -= 1us; });
  paths[0].server_error = -650us;
  run_for(650s, [&] { paths[0].server_error += 1us; });
  run_for(3min);
  add_delay_to_all_paths(0us, 100us);
  paths[1].server_error = paths[2].server_error = 400us;
  EXPECT_EQ(run_for(5min), 0);
}

TEST_F(CarriedTargetTest, ServerThatStopsLyingCarriesAgain) {
  start_detour();
  for (const std::size_t first_liar : {0, 2, 4}) {
    paths[first_liar].server_error = paths[first_liar + 1].server_error = 200ms;
    run_for(1min);
    set_on_all_paths(&ScriptedPath::server_error, 0ms);
    EXPECT_EQ(run_for(4min), 0);
    EXPECT_LT(get_max_error(), 50us);
  }
}

TEST_F(CarriedTargetTest, AnswerOutlastsFlapsOfOppositeDirection) {
  start_detour();
  for (int cycle = 0; cycle < 10; ++cycle) {
    add_delay_to_all_paths(0ms, 2ms);
    run_for(2min);
    add_delay_to_all_paths(0ms, -2ms);
    run_for(2min);
  }
  EXPECT_LT(get_max_error(), 851us);
}

TEST_F(CarriedTargetTest, SmallDetoursKeepTheTarget) {
  for (const Duration reverse : {0us, 200us}) {
    add_delay_to_all_paths(200us, reverse);
    run_for(10min);
    EXPECT_LT(get_max_error(), 50us);
    add_delay_to_all_paths(-200us, -reverse);
    run_for(2min);
  }
}

TEST_F(CarriedTargetTest, RareFastPacketsDoNotEndTheAnswers) {
  const auto draw_wakeup_latencies = [&] {
    for (ScriptedPath& path : paths) {
      path.forward_delay = path.forward_delay / 1ms * 1ms + (random() % 50 == 0 ? 150us : 250us);
    }
  };
  run_for(5min, draw_wakeup_latencies);
  add_delay_to_all_paths(3ms, 0ms);
  EXPECT_EQ(run_for(45min, draw_wakeup_latencies), 0);
}

TEST_F(CarriedTargetTest, FullQueueWithRareFastPacketsKeepsAnswer) {
  const auto draw_queue_lengths = [&] {
    for (ScriptedPath& path : paths) {
      path.forward_delay =
          random() % 16 == 0 ? 1200us + static_cast<int>(random() % 900) * 1us : 2100us;
      path.forward_delay = elapsed % 150s == 0s ? 150us : path.forward_delay;
    }
  };
  run_for(5min, draw_queue_lengths);
  EXPECT_EQ(run_for(20min, draw_queue_lengths), 0);
}

TEST_F(CarriedTargetTest, UndeclaredHostServesCausalBoundThroughOppositeRamps) {
  set_on_all_paths(&ScriptedPath::min_delays, {});
  run_for(1min);
  add_delay_to_all_paths(700us, 0us);
  run_for(1min);
  EXPECT_FALSE(bound.value().route_compensated);
  run_ramp(-700us, 700us, 700s);
}

}  // namespace
}  // namespace curlew
