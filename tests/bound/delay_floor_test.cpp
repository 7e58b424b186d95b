#include <gtest/gtest.h>

#include "bound/bound_driver.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// The declarations leave 5 us on each side, so a floor that is slightly wrong excludes true time,
/// which the driver checks at every update.
class DelayFloorTest : public testing::Test, public BoundDriver {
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

  void run_ramp(Duration forward, Duration reverse, std::chrono::seconds duration) {
    run_for(duration, [&] {
      add_delay_to_all_paths(forward / duration.count(), reverse / duration.count());
    });
  }

  [[nodiscard]] bool has_floor(std::size_t server_index) const {
    return estimator.get_diagnostics(counter).sources[server_index].route_compensated;
  }
};

TEST(FewLiarsTest, TwoWrongFloorsAreOutvotedAtEveryLiarCount) {
  for (const std::size_t liar_count : {0, 1, 2}) {
    BoundDriver driver({.server_count = 6, .tolerated_liars = liar_count});
    driver.set_on_all_paths(&ScriptedPath::min_delays, {.forward = 145us, .reverse = 145us});
    driver.run_for(5min);
    driver.add_delay_to_all_paths(3ms, 0ms);
    driver.run_for(2min);
    // No floor can tell these opposite ramps from drift.
    driver.run_for(10min, [&] {
      for (const std::size_t index : {0, 1}) {
        driver.paths[index].forward_delay -= 200ns;
        driver.paths[index].reverse_delay += 200ns;
      }
    });
    EXPECT_LT(driver.get_max_error(), 200us);
  }
}

TEST_F(DelayFloorTest, KeepsBoundWithinTargetAtEachPollRate) {
  for (const Duration interval : {1000ms, 125ms}) {
    poll_interval = interval;
    start_detour();
    Duration max_error{};
    run_for(45min, [&] { max_error = std::max(max_error, get_max_error()); });
    EXPECT_LT(max_error, 50us);
    add_delay_to_all_paths(-3ms, 0ms);
    run_for(2min);
    EXPECT_FALSE(has_floor(0));
  }
}

TEST_F(DelayFloorTest, EarlierQueueDoesNotHideDrain) {
  start_detour();
  run_ramp(0us, 400us, 300s);
  run_for(200s);
  run_ramp(-400us, 0us, 300s);
  EXPECT_EQ(run_for(1min), 0);
}

TEST_F(DelayFloorTest, DrainThatStartsAsOppositeFillEndsIsSeen) {
  for (const Duration size : {200us, 2000us}) {
    BoundDriver copy = static_cast<const BoundDriver&>(*this);
    copy.add_delay_to_all_paths(3ms, 0ms);
    EXPECT_EQ(copy.run_for(2min), 0);
    copy.run_for(100s, [&] { copy.add_delay_to_all_paths(0us, size / 100); });
    copy.run_for(100s, [&] { copy.add_delay_to_all_paths(-size / 100, 0us); });
  }
}

TEST_F(DelayFloorTest, OppositeRampsThatNoOscillatorExplainsKeepCoverage) {
  start_detour();
  run_ramp(-1ms, 1ms, 100s);
  run_for(5min);
}

// These ramps break the path assumption. The real estimate follows them, so this tests only the
// drain detector, and not that a host keeps coverage.
TEST_F(DelayFloorTest, DrainIsSeenUnderOppositeFillIfEstimatedRateIsRight) {
  likely_rate = rate;
  start_detour();
  run_ramp(-1ms, 500us, 100s);
  run_for(1min);
  EXPECT_TRUE(has_floor(0));
}

TEST_F(DelayFloorTest, DrainIsSeenWhileOppositeDirectionFlaps) {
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

TEST_F(DelayFloorTest, AlternatingRampsAddUp) {
  start_detour();
  for (int cycle = 0; cycle < 12; ++cycle) {
    run_ramp(0us, 70us, 100s);
    run_for(30s);
    run_ramp(-70us, 0us, 100s);
    run_for(30s);
  }
  EXPECT_TRUE(has_floor(0));
}

TEST_F(DelayFloorTest, SmallStepsBetweenDirectionsAddUp) {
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

TEST_F(DelayFloorTest, DelayThatMovesDuringGapsAddsUp) {
  start_detour();
  for (int cycle = 0; cycle < 25; ++cycle) {
    advance_time(5s);
    add_delay_to_all_paths(-5us, 5us);
    EXPECT_EQ(run_for(20s), 0);
  }
}

TEST_F(DelayFloorTest, FloorFromEndedLieDoesNotHelpLaterLiars) {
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

TEST_F(DelayFloorTest, ServerThatStopsLyingGetsItsFloorBack) {
  start_detour();
  for (const std::size_t first_liar : {0, 2, 4}) {
    paths[first_liar].server_error = paths[first_liar + 1].server_error = 200ms;
    run_for(1min);
    set_on_all_paths(&ScriptedPath::server_error, 0ms);
    EXPECT_EQ(run_for(4min), 0);
    EXPECT_TRUE(has_floor(first_liar));
  }
}

TEST_F(DelayFloorTest, FloorOutlastsFlapsOfOppositeDirection) {
  start_detour();
  for (int cycle = 0; cycle < 10; ++cycle) {
    add_delay_to_all_paths(0ms, 2ms);
    run_for(2min);
    add_delay_to_all_paths(0ms, -2ms);
    run_for(2min);
  }
  EXPECT_LT(get_max_error(), 150us);
}

TEST_F(DelayFloorTest, StepWithinNoiseOfPathGivesNoFloor) {
  set_on_all_paths(&ScriptedPath::queue_mean, 400us);
  run_for(5min);
  set_on_all_paths(&ScriptedPath::queue_mean, 5us);
  run_for(2min);
  add_delay_to_all_paths(600us, 0us);
  EXPECT_EQ(run_for(1min), 0);
  EXPECT_FALSE(has_floor(0));
}

TEST_F(DelayFloorTest, StepThatSoonFallsPartlyWasQueue) {
  add_delay_to_all_paths(9ms, 0ms);
  run_for(10s);
  EXPECT_TRUE(has_floor(0));
  add_delay_to_all_paths(-2ms, 0ms);
  run_for(1s);
  EXPECT_FALSE(has_floor(0));
}

TEST_F(DelayFloorTest, RareFastPacketsDoNotWearFloorDown) {
  const auto draw_wakeup_latencies = [&] {
    for (ScriptedPath& path : paths) {
      path.forward_delay = path.forward_delay / 1ms * 1ms + (random() % 50 == 0 ? 150us : 250us);
    }
  };
  run_for(5min, draw_wakeup_latencies);
  add_delay_to_all_paths(3ms, 0ms);
  EXPECT_EQ(run_for(45min, draw_wakeup_latencies), 0);
}

TEST_F(DelayFloorTest, FullQueueWithRareFastPacketsKeepsAnswer) {
  const auto draw_queue_lengths = [&] {
    for (ScriptedPath& path : paths) {
      path.forward_delay =
          random() % 16 == 0 ? 1200us + static_cast<int>(random() % 900) * 1us : 2100us;
      path.forward_delay = elapsed % 150s == 0s ? 150us : path.forward_delay;
    }
  };
  filter_route_change = [](const RouteChange&) { return RouteChange{}; };
  run_for(5min, draw_queue_lengths);
  EXPECT_EQ(run_for(20min, draw_queue_lengths), 0);
}

TEST_F(DelayFloorTest, FalseRouteChangesCostOnlyWidth) {
  set_on_all_paths(&ScriptedPath::queue_mean, 200us);
  start_detour();
  filter_route_change = [&](RouteChange change) {
    (random() % 2 == 0 ? change.forward : change.reverse) =
        RouteStep{.start = counter - 1s, .exchange_count = 1 + random() % 8, .size = 5ms};
    return change;
  };
  run_for(30min);
  EXPECT_EQ(estimator.get_contradiction_count(), 0);
}

TEST_F(DelayFloorTest, UndeclaredHostServesCausalBoundThroughOppositeRamps) {
  checks_narrowest_bound = false;
  set_on_all_paths(&ScriptedPath::min_delays, {});
  run_for(1min);
  add_delay_to_all_paths(700us, 0us);
  run_for(1min);
  EXPECT_TRUE(has_floor(0));
  EXPECT_FALSE(bound.value().route_compensated);
  run_ramp(-700us, 700us, 700s);
}

TEST_F(DelayFloorTest, SlopesOfSharedQueuesDoNotExcludeEstimatedRate) {
  likely_rate = Rate{rate.ppb + 500};
  filter_route_change = [](const RouteChange& /*change*/) { return RouteChange{}; };
  add_delay_to_all_paths(3ms, 0ms);
  run_for(2min);
  ASSERT_FALSE(has_floor(0));
  run_ramp(-2ms, 2ms, 400s);
}

TEST(DelayFloorEdgeTest, FastSampleOutlastsNewRouteForLiarWindow) {
  DelayFloor floor({.timestamp_ns = 100e3});
  const NewRoute route{.lowest = {.timestamp_ns = 2e6, .counter = CounterTime{5s}}, .size_ns = 2e6};
  ASSERT_FALSE(floor.add_sample(route.lowest, 0, {}).is_hit);
  ASSERT_TRUE(floor.start_route(route, 0, {.detour_ns = 3e6}).is_hit);
  EXPECT_EQ(floor.get_best_limit_ns(CounterTime{kLiarWindow - 1s}), 100e3);
  EXPECT_EQ(floor.get_best_limit_ns(CounterTime{kLiarWindow}), 2e6);
}

}  // namespace
}  // namespace curlew
