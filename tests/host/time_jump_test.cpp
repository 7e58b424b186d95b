#include "host/world/host_fixture.h"

namespace curlew {
namespace {

constexpr Duration kYear = std::chrono::days{365};

class TimeJumpTest : public HostFixture {
 protected:
  void SetUp() override { synchronize_host(); }

  /// Answers are wrong until a quorum has been polled; nothing local reveals the fault.
  void run_until_detected() {
    const std::optional<Duration> error = std::exchange(expected_error, std::nullopt);
    run_for(1s);
    expected_error = error;
  }

  void expect_recovery() {
    EXPECT_LT(run_until_answer(), 10s);
    run_for(30s);
    EXPECT_EQ(read_clock().status, ClockStatus::kSynchronized);
    EXPECT_NEAR(read_clock().rate_ppb, kTrueRatePpb, 1'000);
    EXPECT_LT(
        std::chrono::abs(UnixTime{Duration{read_clock().time_ns}} - get_utc() - *expected_error),
        50us);
    EXPECT_TRUE(get_status().active_alarms.empty());
  }

  void expect_refused_jump() {
    run_for(10min);
    EXPECT_FALSE(read_clock().has_time());
    EXPECT_FALSE(get_status().estimate);
    EXPECT_EQ(get_status().limit, ServiceLimit::kForwardJump);
    EXPECT_TRUE(is_alarm_active(AlarmKind::kForwardJump));
  }
};

TEST_F(TimeJumpTest, FourServersAYearAheadAreNotFollowed) {
  set_server_errors(4, kYear);
  expect_refused_jump();
  set_server_errors(4, 0s);
  expect_recovery();
}

TEST_F(TimeJumpTest, RefusalSurvivesACrashAndAReboot) {
  set_server_errors(4, kYear);
  expect_refused_jump();
  kill_host();
  start_host();
  expect_refused_jump();
  reboot_machine(1min);
  start_host();
  expect_refused_jump();
  set_server_errors(4, 0s);
  expect_recovery();
}

TEST_F(TimeJumpTest, RefusalSurvivesACrashWithAnEmptyDisk) {
  kill_host();
  disk.restore_image({});
  set_server_errors(4, 1h);
  start_host();
  expect_refused_jump();
}

TEST_F(TimeJumpTest, FourServersAYearBehindAreNotFollowed) {
  set_server_errors(4, -kYear);
  run_for(10min);
  EXPECT_EQ(get_status().limit, ServiceLimit::kBehindServedTime);
  EXPECT_TRUE(is_alarm_active(AlarmKind::kBehindServedTime));
  set_server_errors(4, 0s);
  expect_recovery();
}

TEST_F(TimeJumpTest, CrashWhileTheServersAreBehindDoesNotMakeTheirReturnAJump) {
  set_server_errors(4, -kYear);
  run_for(1h);
  kill_host();
  set_server_errors(4, 0s);
  start_host();
  expect_recovery();
}

TEST_F(TimeJumpTest, SystemClockIsEvidenceOfALongDowntime) {
  reboot_machine(kYear);
  settings.system_time = true_time - 10min;
  start_host();
  expect_recovery();
}

TEST_F(TimeJumpTest, ShortFreezeRaisesAnAlarmAndRecovers) {
  freeze_machine(5s);
  run_until_detected();
  EXPECT_TRUE(was_alarm_raised(AlarmKind::kContradiction));
  expect_recovery();
}

TEST_F(TimeJumpTest, LongFreezeNeedsLoggedConsent) {
  EXPECT_FALSE(host->accept_time_jump("uid 0", read_counter()));
  freeze_machine(1001s);
  run_until_detected();
  expect_refused_jump();
  alarms.clear();
  EXPECT_TRUE(host->accept_time_jump("uid 0", read_counter()));
  EXPECT_EQ(alarms.at(0),
            (Alarm{AlarmKind::kOperatorConsent, true, "uid 0 accepted a forward time jump"}));
  expect_recovery();

  set_server_errors(4, kYear);
  expect_refused_jump();
}

TEST_F(TimeJumpTest, ConsentLowersTheCeilingDurably) {
  set_server_errors(6, -1h);
  run_for(1min);
  EXPECT_TRUE(host->accept_time_jump("uid 0", read_counter()));
  expected_error = -1h;
  last_served_time_ns = 0;
  expect_recovery();
  reboot_machine(1min);
  start_host();
  expect_recovery();
}

TEST_F(TimeJumpTest, SuspendEvidencePermitsALongJump) {
  freeze_machine(8h);
  host->handle_counter_discontinuity(8h, read_counter());
  EXPECT_FALSE(read_clock().has_time());
  EXPECT_TRUE(is_alarm_active(AlarmKind::kCounterDiscontinuity));
  EXPECT_LT(run_until_answer(), 50ms);
  EXPECT_NEAR(read_clock().rate_ppb, kTrueRatePpb, 250);
  expect_recovery();
}

TEST_F(TimeJumpTest, SuspendEvidencePermitsNoLongerJump) {
  freeze_machine(8h);
  host->handle_counter_discontinuity(8h, read_counter());
  set_server_errors(4, 1h);
  expect_refused_jump();
}

TEST_F(TimeJumpTest, CounterResetIsDetectedWithoutEvidence) {
  counter_origin = 0;
  run_for(1ms);
  EXPECT_TRUE(is_alarm_active(AlarmKind::kCounterDiscontinuity));
  expect_recovery();
}

TEST_F(TimeJumpTest, ForwardCounterJumpNeverTurnsTimeBack) {
  counter_origin += 3'000'000'000;
  run_until_detected();
  EXPECT_FALSE(read_clock().has_time());
  EXPECT_TRUE(was_alarm_raised(AlarmKind::kContradiction));
  expect_recovery();
}

TEST_F(TimeJumpTest, CeilingCoversTimeServedAfterACounterJump) {
  disable_durable_ceiling();
  counter_origin += 60'000'000'000;
  expected_error.reset();
  ASSERT_TRUE(read_clock().has_time());
  run_for(12s);
  expected_error = 0s;
  reboot_machine(1s);
  start_host();
  EXPECT_GT(run_until_answer(), 47s);
  expect_recovery();
}

class FirstAnswerTest : public HostFixture {
 protected:
  void expect_refusal() {
    start_host();
    EXPECT_EQ(run_until_answer(2min), 2min);
    EXPECT_EQ(get_status().limit, ServiceLimit::kImplausibleTime);
    EXPECT_TRUE(is_alarm_active(AlarmKind::kImplausibleTime));
  }
};

TEST_F(FirstAnswerTest, SmallestQuorumDoesNotOverruleTheSystemClock) {
  settings.system_time = true_time - 500s;
  stop_servers(3);
  expect_refusal();
  servers[0].is_reachable = true;
  EXPECT_LT(run_until_answer(), 20s);
  EXPECT_FALSE(is_alarm_active(AlarmKind::kImplausibleTime));
}

TEST_F(FirstAnswerTest, SmallestQuorumSufficesNearTheSystemClock) {
  settings.system_time = true_time - 5s;
  stop_servers(3);
  start_host();
  EXPECT_LT(run_until_answer(), 1s);
}

TEST_F(FirstAnswerTest, WrongSystemClockAndTwoLiarsDoNotDelayTheAnswer) {
  settings.system_time = UnixTime{};
  set_server_errors(2, 500s);
  start_host();
  EXPECT_LT(run_until_answer(), 100ms);
}

TEST_F(FirstAnswerTest, MajorityOverrulesTheSystemClockAfterATimeout) {
  settings.servers.resize(3);
  settings.system_time = true_time + 1h;
  servers[0].is_reachable = false;
  start_host();
  EXPECT_NEAR(to_seconds(run_until_answer()), 60, 1);
}

TEST_F(FirstAnswerTest, GpsWeekRolloverOnAllServersIsRefusedInBothDirections) {
  for (const int week_count : {-1024, 1024}) {
    reboot_machine(1min);
    disk.restore_image({});
    settings.system_time = true_time;
    set_server_errors(6, std::chrono::weeks{week_count});
    expect_refusal();
    set_server_errors(6, 0s);
    EXPECT_LT(run_until_answer(), 10s);
  }
}

TEST_F(FirstAnswerTest, ConsentOverrulesTheSystemClock) {
  settings.system_time = true_time - 500s;
  stop_servers(3);
  expect_refusal();
  EXPECT_TRUE(host->accept_time_jump("uid 0", read_counter()));
  EXPECT_LT(run_until_answer(), 10ms);
}

}  // namespace
}  // namespace curlew
