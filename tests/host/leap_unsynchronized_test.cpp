// A leap second that passes while the host gives no answers.

#include "host/jump_guard.h"
#include "host/leap_fixture.h"
#include "host/leap_tracker.h"

namespace curlew {
namespace {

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
