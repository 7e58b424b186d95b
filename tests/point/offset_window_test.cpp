#include "estimator/point/offset_window.h"

#include <gtest/gtest.h>

#include <vector>

namespace curlew::point {
namespace {

class OffsetWindowTest : public testing::Test {
 protected:
  void add_blocks(int count, std::array<double, 2> delays_us, std::array<float, 2> jitters_us) {
    for (int index = 0; index < count; ++index) {
      Block block{.drift_variance_us2 = drift_variance_us2, .jitters_us = jitters_us};
      block.add_sample({.time_s = time_s += 60, .delays_us = delays_us});
      store.add_block(block);
    }
  }

  [[nodiscard]] UncertainValue estimate_offset() const {
    return estimate_path_offset(store.get_blocks(), 0, {}, kDefaultParameters);
  }

  ExchangeStore store;
  double time_s = 0;
  double drift_variance_us2 = 0;
};

TEST_F(OffsetWindowTest, DividesTheLatestQueueingOnceTheClockHasDrifted) {
  add_blocks(4, {20, 20}, {1, 1});
  // The clock is now 100 us behind, and the queues are 200 us and 50 us.
  drift_variance_us2 = square(60);
  add_blocks(1, {320, -30}, {60, 15});
  EXPECT_NEAR(estimate_offset().value, 100, 25);
}

TEST_F(OffsetWindowTest, DoubtsAPathWithADirectionThatWasNeverQuiet) {
  add_blocks(4, {900, 20}, {100, 1});
  EXPECT_GT(estimate_offset().error, 150);
  EXPECT_NEAR(estimate_offset().value, 440, 1) << "jitter alone does not prove a standing queue";
  add_blocks(1, {900, 20}, {1, 1});
  EXPECT_LT(estimate_offset().error, 40);
}

TEST_F(OffsetWindowTest, DoesNotTakeTheDistanceToADetourForQueueing) {
  add_blocks(2, {200, 200}, {1, 1});
  add_blocks(3, {3200, 200}, {2, 1});
  EXPECT_NEAR(estimate_offset().value, 0, 2);
  EXPECT_LT(estimate_offset().error, 20);
}

TEST_F(OffsetWindowTest, ExpectsQueueingInARoundTripThatNoOtherComesNear) {
  add_blocks(4, {300, 20}, {100, 1});
  add_blocks(1, {200, 20}, {100, 1});
  EXPECT_LT(estimate_offset().value, 75) << "the midpoint is at 90 us";
}

}  // namespace
}  // namespace curlew::point
