#include "host/world/host_fixture.h"

namespace curlew {
namespace {

/// The parameter is the poll interval.
class SlowPollingTest : public HostFixture, public testing::WithParamInterface<Duration> {
 protected:
  void SetUp() override {
    settings.poll_interval = GetParam();
    settings.min_poll_interval = GetParam();
    for (auto& server : settings.servers) {
      server.association.use_interleaved_mode = true;
    }
    set_one_way_delay(30us);
  }

  void expect_lasting_answers_after(Duration delay) {
    run_for(delay);
    unanswered_probe_count = 0;
    run_for(5min);
    EXPECT_EQ(unanswered_probe_count, 0);
  }
};

TEST_P(SlowPollingTest, LateServersGiveLastingAnswersWithinOnePoll) {
  const std::vector<TestServer> reachable_servers = servers;
  stop_servers(6);
  start_host();
  run_for(40s);
  servers = reachable_servers;
  expect_lasting_answers_after(GetParam());
}

TEST_P(SlowPollingTest, StartWithoutAQuorumLeavesShortRoundsForTheOtherServers) {
  const std::vector<TestServer> reachable_servers = servers;
  stop_servers(4);
  start_host();
  run_for(90s);
  // The first burst has up to nine rounds.
  EXPECT_LE(servers[5].request_count, 90s / GetParam() + 10);
  servers = reachable_servers;
  expect_lasting_answers_after(GetParam() / 2);
}

TEST_P(SlowPollingTest, ServersThatFirstAdvertiseALargeErrorGiveLastingAnswersWithinTwoPolls) {
  const std::vector<TestServer> healthy_servers = servers;
  for (TestServer& server : servers) {
    server.modify_reading = [](ReferenceReading& reading) { reading.root_dispersion = 100ms; };
  }
  start_host();
  run_for(30s);
  ASSERT_FALSE(read_clock().has_time());
  servers = healthy_servers;
  // In interleaved mode, the first exchange with the small error arrives one poll late.
  expect_lasting_answers_after(2 * GetParam());
}

TEST_P(SlowPollingTest, UndecidedMonthEndCostsLessThanOnePoll) {
  const UnixTime midnight = std::chrono::sys_days{2027y / 7 / 1};
  reboot_machine(midnight - 3min - true_time);
  synchronize_host();
  const std::vector<TestServer> reachable_servers = servers;
  stop_servers(6);
  run_for(1min);
  servers = reachable_servers;
  expect_lasting_answers_after(3s + GetParam() / 2);
}

TEST_P(SlowPollingTest, ContradictionCostsSeconds) {
  synchronize_host();
  expected_error.reset();
  freeze_machine(200ms);
  // In interleaved mode, the detection takes up to 1.5 poll intervals.
  expect_lasting_answers_after(GetParam() * 3 / 2 + 4s);
  EXPECT_EQ(get_status().contradiction_count, 1U);
  expected_error = 0s;
  EXPECT_TRUE(read_clock().has_time());
}

TEST_P(SlowPollingTest, RepeatedContradictionsGetLimitedBursts) {
  constexpr int kRoundCount = 300;
  expected_error.reset();
  start_host();
  for (int round_index = 0; round_index < kRoundCount; round_index += 3) {
    run_for(3 * GetParam());
    freeze_machine(200ms);
  }
  // Each freeze may cause one confirmation poll. Bursts lead by at most 32 rounds and one burst.
  EXPECT_LE(servers[0].request_count, kRoundCount + kRoundCount / 3 + 32 + 9);
}

INSTANTIATE_TEST_SUITE_P(Intervals, SlowPollingTest, testing::Values(4s, 8s, 16s));

}  // namespace
}  // namespace curlew
