// Announcements of a leap second that are late, false, or hidden by an outage.

#include "host/leap_fixture.h"

namespace curlew {
namespace {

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

TEST_P(LateAnnouncementTest, OutageAfterTheDenialsEndsHoldoverAtMidnight) {
  stop_servers(6);
  leap_second.direction = GetParam();
  run_for(17s);
  EXPECT_EQ(unanswered_probe_count, 0);
  expect_no_answer_across_midnight();
  servers.assign(6, {});
  EXPECT_LT(run_until_answer(), 10s);
  EXPECT_FALSE(was_alarm_raised(AlarmKind::kContradiction));
}

TEST_P(LateAnnouncementTest, ChronyFeedsDenyNothing) {
  for (TestServer& server : std::span(servers).first(4)) {
    server.modify_reading = [](ReferenceReading& reading) {
      reading.leap = LeapIndicator::kNone;
      reading.stratum = 12;
      reading.reference_id = make_reference_id("CRLW");
    };
  }
  leap_second.direction = GetParam();
  run_for(18500ms);
  EXPECT_FALSE(read_clock().has_time());
  servers.assign(6, {});
  EXPECT_LT(run_until_answer(), 10s);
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

/// The parameter seeds the host, and moves its polls by that many seconds.
class SlowHostLeapTest : public LeapSecondTest, public testing::WithParamInterface<int> {};

TEST_P(SlowHostLeapTest, OneMorePollGetsTheDenialsThatAnOutageCost) {
  settings.min_poll_interval = settings.poll_interval = 16s;
  settings.seed = GetParam();
  reboot_machine(kMidnight - 10min - std::chrono::seconds{GetParam()} - true_time);
  synchronize_host();
  run_for(kMidnight - 30s - true_time);
  stop_servers(6);
  run_for(25s);
  servers.assign(6, {});
  run_for(1min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

INSTANTIATE_TEST_SUITE_P(PollPhases, SlowHostLeapTest, testing::Range(0, 16, 4));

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

}  // namespace
}  // namespace curlew
