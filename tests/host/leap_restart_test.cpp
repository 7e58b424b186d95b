// The leap state across restarts, also if it was not saved.

#include "host/leap_fixture.h"

namespace curlew {
namespace {

/// A denial is saved, and each later save fails. The parameters are the direction of the leap
/// second, and the number of servers that announce it.
class UnsavedAnnouncementTest : public LeapSecondTest,
                                public testing::WithParamInterface<std::tuple<int, std::size_t>> {
 protected:
  /// The announcement starts `lead` before midnight. The other servers become unreachable.
  void announce_leap_second(Duration lead, Duration duration) {
    // The ceiling's file would have the leap state.
    settings.guards.requires_durable_ceiling = false;
    start_before_midnight(0);
    run_for(3min - lead);
    ASSERT_TRUE(host->request_save(read_counter()));
    run_for(1ms);
    disk.set_fault_mode(sim::DiskFaultMode::kFull);
    stop_servers(6 - std::get<1>(GetParam()));
    leap_second.direction = std::get<0>(GetParam());
    run_for(duration);
  }

  void expect_no_holdover_across_midnight() {
    stop_servers(6);
    run_for(kMidnight + 5s - true_time);
    EXPECT_FALSE(read_clock().has_time());
    servers.assign(6, {});
    EXPECT_LT(run_until_answer(), 10s);
    EXPECT_EQ(get_status().contradiction_count, 0U);
  }
};

TEST_P(UnsavedAnnouncementTest, OutlastsRestartsBeforeMidnight) {
  announce_leap_second(19s, 2s);
  stop_servers(6);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    kill_host();
    start_host();
    run_for(5s);
  }
  EXPECT_EQ(unanswered_probe_count, 0);
  expect_no_holdover_across_midnight();
}

TEST_P(UnsavedAnnouncementTest, OutlastsARestartAfterMidnight) {
  announce_leap_second(19s, 2s);
  kill_host();
  run_for(20s);
  start_host();
  expect_no_holdover_across_midnight();
}

TEST_P(UnsavedAnnouncementTest, OutlastsALostPage) {
  announce_leap_second(19s, 2s);
  kill_host();
  delete_runtime_files();
  start_host();
  expect_no_holdover_across_midnight();
}

INSTANTIATE_TEST_SUITE_P(DirectionsAndAnnouncers, UnsavedAnnouncementTest,
                         testing::Combine(testing::Values(1, -1), testing::Values(2, 6)));

using UnsavedAdoptionTest = UnsavedAnnouncementTest;

TEST_P(UnsavedAdoptionTest, OverridesASavedFinalDenial) {
  announce_leap_second(2500ms, 1100ms);
  kill_host();
  start_host();
  expect_no_holdover_across_midnight();
}

INSTANTIATE_TEST_SUITE_P(Directions, UnsavedAdoptionTest,
                         testing::Combine(testing::Values(1, -1), testing::Values(6)));

class UnsavedDisputeTest : public UnsavedAnnouncementTest {
 protected:
  /// Only four servers reply from now on, and they have not learned of the leap second.
  void SetUp() override {
    announce_leap_second(19s, 2s);
    stop_servers(6);
    std::fill_n(servers.begin(), 4,
                TestServer{[](ReferenceReading& reading) { reading.leap = LeapIndicator::kNone; }});
  }
};

TEST_P(UnsavedDisputeTest, NeedsFinalDenialsAfterARestart) {
  kill_host();
  start_host();
  run_for(3s);
  expect_no_holdover_across_midnight();
}

TEST_P(UnsavedDisputeTest, NeedsFinalDenialsAfterAReload) {
  std::swap(settings.servers[0], settings.servers[1]);
  host->reconfigure(settings, read_counter());
  run_for(3s);
  expect_no_holdover_across_midnight();
}

INSTANTIATE_TEST_SUITE_P(Directions, UnsavedDisputeTest,
                         testing::Combine(testing::Values(1, -1), testing::Values(2)));

/// The parameter is `durable_ceiling`.
class UnsavedCancellationTest : public LeapSecondTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    LeapSecondTest::SetUp();
    settings.guards.requires_durable_ceiling = GetParam();
  }

  /// The servers cancel their announcement while the disk is full, and stop with the host.
  void expect_cancellation_after_restart() {
    disk.set_fault_mode(sim::DiskFaultMode::kFull);
    servers.assign(6, {});
    run_for(5s);
    kill_host();
    stop_servers(6);
    start_host();
    run_for(1s);
    EXPECT_FALSE(get_status().pending_leap_time);
  }
};

INSTANTIATE_TEST_SUITE_P(DurableCeiling, UnsavedCancellationTest, testing::Bool());

TEST_P(UnsavedCancellationTest, UnsavedCancellationOutlastsARestart) {
  servers.assign(6, TestServer{announce_insertion});
  start_before_midnight(0);
  run_for(3min - 19s);
  expect_cancellation_after_restart();
  run_for(20s);
}

TEST_P(UnsavedCancellationTest, UnsavedCancellationOfADeletedSecondOutlastsARestart) {
  servers.assign(6, TestServer{[](ReferenceReading& reading) {
                   reading.leap = LeapIndicator::kDeleteSecond;
                 }});
  start_before_midnight(0);
  run_for(2min);
  expect_cancellation_after_restart();
  run_for(1min);
}

TEST_F(LeapSecondTest, CorrectionKeepsADecisionThatRepliesHaveConfirmed) {
  start_before_midnight(0);
  run_for(4min);
  stop_servers(6);
  kill_host();
  run_for(6s);
  settings.servers[5].name = "new";
  start_host();
  run_for(10s);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(LeapSecondTest, CorrectionOfAllExchangesAfterALeapSecondGivesANewBoundAtOnce) {
  start_before_midnight(1);
  run_for(3min + 30s);
  settings.is_relay = true;
  host->reconfigure(settings, read_counter());
  run_for(3s);
  EXPECT_TRUE(read_clock().has_time());
}

TEST_F(LeapSecondTest, CorrectionJustAfterALeapSecondIsNoContradiction) {
  settings.tolerated_liars = 0;
  start_before_midnight(1);
  run_for(kMidnight + 2400ms - true_time);
  settings.servers[5].name = "new";
  host->reconfigure(settings, read_counter());
  run_for(5s);
  EXPECT_FALSE(was_alarm_raised(AlarmKind::kContradiction));
  EXPECT_TRUE(read_clock().has_time());
}

TEST_F(LeapSecondTest, CorrectionRevokesADecisionThatOnlyItsAnnouncersHaveConfirmed) {
  settings.tolerated_liars = 1;
  servers[0].modify_reading = servers[1].modify_reading = announce_insertion;
  start_before_midnight(0);
  run_for(kMidnight - 10s - true_time);
  for (TestServer& server : std::span(servers).subspan(2)) {
    server.is_reachable = false;
  }
  expected_error.reset();
  run_for(10s);
  servers[0].modify_reading = servers[1].modify_reading = nullptr;
  set_server_errors(2, -1s);
  run_for(30s);
  ASSERT_TRUE(read_clock().has_time());
  stop_servers(6);
  kill_host();
  settings.tolerated_liars = 2;
  start_host();
  run_for(2s);
  EXPECT_FALSE(read_clock().has_time());
}

enum class SettingsChange : std::uint8_t { kReload, kRestart, kKillAfterReload, kReboot };

/// Two servers adopt a false leap second, or deny a true one, while one liar is tolerated.
class RevokedDecisionTest : public LeapSecondTest,
                            public testing::WithParamInterface<SettingsChange> {
 protected:
  /// Tolerates two liars from `lead` before midnight on, and hears no server until after it.
  void raise_liar_count(Duration lead) {
    run_for(kMidnight - lead - true_time);
    stop_servers(6);
    settings.tolerated_liars = 2;
    if (GetParam() == SettingsChange::kReload || GetParam() == SettingsChange::kKillAfterReload) {
      host->reconfigure(settings, read_counter());
      run_for(1us);
    }
    if (GetParam() == SettingsChange::kReboot) {
      reboot_machine(100ms);
    }
    if (GetParam() != SettingsChange::kReload) {
      kill_host();
      start_host();
    }
    run_for(10ms);
    EXPECT_FALSE(get_status().pending_leap_time);
    run_for(lead + 5s);
    EXPECT_FALSE(read_clock().has_time());
  }
};

TEST_P(RevokedDecisionTest, AdoptionDoesNotOutlastItsQuorum) {
  settings.tolerated_liars = 1;
  servers[0].modify_reading = servers[1].modify_reading = announce_insertion;
  start_before_midnight(0);
  ASSERT_TRUE(get_status().pending_leap_time);
  raise_liar_count(30s);
}

TEST_P(RevokedDecisionTest, DenialDoesNotOutlastItsQuorum) {
  settings.tolerated_liars = 1;
  start_before_midnight(0);
  run_for(2min);
  for (TestServer& server : std::span(servers).subspan(2)) {
    server.is_reachable = false;
  }
  raise_liar_count(2500ms);
}

INSTANTIATE_TEST_SUITE_P(Methods, RevokedDecisionTest,
                         testing::Values(SettingsChange::kReload, SettingsChange::kRestart,
                                         SettingsChange::kKillAfterReload,
                                         SettingsChange::kReboot));

/// The parameter moves the periodic saves by that many seconds.
class FinalDenialTest : public LeapSecondTest, public testing::WithParamInterface<int> {};

TEST_P(FinalDenialTest, CrashBesideAFalseAnnouncerCostsNoAnswer) {
  const std::chrono::seconds save_phase{GetParam()};
  servers[0].modify_reading = announce_insertion;
  reboot_machine(kMidnight - 5min - save_phase - true_time);
  synchronize_host();
  run_for(kMidnight - 500ms - true_time);
  kill_host();
  start_host();
  run_for(1min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

INSTANTIATE_TEST_SUITE_P(SavePhases, FinalDenialTest, testing::Range(0, 10, 2));

}  // namespace
}  // namespace curlew
