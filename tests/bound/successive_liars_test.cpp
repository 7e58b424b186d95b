// Rules that count suspicious servers, to which the tolerated liars can add.

#include <gtest/gtest.h>

#include "bound/bound_driver.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// Returns the bound's larger error after an honest route has changed. From 10 s before that, two
/// servers lie by `error` for `lie_duration`. Without `error`, they are always silent.
Duration measure_error_after_route_change(std::optional<Duration> error,
                                          Duration lie_duration = 10s) {
  BoundDriver network({.server_count = 6});
  network.set_on_all_paths(&ScriptedPath::queue_mean, 1us);
  network.paths[0].is_reachable = network.paths[1].is_reachable = error.has_value();
  network.paths[2].forward_delay = network.paths[3].forward_delay = 20us;
  network.paths[4].forward_delay = 50us;
  network.paths[4].reverse_delay = 750us;
  network.paths[5].forward_delay = 400us;
  network.run_for(1min);
  network.paths[0].server_error = network.paths[1].server_error = error.value_or(0s);
  network.run_for(lie_duration);
  if (lie_duration < 10s) {
    network.set_on_all_paths(&ScriptedPath::server_error, 0s);
    network.run_for(10s - lie_duration);
  }
  network.paths[4].forward_delay = network.paths[4].reverse_delay = 400us;
  network.run_for(3s);
  return network.get_max_error();
}

TEST(SuccessiveLiarsTest, LiarsAndOneChangedRouteDoNotWidenTheBound) {
  const Duration max_error = measure_error_after_route_change(std::nullopt) + 5us;
  EXPECT_LE(measure_error_after_route_change(1s), max_error);
  EXPECT_LE(measure_error_after_route_change(1s, 5s), max_error) << "the lie has ended";
}

TEST(SuccessiveLiarsTest, LiarsInsideTheBoundAndOneChangedRouteDoNotWidenIt) {
  EXPECT_LE(measure_error_after_route_change(250us),
            measure_error_after_route_change(std::nullopt) + 5us);
}

TEST(SuccessiveLiarsTest, LargeLiesOfOneServerAtATimeAreNoContradiction) {
  for (const Duration detour : {0ms, 3ms}) {
    BoundDriver network({.server_count = 6, .route_floors = make_route_floors(detour > 0ms)});
    network.run_for(1min);
    network.add_delay_to_all_paths(detour, 0ms);
    for (const std::size_t index : {0, 2, 4}) {
      network.paths[index].server_error = 200ms;
      EXPECT_EQ(network.run_for(5s), 0);
      network.paths[index].server_error = 0ms;
      EXPECT_EQ(network.run_for(15s), 0);
    }
    EXPECT_EQ(network.run_for(5min), 0);
    EXPECT_EQ(network.get_diagnostics().contradiction_count, 0);
  }
}

/// Lets servers 0 to 2 lie in turn, and returns the number of updates without an answer.
int run_three_large_lies(BoundDriver& network) {
  int unanswered_count = 0;
  for (const std::size_t index : {0, 1, 2}) {
    network.paths[index].server_error = 200ms;
    unanswered_count += network.run_for(5s);
    network.paths[index].server_error = 0ms;
    unanswered_count += network.run_for(5s);
  }
  return unanswered_count;
}

TEST(SuccessiveLiarsTest, RestartOrPauseAfterThreeOutvotedLiesIsNoContradiction) {
  for (const Duration detour : {0ms, 3ms}) {
    for (const bool has_restart : {false, true}) {
      BoundDriver network({.server_count = 6, .route_floors = make_route_floors(detour > 0ms)});
      network.run_for(1min);
      network.add_delay_to_all_paths(detour, 0ms);
      network.run_for(20s);
      EXPECT_EQ(run_three_large_lies(network), 0);
      ASSERT_TRUE(!has_restart || network.restart_from(network.save_state()));
      network.advance_time(6s);
      EXPECT_EQ(network.run_for(5min), 0) << detour.count() << " " << has_restart;
      EXPECT_EQ(network.get_diagnostics().contradiction_count, 0);
    }
  }
}

TEST(SuccessiveLiarsTest, ThreeOutvotedLiesBesideADetouredServerCostOnlySeconds) {
  BoundDriver network({.server_count = 6});
  network.run_for(1min);
  network.paths[5].forward_delay += 3ms;
  network.run_for(20s);
  const int unanswered_count = run_three_large_lies(network);
  EXPECT_LE(unanswered_count + network.run_for(5min), 4);
}

TEST(SuccessiveLiarsTest, ThreeOutvotedLiesInAWideBoundAreNoContradiction) {
  for (const auto& [liar_delay, honest_delay, detour] :
       {std::tuple{550us, 550us, 0ms}, {50us, 550us, 0ms}, {300us, 300us, 3ms}}) {
    SCOPED_TRACE(liar_delay.count());
    BoundDriver network({.server_count = 6});
    for (std::size_t index = 0; index < 6; ++index) {
      ScriptedPath& path = network.paths[index];
      path.forward_delay = path.reverse_delay = index < 3 ? liar_delay : honest_delay;
    }
    network.run_for(1min);
    EXPECT_EQ(run_three_large_lies(network), 0);
    network.add_delay_to_all_paths(detour, 0ms);
    EXPECT_EQ(network.run_for(40s), 0);
    network.add_delay_to_all_paths(-detour, 0ms);
    EXPECT_EQ(network.run_for(5min), 0);
    EXPECT_EQ(network.get_diagnostics().contradiction_count, 0);
  }
}

TEST(SuccessiveLiarsTest, ThreeOutvotedLiesOfSlightlyNearerServersAreNoContradiction) {
  BoundDriver network({.server_count = 6});
  for (std::size_t index = 0; index < 6; ++index) {
    ScriptedPath& path = network.paths[index];
    path.forward_delay = path.reverse_delay = index < 3 ? 450us : 650us;
  }
  network.run_for(1min);
  const int unanswered_count = run_three_large_lies(network);
  EXPECT_EQ(unanswered_count + network.run_for(5min), 0);
  EXPECT_EQ(network.get_diagnostics().contradiction_count, 0);
}

TEST(SuccessiveLiarsTest, LargeLiesOfFourServersInTurnAreNoContradiction) {
  BoundDriver network({.server_count = 6});
  network.run_for(1min);
  int unanswered_count = 0;
  for (const std::size_t index : {0, 1, 2, 3}) {
    network.paths[index].server_error = 200ms;
    unanswered_count += network.run_for(5s);
    network.paths[index].server_error = 0ms;
    unanswered_count += network.run_for(15s);
  }
  EXPECT_EQ(unanswered_count, 0);
}

TEST(SuccessiveLiarsTest, SingleBadRepliesOfEachServerAreNoContradiction) {
  for (const Duration receive_error : {0ms, 200ms}) {
    BoundDriver network({.server_count = 6});
    network.run_for(1min);
    for (std::size_t index = 0; index < 6; ++index) {
      Exchange exchange = network.make_exchange(index).value();
      exchange.server_receive += receive_error;
      exchange.server_transmit += 200ms;
      network.estimator->add_exchange(exchange);
      EXPECT_EQ(network.run_for(10s), 0);
    }
    EXPECT_EQ(network.get_diagnostics().contradiction_count, 0);
  }
}

TEST(SuccessiveLiarsTest, LiesThatEndedBeforeARestartDoNotAddToALaterOne) {
  BoundDriver network({.server_count = 6});
  network.run_for(1min);
  for (const std::size_t index : {0, 1, 2}) {
    ASSERT_TRUE(index < 2 || network.restart_from(network.save_state()));
    EXPECT_EQ(network.run_for(5s), 0);
    network.paths[index].server_error = 200ms;
    EXPECT_EQ(network.run_for(5s), 0);
    network.paths[index].server_error = 0ms;
    EXPECT_EQ(network.run_for(5s), 0);
  }
  EXPECT_EQ(network.get_diagnostics().contradiction_count, 0);
}

// The check for a clock that follows a queue spans 400 s, so it can count both pairs.
TEST(SuccessiveLiarsTest, LiarsThatImitateARateErrorDoNotMoveTheEstimate) {
  BoundDriver network({.server_count = 6});
  network.add_delay_to_all_paths(300us, 300us);
  network.run_for(20min);
  for (int second = 0; second < 900; ++second) {
    network.paths[0].server_error = network.paths[1].server_error = second < 150 ? 700us : 0us;
    network.paths[2].server_error = network.paths[3].server_error = second > 335 ? -700us : 0us;
    ASSERT_EQ(network.run_for(1s), 0) << second;
    const UnixTime time = network.estimator->update_estimate(network.counter).value().time;
    ASSERT_LT(std::chrono::abs(time - network.true_time), 10us) << second;
  }
}

}  // namespace
}  // namespace curlew
