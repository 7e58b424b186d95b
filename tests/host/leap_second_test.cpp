// Leap seconds that the servers announce in time, and liars that invent or hide one.

#include "host/leap_fixture.h"

namespace curlew {
namespace {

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

TEST_F(LeapSecondTest, InsertedSecondIsNoForwardJump) {
  settings.guards.max_forward_jump = 10ms;
  start_before_midnight(1);
  run_for(3min + 5s);
  kill_host();
  start_host();
  expect_undisturbed_service(45, 55);
}

}  // namespace
}  // namespace curlew
