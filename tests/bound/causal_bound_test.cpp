#include <gtest/gtest.h>

#include "bound/bound_driver.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr EstimatorSettings kCausalSettings{.server_count = 6, .route_floors = {}};

TEST(CausalBoundTest, FirstRoundGivesBoundDespiteLiarsAtEveryServerCount) {
  for (std::size_t server_count = 1; server_count <= kMaxServerCount; ++server_count) {
    BoundDriver network({.server_count = server_count});
    for (std::size_t index = 0; index < get_tolerated_liar_count(server_count); ++index) {
      network.paths[index].server_error = -std::chrono::years{41};
    }
    EXPECT_EQ(network.run_for(1min), 0) << server_count;
  }
}

TEST(CausalBoundTest, NeedsMoreServersThanMayLie) {
  BoundDriver network;
  for (const std::size_t index : {2, 3, 4, 5}) {
    network.paths[index].is_reachable = false;
  }
  EXPECT_EQ(network.run_for(60s), 60);
  EXPECT_EQ(network.get_diagnostics().acquisition_state, AcquisitionState::kNoQuorum);
  network.paths[2].is_reachable = true;
  EXPECT_EQ(network.run_for(60s), 0);
}

TEST(CausalBoundTest, LiarCountSelectsServerThatDecides) {
  for (const int liar_count : {0, 1, 2}) {
    BoundDriver network({.server_count = 6, .tolerated_liars = liar_count});
    for (int index = 0; index < 6; ++index) {
      network.paths[index].forward_delay = network.paths[index].reverse_delay = index * 100us;
    }
    EXPECT_EQ(network.run_for(1min), 0);
    EXPECT_NEAR(to_microseconds(network.get_max_error()), liar_count * 100 + 22, 8);
  }
}

TEST(CausalBoundTest, RateLimitsReachTheoreticalMinimum) {
  BoundDriver network;
  network.run_for(5min);
  // sqrt(2 * 100 ppb/s * 331 us), where the width is twice the delay and the root distance.
  constexpr double kExpectedPpb = 8'136;
  EXPECT_NEAR(network.bound->max_rate.ppb - network.rate.ppb, kExpectedPpb, 500);
  EXPECT_NEAR(network.rate.ppb - network.bound->min_rate.ppb, kExpectedPpb, 500);
  EXPECT_FALSE(network.bound->route_compensated);
}

TEST(CausalBoundTest, CoversOscillatorAtLimitsOfEnvelope) {
  for (const double sign : {-1.0, 1.0}) {
    BoundDriver network;
    network.add_delay_to_all_paths(-150us, -150us);
    network.rate.ppb = sign * 470'000;
    network.run_for(5min);
    const auto change_rate = [&] { network.rate.ppb += sign * 99.9; };
    EXPECT_EQ(network.run_for(2min, change_rate), 0);
    std::ranges::fill(network.paths, ScriptedPath{.is_reachable = false});
    EXPECT_EQ(network.run_for(1min, change_rate), 0);
    network.run_for(2min, change_rate);
    EXPECT_EQ(network.get_diagnostics().contradiction_count, 0);
  }
}

TEST(CausalBoundTest, AdaptiveLiarsNeverWidenBound) {
  BoundDriver attacked(kCausalSettings);
  BoundDriver reference(kCausalSettings);
  reference.paths[0].is_reachable = reference.paths[1].is_reachable = false;
  constexpr Duration kRoundingError = 2ns;
  std::mt19937 random(1);
  Duration lie{};
  for (int second = 0; second < 3'000; ++second) {
    attacked.paths[0].server_error = attacked.paths[1].server_error = lie;
    attacked.run_for(1s);
    reference.run_for(1s);
    ASSERT_GE(attacked.bound.value().earliest, reference.bound.value().earliest - kRoundingError)
        << second;
    ASSERT_LE(attacked.bound->latest, reference.bound->latest + kRoundingError) << second;
    if (random() % 20 == 0) {
      lie = attacked.get_max_error() * (static_cast<int>(random() % 61) - 30) / 10;
    }
  }
}

/// Drains a queue of the requests down to `swap`, and moves that to the replies. Returns by how
/// much the bound's early end then moves outward.
Duration measure_retraction_after_drain(Duration swap) {
  BoundDriver network(kCausalSettings);
  network.set_on_all_paths(&ScriptedPath::queue_mean, 1us);
  network.add_delay_to_all_paths(1200us + swap, 0us);
  // Each round trip is the lowest so far, and the jitter is 320 us.
  network.run_for(30s, [&] { network.add_delay_to_all_paths(-40us, 0us); });
  const Duration low_error = network.true_time - network.bound->earliest;
  network.add_delay_to_all_paths(-swap, swap);
  network.run_for(1s);
  return network.true_time - network.bound->earliest - low_error;
}

TEST(CausalBoundTest, QueuesThatChangeDirectionRetractALimitOnlyBeyondTheTolerance) {
  EXPECT_LT(measure_retraction_after_drain(340us), 150us);
  // A lie has the same timestamps.
  EXPECT_GT(measure_retraction_after_drain(400us), 400us);
}

TEST(CausalBoundTest, FreshnessFollowsPollInterval) {
  for (const std::chrono::seconds poll_interval : {1s, 16s}) {
    BoundDriver network;
    network.poll_interval = poll_interval;
    network.run_for(10 * poll_interval);
    for (const std::size_t index : {0, 1, 2}) {
      network.paths[index].is_reachable = false;
    }
    network.run_for(10 * poll_interval);
    EXPECT_GT(network.bound->fresh_until, network.counter);
    network.paths[3].is_reachable = false;
    network.run_for(5 * poll_interval);
    EXPECT_LT(network.bound->fresh_until, network.counter);
  }
}

TEST(CausalBoundTest, ReportsVerdictOfEachServer) {
  BoundDriver network;
  network.paths[0].is_reachable = false;
  network.paths[1].server_error = network.paths[2].server_error = 5ms;
  network.run_for(1min);
  network.paths[2].server_error = 0ms;
  network.run_for(1min);
  const auto sources = network.get_diagnostics().sources;
  EXPECT_EQ(sources[0].verdict, SourceVerdict::kSilent);
  EXPECT_FALSE(sources[0].earliest);
  EXPECT_EQ(sources[1].verdict, SourceVerdict::kFalseticker);
  EXPECT_GT(sources[1].earliest, network.true_time + 4ms);
  EXPECT_EQ(sources[2].verdict, SourceVerdict::kSelfContradictory);
  EXPECT_EQ(sources[3].verdict, SourceVerdict::kAccepted);
  EXPECT_NEAR(to_microseconds(sources[3].min_round_trip.value()), 310, 20);
  network.run_for(2min);
  EXPECT_EQ(network.get_diagnostics().sources[2].verdict, SourceVerdict::kAccepted);
}

TEST(CausalBoundTest, ExchangeThatCompletesAfterUpdateStillVotes) {
  const auto estimator = make_feed_forward_estimator({.server_count = 1});
  EXPECT_FALSE(estimator->update_estimate(CounterTime{12s}));
  estimator->add_exchange({.counter_send = CounterTime{10s},
                           .server_receive = UnixTime{100s},
                           .server_transmit = UnixTime{100s},
                           .counter_receive = CounterTime{10s}});
  const Bound bound = estimator->update_estimate(CounterTime{12s}).value().bound;
  // 2 s at 500 ppm.
  EXPECT_NEAR(to_microseconds(bound.latest - UnixTime{102s}), 1001, 1);
  EXPECT_NEAR(to_microseconds(bound.earliest - UnixTime{102s}), -1000, 1);
}

}  // namespace
}  // namespace curlew
