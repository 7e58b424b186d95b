#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "bench/sim/liar_counter.h"
#include "bench/sim/network_path.h"
#include "bench/sim/nic_clock.h"
#include "bench/sim/server_model.h"
#include "bench/simulate/simulation.h"
#include "support/test_scenario.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// Records how far each exchange with the first server is from the path's true timing.
struct RoundTripRecorder : SimulationObserver {
  void handle_exchange(const Exchange& exchange) override {
    if (exchange.server_index == 0) {
      round_trips.push_back(exchange.get_round_trip());
    }
  }

  std::vector<Duration> round_trips;
};

/// The first server's round trip is exactly 40 us, apart from `events`.
sim::Scenario make_exact_scenario(std::string_view events) {
  sim::Scenario scenario = make_test_scenario(events, "duration = '2m'");
  for (sim::Link& link : scenario.links) {
    link.jitter = link.queue_mean = 0s;
  }
  return scenario;
}

/// Returns the sorted round trips that the first host measures.
std::vector<Duration> measure_round_trips(const sim::Scenario& scenario) {
  RoundTripRecorder recorder;
  const Score score = score_simulation(scenario, {.observers = {{0, &recorder}}});
  EXPECT_EQ(score.worst_host_coverage, 1);
  std::ranges::sort(recorder.round_trips);
  return recorder.round_trips;
}

double measure_median_round_trip_us(const sim::Scenario& scenario) {
  const std::vector<Duration> round_trips = measure_round_trips(scenario);
  return to_microseconds(round_trips.at(round_trips.size() / 2));
}

/// Gives each of the six servers a second entry on another network.
sim::Scenario add_second_network(sim::Scenario scenario) {
  for (std::size_t index = 0; index < 6; ++index) {
    scenario.servers[index].group = scenario.servers[index].name;
    sim::Server entry = scenario.servers[index];
    entry.name += "-second";
    entry.network = "second";
    scenario.servers.push_back(entry);
  }
  return scenario;
}

TEST(InterleavedSimulationTest, RemovesTheTransmitLatencyOfAServerThatSupportsIt) {
  sim::Scenario scenario = make_exact_scenario("");
  scenario.servers[0].transmit_latency = 30us;
  EXPECT_NEAR(measure_median_round_trip_us(scenario), 40, 0.1);
  scenario.servers[0].interleaved = false;
  EXPECT_NEAR(measure_median_round_trip_us(scenario), 70, 0.1);
}

TEST(HardwareTimestampTest, ReplaceTheHostLatencyWithTheBracketOfAClockRead) {
  sim::Scenario scenario =
      make_exact_scenario("{at = '0s', kind = 'latency', delay = '25us', awake_delay = '25us'}");
  EXPECT_NEAR(measure_median_round_trip_us(scenario), 90, 0.1);
  scenario.hardware_timestamps = true;
  scenario.nic_read_time = 3us;
  EXPECT_NEAR(measure_median_round_trip_us(scenario), 43.5, 0.5);
}

TEST(HardwareTimestampTest, NeverShortenARoundTripUnderNicFaults) {
  for (const char* keys :
       {"step = '20us'", "step = '-20us'", "slew_ppm = 9000", "slew_ppm = -6e4",
        "timestamp_loss = 0.5", "delay_before_latch = '40us'", "delay_after_latch = '40us'"}) {
    sim::Scenario scenario = make_exact_scenario(
        fmt::format("{{at = '0s', kind = 'latency', delay = '25us', awake_delay = '25us'}},"
                    "{{at = '0s', duration = '2ms', every = '2.1ms', count = 60000,"
                    " kind = 'nic_fault', {}}}",
                    keys));
    scenario.hardware_timestamps = true;
    const std::vector<Duration> round_trips = measure_round_trips(scenario);
    EXPECT_GE(round_trips.front(), 40us) << keys;
    EXPECT_LE(round_trips.back(), 90'100ns) << keys;
  }
}

TEST(NicClockTest, KeepsItsStepsAndSlewsAfterTheFault) {
  const sim::Scenario scenario = make_test_scenario(
      "{at = '10s', duration = '2s', every = '10s', count = 2, kind = 'nic_fault', step = '-1ms',"
      " slew_ppm = 100, timestamp_loss = 1, delay_after_latch = '1ms'}");
  const sim::Scenario faultless_scenario = make_test_scenario();
  sim::NicClock clock(scenario, 0);
  sim::NicClock faultless_clock(faultless_scenario, 0);
  for (const auto& [time, expected_us] :
       {std::pair{9s, 0}, {11s, -900}, {15s, -800}, {1h, -1600}}) {
    const sim::NicRead read = clock.read_clock(time);
    const sim::NicRead faultless_read = faultless_clock.read_clock(time);
    EXPECT_NEAR(static_cast<double>(read.nic_time_ns - faultless_read.nic_time_ns),
                1000 * expected_us, 1);
    EXPECT_EQ(read.time_before_latch, faultless_read.time_before_latch);
    EXPECT_EQ(read.time_after_latch > faultless_read.time_after_latch, time == 11s);
    EXPECT_EQ(clock.find_timestamp(time).has_value(), time != 11s);
  }
}

TEST(SecondNetworkTest, EntriesOfAGroupShareAClockAndAVoteButNoQueue) {
  sim::Scenario scenario = add_second_network(make_exact_scenario(
      "{at = '0s', kind = 'tcp_flow', buffer = '1ms', period = '9s'},"
      "{at = '0s', kind = 'server_holdover', dispersion_rate_ppm = 1, drift_ppm = 1},"
      "{at = '10s', duration = '20s', kind = 'server_error', servers = ['a2']},"
      "{at = '20s', duration = '5s', kind = 'server_error', servers = ['a2']}"));
  scenario.events.back().server_indexes = {7};
  const auto get_server_time = [&](std::size_t index) {
    return sim::ServerModel(scenario, 0, index).draw_response({1min, 1min}).receive_time;
  };
  EXPECT_EQ(get_server_time(0), get_server_time(6));
  EXPECT_NE(get_server_time(0), get_server_time(2));
  const auto get_wait = [&](std::size_t index) {
    sim::NetworkPath path(scenario, 0, index);
    return path.draw_arrival(sim::Direction::kForward, 0s).time -
           path.get_min_delay(sim::Direction::kForward, 0s);
  };
  EXPECT_EQ(get_wait(0), get_wait(1));
  EXPECT_EQ(get_wait(6), get_wait(7));
  EXPECT_NE(get_wait(0), get_wait(6));
  EXPECT_EQ(scenario.get_liar_limit(0), 2);
  for (const auto& [time, expected_count] : {std::pair{9s, 0}, {22s, 1}, {27s, 1}, {30s, 0}}) {
    EXPECT_EQ(sim::LiarCounter(scenario, 0).count_liars(time), expected_count);
  }
}

TEST(SecondNetworkTest, KeepsProvedAnswersThroughADetourOfTheFirst) {
  const Score score = score_simulation(add_second_network(make_test_scenario(
      "{at = '1m', kind = 'route_change', forward = '3ms', servers = ['a1', 'a2', 'a3', 'b1', 'b2',"
      " 'b3']}, {at = '1m', kind = 'server_error', step = '200ms', servers = ['a1', 'b1']}",
      "route_floors = true\nduration = '8m'\nwarmup = '5m'")));
  EXPECT_EQ(score.fleet.within_target, 1);
  EXPECT_EQ(score.fleet.coverage, 1);
  EXPECT_EQ(score.fleet.route_compensated_share, 0);
}

}  // namespace
}  // namespace curlew
