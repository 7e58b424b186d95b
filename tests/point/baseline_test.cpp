// The long-term rate, and the limits on the served rate.

#include "estimator/carried/carried_bound.h"
#include "point/point_fixture.h"

namespace curlew::point {
namespace {

using namespace std::chrono_literals;

TEST_F(PointEstimatorTest, FindsTheBaselineUnderMillisecondsOfJitterAndTwoDriftingLiars) {
  run_with_queues(2h, [&] {
    shift_near_servers(40ns);
    return std::array{draw_uniform(0, 600), draw_uniform(0, 6500)};
  });
  EXPECT_NEAR(get_diagnostics().baseline_rate.value().ppb, rate.ppb, 30);
  EXPECT_GT(get_diagnostics().baseline_span, 115min);
}

TEST(BaselineTest, CorrectsOnlyAnUncertainLocalSlope) {
  EXPECT_NEAR(find_slope_correction_ppm({10.5, 2}, 10), -0.5, 0.02);
  EXPECT_NEAR(find_slope_correction_ppm({18, 0.03}, 10), 0, 0.001);
}

TEST_F(PointEstimatorTest, DoesNotTakeTheRampOfASawtoothQueueForTheRate) {
  const auto draw_delays_us = [&] {
    return std::array{10 * to_seconds(elapsed % 50s), 17 * to_seconds(elapsed % 41s)};
  };
  run_with_queues(15min, draw_delays_us);
  EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 3000);
}

TEST_F(PointEstimatorTest, ServesNoRateChangeThatAnOscillatorCannotMake) {
  add_delay_to_all_paths(400us, 0us);
  run_for(10min);
  run_for(20s, [&] { add_delay_to_all_paths(-15us, 15us); });
  EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 2000);
}

TEST_F(PointEstimatorTest, CarriedSlopeErrorIncludesTheLagOfTheServedRate) {
  carried::CarriedBound carried(estimator_settings, estimator.get_clock_view());
  estimator.set_listener(&carried);
  run_for(20min);
  // These rate limits push the served rate away, and it returns at 0.1 ppm/s.
  std::ignore = estimator.update_estimate(
      {counter, true_time - 2ms, true_time + 4ms, Rate{rate.ppb + 20'000}, Rate{5e5}, 100});
  run_for(50s);
  const double lag_ppm = 1e-3 * (estimate.rate.ppb - rate.ppb);
  EXPECT_NEAR(lag_ppm, 15, 0.5);
  EXPECT_NEAR(carried.get_limits(estimator.get_clock_view()).slope_error_ppm, lag_ppm + 2, 2);
}

TEST_F(PointEstimatorTest, ClampsTimeAndRateIntoTheBound) {
  run_for(1min);
  estimate = estimator.update_estimate(
      {counter, true_time + 100us, true_time + 300us, Rate{-10}, Rate{10}});
  EXPECT_EQ(estimate.time, true_time + 100us);
  EXPECT_EQ(estimate.rate, Rate{10});
}

}  // namespace
}  // namespace curlew::point
