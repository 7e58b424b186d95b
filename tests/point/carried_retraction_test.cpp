#include <gtest/gtest.h>

#include "estimator/carried/carried_interval.h"

namespace curlew::point::carried {
namespace {

TEST(CarriedRetractionTest, RetractedProofLeavesTheLimitNoNarrowerThanWithoutIt) {
  const std::vector<PathHistory> histories(3);
  const std::vector<MinDelays> min_delays(3);
  const auto close_block = [&](CarriedInterval& interval, double time_s) {
    interval.add_blocks(histories, min_delays, time_s, 0, {0, 0}, 1);
  };
  for (int block_count = 0; block_count < 7; ++block_count) {
    CarriedInterval expected(VoteMap({.server_count = 3}), 0.1);
    expected.add_proof(1, {200, 200});
    close_block(expected, 1);
    CarriedInterval interval = expected;
    interval.add_proof(1.5, {-100, 200});
    double time_s = 2;
    for (int index = 0; index <= block_count; ++index, ++time_s) {
      if (index == block_count) {
        interval.retract_proofs(1.25, {3000, 0});
      }
      close_block(expected, time_s);
      close_block(interval, time_s);
    }
    const double excess_us = interval.get_limits(time_s).limits_us[kForward] -
                             expected.get_limits(time_s).limits_us[kForward];
    EXPECT_GE(excess_us, -1e-6) << block_count;
    // The hidden movement of the proof's block counts twice. An older proof needs the whole margin.
    EXPECT_LE(excess_us, block_count < 4 ? 10 : 4000) << block_count;
  }
}

}  // namespace
}  // namespace curlew::point::carried
