#include "stamp_source/call_deadline.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace curlew {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;

constexpr milliseconds kSourceTimeout = 1s;
constexpr milliseconds kSilentLatency = 1000h;

/// Simulates a call from `now`, which it advances. Returns the number of sources that time out.
std::size_t run_call(std::vector<milliseconds> latencies, milliseconds max_extension,
                     ExtensionBudget& budget, SteadyTime& now) {
  std::ranges::sort(latencies, std::greater{});
  CallDeadline deadline(now, now + kSourceTimeout, max_extension);
  for (const SteadyTime start_time = now;; now += kDeadlinePollInterval) {
    for (; !latencies.empty() && start_time + latencies.back() <= now; latencies.pop_back()) {
      deadline.record_answer(latencies.back(), latencies.size() - 1);
    }
    if (latencies.empty() || deadline.check_expired(now, budget)) {
      return latencies.size();
    }
  }
}

TEST(CallDeadlineTest, SharedBottleneckOfAnySpeedCausesNoTimeout) {
  std::mt19937 random(1);
  ExtensionBudget budget;
  SteadyTime now{1h};
  for (int round = 0; round < 200; ++round) {
    const auto max_service_ms = 1 + random() % 900;
    std::vector<milliseconds> latencies(20 + random() % 500);
    for (milliseconds total{0}; milliseconds & latency : latencies) {
      latency = total += milliseconds{random() % max_service_ms};
    }
    ASSERT_EQ(run_call(latencies, {}, budget, now), 0U) << round;
  }
}

TEST(CallDeadlineTest, SlowMinorityDelaysALiveCallByOneTimeout) {
  std::mt19937 random(2);
  ExtensionBudget budget;
  for (int round = 0; round < 200; ++round) {
    std::vector<milliseconds> latencies(1 + random() % 500, 10ms);
    for (std::size_t count = 1 + random() % latencies.size(); count > 0; --count) {
      latencies.emplace_back(random() % 20'000);
    }
    SteadyTime now{1h};
    run_call(latencies, {}, budget, now);
    ASSERT_LE(now, SteadyTime{1h} + kSourceTimeout + 50ms) << round;
  }
}

TEST(CallDeadlineTest, LateCallOutlastsAPauseButSilentSourcesGetATenthOfTheTime) {
  ExtensionBudget budget;
  SteadyTime now{1h};
  EXPECT_EQ(run_call({0ms, 5s}, 3s, budget, now), 1U);
  EXPECT_EQ(run_call({0ms, 5s}, 1h, budget, now), 0U);
  const SteadyTime start_time = now;
  constexpr int kCallCount = 1000;
  for (int index = 0; index < kCallCount; ++index) {
    ASSERT_EQ(run_call({0ms, kSilentLatency}, 1h, budget, now), 1U);
  }
  EXPECT_LE(now - start_time - kCallCount * kSourceTimeout, 10s + (now - start_time) / 10);
}

TEST(CallDeadlineTest, ConcurrentCallsPayForTheirWaitOnce) {
  ExtensionBudget budget;
  for (SteadyTime now{1h}; now < SteadyTime{1h + 10s}; now += 1ms) {
    ASSERT_TRUE(budget.pay_for_wait(now));
  }
}

}  // namespace
}  // namespace curlew
