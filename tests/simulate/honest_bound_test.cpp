#include "bench/simulate/honest_bound.h"

#include <gtest/gtest.h>

#include "support/test_scenario.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// Server i of the first `server_count` has one-way delays of 100 us x (i + 1). The first two lie
/// from 1 s on. The counter is exact.
std::optional<Duration> compute_width(std::size_t server_count,
                                      sim::ScenarioTime compensation_end = 0s,
                                      sim::ScenarioTime shift_start = 1h,
                                      sim::ScenarioTime end_time = 40s) {
  const sim::Scenario scenario =
      make_test_scenario("{at = '1s', kind = 'server_error', servers = ['a1', 'a2']}");
  HonestBound bound(scenario, 0);
  std::optional<Duration> width;
  for (sim::ScenarioTime time = 1s; time < end_time; time += 1s) {
    width = bound.compute_width(
        {.scenario_time = time,
         .liar_count = 2,
         .answer = ProbeAnswer{.rate_bound_ppb = 0, .route_compensated = time < compensation_end}},
        CounterTime{time});
    Duration delay{};
    for (std::size_t index = 0; index < server_count; ++index) {
      delay += 100us;
      const UnixTime server_time{time + delay + (time >= shift_start ? 30us : 0us)};
      bound.add_exchange({.server_index = index,
                          .counter_send = CounterTime{time},
                          .server_receive = server_time,
                          .server_transmit = server_time,
                          .counter_receive = CounterTime{time + 2 * delay}},
                         time);
    }
  }
  return width;
}

TEST(HonestBoundTest, IsATenthAboveTheThirdShortestHonestRoundTrip) {
  EXPECT_NEAR(to_microseconds(compute_width(6).value()), 1105, 5);
}

TEST(HonestBoundTest, WaitsForPublicationFromTheDeliveryOfAnInterleavedExchange) {
  const sim::Scenario scenario =
      make_test_scenario("{at = '1s', kind = 'server_error', servers = ['a1', 'a2']}");
  HonestBound bound(scenario, 0);
  const auto compute_width_us = [&](sim::ScenarioTime time) {
    const Probe probe{
        .scenario_time = time, .liar_count = 2, .answer = ProbeAnswer{.rate_bound_ppb = 0}};
    return to_microseconds(bound.compute_width(probe, CounterTime{time}).value_or(0s));
  };
  const auto deliver_exchanges = [&](sim::ScenarioTime send_time, Duration delay,
                                     sim::ScenarioTime time) {
    for (std::size_t index = 2; index < 6; ++index) {
      const UnixTime server_time{send_time + delay};
      bound.add_exchange({.server_index = index,
                          .counter_send = CounterTime{send_time},
                          .server_receive = server_time,
                          .server_transmit = server_time,
                          .counter_receive = CounterTime{send_time + 2 * delay}},
                         time);
    }
  };
  compute_width_us(0s);
  for (sim::ScenarioTime time = 2s; time < 60s; time += 2s) {
    deliver_exchanges(time - 2s, 100us, time);
  }
  deliver_exchanges(58s, 10us, 60s);
  deliver_exchanges(60s, 100us, 60s + 1ms);
  EXPECT_GT(compute_width_us(60s + 2ms), 200);
}

TEST(HonestBoundTest, AppliesACompensatedRateBoundOnlyToCompensatedAnswers) {
  EXPECT_EQ(compute_width(6, 40s), compute_width(6));
  EXPECT_FALSE(compute_width(6, 39s));
  EXPECT_EQ(compute_width(6, 35s), compute_width(6));
}

TEST(HonestBoundTest, OmitsExchangesFromBeforeAShiftAndAddsItsSizeForThreeMinutes) {
  EXPECT_FALSE(compute_width(6, 0s, 38s));
  EXPECT_EQ(compute_width(6, 0s, 35s), compute_width(6).value() + 33us);
  EXPECT_EQ(compute_width(6, 0s, 35s, 220s), compute_width(6));
}

/// Every forward delay is 100 us, and 1,100 us from `detour_start` on. The first two servers lie.
/// From 80 s on, each request waits once or twice `queue_delay`. From 100 s on, all servers are
/// `shift` ahead.
Duration compute_width_in_detour(sim::ScenarioTime detour_start, Duration poll_interval,
                                 Duration queue_delay = 0s, Duration shift = 0s) {
  const sim::Scenario scenario =
      make_test_scenario("{at = '1s', kind = 'server_error', servers = ['a1', 'a2']}");
  HonestBound bound(scenario, 0);
  std::optional<Duration> width;
  for (sim::ScenarioTime time = 1s; time < 2min; time += poll_interval) {
    width = bound.compute_width(
        {.scenario_time = time, .liar_count = 2, .answer = ProbeAnswer{.rate_bound_ppb = 0}},
        CounterTime{time});
    const Duration forward_delay = (time >= detour_start ? 1100us : 100us) +
                                   (time >= 80s ? (1 + time / 1s % 2) * queue_delay : 0s);
    const UnixTime server_time{time + forward_delay + (time >= 100s ? shift : 0s)};
    for (std::size_t index = 0; index < 6; ++index) {
      bound.add_exchange({.server_index = index,
                          .counter_send = CounterTime{time},
                          .server_receive = server_time,
                          .server_transmit = server_time,
                          .counter_receive = CounterTime{time + forward_delay + 100us}},
                         time);
    }
  }
  return width.value();
}

TEST(HonestBoundTest, StartOfADetourIsNoShift) {
  for (const Duration poll_interval : {1000ms, 125ms}) {
    EXPECT_NEAR(to_microseconds(compute_width_in_detour(1min, poll_interval)),
                to_microseconds(compute_width_in_detour(0s, poll_interval)), 5)
        << poll_interval.count();
  }
}

TEST(HonestBoundTest, AddsAShiftBehindQueuesOnlyIfItExceedsThem) {
  const auto compute_addition_us = [](Duration shift) {
    return to_microseconds(compute_width_in_detour(0s, 1s, 50us, shift) -
                           compute_width_in_detour(0s, 1s, 50us));
  };
  EXPECT_NEAR(compute_addition_us(200us), 0, 1);
  EXPECT_NEAR(compute_addition_us(500us), 575, 35);
}

TEST(HonestBoundTest, IsUnknownWithoutAnHonestQuorum) { EXPECT_FALSE(compute_width(5)); }

}  // namespace
}  // namespace curlew
