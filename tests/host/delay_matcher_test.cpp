#include "host/polling/delay_matcher.h"

#include <gtest/gtest.h>

#include <random>

namespace curlew {
namespace {

using namespace std::chrono_literals;

class DelayMatcherTest : public testing::Test {
 protected:
  static constexpr Duration kServiceTime = 40us;

  /// The counter runs 10 ppm fast.
  std::optional<DelayMatch> add_exchange(Duration forward, Duration reverse, FlowId flow_id = 0) {
    time += 4s;
    const auto to_counter = [](Duration true_time) {
      return CounterTime{true_time + true_time / 100'000};
    };
    return matcher.add_exchange(
        {.counter_send = to_counter(time),
         .server_receive = UnixTime{time + forward},
         .server_transmit = UnixTime{time + forward + kServiceTime},
         .counter_receive = to_counter(time + forward + kServiceTime + reverse)},
        flow_id, Rate{10'000}, kServiceTime);
  }

  DelayMatcher matcher;
  Duration time = 1h;
};

TEST_F(DelayMatcherTest, WaitOfOneServiceTimeIsNoForwardMatch) {
  EXPECT_FALSE(add_exchange(100us, 100us).value().is_reverse_matched);
  EXPECT_TRUE(add_exchange(105us, 100us).value().is_forward_matched);
  const DelayMatch match = add_exchange(105us + kServiceTime, 100us).value();
  EXPECT_FALSE(match.is_forward_matched);
  EXPECT_TRUE(match.is_reverse_matched);
}

TEST_F(DelayMatcherTest, ComparesExchangesOfOneFlow) {
  for (int index = 0; index < 20; ++index) {
    const FlowId flow_id = index % 2;
    const DelayMatch match = add_exchange(100us + 80us * flow_id, 100us, flow_id).value();
    EXPECT_EQ(match.is_forward_matched, index >= 2);
    EXPECT_EQ(match.is_reverse_matched, index >= 2);
  }
}

TEST_F(DelayMatcherTest, SymmetricJitterOfAnySizeMatchesHalfOfEachDirection) {
  std::mt19937 random_engine{1};
  for (const double mean_ns : {30e3, 400e3}) {
    const auto draw_delay = [&] {
      return round_to_duration(mean_ns * std::exponential_distribution<>()(random_engine));
    };
    constexpr int kExchangeCount = 4000;
    double forward_count = 0;
    double reverse_count = 0;
    for (int index = 0; index < kExchangeCount; ++index) {
      const Duration forward = draw_delay();
      const DelayMatch match = add_exchange(forward, draw_delay()).value_or(DelayMatch{});
      forward_count += match.is_forward_matched ? 1 : 0;
      reverse_count += match.is_reverse_matched ? 1 : 0;
    }
    EXPECT_NEAR(forward_count / kExchangeCount, 0.5, 0.05);
    EXPECT_NEAR(reverse_count / kExchangeCount, 0.5, 0.05);
  }
}

TEST_F(DelayMatcherTest, ChangeBeyondAStableQueueGivesNoMatch) {
  ASSERT_TRUE(add_exchange(100us, 100us));
  EXPECT_FALSE(add_exchange(6ms, 100us));
  EXPECT_FALSE(add_exchange(6ms, 6ms));
}

}  // namespace
}  // namespace curlew
