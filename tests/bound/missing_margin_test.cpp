// Two servers lie until their margins have expired. A third one starts to lie when they stop, and
// its shift margin must keep true time in the vote until one of them has replied again.

#include <gtest/gtest.h>

#include <algorithm>
#include <optional>

#include "bound/bound_driver.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

class MissingMarginTest : public testing::Test, public BoundDriver {
 protected:
  static constexpr std::size_t kNextLiarIndex = 4;

  MissingMarginTest() : BoundDriver({.server_count = 6}) {
    set_on_all_paths(&ScriptedPath::queue_mean, 0us);
    set_on_all_paths(&ScriptedPath::root_distance, 2us);
    set_delay(0, 500us);
    set_delay(1, 500us);
  }

  void set_delay(std::size_t server_index, Duration delay) {
    paths[server_index].forward_delay = paths[server_index].reverse_delay = delay;
  }

  void start_first_lies(Duration server_error) {
    run_for(10min);
    paths[2].server_error = paths[3].server_error = server_error;
    run_for(7min);
  }

  /// Gives the next liar's path `jitter`, and ends with an exchange that has no queue.
  void run_with_jitter(Duration jitter, int poll_count) {
    const Duration delay = paths[kNextLiarIndex].forward_delay;
    set_delay(kNextLiarIndex, delay + jitter / 2);
    run_for(poll_count * poll_interval);
    set_delay(kNextLiarIndex, delay);
    run_for(poll_interval);
  }

  /// Returns by how much the bound misses true time after the first reply with `server_error`.
  double start_next_lie(Duration server_error) {
    poll_server(2);
    poll_server(3);
    paths[2].server_error = paths[3].server_error = 0us;
    paths[kNextLiarIndex].server_error = server_error;
    checks_coverage = false;
    poll_server(kNextLiarIndex);
    update_bound();
    EXPECT_TRUE(bound);
    return to_microseconds(get_miss());
  }
};

TEST_F(MissingMarginTest, JumpOfTwiceTheToleranceKeepsTrueTime) {
  set_delay(kNextLiarIndex, 175us);
  start_first_lies(330us);
  run_with_jitter(150us, 20);
  EXPECT_EQ(start_next_lie(330us), 0);
}

TEST_F(MissingMarginTest, JumpJustAboveTheToleranceKeepsTrueTime) {
  set_delay(kNextLiarIndex, 175us);
  start_first_lies(330us);
  run_with_jitter(300us, 20);
  EXPECT_EQ(start_next_lie(330us), 0);
  checks_coverage = true;
  run_for(4min);
}

TEST_F(MissingMarginTest, JumpWithinTheProvedDriftOfASlowPollKeepsTrueTime) {
  poll_interval = 16s;
  for (std::size_t index = 2; index < paths.size(); ++index) {
    set_delay(index, 30us);
  }
  start_first_lies(100us);
  run_for(4s);
  EXPECT_EQ(start_next_lie(100us), 0);
  checks_coverage = true;
  run_for(12min);
}

TEST_F(MissingMarginTest, JumpJustAfterARestartKeepsTrueTime) {
  start_first_lies(280us);
  run_with_jitter(80us, 20);
  ASSERT_TRUE(restart_from(save_state()));
  run_with_jitter(80us, 4);
  EXPECT_EQ(start_next_lie(280us), 0);
}

TEST_F(MissingMarginTest, JumpDuringARestartKeepsTrueTime) {
  start_first_lies(280us);
  ASSERT_TRUE(restart_from(save_state()));
  EXPECT_EQ(start_next_lie(280us), 0);
}

TEST_F(MissingMarginTest, JumpAfterARetractionKeepsTrueTime) {
  start_first_lies(280us);
  estimator->retract_exchanges(kNextLiarIndex, counter - 1s);
  EXPECT_EQ(start_next_lie(280us), 0);
}

TEST_F(MissingMarginTest, HourOfAlternatingStepsDoesNotHideTheNextOne) {
  run_for(5min);
  Duration& error = paths[kNextLiarIndex].server_error;
  run_for(1h, [&] {
    ASSERT_TRUE(error == 0s || get_diagnostics().sources[kNextLiarIndex].shift_margin >= error);
    error = 80us - error;
  });
}

TEST_F(MissingMarginTest, MarginsOutlastAnUndecidedMonthEndAndALeapSecondGetsNone) {
  for (const Duration leap : {0s, 1s, -1s}) {
    paths[2].server_error = paths[3].server_error = 0us;
    run_for(10min);
    paths[2].server_error = 280us;
    run_for(10s);
    estimator->handle_time_scale_step();
    true_time += leap;
    paths[3].server_error = 280us;
    run_for(3s);
    const std::vector<SourceDiagnostics> sources = get_diagnostics().sources;
    for (std::size_t index = 0; index < sources.size(); ++index) {
      EXPECT_NEAR(to_microseconds(sources[index].shift_margin),
                  to_microseconds(paths[index].server_error), 30)
          << index;
    }
  }
}

TEST_F(MissingMarginTest, ServerThatRampedFromTheStartVotesAgainAfterALiarWindow) {
  run_for(2min, [this] { paths[kNextLiarIndex].server_error += 200us; });
  paths[kNextLiarIndex].server_error = 0us;
  run_for(1min);
  EXPECT_GT(get_diagnostics().sources[kNextLiarIndex].shift_margin, 1s);
  run_for(3min);
  EXPECT_EQ(get_diagnostics().sources[kNextLiarIndex].shift_margin, 0s);
}

TEST_F(MissingMarginTest, JumpOfAClaimedRelayWithinTwiceItsRootDistanceKeepsTrueTime) {
  set_delay(kNextLiarIndex, 20us);
  paths[kNextLiarIndex].is_relay = true;
  paths[kNextLiarIndex].root_distance = 200us;
  start_first_lies(330us);
  EXPECT_EQ(start_next_lie(330us), 0);
}

TEST_F(MissingMarginTest, FalseDeclarationsRemoveNoMarginFromTheUndeclaredBound) {
  set_delay(kNextLiarIndex, 20us);
  for (std::size_t index = 0; index < 2; ++index) {
    paths[index].min_delays = {.forward = 300us, .reverse = 600us};
  }
  checks_coverage = false;
  start_first_lies(250us);
  ASSERT_GT(start_next_lie(150us), 0);
  const std::optional<Bound> undeclared = estimator->find_undeclared_bound();
  ASSERT_TRUE(undeclared);
  EXPECT_LE(to_microseconds(undeclared->earliest - true_time), 0);
  run_for(2s);
  EXPECT_LE(estimator->find_undeclared_bound().value().earliest, true_time);
}

TEST_F(MissingMarginTest, SameLiesWithoutDeclarationsKeepTrueTime) {
  set_delay(kNextLiarIndex, 20us);
  start_first_lies(250us);
  EXPECT_EQ(start_next_lie(150us), 0);
}

}  // namespace
}  // namespace curlew
