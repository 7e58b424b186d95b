// At most two servers lie at any instant, but more within the liar window.

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "bound/bound_driver.h"
#include "support/known_failure.h"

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
  void run_alternating_lies();
};

void AlternatingLiarTest::run_alternating_lies() {
  const Duration error = (GetParam() % 2 == 0 ? 1 : -1) * draw_duration(250us, 600us);
  const Duration max_turn = std::array<Duration, 3>{1s, 20s, 400s}.at(GetParam() % 3);
  std::array<std::size_t, 4> indexes{2, 3, 4, 5};
  for (int turn = 0; turn < 20 && !HasFailure(); ++turn) {
    std::ranges::shuffle(indexes, random);
    for (std::size_t rank = 0; rank < indexes.size(); ++rank) {
      paths[indexes.at(rank)].server_error = rank < 2 ? error : 0s;
    }
    for (Duration remaining = draw_duration(100ms, max_turn); remaining > 0s; remaining -= 160ms) {
      poll_server(random() % paths.size());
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

TEST_F(AlternatingLiarTest, SwapInsideADetourCostsNothingAfterItsEnd) {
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
  EXPECT_LT(get_max_error(), 300us);
}

/// One server lies at a time: each only while it answers this host.
TEST_F(AlternatingLiarTest, LiesThatLastOnlyForEachPollDoNotOutvoteTrueTime) {
  checks_coverage = false;
  for (ScriptedPath& path : paths) {
    path.server_error = 360us;
  }
  run_for(1min);
  ASSERT_TRUE(bound);
  EXPECT_KNOWN_FAILURE(bound->earliest <= true_time - (counter - bound->counter),
                       "journal/bug-liars-take-turns.md");
}

}  // namespace
}  // namespace curlew
