#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "bench/sim/liar_counter.h"
#include "bench/sim/network_path.h"
#include "bench/sim/oscillator.h"
#include "bench/sim/server_model.h"
#include "support/test_scenario.h"

namespace curlew::sim {
namespace {

using namespace std::chrono_literals;
using enum Direction;
using Series = std::vector<double>;

/// Only `events` add to the minimum delays.
Scenario make_jitterless_scenario(std::string_view events) {
  Scenario scenario = make_test_scenario(events, "duration = '6h'");
  for (Link& link : scenario.links) {
    link.jitter = link.queue_mean = 0s;
    link.loss = 0;
  }
  return scenario;
}

Series sample_seconds(int count, const auto& get_value) {
  Series values;
  for (int second = 0; second < count; ++second) {
    values.push_back(get_value(second * 1s));
  }
  return values;
}

Series sample_waits_us(const Scenario& scenario, std::size_t host_index = 0,
                       std::size_t server_index = 0, Direction direction = kForward) {
  NetworkPath path(scenario, host_index, server_index);
  return sample_seconds(20'000, [&](ScenarioTime time) {
    return to_microseconds(path.draw_arrival(direction, time).time - time -
                           path.get_min_delay(direction, time));
  });
}

double compute_mean(const Series& values) {
  return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

double compute_share_above(const Series& values, double limit) {
  return static_cast<double>(
             std::ranges::count_if(values, [&](double value) { return value > limit; })) /
         static_cast<double>(values.size());
}

double compute_mean_square_change(const Series& values, int lag) {
  return compute_mean(
      sample_seconds(static_cast<int>(values.size()) - lag, [&](std::chrono::seconds time) {
        return std::pow(values[time.count() + lag] - values[time.count()], 2);
      }));
}

std::size_t count_distinct(const Series& values) {
  return std::set(values.begin(), values.end()).size();
}

TEST(ColoredNoiseTest, HasUnitVarianceAndTheRequestedSpectrumInAnyOrder) {
  ColoredNoise noise(Random(1, RandomStream::kEvent, 0), 2, 512s);
  const Series values =
      sample_seconds(200'000, [&](ScenarioTime time) { return noise.get_value(time); });
  EXPECT_NEAR(compute_mean(values), 0, 0.15);
  EXPECT_NEAR(compute_mean_square_change(values, 5000) / 2, 1, 0.15);
  // An exponent of 2 is a random walk.
  EXPECT_NEAR(compute_mean_square_change(values, 64) / compute_mean_square_change(values, 16), 4,
              0.5);
  EXPECT_EQ(noise.get_value(777s), values[777]);
}

TEST(CorrelatedQueueTest, IsBusyForItsUtilizationAndSharedByOnePhysicalDirection) {
  const Scenario scenario = make_jitterless_scenario(
      "{at = '0s', kind = 'correlated_queue', scope = 'link', links = 'remote', scale = '100us',"
      " utilization = 0.8, correlation_time = '16s', spread = 0}");
  const Series waits_us = sample_waits_us(scenario, 0, 3);
  EXPECT_NEAR(compute_share_above(waits_us, 0), 0.8, 0.04);
  EXPECT_EQ(sample_waits_us(scenario, 1, 4), waits_us);
  EXPECT_EQ(sample_waits_us(scenario, 5, 0, kReverse), waits_us);
  EXPECT_NE(sample_waits_us(scenario, 0, 3, kReverse), waits_us);
  EXPECT_EQ(compute_mean(sample_waits_us(scenario, 0, 0)), 0);
}

TEST(TcpFlowTest, RisesLinearlyInOneDirectionOfEachHost) {
  const Scenario scenario = make_jitterless_scenario(
      "{at = '0s', kind = 'tcp_flow', direction = 'either', buffer = '1ms', period = '100s'}");
  std::set<Direction> directions;
  for (std::size_t host_index = 0; host_index < 8; ++host_index) {
    const Series forward = sample_waits_us(scenario, host_index, 0, kForward);
    const Series reverse = sample_waits_us(scenario, host_index, 5, kReverse);
    EXPECT_EQ(compute_mean(std::min(forward, reverse)), 0);
    EXPECT_NEAR(compute_mean(std::max(forward, reverse)), 600, 5);
    EXPECT_NEAR(std::ranges::min(std::max(forward, reverse)), 204, 4);
    directions.insert(forward > reverse ? kForward : kReverse);
  }
  EXPECT_EQ(directions.size(), 2);
}

TEST(MultipathTest, SelectsAMemberForEachPacketOrFlow) {
  const auto sample_members = [](const std::string& keys) {
    return sample_waits_us(make_jitterless_scenario(
        "{at = '0s', kind = 'multipath', extra_delay = ['5us', '150us']" + keys + "}"));
  };
  const Series per_packet = sample_members(", balancing = 'packet'");
  EXPECT_EQ(count_distinct(per_packet), 4);
  EXPECT_NEAR(compute_share_above(per_packet, 0), 0.75, 0.01);
  EXPECT_EQ(count_distinct(sample_members("")), 1);
  Series waits_us = sample_members(", rehash_interval = '100s'");
  EXPECT_NEAR(static_cast<double>(std::unique(waits_us.begin(), waits_us.end()) - waits_us.begin()),
              150, 20);
}

TEST(MultipathTest, EachDirectionHashesTheSourcePortSeparately) {
  const Scenario scenario =
      make_jitterless_scenario("{at = '0s', kind = 'multipath', extra_delay = ['5us', '150us']}");
  NetworkPath path(scenario, 0, 0);
  const auto get_routes = [&](SourcePort port, ScenarioTime time) {
    return std::pair{path.draw_flow_delay(kForward, {time, time}, port).route,
                     path.draw_flow_delay(kReverse, {time, time}, port).route};
  };
  std::set<std::pair<Duration, Duration>> routes;
  for (SourcePort port = 0; port < 200; ++port) {
    EXPECT_EQ(get_routes(port, 1s), get_routes(port, 1h));
    routes.insert(get_routes(port, 1s));
  }
  EXPECT_EQ(routes.size(), 16);
}

TEST(SourcePortsTest, KeepsThePortsOfTheMostRecentlyUsedFlows) {
  SourcePorts ports;
  for (FlowId flow_id = 0; flow_id < kMaxFlowCount; ++flow_id) {
    EXPECT_EQ(ports.open_port(flow_id), flow_id);
  }
  EXPECT_EQ(ports.open_port(0), 0);
  EXPECT_EQ(ports.open_port(100), kMaxFlowCount);
  EXPECT_TRUE(ports.is_open(0));
  EXPECT_FALSE(ports.is_open(1));
  EXPECT_EQ(ports.open_port(1), kMaxFlowCount + 1);
  ports.close_ports();
  EXPECT_EQ(ports.open_port(1), kMaxFlowCount + 2);
}

TEST(PriorityTest, MatchingMarkSkipsSharedQueuesAndKeepsOtherDelays) {
  Scenario scenario = make_jitterless_scenario(
      "{at = '0s', kind = 'congestion', standing = '1ms'},"
      "{at = '0s', kind = 'correlated_queue', scale = '1ms'},"
      "{at = '0s', kind = 'tcp_flow', buffer = '1ms', period = '9s'},"
      "{at = '0s', kind = 'latency', delay = '7us'}");
  scenario.priority_dscp = 46;
  EXPECT_GT(compute_mean(sample_waits_us(scenario)), 1600);
  scenario.dscp = 46;
  EXPECT_EQ(compute_mean(sample_waits_us(scenario)), 7);
}

TEST(LatencyTest, PacketThatCloselyFollowsAnotherFindsTheHostAwake) {
  const auto get_second_latency = [](std::string_view keys, Direction direction, Duration gap) {
    const Scenario scenario = make_jitterless_scenario(
        fmt::format("{{at = '0s', kind = 'latency', delay = '100us'{}}}", keys));
    NetworkPath path(scenario, 0, 0);
    path.draw_arrival(direction, 1s);
    return path.draw_arrival(direction, 1s + gap).time - 1s - gap -
           path.get_min_delay(direction, 1s);
  };
  for (const Direction direction : {kForward, kReverse}) {
    EXPECT_EQ(get_second_latency("", direction, 30us), 70us);
    EXPECT_EQ(get_second_latency("", direction, 999us), 2400ns);
    EXPECT_EQ(get_second_latency("", direction, 1ms), 100us);
    EXPECT_EQ(get_second_latency(", awake_delay = '9us'", direction, 500us), 9us);
    for (const char* keys : {", distribution = 'timer'", ", scope = 'path'", ", buffer = '1ms'"}) {
      EXPECT_EQ(get_second_latency(keys, direction, 500us), 100us) << keys;
    }
  }
}

TEST(LatencyTest, HasTheMeanOfEachDistribution) {
  for (const auto& [keys, expected_us] : {std::pair{"spread = 0.6", 119.7},
                                          {"distribution = 'gaussian', spread = 0.1", 100},
                                          {"distribution = 'uniform'", 50},
                                          {"distribution = 'timer', spread = 0.2", 90},
                                          {"probability = 0.3", 30},
                                          {"decay_time = '2000s'", 10}}) {
    EXPECT_NEAR(compute_mean(sample_waits_us(make_jitterless_scenario(
                    fmt::format("{{at = '0s', kind = 'latency', delay = '100us', {}}}", keys)))),
                expected_us, 2)
        << keys;
  }
}

TEST(LatencyTest, DropsPacketsThatOverflowTheBuffer) {
  const Series waits_us = sample_waits_us(make_jitterless_scenario(
      "{at = '0s', kind = 'latency', delay = '100us', distribution = 'uniform', buffer = '75us'}"));
  EXPECT_NEAR(compute_share_above(waits_us, 1e9), 0.25, 0.01);
}

TEST(HostLoadTest, DrivesLatencyAndFrequencyTogether) {
  Scenario scenario =
      make_jitterless_scenario("{at = '0s', kind = 'latency', delay = '100us', load = 'busy'}");
  const Scenario unloaded_scenario = scenario;
  scenario.oscillator.load_step_ppm = {2, 2};
  scenario.oscillator.load_time_constant = 1s;
  Oscillator oscillator(scenario, 0);
  Oscillator unloaded_oscillator(unloaded_scenario, 0);
  const Series waits_us = sample_waits_us(scenario);
  EXPECT_NEAR(compute_mean(waits_us), 50, 15);
  EXPECT_EQ(waits_us, sample_seconds(20'000, [&](ScenarioTime time) {
              return oscillator.get_rate(time).ppb - unloaded_oscillator.get_rate(time).ppb > 1000
                         ? 100
                         : 0;
            }));
}

TEST(CrystalNoiseTest, EachTermHasItsSize) {
  const auto sample_ppm = [](double OscillatorSettings::*term, double value) {
    Scenario scenario = make_test_scenario();
    scenario.oscillator.*term = value;
    CrystalNoise noise(scenario, 0);
    return sample_seconds(120'000, [&](ScenarioTime time) { return noise.draw_error_ppm(time); });
  };
  EXPECT_NEAR(
      std::sqrt(
          compute_mean_square_change(sample_ppm(&OscillatorSettings::flicker_ppb, 20), 20'000) / 2),
      0.02, 0.002);
  EXPECT_NEAR(static_cast<double>(count_distinct(sample_ppm(&OscillatorSettings::jump_ppm, 0.1))),
              401, 1);
  const Series dips_ppm = sample_ppm(&OscillatorSettings::dip_ppm, 1);
  EXPECT_NEAR(compute_share_above(dips_ppm, 0), 0.1, 0.03);
  EXPECT_NEAR(std::ranges::max(dips_ppm), 1.4, 0.6);
}

TEST(CongestionTest, FillsAndDrainsAtSeparateRates) {
  const Series waits_us = sample_waits_us(
      make_jitterless_scenario("{at = '100s', duration = '300s', kind = 'congestion', standing = "
                               "'400us', fill = '10s', drain = '200s'}"));
  EXPECT_THAT((Series{waits_us[100], waits_us[105], waits_us[200], waits_us[350], waits_us[400]}),
              testing::ElementsAre(0, 200, 400, 100, 0));
}

TEST(ServerErrorTest, StepSlewsBackToZeroAndStaysThere) {
  const Scenario scenario =
      make_test_scenario("{at = '0s', kind = 'server_error', step = '-600us', slew_ppm = 2}");
  for (const auto& [time, expected_us] :
       {std::pair{0s, -600}, {100s, -400}, {300s, 0}, {900s, 0}}) {
    const UnixTime served_time =
        ServerModel(scenario, 0, 0).draw_response({time, time}).receive_time;
    EXPECT_NEAR(to_microseconds(served_time - scenario.start_time - time), expected_us, 1.01);
  }
}

TEST(ServerHoldoverTest, DispersionGrowsAndAlwaysCoversTheError) {
  Scenario scenario = make_test_scenario(
      "{at = '0s', kind = 'server_holdover', dispersion_rate_ppm = 1, drift_ppm = 1, "
      "update_interval = '64s'}");
  scenario.servers[0].offset = -30us;
  ServerModel server(scenario, 0, 0);
  Series errors_us;
  const Series dispersions_us = sample_seconds(6400, [&](ScenarioTime time) {
    const ServerResponse response = server.draw_response({time, time});
    errors_us.push_back(to_microseconds(response.receive_time - scenario.start_time - time));
    EXPECT_LE(std::abs(errors_us.back()), to_microseconds(response.root_dispersion));
    return to_microseconds(response.root_dispersion);
  });
  EXPECT_NEAR(compute_mean(dispersions_us), 63, 0.5);
  EXPECT_LT(std::ranges::min(errors_us), -85);
  EXPECT_EQ(LiarCounter(scenario, 0).count_liars(1min), 0);
}

TEST(DeclarationTest, PathIsALiarWhileItIsFasterThanDeclared) {
  Scenario scenario = make_test_scenario(
      "{at = '1m', duration = '1m', kind = 'route_change', reverse = '-50us', links = 'remote'}");
  scenario.links[0].min_delay = 1us;
  scenario.servers[1].declaration_error.forward = 30us;
  scenario = declare_min_delays(scenario, 0.9);
  EXPECT_EQ(scenario.get_declared_delays(0, 1), (MinDelays{31us, 1us}));
  EXPECT_EQ(scenario.get_declared_delays(0, 3), (MinDelays{180us, 180us}));
  const LiarCounter counter(scenario, 0);
  EXPECT_EQ(counter.count_liars(0s), 1);
  EXPECT_EQ(counter.count_liars(1min), 4);
  EXPECT_EQ(counter.count_liars(2min), 1);
}

}  // namespace
}  // namespace curlew::sim
