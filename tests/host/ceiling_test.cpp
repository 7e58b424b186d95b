// The order of served time across a lost page or a reboot.

#include "client/page_reader.h"
#include "host/jump_fixture.h"

namespace curlew {
namespace {

TEST_F(JumpInvariantTest, LostPageDoesNotLetServersTurnTimeBack) {
  set_server_errors(6, -300s);
  expect_limit(ServiceLimit::kBehindServedTime);
  restart_without_page();
  expect_limit(ServiceLimit::kBehindServedTime);
}

TEST_F(UnlimitedHoldoverTest, LostPageStillOrdersHoldoverPastTheCeiling) {
  kill_host();
  run_for(60s);
  ASSERT_TRUE(read_clock().has_time());
  set_server_errors(6, -25s);
  restart_without_page();
  expect_limit(ServiceLimit::kBehindServedTime);
}

TEST_F(UnlimitedHoldoverTest, LostPageIsOrderedAfterSavesHaveFailed) {
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  run_for(1h);
  set_server_errors(6, -30s);
  restart_without_page();
  expect_limit(ServiceLimit::kBehindServedTime);
}

TEST_F(JumpInvariantTest, LostPageIsOrderedAfterSavesHaveFailed) {
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  run_for(1h);
  set_server_errors(6, -30s);
  restart_without_page();
  expect_limit(ServiceLimit::kBehindServedTime);
}

TEST_F(JumpInvariantTest, LostPageIsOrderedAfterAJumpThatNoSaveHas) {
  run_until_save();
  disk.set_fault_mode(sim::DiskFaultMode::kError);
  expected_error.reset();
  set_server_errors(6, 1500ms);
  run_for(10s);
  set_server_errors(6, 0s);
  disk.set_fault_mode(std::nullopt);
  restart_without_page();
  EXPECT_LT(run_until_answer(), 5s);
}

TEST_F(JumpInvariantTest, LostPageCostsMillisecondsWithHonestServers) {
  restart_without_page();
  EXPECT_LT(run_until_answer(), 100ms);
}

TEST_F(JumpInvariantTest, UnreadCalibrationDoesNotStopAPageThatAnsweredLongAgo) {
  set_one_way_delay(3ms);
  run_for(10min);
  ASSERT_EQ(get_status().limit, ServiceLimit::kBoundTooWide);
  kill_host();
  set_one_way_delay(100us);
  is_load_stalled = true;
  start_host();
  EXPECT_LT(run_until_answer(), 1s);
}

TEST_F(JumpInvariantTest, KillAfterAContradictionDoesNotRestoreTheSavedBound) {
  run_until_save();
  counter_origin += 60'000'000'000;
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  expected_error.reset();
  run_for(8s);
  ASSERT_EQ(get_status().limit, ServiceLimit::kBehindServedTime);
  expected_error = 0s;
  set_reachability(false);
  restart_host();
  EXPECT_EQ(run_until_answer(10s), 10s);
  restart_without_page();
  EXPECT_EQ(run_until_answer(10s), 10s);
}

TEST_F(JumpInvariantTest, CeilingCoversTheFirstAnswersAfterAnOutage) {
  set_reachability(false);
  run_for(10min);
  run_until_save();
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  set_reachability(true);
  run_until_answer();
  run_for(1s);
  reboot_machine(1s);
  set_server_errors(6, -5s);
  expected_error = -5s;
  start_host();
  EXPECT_LT(run_until_answer(), 40s);
}

TEST_F(JumpInvariantTest, CeilingCoversTheHoldoverOfAnInheritedSegment) {
  set_reachability(false);
  settings.servers[0].name = "d1";
  host->reconfigure(settings, read_counter());
  run_for(45s);
  ASSERT_TRUE(read_clock().has_time());
  const Calibration saved = decode_calibration(disk.get_image().at("calibration")).value();
  EXPECT_GT(saved.ceiling, true_time);
}

TEST_F(JumpInvariantTest, CeilingCoversTheHoldoverAfterARestartIntoAnOutage) {
  for (const Duration run_duration : {25'000ms, 500ms}) {
    set_reachability(true);
    run_for(2min);
    run_until_save();
    run_for(7s);
    set_reachability(false);
    for (Duration elapsed{}; elapsed < 50s; elapsed += run_duration) {
      restart_host();
      run_for(run_duration);
      ASSERT_TRUE(read_clock().has_time());
      const Calibration saved = decode_calibration(disk.get_image().at("calibration")).value();
      ASSERT_GT(saved.ceiling, true_time);
      ASSERT_NEAR(saved.rate.value().ppb, kTrueRatePpb, 100);
    }
  }
}

TEST_F(JumpInvariantTest, CeilingCoversTheFirstAnswersAfterARebootAndAfterAStep) {
  for (const bool is_reboot : {true, false}) {
    expected_error.reset();
    if (is_reboot) {
      reboot_machine(1h);
      start_host();
    } else {
      run_until_save();
      set_server_errors(6, 500s);
      run_for(2s);
    }
    run_until_answer();
    run_for(100ms);
    const Calibration saved = decode_calibration(disk.get_image().at("calibration")).value();
    EXPECT_GT(saved.ceiling.time_since_epoch().count(), last_served_time_ns) << is_reboot;
  }
}

TEST_F(JumpInvariantTest, CeilingCoversTheFirstAnswersAfterARejectedCalibration) {
  reboot_machine(1h);
  disk.restore_image({{"calibration", {1, 2, 3}}});
  start_host();
  run_until_answer();
  run_for(100ms);
  EXPECT_TRUE(is_alarm_active(AlarmKind::kCalibrationRejected));
  reboot_machine(1s);
  set_server_errors(6, -5s);
  expected_error = -5s;
  start_host();
  EXPECT_LT(run_until_answer(), 40s);
}

TEST_F(JumpInvariantTest, DurableCeilingKeepsTheOrderAfterTheDiskHasFailed) {
  settings.guards.requires_durable_ceiling = true;
  for (const bool is_daemon_killed : {false, true}) {
    restart_host();
    run_for(10s);
    disk.set_fault_mode(sim::DiskFaultMode::kError);
    if (is_daemon_killed) {
      kill_host();
    }
    run_for(2min);
    EXPECT_FALSE(read_clock().has_time());
    reboot_machine(10s);
    disk.set_fault_mode(std::nullopt);
    expected_error = *expected_error - 110s;
    set_server_errors(6, *expected_error);
    start_host();
    EXPECT_LT(run_until_answer(), 30s);
  }
}

TEST_F(JumpInvariantTest, DurableCeilingAlsoEndsTheSegmentOfADaemonWithoutIt) {
  for (const Duration downtime : {1s, 40s}) {
    settings.guards.requires_durable_ceiling = false;
    disk.set_fault_mode(std::nullopt);
    restart_host();
    run_for(1min);
    kill_host();
    disk.set_fault_mode(sim::DiskFaultMode::kError);
    run_for(downtime);
    ASSERT_TRUE(read_clock().has_time());
    settings.guards.requires_durable_ceiling = true;
    start_host();
    run_for(5ms);
    kill_host();
    run_for(30s);
    EXPECT_FALSE(read_clock().has_time());
  }
}

TEST_F(JumpInvariantTest, DurableCeilingFallsWithAConsentToABackwardJump) {
  settings.guards.requires_durable_ceiling = true;
  restart_host();
  run_for(10s);
  expected_error.reset();
  set_server_errors(6, -500s);
  run_for(20s);
  last_served_time_ns = 0;
  ASSERT_TRUE(host->accept_time_jump("operator", read_counter()));
  run_for(1ms);
  ASSERT_TRUE(read_clock().has_time());
  kill_host();
  run_for(30s);
  EXPECT_FALSE(read_clock().has_time());
}

TEST_F(JumpInvariantTest, DurableCeilingCostsAnswersOnlyWhileSavesFail) {
  settings.guards.requires_durable_ceiling = true;
  reboot_machine(1h);
  disk.restore_image({});
  start_host();
  EXPECT_LT(run_until_answer(), 2s);
  run_for(10s);
  unanswered_probe_count = 0;
  run_for(2min);
  restart_host();
  run_for(1min);
  EXPECT_EQ(unanswered_probe_count, 0);
  for (const sim::DiskFaultMode mode : {sim::DiskFaultMode::kError, sim::DiskFaultMode::kStall}) {
    disk.set_fault_mode(mode);
    run_for(11s);
    expect_limit(ServiceLimit::kCommitWait);
    disk.set_fault_mode(std::nullopt);
    EXPECT_LT(run_until_answer(), 12s);
  }
}

TEST_F(JumpInvariantTest, RestartDoesNotTrustACeilingWhoseSyncFailed) {
  disk.set_fault_mode(sim::DiskFaultMode::kError);
  run_for(40s);
  ASSERT_FALSE(read_clock().has_time());
  // The page cache still has the contents of the failed save.
  sim::DiskImage image = disk.get_image();
  Calibration cached = decode_calibration(image.at("calibration")).value();
  cached.ceiling = true_time + 30s;
  encode_calibration(cached, image.at("calibration"));
  disk.restore_image(image);
  restart_host();
  EXPECT_EQ(run_until_answer(10s), 10s);
  disk.set_fault_mode(std::nullopt);
  EXPECT_LT(run_until_answer(), 12s);
}

TEST_F(JumpInvariantTest, RestartWithAnEmptyDiskKeepsAnsweringUntilItsFirstSave) {
  kill_host();
  disk.restore_image({});
  disk.set_fault_mode(sim::DiskFaultMode::kStall);
  start_host();
  run_for(15s);
  disk.set_fault_mode(std::nullopt);
  run_for(1min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

/// The documented limit of that setting, with a failed disk, no system clock and six false servers.
TEST_F(UnlimitedHoldoverTest, RebootRepeatsOnlyTheTimesPastTheSavedCeiling) {
  const std::int64_t saved_time_ns = read_clock().time_ns;
  disk.set_fault_mode(sim::DiskFaultMode::kError);
  run_for(2min);
  const std::int64_t last_time_ns = std::exchange(last_served_time_ns, 0);
  reboot_machine(10s);
  set_server_errors(6, -60s);
  expected_error = -60s;
  start_host();
  run_until_answer();
  EXPECT_GT(read_clock().time_ns, saved_time_ns + Duration{20s}.count());
  EXPECT_LT(read_clock().time_ns, last_time_ns);
}

TEST_F(JumpInvariantTest, NewPageWaitsForTheHoldoverOfOneThatMayHaveMoved) {
  kill_host();
  const ClockPage moved_page = *page;
  delete_runtime_files();
  settings.guards.may_have_moved_page = true;
  start_host();
  run_for(1min);
  restart_host();
  EXPECT_LT(run_until_answer(), 2min);
  EXPECT_FALSE(read_page_at(moved_page, read_counter()).has_time());
  reboot_machine(1min);
  start_host();
  EXPECT_LT(run_until_answer(), 2s);
}

TEST_F(UnlimitedHoldoverTest, SystemClockOrdersARebootAfterAnswersPastTheCeiling) {
  for (const bool is_daemon_dead : {false, true}) {
    set_server_errors(6, 0s);
    disk.set_fault_mode(std::nullopt);
    settings.system_time = true_time;
    restart_host();
    run_for(2min);
    is_daemon_dead ? kill_host() : disk.set_fault_mode(sim::DiskFaultMode::kFull);
    run_for(70s);
    ASSERT_TRUE(read_clock().has_time());
    reboot_machine(10s);
    set_server_errors(6, -30s);
    expected_error.reset();
    settings.system_time = true_time;
    start_host();
    EXPECT_LT(run_until_answer(), 30s);
  }
}

TEST_F(UnlimitedHoldoverTest, SystemClockOrdersARebootAfterAnHourWithoutASave) {
  settings.system_time = true_time;
  restart_host();
  run_for(2min);
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  run_for(1h);
  reboot_machine(10s);
  set_server_errors(6, -30s);
  expected_error.reset();
  settings.system_time = true_time;
  start_host();
  EXPECT_LT(run_until_answer(), 30s);
}

TEST_F(JumpInvariantTest, WrongSystemClockDelaysOnlyTheFirstReboot) {
  reboot_machine(1min);
  settings.system_time = true_time;
  synchronize_host();
  reboot_machine(1min);
  settings.system_time = true_time + 30min;
  start_host();
  expect_limit(ServiceLimit::kBehindServedTime);
  ASSERT_TRUE(host->accept_time_jump("uid 0", read_counter()));
  EXPECT_LT(run_until_answer(), 100ms);
  run_for(20s);
  for (const Duration error : {30min, 5min, 5min, 0min, 0min}) {
    reboot_machine(1min);
    settings.system_time = true_time + error;
    start_host();
    EXPECT_LT(run_until_answer(), 100ms);
    run_for(20s);
  }
}

TEST_F(JumpInvariantTest, CorrectionOfTheSystemClockEndsTheWaitAfterEachReboot) {
  for (int boot_index = 0; boot_index < 2; ++boot_index) {
    settings.system_time = true_time;
    restart_host();
    run_for(1min);
    reboot_machine(1min);
    settings.read_system_time = [this, correction_time = true_time + 21s] {
      return true_time + (true_time < correction_time ? 2h : 0h);
    };
    settings.system_time = settings.read_system_time();
    start_host();
    expect_limit(ServiceLimit::kBehindServedTime);
    run_for(3s);
    ASSERT_TRUE(read_clock().has_time());
  }
}

TEST_F(UnlimitedHoldoverTest, BackwardStepOfTheSystemClockKeepsTheSavedCeilingAndASmallExtension) {
  for (const bool is_extension_small : {false, true}) {
    set_server_errors(6, 0s);
    settings.system_time = true_time;
    restart_host();
    run_for(2min);
    kill_host();
    run_for(is_extension_small ? 70s : 1s);
    ASSERT_TRUE(read_clock().has_time());
    const std::int64_t last_time_ns = read_clock().time_ns;
    reboot_machine(10s);
    set_server_errors(6, -20s);
    expected_error.reset();
    settings.system_time = true_time + (is_extension_small ? 0h : 2h);
    settings.read_system_time = [this] { return true_time - 1h; };
    start_host();
    EXPECT_LT(run_until_answer(), 45s);
    EXPECT_GT(read_clock().time_ns, last_time_ns);
  }
}

TEST_F(JumpInvariantTest, LateFirstAnswerKeepsTheCeilingExtension) {
  reboot_machine(1min);
  set_reachability(false);
  settings.system_time = true_time;
  start_host();
  run_for(2h);
  set_reachability(true);
  run_for(2min);
  EXPECT_TRUE(decode_calibration(disk.get_image().at("calibration"))->has_accurate_system_clock);
}

TEST_F(JumpInvariantTest, SuspendBeforeTheFirstAnswerKeepsTheCeilingExtension) {
  reboot_machine(1min);
  settings.system_time = true_time;
  start_host();
  freeze_machine(1h);
  host->handle_counter_discontinuity(1h, read_counter());
  run_for(1min);
  EXPECT_TRUE(decode_calibration(disk.get_image().at("calibration"))->has_accurate_system_clock);
}

TEST_F(JumpInvariantTest, PreviousCalibrationCoversTheAnswersAfterAStep) {
  expected_error.reset();
  run_until_save();
  set_server_errors(6, 500s);
  run_for(2s);
  run_until_answer();
  run_for(100ms);
  reboot_machine(1s);
  disk.restore_image(
      {{"calibration", {1, 2, 3}}, {"calibration.old", disk.get_image().at("calibration.old")}});
  set_server_errors(6, 490s);
  start_host();
  EXPECT_LT(run_until_answer(), 45s);
}

}  // namespace
}  // namespace curlew
