#include <gtest/gtest.h>

#include "bound/bound_driver.h"
#include "estimator/feed_forward_estimator.h"
#include "support/fixture_file.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

class QuietBoundTest : public testing::Test, public BoundDriver {
 protected:
  QuietBoundTest() : BoundDriver({.server_count = 6, .route_floors = kQuietRouteFloors}) {}

  /// Runs until the proved bound alone gives no answer.
  void start_detour() {
    run_for(2min);
    add_delay_to_all_paths(3ms, {});
    ASSERT_EQ(run_for(4min), 0);
    ASSERT_TRUE(bound->route_compensated);
  }

  /// Alternates the level of one direction in each block, so that it is never quiet.
  void vary_delay(Duration ScriptedPath::*delay) {
    set_on_all_paths(delay, elapsed / 8s % 2 == 0 ? 150us : 450us);
  }

  /// Speeds the counter up for one second, and delays the requests by as much as it has gained.
  void hide_drift(double rate_change_ppb) {
    rate.ppb += rate_change_ppb;
    add_delay_to_all_paths(round_to_duration(rate.ppb - initial_rate.ppb), {});
  }

  void apply_correction(const MinDelays& min_delays) {
    set_on_all_paths(&ScriptedPath::min_delays, min_delays);
    estimator->apply_correction(
        {.declarations = std::vector<Declarations>(paths.size(), {.min_delays = min_delays})},
        counter);
  }

  const Rate initial_rate = rate;
};

class RandomQuietBoundTest : public QuietBoundTest, public testing::WithParamInterface<int> {
 protected:
  RandomQuietBoundTest() { random.seed(GetParam()); }

  int draw_integer(int min, int max) { return std::uniform_int_distribution{min, max}(random); }
};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomQuietBoundTest, testing::Range(0, 40));

// On four paths, one direction moves within the margin. Everything else is arbitrary. The delays
// are so short that only the margin covers that movement.
TEST_P(RandomQuietBoundTest, HoldsTrueTimeAndRateInsideTheAssumption) {
  settings.route_floors.quiet_margin = draw_integer(0, 1) == 0 ? 300us : 90us;
  poll_interval = std::array<Duration, 4>{250ms, 1s, 4s, 16s}[GetParam() % 4];
  ASSERT_TRUE(estimator->reconfigure(settings, saved_server_indexes));
  for (ScriptedPath& path : paths) {
    path = {.forward_delay = 5us, .reverse_delay = 5us, .queue_mean = 200ns, .root_distance = 1us};
  }
  const bool is_forward_steady = draw_integer(0, 1) == 0;
  const auto steady =
      is_forward_steady ? &ScriptedPath::forward_delay : &ScriptedPath::reverse_delay;
  const auto other =
      is_forward_steady ? &ScriptedPath::reverse_delay : &ScriptedPath::forward_delay;
  const Duration max_steady_delay = settings.route_floors.quiet_margin * 9 / 10;
  const Duration max_steady_slope = settings.route_floors.quiet_margin / 300;
  int compensated_count = 0;
  run_for(2min);
  for (int phase = 0; phase < 16; ++phase) {
    const double rate_change_ppb = draw_integer(-90, 90);
    const Duration steady_slope = draw_integer(-1, 1) * max_steady_slope / 4;
    const Duration other_slope = draw_integer(-1, 1) * draw_integer(0, 8) * 1us;
    const Duration lie_slope = draw_integer(-10, 10) * 1us;
    if (phase == 0 || draw_integer(0, 2) == 0) {
      set_on_all_paths(other, draw_integer(2000, 4000) * 1us);
    }
    if (draw_integer(0, 3) == 0) {
      ASSERT_TRUE(restart_from(save_state()));
    }
    run_for(draw_integer(2, 12) * 8s, [&] {
      rate.ppb = std::clamp(rate.ppb + rate_change_ppb, 33'000.0, 47'000.0);
      for (ScriptedPath& path : paths) {
        path.*steady = std::clamp<Duration>(path.*steady + steady_slope, 0us, max_steady_delay);
        path.*other = std::max<Duration>(path.*other + other_slope, 0us);
      }
      paths[0].server_error = paths[1].server_error += lie_slope;
      compensated_count += bound && bound->route_compensated ? 1 : 0;
    });
  }
  EXPECT_GT(compensated_count, 0);
}

TEST_F(QuietBoundTest, OneQuietDirectionFollowsTheOscillator) {
  run_for(2min);
  add_delay_to_all_paths(3ms, {});
  run_for(1min);
  EXPECT_EQ(run_for(20min,
                    [&] {
                      vary_delay(&ScriptedPath::reverse_delay);
                      rate.ppb += elapsed / 100s % 2 == 0 ? 30 : -30;
                    }),
            0);
  EXPECT_TRUE(bound->route_compensated);
}

TEST_F(QuietBoundTest, AnswersEndWithoutAQuietDirection) {
  start_detour();
  run_for(2min, [&] {
    vary_delay(&ScriptedPath::reverse_delay);
    set_on_all_paths(&ScriptedPath::forward_delay, paths[0].reverse_delay + 3ms);
  });
  EXPECT_GT(get_max_error(), 1ms);
  EXPECT_FALSE(bound->route_compensated);
}

TEST_F(QuietBoundTest, DrainCannotUndoWhatAQueueHid) {
  start_detour();
  run_for(200s, [&] { add_delay_to_all_paths({}, 5us); });
  run_for(200s, [&] { add_delay_to_all_paths(-5us, {}); });
  run_for(1min);
  EXPECT_TRUE(is_covered());
}

// At this margin, the oscillator alone bends the steady replies by more than the threshold.
TEST_F(QuietBoundTest, RateChangeCannotHideTheQuietDirection) {
  settings.route_floors.quiet_margin = 12us;
  ASSERT_TRUE(estimator->reconfigure(settings, saved_server_indexes));
  set_on_all_paths(&ScriptedPath::queue_mean, 100ns);
  run_for(2min);
  add_delay_to_all_paths(3ms, {});
  run_for(4min);
  run_for(150s, [&] { hide_drift(90); });
  EXPECT_TRUE(is_covered());
}

// At the estimated rate, each outage looks like a step of the steady replies.
TEST_F(QuietBoundTest, OutagesCannotHideTheQuietDirection) {
  settings.route_floors.quiet_margin = 90us;
  ASSERT_TRUE(estimator->reconfigure(settings, saved_server_indexes));
  set_on_all_paths(&ScriptedPath::queue_mean, 100ns);
  start_detour();
  run_for(6min, [&] {
    set_on_all_paths(&ScriptedPath::is_reachable, elapsed % 56s < 16s);
    hide_drift(20);
  });
  EXPECT_TRUE(is_covered());
}

TEST_F(QuietBoundTest, StepInBothDirectionsCostsOneBlockOfHoldover) {
  start_detour();
  for (int step_count = 0; step_count < 2; ++step_count) {
    add_delay_to_all_paths(400us, 400us);
    run_for(1min);
    EXPECT_EQ(run_for(2min), 0);
  }
}

TEST_F(QuietBoundTest, GrowingErrorOfAllServersIsCovered) {
  start_detour();
  run_for(15min, [&] {
    for (ScriptedPath& path : paths) {
      path.server_error -= 1us;
      path.root_distance += 1us;
    }
  });
  EXPECT_TRUE(is_covered());
}

TEST_F(QuietBoundTest, RampInTheOnlyQuietDirectionIsWrongUntilTheDetourEnds) {
  start_detour();
  checks_coverage = false;
  Duration queue{};
  run_for(10min, [&] {
    vary_delay(&ScriptedPath::reverse_delay);
    add_delay_to_all_paths(-2us, queue += 2us);
  });
  EXPECT_GT(get_miss(), 0us);
  EXPECT_LT(get_miss(), 1200us);
  EXPECT_TRUE(bound->route_compensated);

  set_on_all_paths(&ScriptedPath::forward_delay, 150us);
  set_on_all_paths(&ScriptedPath::reverse_delay, 150us);
  run_for(10s);
  checks_coverage = true;
  EXPECT_EQ(run_for(1min), 0);
}

TEST_F(QuietBoundTest, ViolationExpiresAfterTenMinutesOfProvedAnswers) {
  add_delay_to_all_paths(600us, {});
  run_for(2min);
  run_for(300s, [&] { add_delay_to_all_paths(-2us, 2us); });
  run_for(10min);
  add_delay_to_all_paths(3ms, {});
  // The estimate keeps the earlier asymmetry, so only the coverage is certain.
  run_for(4min);
  EXPECT_TRUE(is_covered());
  EXPECT_TRUE(bound->route_compensated);
}

TEST_F(QuietBoundTest, RestartResumesOnlyWithinTheBootAndTheMode) {
  start_detour();
  const Bytes state = save_state();
  advance_time(20s);
  ASSERT_TRUE(restart_from(state));
  EXPECT_EQ(run_for(3min), 0);

  ASSERT_TRUE(restart_from(state, false));
  EXPECT_EQ(run_for(1min), 60);

  settings.route_floors = kCarriedRouteFloors;
  ASSERT_TRUE(restart_from(state));
  EXPECT_EQ(run_for(1min), 60);
  const Bytes carried_state = save_state();
  settings.route_floors = kQuietRouteFloors;
  ASSERT_TRUE(restart_from(carried_state));
  EXPECT_EQ(run_for(1min), 60);
}

// The steps are smooth at the default margin, and not quiet at the smaller one.
TEST_F(QuietBoundTest, ChangedMarginDiscardsTheLimits) {
  start_detour();
  add_delay_to_all_paths(-140us, 140us);
  run_for(1min);
  add_delay_to_all_paths(-140us, 140us);
  run_for(1min);
  const Bytes state = save_state();
  settings.route_floors.quiet_margin = 30us;
  ASSERT_TRUE(estimator->reconfigure(settings, saved_server_indexes));
  EXPECT_EQ(run_for(10s), 10);
  ASSERT_TRUE(restart_from(state));
  EXPECT_EQ(run_for(10s), 10);
}

// The fixture is the result of save_state() after start_detour().
TEST_F(QuietBoundTest, ResumesFromTheSavedFixture) {
  start_detour();
  estimator = make_feed_forward_estimator(settings);
  const Bytes state = read_fixture("bound/fixtures/quiet-state-v6.bin");
  ByteReader reader(state);
  ASSERT_TRUE(estimator->restore_state(reader, {.is_same_boot = true,
                                                .now = counter,
                                                .saved_server_indexes = saved_server_indexes,
                                                .format_version = 6}));
  EXPECT_EQ(run_for(3min), 0);
  EXPECT_TRUE(bound->route_compensated);
}

TEST_F(QuietBoundTest, CounterDiscontinuityDiscardsTheLimits) {
  start_detour();
  estimator->handle_counter_discontinuity();
  EXPECT_EQ(run_for(1min), 60);
}

TEST_F(QuietBoundTest, WeakerDeclarationWidensEarlierProofs) {
  settings.route_floors.quiet_margin = 30us;
  ASSERT_TRUE(estimator->reconfigure(settings, saved_server_indexes));
  set_on_all_paths(&ScriptedPath::min_delays, {140us, 140us});
  start_detour();
  EXPECT_LT(get_max_error(), 150us);
  apply_correction({});
  EXPECT_EQ(run_for(1min), 0);
  EXPECT_GT(get_max_error(), 150us + 15us + 30us);
}

TEST_F(QuietBoundTest, RemovedServersLoseTheirProofs) {
  settings.route_floors.quiet_margin = 30us;
  ASSERT_TRUE(estimator->reconfigure(settings, saved_server_indexes));
  for (std::size_t index = 0; index < 3; ++index) {
    paths[index].forward_delay = paths[index].reverse_delay = 20us;
  }
  start_detour();
  EXPECT_LT(get_max_error(), 150us);
  paths.erase(paths.begin());
  settings.server_count = 5;
  ASSERT_TRUE(estimator->reconfigure(settings, {1, 2, 3, 4, 5}));
  apply_correction({});
  EXPECT_EQ(run_for(1min), 0);
  EXPECT_GT(get_max_error(), 150us + 15us + 30us);
}

}  // namespace
}  // namespace curlew
