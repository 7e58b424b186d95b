#include "host/polling/pair_policy.h"

#include <gtest/gtest.h>

#include <random>

namespace curlew {
namespace {

TEST(PairPolicyTest, DetourSuspendsPairsAndLeavesTheMeanGainUnchanged) {
  std::mt19937 random_engine(1);
  const auto draw_us = [&](double min_us, double max_us) {
    return std::uniform_real_distribution(min_us, max_us)(random_engine);
  };
  for (int trial_index = 0; trial_index < 200; ++trial_index) {
    PairPolicy policy;
    const double gain_us = trial_index % 2 == 0 ? draw_us(5, 30) : draw_us(-30, 3);
    for (int pair_index = 0; pair_index < 64; ++pair_index) {
      policy.add_pair(200 + gain_us, 200);
    }
    for (int pair_index = 0; pair_index < 300; ++pair_index) {
      const double long_round_trip_us = draw_us(2000, 5000);
      const double other_round_trip_us = draw_us(200, 5000);
      policy.record_round_trip(long_round_trip_us);
      // The first 15 long round trips may be spikes of a queue.
      ASSERT_EQ(policy.is_beneficial(), gain_us > 4 && pair_index < 15);
      if (gain_us > 4) {
        policy.add_pair(other_round_trip_us, long_round_trip_us);
      } else {
        policy.add_pair(long_round_trip_us, other_round_trip_us);
      }
    }
    policy.record_round_trip(200);
    EXPECT_EQ(policy.is_beneficial(), gain_us > 4);
  }
}

}  // namespace
}  // namespace curlew
