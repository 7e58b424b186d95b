#include <algorithm>

#include "common/checksum.h"
#include "common/machine_id.h"
#include "host/world/host_fixture.h"
#include "support/fixture_file.h"

namespace curlew {
namespace {

class RestartTest : public HostFixture {
 protected:
  void SetUp() override { synchronize_host(); }

  /// Starts the host and checks that its first answer is prompt and has the saved rate.
  void expect_resumed_rate(double expected_rate_ppb = kTrueRatePpb) {
    start_host();
    EXPECT_LT(run_until_answer(), 50ms);
    EXPECT_NEAR(read_clock().rate_ppb, expected_rate_ppb, 250);
    EXPECT_TRUE(host->get_progress().loaded_calibration);
    run_for(1min);
  }

  /// Starts the host and checks that it reports unusable state, relearns and replaces the state.
  void expect_rejected_state() {
    start_host();
    EXPECT_LT(run_until_answer(), 50ms);
    EXPECT_FALSE(host->get_progress().loaded_calibration);
    run_for(50ms);
    EXPECT_TRUE(is_alarm_active(AlarmKind::kCalibrationRejected));
    run_for(1min);
    EXPECT_FALSE(is_alarm_active(AlarmKind::kCalibrationRejected));
  }

  void corrupt_file(const std::string& name) {
    sim::DiskImage image = disk.get_image();
    image.at(name).at(100) ^= 1;
    disk.restore_image(image);
  }
};

TEST_F(RestartTest, SavesEveryTenSecondsAndRaisesNoAlarm) {
  const std::uint64_t sequence = host->get_progress().saved_calibration->sequence;
  run_for(100s);
  EXPECT_EQ(host->get_progress().saved_calibration->sequence, sequence + 10);
  EXPECT_LE(get_status().last_save_age.value(), 10s);
  EXPECT_TRUE(alarms.empty());
}

TEST_F(RestartTest, CrashLeavesNoGapAndLoadsTheLastReportedSave) {
  const std::uint64_t sequence = host->get_progress().saved_calibration->sequence;
  kill_host();
  run_for(5s);
  expect_resumed_rate();
  EXPECT_EQ(unanswered_probe_count, 0);
  EXPECT_EQ(host->get_progress().loaded_calibration->sequence, sequence);
  EXPECT_GT(host->get_progress().saved_calibration->sequence, sequence);
}

TEST_F(RestartTest, CrashWithAnEmptyDiskKeepsThePagesRateUntilItIsRelearned) {
  kill_host();
  disk.restore_image({});
  start_host();
  for (int step = 0; step < 300; ++step) {
    run_for(100ms);
    ASSERT_NEAR(read_clock().rate_ppb, kTrueRatePpb, 5'000) << step;
  }
  EXPECT_EQ(unanswered_probe_count, 0);
  EXPECT_EQ(read_clock().status, ClockStatus::kSynchronized);
}

TEST_F(RestartTest, CrashDuringAnOutageKeepsHoldover) {
  kill_host();
  stop_servers(6);
  start_host();
  run_for(30s);
  EXPECT_EQ(unanswered_probe_count, 0);
  EXPECT_EQ(get_status().limit, ServiceLimit::kHoldover);
}

TEST_F(RestartTest, RestartBehindAQueueDoesNotShortenTheHoldover) {
  disable_durable_ceiling();
  // The new interval is narrower than the page's, but one end can be over 1 ms from the estimate.
  for (Duration queue = 900us; queue < 2ms; queue += 50us) {
    set_one_way_delay(100us);
    run_for(10min);
    kill_host();
    for (int step = 0; step < 2'000 && read_clock().get_bound_ns() < 900'000; ++step) {
      run_for(100ms);
    }
    for (TestServer& server : servers) {
      server.forward_delay += queue;
    }
    start_host();
    run_for(3s);
    ASSERT_EQ(unanswered_probe_count, 0) << queue.count();
  }
}

TEST_F(RestartTest, RebootAfterADayResumesFromTheSavedRate) {
  reboot_machine(24h);
  expect_resumed_rate();
  EXPECT_TRUE(alarms.empty());
}

TEST_F(RestartTest, DelayedFirstAnswerHasTheSavedRateAndANewFrequencyFollows) {
  constexpr double kChangePpb = 6'000;
  reboot_machine(10s);
  counter_rate_ppb += kChangePpb;
  start_host();
  const Duration wait = run_until_answer();
  ASSERT_GT(wait, 8s);
  EXPECT_NEAR(read_clock().rate_ppb, kTrueRatePpb, 250 + 100 * to_seconds(wait));
  run_for(4s);
  EXPECT_NEAR(read_clock().rate_ppb, kTrueRatePpb + kChangePpb, 250);
}

TEST_F(RestartTest, BootWithoutServersDoesNotOverwriteTheCalibration) {
  reboot_machine(1min);
  const sim::DiskImage expected_image = disk.get_image();
  stop_servers(6);
  start_host();
  run_for(1min);
  EXPECT_FALSE(host->request_save(read_counter()));
  EXPECT_EQ(disk.get_image(), expected_image);
}

TEST_F(RestartTest, FastRebootWaitsForTheCeilingAcrossACrash) {
  reboot_machine(1s);
  start_host();
  run_for(15s);
  EXPECT_EQ(get_status().limit, ServiceLimit::kBehindServedTime);
  kill_host();
  start_host();
  const Duration wait = run_until_answer();
  EXPECT_GE(wait, 3s);
  EXPECT_LE(wait, 15s);
}

TEST_F(RestartTest, CeilingKeepsTimeMonotonicWhenAllServersAreBehind) {
  reboot_machine(1min);
  set_server_errors(6, -5min);
  expected_error = -5min;
  start_host();
  run_for(1s);
  EXPECT_TRUE(is_alarm_active(AlarmKind::kBehindServedTime));
  EXPECT_GT(run_until_answer(), 4min);
  EXPECT_TRUE(read_clock().has_time());
  EXPECT_FALSE(is_alarm_active(AlarmKind::kBehindServedTime));
}

TEST_F(RestartTest, CommitWaitExceedsTwoBoundsWithoutADisk) {
  reboot_machine(0s);
  disk.restore_image({});
  settings.poll_interval = 300us;
  start_host();
  run_for(Duration{2 * kMaxBoundNs} + 100us);
  EXPECT_GE(host->get_progress().exchange_count, 12U);
  EXPECT_FALSE(read_clock().has_time());
  EXPECT_EQ(get_status().limit, ServiceLimit::kCommitWait);
  EXPECT_LE(run_until_answer(), 2ms);
}

TEST_F(RestartTest, StaleCalibrationGivesNoWrongAnswer) {
  const sim::DiskImage stale_image = disk.get_image();
  run_for(1h);
  kill_host();
  disk.restore_image(stale_image);
  expect_resumed_rate();
  EXPECT_EQ(unanswered_probe_count, 0);
  reboot_machine(1s);
  disk.restore_image(stale_image);
  expect_resumed_rate();
}

TEST_F(RestartTest, CorruptCurrentFileFallsBackToThePreviousGeneration) {
  reboot_machine(1min);
  corrupt_file("calibration");
  expect_resumed_rate();
  EXPECT_TRUE(was_alarm_raised(AlarmKind::kCalibrationRejected));
}

TEST_F(RestartTest, RejectsTwoCorruptGenerations) {
  reboot_machine(1min);
  corrupt_file("calibration");
  corrupt_file("calibration.old");
  expect_rejected_state();
}

TEST_F(RestartTest, RejectsAnotherMachinesRateAndCeiling) {
  reboot_machine(1s);
  settings.counter_identity.machine_id = "other";
  expect_rejected_state();
}

TEST_F(RestartTest, HostNameDoesNotMatchASavedMachineId) {
  EXPECT_FALSE(matches_saved_machine_id(make_host_name_id("clone"), std::string(32, 'a')));
  // Release 0.4.0 saved this host name without a prefix.
  EXPECT_TRUE(
      matches_saved_machine_id(make_host_name_id(std::string(32, 'a')), std::string(32, 'a')));
}

TEST_F(RestartTest, RejectsTheRateOfAnotherCounterSource) {
  reboot_machine(1min);
  settings.counter_identity.source_name = "tsc";
  expect_rejected_state();
}

TEST_F(RestartTest, NewCounterSourceInTheSameBootDoesNotWaitForTheCeiling) {
  kill_host();
  settings.counter_identity.source_name = "tsc";
  expect_rejected_state();
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(RestartTest, RescalesTheRateToANewNominalFrequency) {
  for (const int nominal_offset_ppb : {40'000, -40'000}) {
    reboot_machine(1min);
    settings.counter_identity.nominal_ticks_per_second = 1'000'000'000 + nominal_offset_ppb;
    expect_resumed_rate(kTrueRatePpb - nominal_offset_ppb);
  }
}

TEST_F(RestartTest, RebootWithAnotherTrueFrequencyLeavesTheSavedRateWithinSeconds) {
  reboot_machine(1min);
  counter_rate_ppb += 50'000;
  start_host();
  run_for(10s);
  for (int second = 0; second < 600; ++second) {
    ASSERT_NEAR(read_clock().rate_ppb, counter_rate_ppb, 1'000) << second;
    run_for(1s);
  }
}

/// Returns `bytes` as a later release could write them: with another version, a field that has an
/// unknown tag, and an estimator state in another layout.
Bytes convert_to_later_version(ByteView bytes) {
  constexpr std::size_t kVersionOffset = 8;
  constexpr std::size_t kHeaderSize = 81;
  ByteReader reader(bytes);
  const ByteView header = reader.read_bytes(kHeaderSize);
  Bytes converted(header.begin(), header.end());
  ByteWriter writer(converted);
  converted.at(kVersionOffset) = kCalibrationVersion + 1;
  // Tag 1000, with the three bytes "new".
  writer.write_string("\xc2\x3e\x03new" + reader.read_string());
  writer.write_string("an unknown layout");
  writer.write_number(compute_crc32(converted));
  return converted;
}

TEST_F(RestartTest, CalibrationOfALaterReleaseGivesTheRateAndTheCeiling) {
  kill_host();
  const Bytes bytes = convert_to_later_version(disk.get_image().at("calibration"));
  const Calibration saved = decode_calibration(disk.get_image().at("calibration")).value();
  EXPECT_EQ(decode_calibration(bytes).value().leap_state, saved.leap_state);
  disk.restore_image({{"calibration", bytes}});
  reboot_machine(saved.ceiling - 200ms - true_time);
  start_host();
  EXPECT_NEAR(to_seconds(run_until_answer()), 0.2, 0.01);
  EXPECT_EQ(host->get_progress().loaded_calibration.value().rate, saved.rate);
  for (int second = 0; second < 60; ++second) {
    ASSERT_NEAR(read_clock().rate_ppb, saved.rate.value().ppb, 250) << second;
    run_for(1s);
  }
  EXPECT_TRUE(alarms.empty());
}

TEST_F(RestartTest, CalibrationOfALaterReleaseWithMoreServersKeepsTheCeiling) {
  kill_host();
  Calibration saved = decode_calibration(disk.get_image().at("calibration")).value();
  saved.servers.resize(kMaxServerCount + 1, saved.servers.front());
  Bytes bytes;
  encode_calibration(saved, bytes);
  disk.restore_image({{"calibration", convert_to_later_version(bytes)}});
  reboot_machine(saved.ceiling - 200ms - true_time);
  start_host();
  EXPECT_NEAR(to_seconds(run_until_answer()), 0.2, 0.01);
  EXPECT_TRUE(alarms.empty());
}

TEST_F(RestartTest, CalibrationOfALaterReleaseKeepsTheAnswersInOneBoot) {
  kill_host();
  disk.restore_image(
      {{"calibration", convert_to_later_version(disk.get_image().at("calibration"))}});
  expect_resumed_rate();
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(RestartTest, KeepsTheRateWhenTheServerListChanges) {
  kill_host();
  std::ranges::reverse(settings.servers);
  settings.servers.pop_back();
  settings.servers[0].name = "d1";
  expect_resumed_rate();
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(HostFixture, Version1CalibrationKeepsItsRateAndCeiling) {
  const Bytes bytes = read_fixture("host/fixtures/calibration-v1-six-servers");
  const Calibration saved = decode_calibration(bytes).value();
  disk.restore_image({{"calibration", bytes}});
  settings.counter_identity = saved.counter_identity;
  reboot_machine(saved.ceiling - 200ms - true_time);
  start_host();
  EXPECT_NEAR(to_seconds(run_until_answer()), 0.2, 0.01);
  EXPECT_EQ(host->get_progress().loaded_calibration.value().rate, saved.rate);
  EXPECT_NEAR(read_clock().rate_ppb, saved.rate.value().ppb, 250);
  run_for(11s);
  EXPECT_EQ(decode_calibration(disk.get_image().at("calibration")).value().format_version,
            kCalibrationVersion);
  EXPECT_TRUE(alarms.empty());
}

TEST_F(HostFixture, UpgradeKeepsThePageWhileItIsNarrowerThanTheNewBound) {
  const Bytes bytes = read_fixture("host/fixtures/calibration-v1-six-servers");
  const Calibration saved = decode_calibration(bytes).value();
  reboot_machine(saved.anchor.value().time - true_time);
  settings.counter_identity = saved.counter_identity;
  ASSERT_EQ(saved.counter_identity.nominal_ticks_per_second, 1'000'000'000U);
  counter_origin = saved.anchor.value().counter.time_since_epoch().count();
  synchronize_host();
  kill_host();
  disk.restore_image({{"calibration", bytes}});
  start_host();
  for (std::size_t index = 0; index < servers.size(); ++index) {
    host->set_server_lookup(index, {{settings.servers[index].name}}, read_counter());
  }
  for (int step = 0; step < 300; ++step) {
    run_for(100ms);
    ASSERT_LT(read_clock().get_bound_ns(), 200'000) << "step " << step;
  }
  EXPECT_EQ(unanswered_probe_count, 0);
}

/// The second parameter is `durable_ceiling`.
class DiskFaultTest : public RestartTest,
                      public testing::WithParamInterface<std::pair<sim::DiskFaultMode, bool>> {};

TEST_P(DiskFaultTest, RaisesAnAlarmReportsNoSaveAndKeepsServing) {
  const auto [fault_mode, has_durable_ceiling] = GetParam();
  if (!has_durable_ceiling) {
    disable_durable_ceiling();
  }
  const AlarmKind expected_alarm =
      fault_mode == sim::DiskFaultMode::kStall ? AlarmKind::kSaveStalled : AlarmKind::kSaveFailed;
  const std::uint64_t sequence = host->get_progress().saved_calibration->sequence;
  disk.set_fault_mode(fault_mode);
  run_for(5min);
  EXPECT_TRUE(is_alarm_active(expected_alarm));
  EXPECT_EQ(alarms.size(), 1U);
  EXPECT_EQ(host->get_progress().saved_calibration->sequence, sequence);

  disk.set_fault_mode(std::nullopt);
  run_for(11s);
  EXPECT_FALSE(is_alarm_active(expected_alarm));
  EXPECT_GT(host->get_progress().saved_calibration->sequence, sequence);
  EXPECT_EQ(unanswered_probe_count, 0);
}

INSTANTIATE_TEST_SUITE_P(AllModes, DiskFaultTest,
                         testing::Values(std::pair{sim::DiskFaultMode::kFull, true},
                                         std::pair{sim::DiskFaultMode::kFull, false},
                                         std::pair{sim::DiskFaultMode::kError, false},
                                         std::pair{sim::DiskFaultMode::kStall, false}));

}  // namespace
}  // namespace curlew
