#include "daemon/counter_monitor.h"

#include <gtest/gtest.h>

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr CounterSample kFirstCounterSample{0s, CounterTime{100s}, 0s};

TEST(CounterMonitorTest, FindsAJumpAfterTheCounterPassedItsLastValue) {
  const CounterSample sample{20s, CounterTime{119s}, 20s};
  EXPECT_TRUE(has_counter_lost_time(kFirstCounterSample, sample));
  EXPECT_EQ(get_max_counter_advance(kFirstCounterSample, sample), 20400ms);
}

TEST(CounterMonitorTest, FindsAnyDecrease) {
  EXPECT_TRUE(has_counter_lost_time(kFirstCounterSample, {0s, CounterTime{100s - 1ns}, 0s}));
}

TEST(CounterMonitorTest, IgnoresFrequencyErrorAndPreemption) {
  EXPECT_FALSE(has_counter_lost_time(kFirstCounterSample, {100s, CounterTime{199s}, 100s}));
  EXPECT_FALSE(has_counter_lost_time(kFirstCounterSample, {1s, CounterTime{101s}, 9s}));
  EXPECT_FALSE(has_counter_lost_time({0s, CounterTime{108s}, 8s}, {9s, CounterTime{109s}, 9s}));
}

}  // namespace
}  // namespace curlew
