// At most two servers lie at any instant, but more within the liar window.

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <functional>
#include <tuple>

#include "bound/bound_driver.h"
#include "support/saved_sources.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

class AlternatingLiarTest : public testing::TestWithParam<int>, public BoundDriver {
 protected:
  AlternatingLiarTest() : BoundDriver({.server_count = 6}) {
    constexpr std::array kDelays{8us, 12us, 169us, 173us, 224us, 228us};
    for (std::size_t index = 0; index < paths.size(); ++index) {
      paths[index].forward_delay = paths[index].reverse_delay = kDelays.at(index);
      paths[index].queue_mean = 1us;
    }
  }

  Duration draw_duration(Duration low, Duration high) {
    return Duration{std::uniform_int_distribution(low.count(), high.count())(random)};
  }

  /// Two of the four distant servers lie at a time, in turns whose length GetParam() selects.
  /// `prepare_turn` precedes each turn.
  void run_alternating_lies(const std::function<void(int)>& prepare_turn = [](int) {});

  void run_lies_with_reloads(const std::function<void()>& reload_settings) {
    random.seed(GetParam());
    run_for(2min);
    run_alternating_lies([&](int turn) {
      if (turn >= 10 && turn % 3 == 0 && checks_coverage) {
        reload_settings();
      }
    });
  }

  void apply_settings() {
    StateIndexes state_indexes{0, 1, 2, 3, 4, 5};
    state_indexes.resize(settings.server_count);
    EXPECT_TRUE(estimator->reconfigure(settings, state_indexes));
  }

  /// Polls with a scheduling latency in `delayed_packet_share` of the packets, as under CPU load.
  void poll_loaded_server(std::size_t server_index) {
    ScriptedPath& path = paths[server_index];
    const ScriptedPath unloaded_path = path;
    for (Duration* delay : {&path.forward_delay, &path.reverse_delay}) {
      if (delayed_packet_share > 0 && std::bernoulli_distribution(delayed_packet_share)(random)) {
        *delay += draw_duration(20us, random() % 8 == 0 ? 3ms : 200us);
      }
    }
    poll_server(server_index);
    path = unloaded_path;
  }

  void start_load(double share) {
    random.seed(GetParam());
    delayed_packet_share = share;
    for (std::size_t poll_count = 0; poll_count < 720; ++poll_count) {
      poll_loaded_server(poll_count % paths.size());
      update_bound();
      advance_time(160ms);
    }
  }

  /// Steps the error of server 2, and delays only the first exchange after that.
  void step_with_queues(Duration server_error, Duration forward_queue, Duration reverse_queue) {
    paths[2].server_error = server_error;
    add_delay_to_all_paths(forward_queue, reverse_queue);
    poll_server(2);
    add_delay_to_all_paths(-forward_queue, -reverse_queue);
    run_for(5s);
  }

  [[nodiscard]] double get_margin_us(std::size_t server_index) const {
    return to_microseconds(decode_saved_sources(save_state()).at(server_index).shifts.margin);
  }

  double delayed_packet_share = 0;
};

void AlternatingLiarTest::run_alternating_lies(const std::function<void(int)>& prepare_turn) {
  const Duration error = (GetParam() % 2 == 0 ? 1 : -1) * draw_duration(250us, 600us);
  const Duration max_turn = std::array<Duration, 3>{1s, 20s, 400s}.at(GetParam() % 3);
  std::array<std::size_t, 4> indexes{2, 3, 4, 5};
  for (int turn = 0; turn < 20 && !HasFailure(); ++turn) {
    prepare_turn(turn);
    std::ranges::shuffle(indexes, random);
    for (std::size_t rank = 0; rank < indexes.size(); ++rank) {
      paths[indexes.at(rank)].server_error = rank < 2 ? error : 0s;
    }
    for (Duration remaining = draw_duration(100ms, max_turn); remaining > 0s; remaining -= 160ms) {
      poll_loaded_server(random() % paths.size());
      update_bound();
      // A contradiction may be a counter jump, so the host then forgets every earlier limit.
      checks_coverage = get_diagnostics().contradiction_count == 0;
      advance_time(160ms);
    }
  }
}

TEST_P(AlternatingLiarTest, LiesThatStartWithAStepNeverOutvoteTrueTime) {
  random.seed(GetParam());
  run_for(2min);
  run_alternating_lies();
  for (ScriptedPath& path : paths) {
    path.server_error = 0s;
  }
  run_for(200s);
  checks_coverage = true;
  run_for(10s);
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

TEST_F(AlternatingLiarTest, DetourWithAShorterReverseRouteKeepsTheAnswers) {
  set_on_all_paths(&ScriptedPath::reverse_delay, 170us);
  run_for(2min);
  for (int period = 0; period < 6; ++period) {
    add_delay_to_all_paths(3ms, -120us);
    EXPECT_EQ(run_for(10s), 0);
    add_delay_to_all_paths(-3ms, 120us);
    EXPECT_EQ(run_for(20s), 0);
  }
}

TEST_P(AlternatingLiarTest, LiesThatContinueAfterARestartNeverOutvoteTrueTime) {
  random.seed(GetParam());
  run_for(2min);
  run_alternating_lies([this](int turn) {
    if (turn >= 10 && turn % 3 == 0 && checks_coverage) {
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

TEST_F(AlternatingLiarTest, ShortFreezeOnALongerRouteIsDetectedAtOnce) {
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

TEST_F(AlternatingLiarTest, FreezeInALongerOneWayDetourIsDetectedAtOnce) {
  run_for(1min);
  add_delay_to_all_paths(0ms, 3ms);
  run_for(5min);
  true_time += 1ms;
  checks_coverage = false;
  run_for(1s);
  EXPECT_TRUE(is_covered());
}

INSTANTIATE_TEST_SUITE_P(Seeds, AlternatingLiarTest, testing::Range(0, 60));

TEST_F(AlternatingLiarTest, HonestRoutesThatSwapTheirAsymmetryCostOnlyTheSizeOfTheSwap) {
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

// Each reply of a relay has the midpoint and the half-width of an interval whose ends move.
TEST_F(AlternatingLiarTest, RelaysThatMoveWithinTheirAdvertisedErrorGetNoMargin) {
  set_on_all_paths(&ScriptedPath::is_relay, true);
  for (const Duration max_distance : {50us, 900us}) {
    run_for(10min, [&] {
      for (std::size_t index = 0; index < paths.size(); ++index) {
        ASSERT_EQ(get_diagnostics().sources[index].shift_margin, 0us) << index;
        if (random() % 8 == 0) {
          const Duration early_distance = draw_duration(0us, max_distance);
          const Duration late_distance = draw_duration(0us, max_distance);
          paths[index].server_error = (late_distance - early_distance) / 2;
          paths[index].root_distance = (late_distance + early_distance) / 2 + 1ns;
        }
      }
    });
  }
}

TEST_F(AlternatingLiarTest, FullQueuesInBothDirectionsKeepTheAnswers) {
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

TEST_F(AlternatingLiarTest, OutvotedLiarsNarrowTheBoundOnceTheOtherServersHaveReplied) {
  run_for(2min);
  paths[4].server_error = paths[5].server_error = 200ms;
  poll_server(4);
  update_bound();
  EXPECT_GT(get_diagnostics().sources[4].shift_margin, 199ms);
  run_for(3s);
  EXPECT_LT(get_max_error(), 40us);
}

// The host has not seen these paths without the detour, so the swap has the timestamps of a lie.
TEST_F(AlternatingLiarTest, SwapInsideAnUnseenDetourWidensTheBoundForOneLiarWindow) {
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

TEST_F(AlternatingLiarTest, OneWayDetourThatAlternatesKeepsTheProvedAnswers) {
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

TEST_F(AlternatingLiarTest, OneWayDetourThatAlternatesAfterAGapKeepsTheProvedAnswers) {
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

// A limit: the packets are those of a route change.
TEST_F(AlternatingLiarTest, FreezeThatLooksLikeARouteChangeIsMissedForAtMostOneWindow) {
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
TEST_F(AlternatingLiarTest, FreezeShorterThanTheRoundTripsWidensTheBoundForOneWindow) {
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
