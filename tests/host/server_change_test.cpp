#include <fmt/core.h>

#include <algorithm>

#include "host/world/host_fixture.h"

namespace curlew {
namespace {

/// Two liars stay inside the bound, so that their paths' state differs from that of the others.
class ServerChangeTest : public HostFixture {
 protected:
  void SetUp() override {
    set_one_way_delay(450us);
    set_server_errors(2, 400us);
    for (ServerSettings& server : settings.servers) {
      server.address = server.name + ".invalid:123";
    }
    start_host();
    report_addresses();
    run_for(2min);
    unanswered_probe_count = holdover_probe_count = 0;
  }

  void handle_probe(const Reading& reading) override {
    holdover_probe_count += reading.status == ClockStatus::kHoldover ? 1 : 0;
  }

  void report_addresses() {
    std::vector<LookupResult> lookups(settings.servers.size());
    for (std::size_t index = 0; index < lookups.size(); ++index) {
      lookups[index] = {{fmt::format("192.0.2.{}:123", machines[index])}};
    }
    host->set_server_lookups(lookups, read_counter());
  }

  /// Gives the names of the liars to honest machines.
  void rotate_machines() {
    std::ranges::rotate(machines, machines.begin() + 2);
    std::ranges::rotate(servers, servers.begin() + 2);
  }

  void expect_consistent_servers(const std::vector<AlarmKind>& expected_alarms = {}) {
    for (int second = 0; second < 30; ++second) {
      run_for(1s);
      for (const ServerStatus& server : get_status().servers) {
        ASSERT_TRUE(server.verdict == ServerVerdict::kAccepted ||
                    server.verdict == ServerVerdict::kOutlier)
            << server.name << " " << server.reason;
      }
    }
    EXPECT_EQ(unanswered_probe_count, 0);
    EXPECT_TRUE(std::ranges::equal(alarms, expected_alarms, {}, &Alarm::kind));
  }

  std::vector<int> machines = {0, 1, 2, 3, 4, 5};
  int holdover_probe_count = 0;
};

TEST_F(ServerChangeTest, RestartWithExchangedNames) {
  kill_host();
  rotate_machines();
  start_host();
  report_addresses();
  expect_consistent_servers();
}

TEST_F(ServerChangeTest, RestartWithFewerServersUnderTheNamesOfTheLiars) {
  kill_host();
  rotate_machines();
  settings.servers.resize(3);
  start_host();
  report_addresses();
  expect_consistent_servers();
}

TEST_F(ServerChangeTest, NameResolvesToAnotherMachineWhileRunning) {
  machines[0] = 6;
  machines[1] = 7;
  set_server_errors(2, -500us);
  report_addresses();
  expect_consistent_servers();
  EXPECT_EQ(holdover_probe_count, 0);
  EXPECT_NEAR(to_microseconds(get_status().servers[0].offset.value()), -500, 100);
}

TEST_F(ServerChangeTest, ReconfigurationRemovesAndAddsServersWithoutAGap) {
  const HostSettings full_settings = settings;
  rotate_machines();
  settings.servers.resize(3);
  host->reconfigure(settings, read_counter());
  report_addresses();
  expect_consistent_servers();
  EXPECT_EQ(get_status().tolerated_liar_count, 1U);

  settings = full_settings;
  host->reconfigure(settings, read_counter());
  report_addresses();
  // Two new names have the machines that other names polled 30 s ago.
  expect_consistent_servers({AlarmKind::kDuplicateServer});
  EXPECT_EQ(get_status().servers.size(), 6U);
}

TEST_F(ServerChangeTest, ReconfigurationReplacesEveryServerWithoutAGap) {
  machines = {6, 7, 8, 9, 10, 11};
  set_server_errors(2, 0s);
  host->reconfigure(settings, read_counter());
  report_addresses();
  expect_consistent_servers();
  EXPECT_NEAR(read_clock().rate_ppb, kTrueRatePpb, 500);
}

TEST_F(ServerChangeTest, ReconfigurationAppliesDeclarationsAndKeepsCounters) {
  const std::uint64_t request_count = get_status().servers[0].request_count;
  for (ServerSettings& server : settings.servers) {
    server.min_delays = {430us, 430us};
  }
  host->reconfigure(settings, read_counter());
  report_addresses();
  run_for(30s);
  EXPECT_EQ(get_status().limit, ServiceLimit::kNone);
  EXPECT_GT(get_status().servers[0].request_count, request_count);
  EXPECT_EQ(unanswered_probe_count + holdover_probe_count, 0);
}

TEST_F(ServerChangeTest, ReconfigurationAppliesANewKey) {
  settings.servers[2].association.key = SymmetricKey{1, Bytes(kAes128KeySize, 7)};
  host->reconfigure(settings, read_counter());
  report_addresses();
  run_for(10s);
  EXPECT_EQ(get_status().servers[2].exchange_count, 0U);
  EXPECT_EQ(unanswered_probe_count, 0);
}

}  // namespace
}  // namespace curlew
