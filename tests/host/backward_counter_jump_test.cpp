// The order of served time across a backward jump of the counter.

#include <random>

#include "host/jump_fixture.h"

namespace curlew {
namespace {

TEST_F(JumpInvariantTest, BackwardCounterJumpWithServersBehindKeepsTheOrder) {
  expected_error.reset();
  Duration error{};
  for (const Duration jump : {Duration{300ms}, Duration{2s}, Duration{1min}}) {
    for (Duration phase{}; phase < 1s; phase += 90ms) {
      run_for(30s + phase);
      counter_origin -= jump.count();
      set_server_errors(6, error -= 5s);
      // The timer of a real daemon does not depend on the counter.
      host->handle_timer(read_counter());
      EXPECT_LT(run_until_answer(), 10s);
    }
  }
}

TEST_F(JumpInvariantTest, BackwardCounterJumpAfterAPauseKeepsTheOrder) {
  expected_error.reset();
  is_paused = true;
  run_for(20s);
  counter_origin -= Duration{1min}.count();
  set_server_errors(6, -30s);
  is_paused = false;
  host->handle_counter_discontinuity(0s, read_counter(), 21s);
  EXPECT_LT(run_until_answer(), 32s);
}

TEST_F(JumpInvariantTest, BackwardCounterJumpWithoutADaemonKeepsTheOrder) {
  expected_error.reset();
  run_until_save();
  run_for(5s);
  kill_host();
  run_for(3s);
  // The counter is then between the last save and the last publication.
  counter_origin -= Duration{6s}.count();
  set_server_errors(6, -10s);
  start_host();
  EXPECT_LT(run_until_answer(), 40s);
}

TEST_F(JumpInvariantTest, BackwardCounterJumpWithinAPauseKeepsTheOrder) {
  expected_error.reset();
  is_paused = true;
  run_for(20s);
  counter_origin -= Duration{10s}.count();
  set_server_errors(6, -30s);
  is_paused = false;
  // The daemon reports this after has_counter_lost_time().
  host->handle_counter_discontinuity(0s, read_counter(), 21s);
  EXPECT_LT(run_until_answer(), 32s);
}

TEST_F(JumpInvariantTest, BackwardCounterJumpWithinADowntimeKeepsTheOrder) {
  expected_error.reset();
  kill_host();
  run_for(20s);
  max_counter_before_jump = read_counter();
  counter_origin -= Duration{10s}.count();
  set_server_errors(6, -30s);
  start_host();
  run_for(3s);
  EXPECT_LT(run_until_answer(), 30s);
}

TEST_F(UnlimitedHoldoverTest, BackwardCounterJumpAfterHoldoverPastTheCeilingKeepsTheOrder) {
  expected_error.reset();
  kill_host();
  run_for(60s);
  ASSERT_TRUE(read_clock().has_time());
  max_counter_before_jump = read_counter();
  counter_origin -= Duration{100s}.count();
  set_server_errors(6, -20s);
  start_host();
  EXPECT_LT(run_until_answer(), 21s);
}

TEST_F(JumpInvariantTest, SmallContradictionOfAnUnattendedPageCostsNoWait) {
  for (const Duration server_error : {-1ms, 1ms}) {
    kill_host();
    expected_error.reset();
    set_server_errors(6, server_error);
    start_host();
    run_for(3s);
    expected_error = server_error;
    EXPECT_TRUE(read_clock().has_time());
    run_for(4min);
  }
}

TEST_F(JumpInvariantTest, UndetectedCounterJumpWithinADowntimeKeepsTheOrder) {
  for (const Duration server_error : {-30s, -5s}) {
    for (const bool has_calibration : {true, false}) {
      set_server_errors(6, 0s);
      reboot_machine(10min);
      synchronize_host();
      expected_error.reset();
      kill_host();
      run_for(20s);
      const std::int64_t last_time_ns = std::exchange(last_served_time_ns, 0);
      counter_origin -= Duration{10s}.count();
      set_server_errors(6, server_error);
      if (!has_calibration) {
        disk.restore_image({});
      }
      start_host();
      run_for(3s);
      restart_host();
      EXPECT_LT(run_until_answer(), 3min);
      EXPECT_GE(read_clock().time_ns, last_time_ns);
    }
  }
}

TEST_F(JumpInvariantTest, UndetectedCounterJumpKeepsTheOrderThroughASecondCrash) {
  std::mt19937 random(39);
  for (int trial = 0; trial < 20; ++trial) {
    set_server_errors(6, 0s);
    reboot_machine(10min);
    synchronize_host();
    expected_error.reset();
    kill_host();
    run_for(20s);
    const std::int64_t last_time_ns = std::exchange(last_served_time_ns, 0);
    counter_origin -= Duration{10s}.count();
    set_server_errors(6, -1s * static_cast<int>(1 + random() % 9));
    start_host();
    for (int step = 0; step < 5000 && read_clock().has_time(); ++step) {
      run_for(1ms);
    }
    ASSERT_FALSE(read_clock().has_time());
    run_for(10ms * static_cast<int>(random() % 50));
    restart_host();
    EXPECT_LT(run_until_answer(), 3min);
    ASSERT_GE(read_clock().time_ns, last_time_ns) << trial;
  }
}

/// The documented limit: to the new daemon, this is a downtime of 10 s.
TEST_F(JumpInvariantTest, EqualJumpsOfTheCounterAndAllServersRepeatOnlyThatTime) {
  kill_host();
  run_for(20s);
  const std::int64_t last_time_ns = std::exchange(last_served_time_ns, 0);
  counter_origin -= Duration{10s}.count();
  set_server_errors(6, -10s);
  expected_error = -10s;
  start_host();
  run_for(9s);
  ASSERT_TRUE(read_clock().has_time());
  EXPECT_LT(read_clock().time_ns, last_time_ns);
  run_for(1100ms);
  EXPECT_GT(read_clock().time_ns, last_time_ns);
}

}  // namespace
}  // namespace curlew
