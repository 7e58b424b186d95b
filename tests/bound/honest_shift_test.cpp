// Route changes and freezes shift the offsets of honest servers, as a lie does.

#include <gtest/gtest.h>

#include "bound/alternating_liar_fixture.h"
#include "support/open_bug.h"

namespace curlew {
namespace {

using HonestShiftTest = AlternatingLiarTest;

TEST_F(HonestShiftTest, DetourWithAShorterReverseRouteKeepsTheAnswers) {
  set_on_all_paths(&ScriptedPath::reverse_delay, 170us);
  run_for(2min);
  for (int period = 0; period < 6; ++period) {
    add_delay_to_all_paths(3ms, -120us);
    EXPECT_EQ(run_for(10s), 0);
    add_delay_to_all_paths(-3ms, 120us);
    EXPECT_EQ(run_for(20s), 0);
  }
}

TEST_F(HonestShiftTest, ShortFreezeOnALongerRouteIsDetectedAtOnce) {
  for (const Duration queue_mean : {1us, 30us}) {
    BoundDriver network({.server_count = 6});
    network.set_on_all_paths(&ScriptedPath::queue_mean, queue_mean);
    network.run_for(1min);
    network.add_delay_to_all_paths(200us, 200us);
    network.run_for(140s);
    network.true_time += 600us;
    network.checks_coverage = false;
    network.run_for(1s);
    EXPECT_TRUE(network.is_covered()) << queue_mean.count();
  }
}

TEST_F(HonestShiftTest, FreezeInALongerOneWayDetourIsDetectedAtOnce) {
  run_for(1min);
  add_delay_to_all_paths(0ms, 3ms);
  run_for(5min);
  true_time += 1ms;
  checks_coverage = false;
  run_for(1s);
  EXPECT_TRUE(is_covered());
}

TEST_F(HonestShiftTest, HonestRoutesThatSwapTheirAsymmetryCostOnlyTheSizeOfTheSwap) {
  for (ScriptedPath& path : paths) {
    path.forward_delay += 100us;
  }
  run_for(2min);
  for (int swap_count = 0; swap_count < 120; ++swap_count) {
    for (ScriptedPath& path : paths) {
      std::swap(path.forward_delay, path.reverse_delay);
    }
    ASSERT_EQ(run_for(swap_count == 0 ? 170s : 60s), 0);
    ASSERT_LT(get_max_error(), 400us) << swap_count;
  }
}

// Each reply of a relay has the midpoint and the half-width of a proved interval. Its ends move
// outward at the rate limits, and jump only inward.
TEST_F(HonestShiftTest, RelaysWhoseEndsAgeAndNarrowGetNoMargin) {
  set_on_all_paths(&ScriptedPath::is_relay, true);
  std::vector<std::array<Duration, 2>> distances(paths.size());
  for (const unsigned mean_age_s : {5U, 90U}) {
    run_for(10min, [&] {
      for (std::size_t index = 0; index < paths.size(); ++index) {
        ASSERT_EQ(get_diagnostics().sources[index].shift_margin, 0us) << index;
        for (Duration& distance : distances[index]) {
          distance = random() % mean_age_s == 0 ? draw_duration(0us, distance) : distance + 10us;
        }
        const auto [early_distance, late_distance] = distances[index];
        paths[index].server_error = (late_distance - early_distance) / 2;
        paths[index].root_distance = (late_distance + early_distance) / 2 + 1ns;
      }
    });
  }
}

// An end that jumps outward while the other jumps inward has the timestamps of a lie.
TEST_F(HonestShiftTest, RelaysWhoseEndsJumpBothWaysKeepTrueTimeButCostAnswers) {
  set_on_all_paths(&ScriptedPath::is_relay, true);
  const auto count_unanswered_updates = [this](Duration max_distance) {
    return run_for(10min, [&] {
      for (std::size_t index = 0; index < paths.size(); ++index) {
        ASSERT_TRUE(max_distance > 50us || get_diagnostics().sources[index].shift_margin == 0us);
        if (random() % 8 == 0) {
          const Duration early_distance = draw_duration(0us, max_distance);
          const Duration late_distance = draw_duration(0us, max_distance);
          paths[index].server_error = (late_distance - early_distance) / 2;
          paths[index].root_distance = (late_distance + early_distance) / 2 + 1ns;
        }
      }
    });
  };
  EXPECT_EQ(count_unanswered_updates(50us), 0);
  EXPECT_OPEN_BUG(count_unanswered_updates(900us), testing::Eq(0), testing::Le(180),
                  "journal/own-exchange-margins.md");
}

TEST_F(HonestShiftTest, FullQueuesInBothDirectionsKeepTheAnswers) {
  run_for(1min);
  // As behind TCP flows, each queue is mostly near its limit, and rarely empty.
  const auto draw_delay = [this] {
    return 228us + std::max(draw_duration(0ms, 3ms), draw_duration(0ms, 3ms));
  };
  int unanswered_count = 0;
  for (std::size_t poll_count = 0; poll_count < 15'000; ++poll_count) {
    const std::size_t index = poll_count % paths.size();
    paths[index].forward_delay = draw_delay();
    paths[index].reverse_delay = draw_delay();
    poll_server(index);
    advance_time(16ms);
    if (poll_count % 48 == 0) {
      update_bound();
      unanswered_count += get_max_error() > 1ms ? 1 : 0;
    }
  }
  EXPECT_EQ(unanswered_count, 0);
}

// The host has not seen these paths without the detour, so the swap has the timestamps of a lie.
TEST_F(HonestShiftTest, SwapInsideAnUnseenDetourWidensTheBoundForOneLiarWindow) {
  const std::vector<ScriptedPath> short_paths = paths;
  for (ScriptedPath& path : paths) {
    path.forward_delay += 3ms;
  }
  run_for(2min);
  for (ScriptedPath& path : paths) {
    std::swap(path.forward_delay, path.reverse_delay);
  }
  run_for(1min);
  paths = short_paths;
  run_for(5s);
  EXPECT_GT(get_max_error(), 3ms);
  run_for(2min);
  EXPECT_LT(get_max_error(), 300us);
}

TEST_F(HonestShiftTest, OneWayDetourThatAlternatesKeepsTheProvedAnswers) {
  for (const Duration added_delay : {0us, 150us}) {
    for (const Duration reverse_detour : {1000us, 2500us, 3000us, 3500us}) {
      BoundDriver network({.server_count = 6});
      network.paths = paths;
      network.run_for(10s);
      network.add_delay_to_all_paths(added_delay, added_delay);
      network.run_for(1min);
      network.add_delay_to_all_paths(3ms, 0ms);
      int unanswered_count = 0;
      for (int period = 0; period < 10; ++period) {
        unanswered_count += network.run_for(30s);
        network.add_delay_to_all_paths(-3ms, reverse_detour);
        unanswered_count += network.run_for(30s);
        network.add_delay_to_all_paths(3ms, -reverse_detour);
      }
      EXPECT_EQ(unanswered_count, 0) << added_delay.count() << " " << reverse_detour.count();
    }
  }
}

TEST_F(HonestShiftTest, OneWayDetourThatAlternatesAfterAGapKeepsTheProvedAnswers) {
  const auto count_unanswered_updates = [](Duration gap) {
    BoundDriver network({.server_count = 6});
    network.run_for(1min);
    network.add_delay_to_all_paths(3ms, 0ms);
    network.run_for(2s);
    network.advance_time(gap);
    int unanswered_count = network.run_for(28s - gap);
    for (int period = 0; period < 3; ++period) {
      network.add_delay_to_all_paths(-3ms, 3ms);
      unanswered_count += network.run_for(30s);
      network.add_delay_to_all_paths(3ms, -3ms);
      unanswered_count += network.run_for(30s);
    }
    return unanswered_count;
  };
  EXPECT_EQ(count_unanswered_updates(5s), 0);
  EXPECT_EQ(count_unanswered_updates(10s), 0);
}

// A limit: the packets are those of a route change.
TEST_F(HonestShiftTest, FreezeThatLooksLikeARouteChangeIsMissedForAtMostOneWindow) {
  for (const auto& [detour_age, freeze] : {std::pair{3s, 2ms}, std::pair{30s, 3ms}}) {
    BoundDriver network({.server_count = 6});
    network.run_for(1min);
    network.add_delay_to_all_paths(0ms, 3ms);
    network.run_for(detour_age);
    network.true_time += freeze;
    network.checks_coverage = false;
    network.run_for(5s);
    EXPECT_FALSE(network.is_covered());
    EXPECT_LE(network.get_max_error(), freeze + 1ms);
    network.run_for(kLiarWindow - 5s);
    network.checks_coverage = true;
    network.run_for(5min);
    EXPECT_TRUE(network.bound);
  }
}

// A limit: the packets are those of a shift of every server.
TEST_F(HonestShiftTest, FreezeShorterThanTheRoundTripsWidensTheBoundForOneWindow) {
  set_on_all_paths(&ScriptedPath::forward_delay, 450us);
  set_on_all_paths(&ScriptedPath::reverse_delay, 450us);
  run_for(1min);
  true_time += 700us;
  checks_coverage = false;
  int unanswered_count = run_for(2s);
  checks_coverage = true;
  unanswered_count += run_for(kLiarWindow + 2s);
  EXPECT_GT(unanswered_count, 4);
  EXPECT_EQ(run_for(5min), 0);
}

}  // namespace
}  // namespace curlew
