// What survives a restart or a reboot while only the slots of the file `ceiling` can be written.

#include "host/jump_fixture.h"

namespace curlew {
namespace {

TEST_F(JumpInvariantTest, FullDiskCostsNeitherAnswersNorTheOrder) {
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  for (int boot_index = 0; boot_index < 3; ++boot_index) {
    unanswered_probe_count = 0;
    run_for(5min);
    restart_host();
    EXPECT_EQ(get_status().bound_terms.has_value(), boot_index == 0);
    run_for(1min);
    EXPECT_EQ(unanswered_probe_count, 0);
    EXPECT_TRUE(is_alarm_active(AlarmKind::kSaveFailed));
    reboot_machine(10s);
    expected_error = *expected_error - 60s;
    set_server_errors(6, *expected_error);
    start_host();
    EXPECT_TRUE(host->get_progress().loaded_calibration);
    EXPECT_LT(run_until_answer(), 81s);
    run_for(5s);
  }
}

TEST_F(JumpInvariantTest, TornSlotLeavesThePreviousCeiling) {
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  run_for(5min);
  const UnixTime newest_ceiling = CalibrationStore(disk).load_calibrations().generations[0].ceiling;
  const sim::DiskImage image = disk.get_image();
  for (const std::size_t offset : {40, 4096 + 40}) {
    sim::DiskImage torn_image = image;
    ++torn_image.at("ceiling").at(offset);
    disk.restore_image(torn_image);
    EXPECT_GT(CalibrationStore(disk).load_calibrations().generations[0].ceiling,
              newest_ceiling - 11s);
  }
}

TEST_F(JumpInvariantTest, StaleSlotWithAHigherSequenceHidesNoNewerCalibration) {
  const sim::DiskImage early_image = disk.get_image();
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  run_for(10min);
  kill_host();
  const Bytes stale_slots = disk.get_image().at("ceiling");
  // Release 0.6.0 ignores the slots, and continues the calibration's sequence.
  disk.set_fault_mode(std::nullopt);
  disk.restore_image(early_image);
  start_host();
  run_for(3min);
  const UnixTime last_time{Duration{read_clock().time_ns}};
  kill_host();
  sim::DiskImage image = disk.get_image();
  image.at("ceiling") = stale_slots;
  disk.restore_image(image);
  const Calibration loaded = CalibrationStore(disk).load_calibrations().generations[0];
  EXPECT_GT(loaded.ceiling, last_time);
  EXPECT_GT(loaded.sequence, 60U);
}

TEST_F(JumpInvariantTest, FullDiskWithoutACeilingFileGivesItTheBlocksOfTheBackup) {
  kill_host();
  sim::DiskImage image = disk.get_image();
  image.erase("ceiling");
  disk.restore_image(image);
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  start_host();
  run_for(2min);
  EXPECT_EQ(unanswered_probe_count, 0);
  EXPECT_EQ(disk.get_image().at("calibration"), image.at("calibration"));
}

TEST_F(JumpInvariantTest, RestartOfABootWithAFullDiskKeepsTheHoldover) {
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  reboot_machine(1min);
  synchronize_host();
  stop_servers(6);
  restart_host();
  run_for(45s);
  EXPECT_EQ(unanswered_probe_count, 0);
  disk.set_fault_mode(sim::DiskFaultMode::kError);
  run_for(30s);
  EXPECT_FALSE(read_clock().has_time());
}

TEST_F(JumpInvariantTest, SecondRebootWithAFullDiskLoadsACalibrationWithoutARate) {
  reboot_machine(10s);
  disk.restore_image({});
  start_host();
  run_for(2s);
  ASSERT_TRUE(host->get_progress().saved_calibration);
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  reboot_machine(1min);
  start_host();
  ASSERT_TRUE(host->get_progress().loaded_calibration);
  run_for(2s);
  reboot_machine(1min);
  start_host();
  EXPECT_TRUE(host->get_progress().loaded_calibration);
}

TEST_F(JumpInvariantTest, RestartAfterARebootWithAFullDiskKeepsTheBaseline) {
  const Duration baseline_span = get_status().baseline_span;
  ASSERT_GT(baseline_span, 1min);
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  reboot_machine(1min);
  start_host();
  run_for(30s);
  restart_host();
  run_for(2s);
  EXPECT_GE(get_status().baseline_span, baseline_span - 10s);
}

TEST_F(JumpInvariantTest, SlotKeepsABackwardConsentAfterARebootWithAFullDisk) {
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  reboot_machine(1min);
  synchronize_host();
  expected_error.reset();
  set_server_errors(6, -24h);
  expect_limit(ServiceLimit::kBehindServedTime);
  last_served_time_ns = 0;
  ASSERT_TRUE(host->accept_time_jump("operator", read_counter()));
  run_for(30s);
  restart_host();
  run_for(10s);
  EXPECT_TRUE(read_clock().has_time());
  reboot_machine(1min);
  start_host();
  EXPECT_LT(run_until_answer(), 2s);
}

}  // namespace
}  // namespace curlew
