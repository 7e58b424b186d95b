#include "estimator/point/served_time.h"

#include <gtest/gtest.h>

namespace curlew {
namespace {

using namespace std::chrono_literals;

Duration get_served_offset(Duration earliest, Duration latest, bool is_route_compensated = false) {
  constexpr UnixTime kTime{1'800'000'000s};
  Estimate estimate;
  estimate.time = kTime;
  estimate.bound.earliest = kTime + earliest;
  estimate.bound.latest = kTime + latest;
  estimate.bound.route_compensated = is_route_compensated;
  return point::select_served_time(estimate, {}) - kTime;
}

TEST(ServedTimeTest, MovesOnlyAsFarAsABoundOf50MicrosecondsNeeds) {
  EXPECT_EQ(get_served_offset(-20us, 60us), 14us);
  EXPECT_EQ(get_served_offset(-60us, 20us), -14us);
  EXPECT_EQ(get_served_offset(-36us, 60us), 12us);
  EXPECT_EQ(get_served_offset(-5us, 45us), 0us);
}

TEST(ServedTimeTest, StaysAtTheEstimateIfNoSmallOffsetProves50Microseconds) {
  EXPECT_EQ(get_served_offset(-45us, 60us), 0us);
  EXPECT_EQ(get_served_offset(-5us, 70us), 0us);
  EXPECT_EQ(get_served_offset(-20us, 60us, true), 0us);
}

}  // namespace
}  // namespace curlew
