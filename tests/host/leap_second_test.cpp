#include "host/jump_guard.h"
#include "host/leap_tracker.h"
#include "host/world/host_fixture.h"

namespace curlew {
namespace {

constexpr UnixTime kMidnight = std::chrono::sys_days{2027y / 7 / 1};

void announce_insertion(ReferenceReading& reading) { reading.leap = LeapIndicator::kInsertSecond; }

class LeapSecondTest : public HostFixture {
 protected:
  /// Ends 3 minutes before midnight.
  void start_before_midnight(int direction) {
    reboot_machine(kMidnight - 5min - true_time);
    leap_second = {.leap_time = kMidnight, .direction = direction};
    synchronize_host();
  }

  void expect_undisturbed_service(int min_unanswered_count, int max_unanswered_count) {
    run_for(20min);
    EXPECT_GE(unanswered_probe_count, min_unanswered_count);
    EXPECT_LE(unanswered_probe_count, max_unanswered_count);
    EXPECT_EQ(get_status().contradiction_count, 0U);
    EXPECT_FALSE(get_status().pending_leap_time);
    EXPECT_TRUE(alarms.empty()) << alarms.front().message;
  }
};

TEST_F(LeapSecondTest, InsertedSecondIsUnsynchronizedForThatSecondOnly) {
  start_before_midnight(1);
  EXPECT_EQ(get_status().pending_leap_time, kMidnight);
  run_for(3min + 500ms);
  EXPECT_EQ(get_status().limit, ServiceLimit::kLeapSecond);
  expect_undisturbed_service(49, 51);
}

TEST_F(LeapSecondTest, CrashJustAfterAnInsertedSecondKeepsACarriedBound) {
  settings.route_floors = kCarriedRouteFloors;
  start_before_midnight(1);
  for (TestServer& server : servers) {
    server.forward_delay += 3ms;
  }
  run_for(3min - 1s);
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  run_for(3s);
  kill_host();
  start_host();
  run_for(1min);
  EXPECT_LE(unanswered_probe_count, 51);
}

TEST_F(LeapSecondTest, DeletedSecondCostsMilliseconds) {
  start_before_midnight(-1);
  expect_undisturbed_service(0, 1);
}

TEST_F(LeapSecondTest, MinorityFlagIsIgnored) {
  servers[0].modify_reading = servers[1].modify_reading = announce_insertion;
  start_before_midnight(0);
  EXPECT_FALSE(get_status().pending_leap_time);
  expect_undisturbed_service(0, 0);
}

TEST_F(LeapSecondTest, MinorityCannotHideALeapSecond) {
  servers[0].modify_reading = servers[1].modify_reading = [](ReferenceReading& reading) {
    reading.leap = LeapIndicator::kNone;
  };
  servers[2].is_reachable = false;
  start_before_midnight(1);
  expect_undisturbed_service(49, 51);
}

/// Two servers announce the leap second, two are silent, and two never learn of it.
class UndecidedLeapSecondTest : public LeapSecondTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    servers[0].modify_reading = servers[1].modify_reading = [this](ReferenceReading& reading) {
      reading.leap = LeapIndicator::kNone;
      reading.receive = reading.transmit = true_time + servers[0].forward_delay;
    };
    // The last replies of the silent servers precede the announcement.
    reboot_machine(kMidnight - 7min - true_time);
    synchronize_host();
    servers[2].is_reachable = servers[3].is_reachable = false;
    leap_second = {.leap_time = kMidnight, .direction = GetParam()};
    run_for(5min - 3s);
    ASSERT_EQ(unanswered_probe_count, 0);
  }

  void expect_no_answer_until_a_majority_replies() {
    run_for(1min);
    EXPECT_FALSE(read_clock().has_time());
    servers[2].is_reachable = true;
    EXPECT_LT(run_until_answer(), 3s);
  }
};

TEST_P(UndecidedLeapSecondTest, RunningHostDoesNotFollowTheLiars) {
  expect_no_answer_until_a_majority_replies();
}

TEST_P(UndecidedLeapSecondTest, NeitherThePageNorTheSavedBoundCrossesMidnight) {
  kill_host();
  run_for(6s);
  start_host();
  expect_no_answer_until_a_majority_replies();
}

INSTANTIATE_TEST_SUITE_P(Directions, UndecidedLeapSecondTest, testing::Values(1, -1));

TEST_F(LeapSecondTest, UndecidedFalseAnnouncementCostsSeconds) {
  servers[0].modify_reading = servers[1].modify_reading = announce_insertion;
  servers[2].is_reachable = servers[3].is_reachable = false;
  start_before_midnight(0);
  expect_undisturbed_service(100, 300);
}

TEST_F(LeapSecondTest, RestartAcrossAnOrdinaryMonthEndMissesNoProbe) {
  start_before_midnight(0);
  run_for(3min - 3s);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    kill_host();
    run_for(2s);
    start_host();
    run_for(500ms);
  }
  expect_undisturbed_service(0, 0);
}

TEST_F(LeapSecondTest, WithdrawnAnnouncementIsCancelled) {
  servers.assign(6, TestServer{announce_insertion});
  start_before_midnight(0);
  EXPECT_EQ(get_status().pending_leap_time, kMidnight);
  servers.assign(6, {});
  expect_undisturbed_service(0, 0);
}

TEST_F(LeapSecondTest, FlagThatOutlastsTheLeapSecondAnnouncesNoOther) {
  servers.assign(6, TestServer{announce_insertion});
  start_before_midnight(1);
  expect_undisturbed_service(49, 51);
}

TEST_F(LeapSecondTest, DeadDaemonsPageEndsAtTheLeapSecondAndItsSuccessorResumes) {
  start_before_midnight(1);
  run_for(3min - 2s);
  kill_host();
  run_for(4s);
  EXPECT_FALSE(read_clock().has_time());
  start_host();
  expect_undisturbed_service(100, 103);

  kill_host();
  start_host();
  expect_undisturbed_service(100, 103);
}

TEST_F(LeapSecondTest, EraRolloverOf2036ChangesNothing) {
  const UnixTime era_end = std::chrono::sys_days{2036y / 2 / 7} + 6h + 28min + 16s;
  reboot_machine(era_end - 3min - true_time);
  synchronize_host();
  expect_undisturbed_service(0, 0);
}

TEST_F(LeapSecondTest, StartInASecondThatServersRepeatAfterMidnightGivesNoWrongAnswer) {
  UnixTime midnight = kMidnight;
  for (const bool has_flag : {true, false}) {
    for (const Duration delay : {-900ms, -500ms, 200ms, 600ms}) {
      midnight = std::chrono::sys_days{
          std::chrono::year_month_day{std::chrono::floor<std::chrono::days>(midnight)} +
          std::chrono::months{1}};
      leap_second = {};
      reboot_machine(midnight + delay - true_time);
      leap_second = {.leap_time = midnight, .direction = 1};
      servers.assign(6, TestServer{[&](ReferenceReading& reading) {
                       if (const UnixTime time = true_time + servers[0].forward_delay;
                           time >= midnight && time < midnight + 1s) {
                         reading.receive = reading.transmit = time;
                         reading.leap =
                             has_flag ? LeapIndicator::kInsertSecond : LeapIndicator::kNone;
                       }
                     }});
      start_host();
      run_for(20s);
      EXPECT_TRUE(read_clock().has_time());
      EXPECT_EQ(get_status().contradiction_count, 0U);
    }
  }
}

TEST_F(LeapSecondTest, HoldoverEndsAtAMonthEndWhoseAnnouncementAnOutageHides) {
  start_before_midnight(0);
  run_for(2min);
  stop_servers(6);
  leap_second.direction = 1;
  run_for(58s);
  EXPECT_TRUE(read_clock().has_time());
  run_for(5s);
  EXPECT_FALSE(read_clock().has_time());
}

TEST_F(LeapSecondTest, FalseAnnouncersDoNotOverrideADenialAfterARestart) {
  servers[0].modify_reading = servers[1].modify_reading = announce_insertion;
  start_before_midnight(0);
  run_for(3min - 1900ms);
  ASSERT_TRUE(host->request_save(read_counter()));
  run_for(1ms);
  // The announcers reply first.
  for (TestServer& server : std::span(servers).subspan(2)) {
    server.is_reachable = false;
  }
  kill_host();
  start_host();
  run_for(1500ms);
  servers.assign(6, {});
  expect_undisturbed_service(0, 0);
}

TEST_F(LeapSecondTest, InheritedSegmentEndsAtALeapSecondThatIsAnnouncedAfterIt) {
  start_before_midnight(0);
  run_for(3min - 5s);
  kill_host();
  disk.restore_image({});
  leap_second.direction = 1;
  // The inherited segment is narrower than the new bound.
  set_one_way_delay(400us);
  start_host();
  run_for(20s);
  EXPECT_TRUE(read_clock().has_time());
}

/// All servers deny the leap second until 19 s before it. The parameter is its direction.
class LateAnnouncementTest : public LeapSecondTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    start_before_midnight(0);
    run_for(3min - 19s);
  }

  void expect_no_answer_across_midnight() {
    run_for(25s);
    EXPECT_FALSE(read_clock().has_time());
  }
};

TEST_P(LateAnnouncementTest, TwoAnnouncersEndHoldoverAtMidnight) {
  stop_servers(4);
  leap_second.direction = GetParam();
  run_for(17s);
  EXPECT_EQ(unanswered_probe_count, 0);
  expect_no_answer_across_midnight();
  servers.assign(6, {});
  EXPECT_LT(run_until_answer(), 10s);
}

TEST_P(LateAnnouncementTest, AnnouncementInTheLastPollEndsHoldover) {
  stop_servers(5);
  run_for(GetParam() > 0 ? 17900ms : 16900ms);
  leap_second.direction = GetParam();
  expect_no_answer_across_midnight();
}

TEST_P(LateAnnouncementTest, DeadDaemonsPageEndsAtADisputedMidnight) {
  for (TestServer& server : std::span(servers).first(4)) {
    server.modify_reading = [](ReferenceReading& reading) { reading.leap = LeapIndicator::kNone; };
  }
  leap_second.direction = GetParam();
  run_for(5s);
  kill_host();
  expect_no_answer_across_midnight();
}

TEST_P(LateAnnouncementTest, TwoAnnouncersOverrideASavedDenial) {
  ASSERT_TRUE(host->request_save(read_counter()));
  run_for(1ms);
  kill_host();
  stop_servers(4);
  leap_second.direction = GetParam();
  start_host();
  expect_no_answer_across_midnight();
}

TEST_P(LateAnnouncementTest, SaveInTheLastSecondsDoesNotMakeOldDenialsFinal) {
  stop_servers(4);
  run_for(14500ms);
  ASSERT_TRUE(host->request_save(read_counter()));
  run_for(100ms);
  kill_host();
  start_host();
  run_for(1s);
  leap_second.direction = GetParam();
  expect_no_answer_across_midnight();
}

TEST_P(LateAnnouncementTest, TwoAnnouncersEndAnInheritedSegment) {
  kill_host();
  disk.restore_image({});
  stop_servers(4);
  leap_second.direction = GetParam();
  start_host();
  run_for(17s);
  EXPECT_EQ(unanswered_probe_count, 0);
  expect_no_answer_across_midnight();
}

TEST_P(LateAnnouncementTest, DisputeOfAnInheritedSegmentOutlastsASecondCrash) {
  kill_host();
  disk.restore_image({});
  stop_servers(4);
  leap_second.direction = GetParam();
  start_host();
  run_for(3s);
  kill_host();
  run_for(14s);
  EXPECT_EQ(unanswered_probe_count, 0);
  expect_no_answer_across_midnight();
}

/// A documented limit: the host has the packets of a month end without a leap second.
TEST_P(LateAnnouncementTest, OutageAfterTheDenialsIsOneSecondWrongUntilTheServersReturn) {
  stop_servers(6);
  leap_second.direction = GetParam();
  run_for(17s);
  expected_error.reset();
  run_for(5s);
  expected_error = GetParam() * 1s;
  run_for(20s);
  EXPECT_EQ(read_clock().status, ClockStatus::kHoldover);
  expected_error.reset();
  servers.assign(6, {});
  run_for(10s);
  expected_error = 0s;
  EXPECT_TRUE(was_alarm_raised(AlarmKind::kContradiction));
  EXPECT_TRUE(read_clock().has_time());
}

TEST_P(LateAnnouncementTest, AdoptionIsSavedAtOnce) {
  ASSERT_TRUE(host->request_save(read_counter()));
  leap_second.direction = GetParam();
  run_for(2s);
  kill_host();
  stop_servers(6);
  start_host();
  run_for(20s);
  EXPECT_TRUE(read_clock().has_time());
}

TEST_P(LateAnnouncementTest, ExpiredPageSupersedesABoundFromBeforeTheLeapSecond) {
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  leap_second.direction = GetParam();
  run_for(5min);
  kill_host();
  run_for(10min);
  ASSERT_FALSE(read_clock().has_time());
  start_host();
  EXPECT_LT(run_until_answer(), 1s);
  EXPECT_EQ(get_status().contradiction_count, 0U);
}

INSTANTIATE_TEST_SUITE_P(Directions, LateAnnouncementTest, testing::Values(1, -1));

/// A denial is saved, and each later save fails. The parameters are the direction of the leap
/// second, and the number of servers that announce it.
class UnsavedAnnouncementTest : public LeapSecondTest,
                                public testing::WithParamInterface<std::tuple<int, std::size_t>> {
 protected:
  /// The announcement starts `lead` before midnight. The other servers become unreachable.
  void announce_leap_second(Duration lead, Duration duration) {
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

TEST_F(LeapSecondTest, UnsavedCancellationOutlastsARestart) {
  servers.assign(6, TestServer{announce_insertion});
  start_before_midnight(0);
  run_for(3min - 19s);
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  servers.assign(6, {});
  run_for(5s);
  kill_host();
  stop_servers(6);
  start_host();
  run_for(1s);
  EXPECT_FALSE(get_status().pending_leap_time);
  run_for(20s);
}

/// The parameters are the poll interval, and how long before midnight the false flags start.
class FalseAnnouncementTest : public LeapSecondTest,
                              public testing::WithParamInterface<std::tuple<Duration, Duration>> {};

TEST_P(FalseAnnouncementTest, CostsNoAnswerWhileFourServersDenyIt) {
  settings.poll_interval = std::get<0>(GetParam());
  start_before_midnight(0);
  run_for(3min - std::get<1>(GetParam()));
  servers[0].modify_reading = servers[1].modify_reading = announce_insertion;
  expect_undisturbed_service(0, 0);
}

INSTANTIATE_TEST_SUITE_P(IntervalsAndStarts, FalseAnnouncementTest,
                         testing::Combine(testing::Values(1s, 4s, 16s),
                                          testing::Values(19s, 4s, 1500ms, 500ms)));

/// The parameter moves the polls by that many seconds.
class InterleavedLeapFlagTest : public LeapSecondTest, public testing::WithParamInterface<int> {
 protected:
  /// Ends 20 s before midnight.
  void SetUp() override {
    settings.poll_interval = 16s;
    settings.min_poll_interval = 16s;
    for (auto& server : settings.servers) {
      server.association.use_interleaved_mode = true;
    }
    set_one_way_delay(10us);
    reboot_machine(kMidnight - 5min - std::chrono::seconds{GetParam()} - true_time);
    synchronize_host();
    run_for(kMidnight - 20s - true_time);
  }
};

TEST_P(InterleavedLeapFlagTest, FalseAnnouncersCostNoAnswer) {
  servers[0].modify_reading = servers[1].modify_reading = announce_insertion;
  expect_undisturbed_service(0, 0);
}

TEST_P(InterleavedLeapFlagTest, FirstReplyWithTheFlagAnnouncesTheLeapSecond) {
  run_for(6s);
  leap_second = {.leap_time = kMidnight, .direction = 1};
  run_for(13s);
  EXPECT_EQ(get_status().pending_leap_time, kMidnight);
  expect_undisturbed_service(49, 51);
}

INSTANTIATE_TEST_SUITE_P(PollPhases, InterleavedLeapFlagTest, testing::Range(0, 16, 4));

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

/// The parameters are the direction of the leap second, and the end of the wait after midnight.
class LeapSecondDuringWaitTest : public LeapSecondTest,
                                 public testing::WithParamInterface<std::tuple<int, Duration>> {
 protected:
  const int direction = std::get<0>(GetParam());
  const UnixTime wait_end = kMidnight + std::get<1>(GetParam());

  void expect_answers_after_wait(ServiceLimit limit) {
    leap_second = {.leap_time = kMidnight, .direction = direction};
    start_host();
    run_for(kMidnight - 3s - true_time);
    ASSERT_EQ(get_status().limit, limit);
    run_for(wait_end + 3s - true_time);
    EXPECT_TRUE(read_clock().has_time());
    EXPECT_EQ(get_status().contradiction_count, 0U);
  }
};

TEST_P(LeapSecondDuringWaitTest, IsAdoptedDuringTheCeilingWait) {
  reboot_machine(wait_end - kCeilingLead - 2min - true_time);
  synchronize_host();
  ASSERT_TRUE(host->request_save(read_counter()));
  run_for(1ms);
  reboot_machine(5s);
  expect_answers_after_wait(ServiceLimit::kBehindServedTime);
}

TEST_P(LeapSecondDuringWaitTest, IsAdoptedWhileTheTimeIsImplausible) {
  reboot_machine(wait_end - 1min - true_time);
  settings.servers.resize(3);
  stop_servers(1);
  settings.system_time = true_time - 1h;
  expect_answers_after_wait(ServiceLimit::kImplausibleTime);
}

INSTANTIATE_TEST_SUITE_P(DirectionsAndWaits, LeapSecondDuringWaitTest,
                         testing::Combine(testing::Values(1, -1), testing::Values(800ms, 15s)));

TEST_F(LeapSecondTest, LimitsWithoutAQuorumDoNotCrossALeapSecond) {
  settings.envelope.max_nominal_error = {50'000};
  reboot_machine(kMidnight - 30s - true_time);
  leap_second = {.leap_time = kMidnight, .direction = 1};
  stop_servers(4);
  start_host();
  run_for(28s);
  stop_servers(6);
  run_for(5s);
  // This server ignores the leap second, so it agrees with the old limits of two honest servers.
  servers[0].is_reachable = true;
  servers[0].server_error = 1s;
  EXPECT_EQ(run_until_answer(10s), 10s);
  for (TestServer& server : servers) {
    server.is_reachable = true;
  }
  EXPECT_LT(run_until_answer(), 10s);
}

TEST_F(LeapSecondTest, RefusedLaterTimeDoesNotHideAPendingLeapSecond) {
  start_before_midnight(1);
  set_server_errors(6, 1h);
  run_for(30s);
  ASSERT_EQ(get_status().limit, ServiceLimit::kForwardJump);
  set_server_errors(6, 0s);
  run_for(2min);
  EXPECT_EQ(get_status().pending_leap_time, kMidnight);
  run_for(1min);
  EXPECT_TRUE(read_clock().has_time());
}

TEST(LeapTrackerTest, EstimateInsideAWideBoundDoesNotCompleteALeapSecond) {
  const LeapState pending_state{.leap_time = kMidnight, .direction = 1};
  LeapTracker tracker({}, pending_state);
  Estimate estimate{.time = kMidnight + 1h};
  estimate.bound.earliest = kMidnight - 1min;
  estimate.bound.latest = kMidnight + 2h;
  EXPECT_TRUE(tracker.update_state(estimate, {}));
  EXPECT_EQ(tracker.get_state(), pending_state);
}

}  // namespace
}  // namespace curlew
