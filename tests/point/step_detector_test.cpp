#include "estimator/point/step_detector.h"

#include <gtest/gtest.h>

#include <random>

namespace curlew::point {
namespace {

class StepDetectorTest : public testing::Test {
 protected:
  /// Returns the number of steps. The delays are measured with a clock that is 0.3 ppm wrong.
  int count_steps(int delay_count) {
    int step_count = 0;
    for (int index = 0; index < delay_count; ++index) {
      min_delay_us += 0.3;
      const double wait_us = queue_mean_us * std::exponential_distribution{}(random);
      step_count += detector.add_delay(min_delay_us + wait_us, 0.5) ? 1 : 0;
    }
    return step_count;
  }

  double min_delay_us = 150;
  double queue_mean_us = 5;
  std::mt19937 random{1};
  StepDetector detector;
};

TEST_F(StepDetectorTest, ReportsADetourAfterFourExchangesAndItsEndAtOnce) {
  count_steps(100);
  min_delay_us += 3000;
  EXPECT_EQ(count_steps(3), 0);
  EXPECT_EQ(count_steps(1), 1);
  EXPECT_EQ(count_steps(100), 0);
  min_delay_us -= 3000;
  EXPECT_EQ(count_steps(1), 1);
}

TEST_F(StepDetectorTest, CorrectionOfTheClockIsNoStep) {
  count_steps(100);
  min_delay_us -= 200;
  detector.shift_delays(-200);
  EXPECT_EQ(count_steps(100), 0);
}

TEST_F(StepDetectorTest, RarelyMistakesQueueingForAStep) {
  queue_mean_us = 500;
  count_steps(300);
  EXPECT_LE(count_steps(20'000), 10);
}

}  // namespace
}  // namespace curlew::point
