#include <array>
#include <map>
#include <random>
#include <set>

#include "host/world/host_fixture.h"

namespace curlew {
namespace {

/// The parameter selects interleaved mode.
class RouteSelectionTest : public HostFixture, public testing::WithParamInterface<bool> {
 protected:
  static constexpr std::size_t kMemberCount = 4;

  void SetUp() override {
    for (std::size_t index = 0; index < servers.size(); ++index) {
      settings.servers[index].min_delays = {95us, 95us};
      settings.servers[index].association.use_interleaved_mode = GetParam();
      servers[index].select_route = [this, index](FlowId flow_id) {
        route_request(index, flow_id);
      };
    }
  }

  /// Hashes each direction separately to a member, as routers do.
  void route_request(std::size_t server_index, FlowId flow_id) {
    const auto [entry, is_new] = flow_members.try_emplace({server_index, flow_id});
    if (is_new) {
      entry->second = {random_engine() % kMemberCount, random_engine() % kMemberCount};
    }
    const auto [forward_member, reverse_member] = entry->second;
    TestServer& server = servers[server_index];
    const bool is_awake =
        true_time - std::exchange(last_request_times[server_index], true_time) < 1ms;
    const Duration latency = is_awake ? 0us : wakeup_delay;
    server.forward_delay = 100us + member_delays[forward_member] + latency;
    server.reverse_delay = 100us + member_delays[reverse_member] + latency;
    server.is_reachable = forward_member != dead_member && reverse_member != dead_member &&
                          (server_index != 0 || !blocked_flows.contains(flow_id));
    ++request_count;
    lost_count += server.is_reachable ? 0 : 1;
    first_member_count += forward_member == 0 || reverse_member == 0 ? 1 : 0;
  }

  /// Returns the mean half width of the bound, and restarts the counts.
  double measure_bound_us(std::chrono::seconds duration) {
    request_count = lost_count = first_member_count = 0;
    double sum_us = 0;
    for (auto elapsed = 0s; elapsed < duration; ++elapsed) {
      run_for(1s);
      const Reading reading = read_clock();
      EXPECT_TRUE(reading.has_time());
      sum_us += to_microseconds(Duration{reading.latest_ns - reading.earliest_ns}) / 2;
    }
    return sum_us / to_seconds(duration);
  }

  std::array<Duration, kMemberCount> member_delays{};
  std::optional<std::size_t> dead_member;
  Duration wakeup_delay{};
  /// Of the first server.
  std::set<FlowId> blocked_flows;
  std::map<std::pair<std::size_t, FlowId>, std::pair<std::size_t, std::size_t>> flow_members;
  std::array<UnixTime, 6> last_request_times{};
  int request_count = 0;
  int lost_count = 0;
  int first_member_count = 0;
  std::mt19937 random_engine{1};
};

INSTANTIATE_TEST_SUITE_P(Interleaved, RouteSelectionTest, testing::Bool());

TEST_P(RouteSelectionTest, UsesTheShortestMemberOfEachDirectionAlsoAfterARehash) {
  member_delays = {0us, 80us, 120us, 160us};
  synchronize_host();
  for (int rehash_count = 0; rehash_count < 3; ++rehash_count) {
    EXPECT_LT(measure_bound_us(5min), 30);
    EXPECT_GT(first_member_count, 0.75 * request_count);
    flow_members.clear();
    run_for(3min);
  }
}

TEST_P(RouteSelectionTest, AvoidsAMemberThatFillsWithAQueue) {
  member_delays = {0us, 10us, 10us, 10us};
  synchronize_host();
  member_delays[0] = 2ms;
  run_for(3min);
  EXPECT_LT(measure_bound_us(5min), 40);
  EXPECT_LT(first_member_count, 0.1 * request_count);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_P(RouteSelectionTest, GetsPastADeadMember) {
  member_delays = {0us, 10us, 10us, 10us};
  synchronize_host();
  dead_member = 0;
  run_for(2min);
  EXPECT_LT(measure_bound_us(5min), 40);
  EXPECT_LT(lost_count, 0.1 * request_count);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_P(RouteSelectionTest, SilentServerGetsANewPort) {
  synchronize_host();
  for (const auto& [key, members] : flow_members) {
    if (key.first == 0) {
      blocked_flows.insert(key.second);
    }
  }
  const std::uint64_t exchange_count = get_status().servers[0].exchange_count;
  run_for(20s);
  EXPECT_GT(get_status().servers[0].exchange_count, exchange_count + 3);
}

TEST_P(RouteSelectionTest, QuietPathOpensFewPortsAndSendsFewPairs) {
  synchronize_host();
  run_for(5min);
  const std::size_t flow_count = flow_members.size();
  measure_bound_us(640s);
  EXPECT_NEAR(static_cast<double>(flow_members.size() - flow_count), 6 * 20, 6);
  EXPECT_NEAR(request_count, 6 * 645, 12);
}

TEST_P(RouteSelectionTest, SufficientBoundGetsThreeRequestsInEverySecondInterval) {
  wakeup_delay = 5us;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    declare_max_error(index, 1us);
  }
  synchronize_host();
  EXPECT_LT(measure_bound_us(5min), 10);
  EXPECT_NEAR(request_count, 6 * 450, 12);
  EXPECT_EQ(get_status().servers[0].poll_interval, 2s);

  member_delays.fill(30us);
  run_for(3min);
  EXPECT_EQ(get_status().servers[0].poll_interval, 1s);
}

TEST_P(RouteSelectionTest, PairsRemoveTheWakeupDelayUnlessTheRateIsFixed) {
  wakeup_delay = 15us;
  member_delays.fill(10us);
  synchronize_host();
  const double paired_bound_us = measure_bound_us(5min);
  EXPECT_NEAR(request_count, 6 * 600, 12);

  settings.min_poll_interval = settings.poll_interval;
  host->reconfigure(settings, read_counter());
  run_for(2min);
  EXPECT_GT(measure_bound_us(5min), paired_bound_us + 14);
  EXPECT_NEAR(request_count, 6 * 300, 6);
}

TEST_P(RouteSelectionTest, PairsStopDuringADetourAndResumeAfterIt) {
  wakeup_delay = 15us;
  member_delays.fill(10us);
  synchronize_host();
  const double paired_bound_us = measure_bound_us(5min);
  ASSERT_NEAR(request_count, 6 * 600, 12);

  member_delays.fill(1500us);
  run_for(5min);
  request_count = 0;
  run_for(10min);
  EXPECT_NEAR(request_count, 6 * 605, 12);  // With trial pairs.

  member_delays.fill(10us);
  run_for(1min);
  // Single requests would add `wakeup_delay`.
  EXPECT_LT(measure_bound_us(2min), paired_bound_us + 5);
  EXPECT_NEAR(request_count, 6 * 240, 12);
}

}  // namespace
}  // namespace curlew
