#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "bench/sim/liar_counter.h"
#include "bench/sim/network_path.h"
#include "bench/sim/scenario_scaling.h"
#include "bench/sim/server_model.h"
#include "bench/sim/server_queue.h"
#include "support/test_scenario.h"

namespace curlew::sim {
namespace {

using namespace std::chrono_literals;
using enum Direction;

struct WaitStatistics {
  double loss_share;
  double mean_us;
  double median_us;
};

/// Measures the delay above the minimum between host 0 and server a1.
WaitStatistics measure_waits(const Scenario& scenario, Direction direction, ScenarioTime time) {
  constexpr int kPacketCount = 50'000;
  NetworkPath path(scenario, 0, 0);
  std::vector<double> waits_us;
  for (int index = 0; index < kPacketCount; ++index) {
    if (const ScenarioTime arrival = path.draw_arrival(direction, time).time; arrival != kNever) {
      waits_us.push_back(to_microseconds(arrival - time - path.get_min_delay(direction, time)));
    }
  }
  std::ranges::sort(waits_us);
  const auto count = static_cast<double>(waits_us.size());
  return {1 - count / kPacketCount, std::reduce(waits_us.begin(), waits_us.end()) / count,
          waits_us[waits_us.size() / 2]};
}

/// Returns the mean queue wait of the first `host_count` hosts, which poll server a1 once a second.
double measure_queue_wait_us(const Scenario& scenario, std::size_t host_count, Duration duration) {
  Random random(1, RandomStream::kSwarm, 0);
  std::vector<ScenarioTime> arrivals;
  for (std::size_t host_index = 0; host_index < host_count; ++host_index) {
    NetworkPath path(scenario, host_index, 0);
    for (ScenarioTime second{}; second < duration; second += 1s) {
      arrivals.push_back(path.draw_departure_time(second + random.draw_duration(1s)));
    }
  }
  std::ranges::sort(arrivals);
  ServerQueue queue(scenario, 0, HostRange{0, host_count - 1});
  Duration total_wait{};
  for (const ScenarioTime arrival : arrivals) {
    total_wait += queue.enqueue_request(arrival) - arrival;
  }
  return to_microseconds(total_wait) / static_cast<double>(arrivals.size());
}

double measure_error_us(const Scenario& scenario, std::size_t host_index, ScenarioTime time) {
  const ServerResponse response =
      ServerModel(scenario, host_index, 0).draw_response({time, time}, {-100us, 300us});
  return to_microseconds(response.receive_time - TrueClock(scenario).get_time(time));
}

TEST(NetworkPathTest, DrawsLinkDefaults) {
  const WaitStatistics waits = measure_waits(make_test_scenario(), kReverse, 0s);
  EXPECT_NEAR(waits.mean_us, 2 + 0.3 * 20, 0.25);
  EXPECT_NEAR(waits.loss_share, 0.001, 0.0005);
}

TEST(NetworkPathTest, AppliesAsymmetryBiasByLinkDirection) {
  Scenario scenario = make_test_scenario();
  scenario.links[2].asymmetry = 0;
  scenario.links[2].asymmetry_bias = 0.25;
  EXPECT_EQ(NetworkPath(scenario, 0, 3).get_min_delay(kForward, 0s), 250us);
  EXPECT_EQ(NetworkPath(scenario, 0, 3).get_min_delay(kReverse, 0s), 150us);
  EXPECT_EQ(NetworkPath(scenario, 4, 0).get_min_delay(kForward, 0s), 150us);
}

TEST(NetworkPathTest, AddsOverlappingOccurrencesAtTimesInAnyOrder) {
  const Scenario scenario = make_test_scenario(
      "{at = '10s', duration = '15s', every = '10s', count = 3, kind = 'route_change', reverse = "
      "'1ms'}");
  NetworkPath path(scenario, 0, 0);
  const Duration base_delay = path.get_min_delay(kReverse, 0s);
  for (const auto& [time, expected] :
       {std::pair{45s, 0ms}, {44s, 1ms}, {10s, 1ms}, {9s, 0ms}, {25s, 1ms}, {24s, 2ms}}) {
    EXPECT_EQ(path.get_min_delay(kReverse, time) - base_delay, expected) << time.count();
  }
}

TEST(NetworkPathTest, RampsCongestionInOneDirection) {
  const Scenario scenario = make_test_scenario(
      "{at = '0s', duration = '10m', ramp = '2m', kind = 'congestion', direction = 'forward',"
      " utilization = 0.5, queue_mean = '400us', standing = '600us'}");
  EXPECT_NEAR(measure_waits(scenario, kForward, 1min).mean_us, 408, 4);
  EXPECT_NEAR(measure_waits(scenario, kForward, 5min).mean_us, 808, 8);
  EXPECT_NEAR(measure_waits(scenario, kForward, 570s).mean_us, 208, 2);
  EXPECT_NEAR(measure_waits(scenario, kReverse, 5min).mean_us, 8, 1);
}

TEST(NetworkPathTest, DrawsLomaxWaits) {
  const Scenario scenario = make_test_scenario(
      "{at = '0s', kind = 'congestion', utilization = 1, queue_mean = '1s', distribution = "
      "'pareto'}");
  EXPECT_NEAR(measure_waits(scenario, kForward, 0s).median_us, 500'000 * (std::cbrt(4) - 1), 8000);
}

TEST(NetworkPathTest, CombinesIndependentLosses) {
  const Scenario scenario = make_test_scenario(
      "{at = '0s', kind = 'loss', probability = 0.5},"
      "{at = '0s', kind = 'loss', probability = 0.5, direction = 'reverse'}");
  EXPECT_NEAR(measure_waits(scenario, kForward, 0s).loss_share, 0.5, 0.01);
  EXPECT_NEAR(measure_waits(scenario, kReverse, 0s).loss_share, 0.75, 0.01);
}

TEST(ServerQueueTest, ServesInArrivalOrder) {
  const Scenario scenario = make_test_scenario();
  ServerQueue queue(scenario, 0, HostRange{0, 7});
  EXPECT_EQ(queue.enqueue_request(10us), 10us);
  EXPECT_EQ(queue.enqueue_request(11us), 15us);
  EXPECT_EQ(queue.enqueue_request(12us), 20us);
  EXPECT_EQ(queue.enqueue_request(30us), 30us);
}

TEST(ServerQueueTest, DropsRequestsThatFindTheBufferFull) {
  Scenario scenario = make_test_scenario();
  scenario.servers[0].buffer_size = 2;
  ServerQueue queue(scenario, 0, HostRange{0, 7});
  for (const ScenarioTime expected : std::vector<ScenarioTime>{10us, 15us, 20us, kNever, kNever}) {
    EXPECT_EQ(queue.enqueue_request(10us), expected);
  }
  EXPECT_EQ(queue.enqueue_request(15us), 25us);
}

TEST(ServerQueueTest, BackgroundLoadMatchesWholeFleet) {
  using enum ReceiveTimestamp;
  const char* const fleet_lockstep = "{at = '0s', kind = 'poll_lockstep', window = '202ms'}";
  const char* const site_lockstep =
      "{at = '0s', kind = 'poll_lockstep', window = '50ms', sites = ['a']}";
  // The whole fleet polls at a fixed rate here. Background hosts shed load in `fleet_lockstep` with
  // kDequeue, so LoadSheddingTest compares that case with hosts that shed too.
  for (const auto& [events, timestamp] : {std::pair{"", kDequeue},
                                          {"", kArrival},
                                          {site_lockstep, kDequeue},
                                          {site_lockstep, kArrival},
                                          {fleet_lockstep, kArrival}}) {
    Scenario fleet = scale_scenario(make_test_scenario(events), 400);
    fleet.servers[0].service_time = 500us;
    fleet.servers[0].receive_timestamp = timestamp;
    const double expected = measure_queue_wait_us(fleet, 400, 10min);
    EXPECT_GT(expected, 50);
    EXPECT_NEAR(measure_queue_wait_us(scale_scenario(fleet, 8), 8, 30min), expected, 0.1 * expected)
        << events;
  }
}

TEST(ServerQueueTest, BackgroundLockstepRequestsArriveAfterTheirLinkDelay) {
  Scenario scenario = make_test_scenario("{at = '0s', kind = 'poll_lockstep', window = '1us'}");
  scenario.sites[1].background_host_count = 996;
  ServerQueue queue(scenario, 0, HostRange{0, 3});
  EXPECT_EQ(queue.enqueue_request(1s + 200us), 1s + 200us);
  EXPECT_GT(queue.enqueue_request(1s + 220us), 1s + 5200us);
}

TEST(ServerModelTest, AddsStepCappedRateAndSineForSelectedHosts) {
  const Scenario scenario = make_test_scenario(
      "{at = '10s', kind = 'server_error', hosts = [0, 1], step = '1ms', rate_ppm = -2,"
      " limit = '100us', amplitude = '30us', period = '40s'}");
  EXPECT_NEAR(measure_error_us(scenario, 0, 9s), 0, 1);
  EXPECT_NEAR(measure_error_us(scenario, 0, 20s), 1000 - 20 + 30, 1);
  EXPECT_NEAR(measure_error_us(scenario, 1, 410s), 1000 - 100, 1);
  EXPECT_NEAR(measure_error_us(scenario, 2, 20s), 0, 1);
}

TEST(ServerModelTest, AdaptsToBoundAndReplaysTimestamps) {
  const Scenario scenario = make_test_scenario(
      "{at = '0s', duration = '1s', kind = 'adaptive_error', edge = 'earliest', fraction = 0.9},"
      "{at = '5s', kind = 'replay', mode = 'timestamps'}");
  EXPECT_NEAR(measure_error_us(scenario, 0, 0s), -90, 1);
  EXPECT_NEAR(measure_error_us(scenario, 0, 7s), -2e6, 1);
}

TEST(ServerModelTest, EncodesEachLieInReply) {
  const Scenario scenario = make_test_scenario(
      "{at = '1s', duration = '1s', kind = 'replay'},"
      "{at = '2s', duration = '1s', kind = 'kiss_code', code = 'deny'},"
      "{at = '3s', duration = '1s', kind = 'false_leap'},"
      "{at = '4s', duration = '1s', kind = 'server_error', dispersion = '0s'},"
      "{at = '5s', duration = '1s', kind = 'fake_delay', forward = '-7us', reverse = '-8us'},"
      "{at = '6s', duration = '1s', kind = 'server_outage'}");
  ServerModel server(scenario, 0, 0);
  const auto poll_server = [&](ScenarioTime time) {
    NtpPacket request;
    encode_header({.transmit = static_cast<NtpTimestamp>(time.count() + 1)}, request);
    const NtpPacket* reply = server.answer_request(request.get_bytes(), {time, time + 5us}, {});
    return reply != nullptr ? decode_header(reply->get_bytes()) : std::nullopt;
  };
  const NtpHeader honest_reply = poll_server(0s).value();
  EXPECT_EQ(honest_reply.root_dispersion, 1);
  EXPECT_EQ(poll_server(1s), honest_reply);
  EXPECT_EQ(poll_server(2s).value().reference_id, make_reference_id("DENY"));
  EXPECT_EQ(poll_server(3s).value().leap, LeapIndicator::kInsertSecond);
  EXPECT_EQ(poll_server(4s).value().root_dispersion, 0);
  const NtpHeader fast_reply = poll_server(5s).value();
  EXPECT_EQ(from_ntp_timestamp(fast_reply.transmit) - from_ntp_timestamp(fast_reply.receive), 20us);
  EXPECT_FALSE(poll_server(6s));
}

TEST(LiarCounterTest, CountsEachLyingServerOnce) {
  const Scenario scenario = make_test_scenario(
      "{at = '1s', kind = 'server_error', step = '1s', servers = ['a1', 'b1'], sites = ['a']},"
      "{at = '1s', kind = 'false_leap', servers = ['a1']},"
      "{at = '1s', kind = 'server_outage', servers = ['b2']}");
  EXPECT_EQ(LiarCounter(scenario, 0).count_liars(0s), 0);
  EXPECT_EQ(LiarCounter(scenario, 0).count_liars(1s), 2);
  EXPECT_EQ(LiarCounter(scenario, 4).count_liars(1s), 1);
}

}  // namespace
}  // namespace curlew::sim
