// The limits on forward jumps, and the scope of an allowance or a consent.

#include "host/jump_fixture.h"
#include "host/jump_guard.h"

namespace curlew {
namespace {

TEST_F(JumpInvariantTest, AllowanceOfARebootEndsAtTheFirstAnswer) {
  reboot_machine(1min);
  start_host();
  run_for(15s);
  set_server_errors(6, kMonth);
  expect_limit(ServiceLimit::kForwardJump);
  restart_host();
  expect_limit(ServiceLimit::kForwardJump);
}

TEST_F(JumpInvariantTest, AllowanceOfARebootDoesNotReturnWithAnUnsavedCalibration) {
  reboot_machine(1min);
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  start_host();
  run_for(15s);
  set_server_errors(6, kMonth);
  expect_limit(ServiceLimit::kForwardJump);
  restart_host();
  expect_limit(ServiceLimit::kForwardJump);
}

TEST_F(JumpInvariantTest, RestartInTheSameBootGivesNoAllowance) {
  set_server_errors(6, kMonth);
  expect_limit(ServiceLimit::kForwardJump);
  settings.system_time = true_time;
  settings.counter_identity.source_name = "tsc";
  restart_without_page();
  expect_limit(ServiceLimit::kForwardJump);
}

TEST_F(JumpInvariantTest, AllowanceOfTheSystemClockEndsAtTheFirstAnswer) {
  settings.system_time = true_time + kMonth;
  restart_host();
  run_for(15s);
  set_server_errors(6, kMonth);
  expect_limit(ServiceLimit::kForwardJump);
}

TEST(JumpGuardTest, SaveInProgressDoesNotUndoTheLowerCeilingOfAConsent) {
  const UnixTime time{1'800'000'000s};
  JumpGuard guard;
  guard.record_answer({CounterTime{1s}, time});
  Calibration calibration;
  guard.save_state(calibration, CounterTime{1s});
  guard.accept_backward_jump({CounterTime{2s}, time - 1h});
  guard.record_durable_ceiling(calibration.ceiling);
  EXPECT_EQ(guard.get_answer_ceiling(), time - 1h + kCeilingLead);
  EXPECT_TRUE(guard.take_save_request());
}

TEST(JumpGuardTest, JumpWaitsForASaveIfOnlyAFailedOneHasAnAnchor) {
  const UnixTime time{1'800'000'000s};
  JumpGuard guard;
  guard.raise_ceiling(time);
  Calibration calibration;
  guard.save_state(calibration, CounterTime{1s});
  guard.record_durable_ceiling(calibration.ceiling);
  guard.record_answer({CounterTime{1s}, time});
  guard.save_state(calibration, CounterTime{2s});
  const TimeAnchor jump{CounterTime{3s}, time + 4s};
  guard.require_saved_anchor(jump);
  EXPECT_EQ(guard.get_answer_ceiling(), jump.time);
}

TEST(JumpGuardTest, AllowanceSavedByRelease040IsNotTakenForServedTime) {
  constexpr UnixTime kServedTime{1'800'000'000s};
  constexpr CounterTime kNow{100s};
  for (const Duration allowance : {Duration{25s}, 3 * kMonth}) {
    const Calibration calibration{.anchor = TimeAnchor{kNow, kServedTime + allowance},
                                  .ceiling = kServedTime + kCeilingLead,
                                  .format_version = 3};
    const ResumePlan plan{.calibration = &calibration,
                          .is_same_boot = true,
                          .is_same_oscillator = true,
                          .is_same_counter_run = true};
    JumpGuard guard;
    guard.restore_state(plan, kServedTime, kNow);
    EXPECT_FALSE(guard.find_ceiling_wait(kServedTime + 1ms));
    guard.restore_state(plan, {}, kNow);
    EXPECT_EQ(guard.find_ceiling_wait(kServedTime), kCeilingLead);
  }
}

TEST_F(JumpInvariantTest, BackwardConsentCoversNoOtherJump) {
  reboot_machine(1s);
  set_server_errors(6, -60s);
  start_host();
  expect_limit(ServiceLimit::kBehindServedTime);
  set_reachability(false);
  run_for(3min);
  ASSERT_TRUE(host->accept_time_jump("uid 0", read_counter()));
  set_reachability(true);
  set_server_errors(6, kMonth);
  expect_limit(ServiceLimit::kForwardJump);
  set_server_errors(6, -kMonth);
  expect_limit(ServiceLimit::kBehindServedTime);
}

TEST_F(JumpInvariantTest, ConsentToAnImplausibleTimeCoversNoOtherTime) {
  reboot_machine(1min);
  disk.restore_image({});
  settings.system_time = true_time;
  set_server_errors(6, std::chrono::years{11});
  start_host();
  expect_limit(ServiceLimit::kImplausibleTime);
  set_reachability(false);
  run_for(3min);
  ASSERT_TRUE(host->accept_time_jump("uid 0", read_counter()));
  set_reachability(true);
  set_server_errors(6, std::chrono::years{20});
  expect_limit(ServiceLimit::kImplausibleTime);
}

TEST_F(JumpInvariantTest, LyingMajorityCannotAdvanceTheHostInSmallSteps) {
  expected_error.reset();
  for (const Duration error : {300s, 600s, 900s}) {
    set_server_errors(4, error);
    run_for(10min);
    ASSERT_TRUE(read_clock().has_time());
    restart_host();
  }
  set_server_errors(4, 1200s);
  expect_limit(ServiceLimit::kForwardJump);
  restart_host();
  expect_limit(ServiceLimit::kForwardJump);
  ASSERT_TRUE(host->accept_time_jump("uid 0", read_counter()));
  EXPECT_LT(run_until_answer(), 1s);
}

TEST_F(JumpInvariantTest, LyingMajorityCannotAdvanceTheHostInTwoQuickSteps) {
  expected_error.reset();
  for (const Duration error : {900s, 1800s}) {
    set_server_errors(4, error);
    run_for(20s);
  }
  EXPECT_FALSE(read_clock().has_time());
}

TEST_F(JumpInvariantTest, RepeatedFreezesNeedNoConsentBesideASilentServerAndALiar) {
  servers[4].is_reachable = false;
  servers[5].server_error = -kMonth;
  for (int freeze_count = 0; freeze_count < 4; ++freeze_count) {
    expected_error.reset();
    freeze_machine(900s);
    run_for(10s);
    expected_error = 0s;
    run_for(30s);
    EXPECT_TRUE(read_clock().has_time());
  }
}

TEST_F(JumpInvariantTest, AllServersCannotAdvanceABareMetalHostInSteps) {
  settings.guards.max_forward_jump = kBareMetalForwardJump;
  restart_host();
  run_for(5s);
  expected_error.reset();
  for (const Duration error : {37s, 900s, 1800s}) {
    set_server_errors(6, error);
    expect_limit(ServiceLimit::kForwardJump);
    restart_host();
    expect_limit(ServiceLimit::kForwardJump);
  }
  set_server_errors(6, 0s);
  run_for(3s);
  expected_error = 0s;
  EXPECT_LT(run_until_answer(), 10s);
}

TEST_F(JumpInvariantTest, BareMetalHostFollowsAMissedLeapSecondAndASuspend) {
  settings.guards.max_forward_jump = kBareMetalForwardJump;
  restart_host();
  run_for(5s);
  // The real-time clock that measures a suspend can be several seconds wrong.
  freeze_machine(1h);
  host->handle_counter_discontinuity(1h - 10s, read_counter());
  EXPECT_LT(run_until_answer(), 2s);
  run_for(1min);
  expected_error.reset();
  set_server_errors(6, 1s);
  run_for(10s);
  expected_error = 1s;
  EXPECT_TRUE(read_clock().has_time());
}

/// A documented limit: to a virtual machine, these steps look like two freezes.
TEST_F(JumpInvariantTest, VirtualMachineFollowsStepsOfAllServersUntilTheOperatorUndoesThem) {
  for (const Duration error : {900s, 1800s}) {
    expected_error.reset();
    set_server_errors(6, error);
    run_for(20s);
    expected_error = error;
    EXPECT_TRUE(read_clock().has_time());
  }
  expected_error.reset();
  set_server_errors(6, 0s);
  expect_limit(ServiceLimit::kBehindServedTime);
  ASSERT_TRUE(host->accept_time_jump("uid 0", read_counter()));
  last_served_time_ns = 0;
  expected_error = 0s;
  EXPECT_LT(run_until_answer(), 1s);
}

TEST_F(JumpInvariantTest, DriftWithinTheEnvelopeIsNoForwardJump) {
  reboot_machine(1min);
  disk.restore_image({});
  counter_rate_ppb = -1'900'000;
  settings.envelope.max_nominal_error = {2'000'000};
  settings.guards.max_forward_jump = 20ms;
  synchronize_host();
  set_reachability(false);
  run_for(30min);
  set_reachability(true);
  EXPECT_LT(run_until_answer(), 1min);
  EXPECT_FALSE(was_alarm_raised(AlarmKind::kForwardJump));
  expected_error.reset();
  set_server_errors(6, 100ms);
  expect_limit(ServiceLimit::kForwardJump);
}

}  // namespace
}  // namespace curlew
