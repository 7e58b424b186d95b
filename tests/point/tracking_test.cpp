// The estimate through route changes, queues and changes of the oscillator's rate.

#include "point/point_fixture.h"

namespace curlew::point {
namespace {

using namespace std::chrono_literals;

TEST_F(PointEstimatorTest, FollowsAThermalTransient) {
  run_for(10min);
  const double final_rate_ppb = rate.ppb + 8000;
  EXPECT_LT(run_for(10min, [&] { rate.ppb += (final_rate_ppb - rate.ppb) / 120; }), 12);
  EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 50);
}

TEST_F(PointEstimatorTest, KeepsTimeThroughRouteChangesOnAllPaths) {
  run_for(10min);
  add_delay_to_all_paths(2500us, 700us);
  EXPECT_LT(run_for(5min), 4);
  add_delay_to_all_paths(-1800us, 1800us);
  EXPECT_LT(run_for(5min), 4);
  add_delay_to_all_paths(-700us, -2500us);
  EXPECT_LT(run_for(5min), 4);
}

TEST_F(PointEstimatorTest, KeepsTimeThroughARouteChangeJustAfterAcquisition) {
  run_for(22s);
  add_delay_to_all_paths(3ms, 0us);
  EXPECT_LT(run_for(10min), 5);
}

TEST_F(PointEstimatorTest, KeepsTimeThroughARouteChangeAtAnyPhaseOfTheBlocks) {
  // Three of four requests meet a queue.
  const auto draw_delays_us = [&] { return std::array{4 * to_seconds(elapsed % 4s), 0.0}; };
  for (auto change_time = 200s; change_time < 240s; ++change_time) {
    estimator = PointEstimator(estimator_settings);
    run_with_queues(change_time, draw_delays_us);
    add_delay_to_all_paths(2100us, 700us);
    ASSERT_LT(run_with_queues(100s, draw_delays_us), 20) << "change at " << change_time.count();
    add_delay_to_all_paths(-2100us, -700us);
  }
}

TEST_F(PointEstimatorTest, IgnoresAStandingQueueThatGrowsInOneDirection) {
  run_for(10min);
  const auto draw_delays_us = [&] {
    return std::array{
        to_seconds(elapsed - 10min) * (1 + std::exponential_distribution{10.0}(random)), 0.0};
  };
  EXPECT_LT(run_with_queues(10min, draw_delays_us), 5);
}

TEST_F(PointEstimatorTest, KeepsTimeThroughEqualQueuesThatGrowDuringADetour) {
  run_for(10min);
  add_delay_to_all_paths(1ms, 0us);
  run_for(2min);
  EXPECT_LT(run_for(10min, [&] { add_delay_to_all_paths(300ns, 300ns); }), 25);
}

TEST_F(PointEstimatorTest, DividesUnequalStandingQueuesByTheirJitter) {
  run_for(10min);
  const auto draw_delays_us = [&] {
    const double load = std::min(1.0, to_seconds(elapsed - 10min) / 600);
    return std::array{load * draw_uniform(200, 400), load * draw_uniform(50, 100)};
  };
  run_with_queues(15min, draw_delays_us);
  double error_sum_us = 0;
  for (int second = 0; second < 1800; ++second) {
    error_sum_us += run_with_queues(1s, draw_delays_us);
  }
  EXPECT_LT(error_sum_us / 1800, 50) << "the lowest delays are 75 us off";
}

TEST_F(PointEstimatorTest, RemovesADeclaredAsymmetry) {
  add_delay_to_all_paths(300us, 0us);
  for (ScriptedPath& path : paths) {
    path.min_delays = {path.forward_delay - 2us, path.reverse_delay - 2us};
  }
  run_for(1min);
  EXPECT_LT(run_for(5min), 3);
}

TEST_F(PointEstimatorTest, ForgetsAnErrorThatOppositeRampsCaused) {
  run_for(10min);
  add_delay_to_all_paths(400us, 0us);
  EXPECT_GT(run_for(400s, [&] { add_delay_to_all_paths(-1us, 1us); }), 300);
  shift_near_servers(1ms);
  add_delay_to_all_paths(0us, -400us);
  run_for(1min);
  EXPECT_LT(run_for(10min), 10) << "the remaining paths are asymmetric by up to 10 us";
}

TEST_F(PointEstimatorTest, KeepsTimeWhenOneDirectionFallsJustAfterTheOtherHasRisen) {
  run_for(10min);
  add_delay_to_all_paths(0us, 100us);
  run_for(5min);
  add_delay_to_all_paths(60us, 0us);
  run_for(12s);
  for (int second = 0; second < 10; ++second) {
    run_for(1s, [&] { add_delay_to_all_paths(0us, -6us); });
  }
  EXPECT_LT(run_for(5min), 10);
}

// With noisy delays, some direction is always near its level by chance. That must not hold the
// clock at its old rate.
TEST_F(PointEstimatorTest, FollowsARateChangeBehindNoisyDelaysAndCongestion) {
  double queue_mean_us = 0;
  const auto draw_delays_us = [&] {
    std::lognormal_distribution latency_us{std::log(15.0), 0.6};
    const double queue_us =
        draw_uniform(0, 1) < 0.9 ? queue_mean_us * std::exponential_distribution{1.0}(random) : 0;
    return std::array{latency_us(random) + queue_us, latency_us(random)};
  };
  for (ScriptedPath& path : paths) {
    path.queue_mean = path.forward_delay > 100us ? 100us : 20us;
  }
  constexpr int kSeedCount = 40;
  double error_sum_us = 0;
  for (int seed = 0; seed < kSeedCount; ++seed) {
    random.seed(seed);
    estimator = PointEstimator(estimator_settings);
    run_with_queues(10min, draw_delays_us);
    double max_error_us = 0;
    for (int second = 0; second < 400; ++second) {
      queue_mean_us = second < 120 ? 500 : 0;
      rate.ppb += second < 120 ? (seed % 2 == 0 ? 20 : -20) : 0;
      add_delay_to_all_paths(0ms, second == 120 ? 3ms : 0ms);
      max_error_us = std::max(max_error_us, run_with_queues(1s, draw_delays_us));
    }
    add_delay_to_all_paths(0ms, -3ms);
    EXPECT_LT(max_error_us, 40) << "seed " << seed;
    error_sum_us += max_error_us;
  }
  EXPECT_LT(error_sum_us / kSeedCount, 17);
}

}  // namespace
}  // namespace curlew::point
