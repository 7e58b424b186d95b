// At most two servers lie at any instant, but more within the liar window.

#include <gtest/gtest.h>

#include "bound/alternating_liar_fixture.h"

namespace curlew {
namespace {

TEST_P(AlternatingLiarTest, LiesThatStartWithAStepNeverOutvoteTrueTime) {
  random.seed(GetParam());
  run_for(2min);
  run_alternating_lies();
  for (ScriptedPath& path : paths) {
    path.server_error = 0s;
  }
  run_for(210s);
  EXPECT_LT(get_max_error(), 250us);
}

TEST_P(AlternatingLiarTest, LiesThatStartWithAStepOnALongerRouteNeverOutvoteTrueTime) {
  random.seed(GetParam());
  run_for(2min);
  // The larger detours keep a limit of the shorter route in the direction that the lies loosen.
  const Duration detour = std::array{30us, 100us, 300us, 800us}.at(GetParam() / 2 % 4);
  add_delay_to_all_paths(GetParam() % 2 == 0 ? detour : 0us, GetParam() % 2 == 0 ? 0us : detour);
  run_for(20s);
  run_alternating_lies();
}

TEST_P(AlternatingLiarTest, LiesThatStartUnderLoadNeverOutvoteTrueTime) {
  start_load(0.1 * (1 + GetParam() / 6 % 4));
  run_alternating_lies();
}

TEST_P(AlternatingLiarTest, LiesThatStartOnQueuedPathsNeverOutvoteTrueTime) {
  set_on_all_paths(&ScriptedPath::queue_mean, 15us * (1 + GetParam() / 6 % 4));
  start_load(0);
  run_alternating_lies();
}

TEST_P(AlternatingLiarTest, LiesBelowTwiceTheRootDistanceNeverOutvoteTrueTime) {
  set_on_all_paths(&ScriptedPath::forward_delay, 30us);
  set_on_all_paths(&ScriptedPath::reverse_delay, 30us);
  set_on_all_paths(&ScriptedPath::root_distance, 300us);
  start_load(0);
  run_alternating_lies();
}

// The limits of the first two liars stay in the vote, although both have replied honestly.
TEST_F(AlternatingLiarTest, LargeLiesKeepTheirMarginsWhileADetourHidesTheEndOfOtherLies) {
  paths[0].forward_delay = paths[1].forward_delay = 500us;
  run_for(2min);
  paths[2].server_error = paths[3].server_error = 300us;
  run_for(200s);
  paths[2].server_error = paths[3].server_error = 0us;
  paths[2].forward_delay = paths[3].forward_delay = 1ms;
  paths[4].server_error = paths[5].server_error = 200ms;
  run_for(2min);
  EXPECT_EQ(get_diagnostics().contradiction_count, 0);
}

TEST_F(AlternatingLiarTest, DriftBetweenSlowPollsDoesNotReduceAMargin) {
  poll_interval = 16s;
  run_for(10min);
  paths[2].server_error = 500us;
  run_for(20s);
  EXPECT_NEAR(get_margin_us(2), 500, 30);
}

TEST_F(AlternatingLiarTest, SmallLiesBehindQueuesGetTheirWholeMarginOnAverage) {
  constexpr int kTurnCount = 30;
  set_on_all_paths(&ScriptedPath::root_distance, 2us);
  set_on_all_paths(&ScriptedPath::queue_mean, 15us);
  double margin_sum_us = 0;
  for (int turn = 0; turn < kTurnCount; ++turn) {
    run_for(7min);
    paths[2].server_error = 120us;
    run_for(10s);
    margin_sum_us += get_margin_us(2);
    paths[2].server_error = 0us;
  }
  EXPECT_GT(margin_sum_us / kTurnCount, 120);
}

TEST_F(AlternatingLiarTest, QueueInTheFirstExchangeOfALieDoesNotReduceItsMargin) {
  run_for(2min);
  step_with_queues(600us, 0us, 400us);
  EXPECT_NEAR(get_margin_us(2), 600, 30);
}

TEST_F(AlternatingLiarTest, QueueInTheFirstExchangeOfASmallerLieDoesNotMoveItsMargin) {
  run_for(2min);
  step_with_queues(300us, 0us, 0us);
  step_with_queues(200us, 0us, 1500us);
  EXPECT_NEAR(get_margin_us(2), 300, 30);
}

// The bound excludes the first offset, so the second one counts as a return, with its whole queue.
TEST_F(AlternatingLiarTest, QueueInTheFirstExchangeOfALieAfterAnExcludedOneKeepsItsMargin) {
  run_for(2min);
  step_with_queues(600us, 0us, 0us);
  step_with_queues(400us, 0us, 1500us);
  EXPECT_GT(get_margin_us(2), 400);
  EXPECT_LT(get_margin_us(2), 1530);
}

TEST_F(AlternatingLiarTest, LargeLieDoesNotHideTheStartOfASmallOne) {
  run_for(2min);
  step_with_queues(200ms, 0us, 0us);
  step_with_queues(300us, 0us, 0us);
  EXPECT_NEAR(get_margin_us(2), 300, 30);
}

TEST_P(AlternatingLiarTest, StandingQueueThatDrainsKeepsTheMarginOfALie) {
  const bool is_ahead = GetParam() % 2 == 0;
  Duration& delay = is_ahead ? paths[2].forward_delay : paths[2].reverse_delay;
  const Duration unqueued_delay = delay;
  delay += 1200us;
  run_for(1min);
  delay += 10us * GetParam();
  paths[2].server_error = is_ahead ? 420us : -420us;
  run_for(3s);
  delay = unqueued_delay;
  run_for(5s);
  EXPECT_GT(get_margin_us(2), 390);
}

TEST_F(AlternatingLiarTest, LieInOneVeryWideExchangeGetsAMargin) {
  run_for(2min);
  paths[2].server_error = 250us;
  paths[2].forward_delay += 5ms;
  run_for(1s);
  EXPECT_NEAR(get_margin_us(2), 250, 30);
}

TEST_P(AlternatingLiarTest, LiesThatContinueAfterARestartNeverOutvoteTrueTime) {
  random.seed(GetParam());
  run_for(2min);
  run_alternating_lies([this](int turn) {
    if (turn >= 10 && turn % 3 == 0) {
      EXPECT_TRUE(restart_from(save_state()));
    }
  });
}

TEST_P(AlternatingLiarTest, LiesThatContinueAfterAnEnvelopeChangeNeverOutvoteTrueTime) {
  run_lies_with_reloads([this] {
    settings.envelope.max_nominal_error.ppb -= 1;
    apply_settings();
  });
}

TEST_P(AlternatingLiarTest, LiesThatContinueAfterALowerLiarCountNeverOutvoteTrueTime) {
  run_lies_with_reloads([this] {
    // A seventh server raises the default liar count to 3, and its removal lowers it to 2.
    for (const std::size_t server_count : {7U, 6U}) {
      settings.server_count = server_count;
      apply_settings();
    }
  });
}

TEST_P(AlternatingLiarTest, LiesThatContinueAfterAServerCorrectionNeverOutvoteTrueTime) {
  run_lies_with_reloads([this] {
    for (const std::size_t index : {2U, 4U}) {
      // The exchanges of these servers do not match the declared stratum, and no longer count.
      std::vector<Declarations> declarations(paths.size());
      declarations[index] = declarations[index + 1] = {.max_error = 1us};
      estimator->apply_correction({declarations}, counter);
    }
  });
}

TEST_F(AlternatingLiarTest, CorrectedServerKeepsItsShiftMargin) {
  run_for(2min);
  paths[2].server_error = 300us;
  run_for(10s);
  std::vector<Declarations> declarations(paths.size());
  declarations[2].max_error = 1us;
  estimator->apply_correction({declarations}, counter);
  EXPECT_NEAR(get_margin_us(2), 300, 30);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AlternatingLiarTest, testing::Range(0, 60));

TEST_F(AlternatingLiarTest, OutvotedLiarsNarrowTheBoundOnceTheOtherServersHaveReplied) {
  run_for(2min);
  paths[4].server_error = paths[5].server_error = 200ms;
  poll_server(4);
  update_bound();
  EXPECT_GT(get_diagnostics().sources[4].shift_margin, 199ms);
  run_for(3s);
  EXPECT_LT(get_max_error(), 40us);
}

// The limits before and after each lie overlap by the shortest round trip, as those of a swap do.
TEST_F(AlternatingLiarTest, LiesAsLargeAsATwoWayDetourDoNotOutvoteTrueTime) {
  run_for(2min);
  add_delay_to_all_paths(300us, 300us);
  run_for(1min);
  for (std::size_t turn = 0; turn < 20; ++turn) {
    set_on_all_paths(&ScriptedPath::server_error, 0s);
    paths[2 + turn % 2 * 2].server_error = paths[3 + turn % 2 * 2].server_error = 600us;
    run_for(1s);
  }
}

/// Two servers lie and go silent. Two others, which have had a detour since the start, then step
/// by as much, and their detour ends. Returns whether every later bound holds true time.
bool is_covered_after_detour_of_liars(Duration forward_detour, Duration reverse_detour) {
  BoundDriver network({.server_count = 6});
  std::vector<ScriptedPath>& paths = network.paths;
  std::ranges::fill(
      paths, ScriptedPath{.forward_delay = 169us, .reverse_delay = 169us, .queue_mean = 1us});
  paths[2].forward_delay = paths[3].forward_delay = 169us + forward_detour;
  paths[2].reverse_delay = paths[3].reverse_delay = 169us + reverse_detour;
  network.run_for(25s);
  paths[4].server_error = paths[5].server_error = 340us;
  network.run_for(190s);
  paths[4].is_reachable = paths[5].is_reachable = false;
  network.run_for(1s);
  paths[2].server_error = paths[3].server_error = 340us;
  network.run_for(3s);
  network.set_on_all_paths(&ScriptedPath::forward_delay, 169us);
  network.set_on_all_paths(&ScriptedPath::reverse_delay, 169us);
  network.checks_coverage = false;
  bool is_covered = true;
  network.run_for(30s, [&] { is_covered &= network.is_covered(); });
  return is_covered;
}

TEST_F(AlternatingLiarTest, RouteThatBecomesShorterKeepsTheMarginOfAVisibleLie) {
  EXPECT_TRUE(is_covered_after_detour_of_liars(200us, 200us));
  EXPECT_TRUE(is_covered_after_detour_of_liars(170us, 170us));
  EXPECT_TRUE(is_covered_after_detour_of_liars(600us, 0us));
}

TEST_F(AlternatingLiarTest, LieAsLargeAsAnUnseenOneWayDetourKeepsItsMargin) {
  EXPECT_TRUE(is_covered_after_detour_of_liars(340us, 0us));
}

/// A limit: one server lies at a time, each only while it answers this host. The packets are those
/// of honest servers at a later true time.
TEST_F(AlternatingLiarTest, LiesWithoutAVisibleStartMoveTheBoundUntilTheyEnd) {
  checks_coverage = false;
  set_on_all_paths(&ScriptedPath::server_error, 360us);
  run_for(1min);
  poll_server(0);
  update_bound();
  ASSERT_TRUE(bound);
  EXPECT_GT(bound->earliest, true_time);
  EXPECT_LE(bound->earliest, true_time + 360us);

  set_on_all_paths(&ScriptedPath::server_error, 0us);
  run_for(1s);
  checks_coverage = true;
  run_for(5s);
  EXPECT_EQ(run_for(5min), 0);
}

}  // namespace
}  // namespace curlew
