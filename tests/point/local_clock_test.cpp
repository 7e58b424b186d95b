#include "estimator/point/local_clock.h"

#include <gtest/gtest.h>

#include <cmath>

namespace curlew::point {
namespace {

/// One path and a perfect counter.
class LocalClockTest : public testing::Test {
 protected:
  /// Forward delays also have a fixed pattern of up to `forward_noise_us`.
  void add_blocks(int count, double forward_us, double reverse_us, double forward_noise_us = 0) {
    for (int index = 0; index < count; ++index) {
      time_s += 6;
      const double phase_us = clock.get_trajectory().get_phase_us(time_s);
      const double noise_us = forward_noise_us * (index * 3 % 8) / 7;
      PathHistory history;
      history.add_sample({time_s, {forward_us + noise_us - phase_us, reverse_us + phase_us}}, 0);
      clock.fit_blocks(std::array{history.get_open_block()}, time_s, 0, std::array{0.0});
    }
  }

  [[nodiscard]] const DelayLevel& get_forward_level() const {
    return clock.get_paths()[0].levels[kForward];
  }

  VoteMap votes{{.server_count = 1}};
  LocalClock clock{kDefaultParameters, votes, std::vector<PathLevels>(1), {}, 0};
  double time_s = 0;
};

TEST_F(LocalClockTest, LevelFollowsAnUnreportedStepOnlyIfItLasts) {
  add_blocks(50, 20, 20);
  add_blocks(15, 120, 20);
  EXPECT_NEAR(get_forward_level().get_level_us(), 20, 2);
  add_blocks(30, 120, 20);
  EXPECT_NEAR(get_forward_level().get_level_us(), 120, 2);
}

TEST(DelayLevelTest, SettlesAfterAStepOnlyOnDelaysThatAgree) {
  DelayLevel level;
  const auto add_block = [&](double delay_us, bool has_stepped = false) {
    level.open_block({.min_us = delay_us, .has_stepped = has_stepped}, kDefaultParameters);
    level.close_block(0, kDefaultParameters);
  };
  for (int index = 0; index < 20; ++index) {
    add_block(20);
  }
  add_block(700, true);
  for (const double delay_us : {400, 900, 550, 300}) {
    add_block(delay_us);
  }
  EXPECT_NEAR(level.get_level_us(), 20, 1);
  add_block(301);
  add_block(302);
  EXPECT_NEAR(level.get_level_us(), 300, 2);
}

TEST_F(LocalClockTest, NoiseEndsWithTheCongestion) {
  add_blocks(200, 20, 20, 1000);
  EXPECT_GT(get_forward_level().get_noise_us(), 100);
  add_blocks(4, 20, 20);
  EXPECT_LT(get_forward_level().get_noise_us(), 3);
}

}  // namespace
}  // namespace curlew::point
