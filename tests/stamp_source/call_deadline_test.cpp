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
                     ExtensionBudget& budget, SteadyTime& now, bool is_for_new_slice = false) {
  std::ranges::sort(latencies, std::greater{});
  CallDeadline deadline(now, now + kSourceTimeout, {max_extension, is_for_new_slice});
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

TEST(CallDeadlineTest, SlowMajorityDelaysNewSlicesByTenSecondsAndThenByATenthOfTheTime) {
  const std::vector<milliseconds> latencies{900ms, 3s, 9s, 25s, 25s, 25s, 25s};
  ExtensionBudget budget;
  SteadyTime now{1h};
  EXPECT_EQ(run_call(latencies, {}, budget, now), 0U);
  EXPECT_EQ(run_call({900ms, 2s, 3s}, {}, budget, now, true), 0U);
  const SteadyTime start_time = now;
  for (int call_count = 1; call_count <= 100; ++call_count) {
    const SteadyTime call_time = now;
    ASSERT_GE(run_call(latencies, {}, budget, now, true), 4U);
    ASSERT_LE(now - call_time, 8s);
    ASSERT_LE(now - start_time - call_count * kSourceTimeout, 10s + (now - start_time) / 10);
  }
}

/// Returns when a new slice's call expires, if `byte_rate` bytes arrive each second for 60 s.
milliseconds measure_expiry_time(std::int64_t byte_rate) {
  ExtensionBudget budget;
  const SteadyTime start_time{1h};
  CallDeadline deadline(start_time, start_time + kSourceTimeout, {.is_for_new_slice = true});
  milliseconds elapsed{0};
  while (!deadline.check_expired(start_time + elapsed, budget)) {
    elapsed += kDeadlinePollInterval;
    if (elapsed <= 60s) {
      deadline.record_progress(std::chrono::nanoseconds{byte_rate * kDeadlinePollInterval.count() /
                                                        1000 * SourceWork::kByteNs});
    }
  }
  return elapsed;
}

TEST(CallDeadlineTest, HugeTransferStopsTheTimeoutButSavesNoTimeForASilentSource) {
  EXPECT_EQ(measure_expiry_time(20'000'000), 61s);
  EXPECT_EQ(measure_expiry_time(5'000'000'000), 61s);
  EXPECT_EQ(measure_expiry_time(10'000'000), 2s);
  EXPECT_EQ(measure_expiry_time(0), 1s);
}

TEST(CallDeadlineTest, ConcurrentCallsPayForTheirWaitOnce) {
  ExtensionBudget budget;
  for (SteadyTime now{1h}; now < SteadyTime{1h + 10s}; now += 1ms) {
    ASSERT_TRUE(budget.pay_for_wait(now));
  }
}

}  // namespace
}  // namespace curlew
