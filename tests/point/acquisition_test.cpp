// The first seconds of a start, and the return from an outage.

#include <cmath>

#include "point/point_fixture.h"

namespace curlew::point {
namespace {

using namespace std::chrono_literals;

TEST_F(PointEstimatorTest, AcquiresTimeFromTheFirstRepliesAndThenTheRate) {
  EXPECT_LT(run_for(1s), 31) << "the unknown rate of 31 ppm acts for at most 1 s";
  EXPECT_LT(run_for(5min), 10);
  EXPECT_LT(run_for(5min), 1.5);
  EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 20);
}

TEST_F(PointEstimatorTest, FollowsTheRateBetweenFitsOfManyFirstExchanges) {
  for (std::size_t index = 0; index < 1500; ++index) {
    advance_time(10ms);
    estimator.add_exchange(make_exchange(index % paths.size()).value());
    estimate = estimator.update_estimate(
        {counter, true_time - 2ms, true_time + 4ms, Rate{-5e5}, Rate{5e5}, 0});
    if (index >= 1000) {
      // Fits are now at least 0.3 s apart, in which the counter gains 9 us.
      ASSERT_LT(std::abs(to_microseconds(estimate.time - true_time)), 2) << index;
    }
  }
}

TEST_F(PointEstimatorTest, FollowsRareCleanExchangesWhenStartingInAFullQueue) {
  int exchange_count = 0;
  const auto draw_delays_us = [&] {
    return std::array{++exchange_count % 83 == 0 ? 0 : draw_uniform(800, 1400), 0.0};
  };
  run_with_queues(75s, draw_delays_us);  // Until a near server has had one.
  EXPECT_LT(run_with_queues(5min, draw_delays_us), 25);
}

TEST_F(PointEstimatorTest, StartsInFullQueuesThatNeverEmptyInBothDirectionsAtOnce) {
  const auto draw_delays_us = [&] {
    std::array delays_us{draw_uniform(500, 3000), draw_uniform(500, 3000)};
    if (const double draw = draw_uniform(0, 1); draw < 0.2) {
      delays_us[draw < 0.1 ? kForward : kReverse] = 0;
    }
    return delays_us;
  };
  run_with_queues(50s, draw_delays_us);
  EXPECT_LT(run_with_queues(55s, draw_delays_us), 20);
  EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 200);
}

TEST_F(PointEstimatorTest, ForgetsCongestionAtTheFirstStart) {
  run_with_queues(20s, [&] { return std::array{draw_uniform(200, 600), draw_uniform(0, 100)}; });
  run_for(2min);
  EXPECT_LT(run_for(10min), 2);
}

TEST_F(PointEstimatorTest, SettlesWhenARouteChangedDuringAnOutage) {
  run_for(10min);
  add_delay_to_all_paths(0us, 700us);
  run_for(1min);
  rate.ppb += 3000;
  advance_time(100s);
  add_delay_to_all_paths(0us, -700us);
  run_for(1min);
  EXPECT_LT(run_for(10min), 3);
}

TEST_F(PointEstimatorTest, AnchorsOnShorterRoutesAfterStartingBehindADetour) {
  add_delay_to_all_paths(400us, 0us);
  EXPECT_GT(run_for(20min), 190) << "constant asymmetry is not observable";
  add_delay_to_all_paths(-400us, 0us);
  run_for(100s);
  EXPECT_LT(run_for(1h), 2);
}

TEST_F(PointEstimatorTest, RecoversAtOnceAfterAYearWithoutExchanges) {
  run_for(10min);
  rate.ppb += 2000;
  advance_time(std::chrono::years{1});
  EXPECT_LT(run_for(5min), 6);
}

}  // namespace
}  // namespace curlew::point
