// The 5,184 traces of liars in turns. Each test prints how many of its traces have a wrong
// interval.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "bound/liar_turn_trace.h"

namespace curlew {
namespace {

using LiarTurnTest = testing::TestWithParam<int>;

TEST_P(LiarTurnTest, NoTraceWithVisibleStartsIsWrong) {
  TurnTrace trace{.kind = static_cast<TurnKind>(GetParam())};
  int wrong_count = 0;
  for (; trace.network_index < kTurnNetworkCount; ++trace.network_index) {
    for (const Duration poll_interval : kTurnPollIntervals) {
      trace.poll_interval = poll_interval;
      for (trace.seed = 0; trace.seed < kTurnSeedCount; ++trace.seed) {
        const TurnTraceResult result = run_turn_trace(trace);
        EXPECT_EQ(result.visible_miss, Duration::zero())
            << fmt::format("network_index {}, poll_interval {} s, seed {}", trace.network_index,
                           to_seconds(poll_interval), trace.seed);
        wrong_count += result.max_miss > Duration::zero() ? 1 : 0;
      }
    }
  }
  fmt::print("{} traces are wrong\n", wrong_count);
}

INSTANTIATE_TEST_SUITE_P(Kinds, LiarTurnTest, testing::Range(0, kTurnKindCount));

}  // namespace
}  // namespace curlew
