#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

#include "host/request_limiter_fixture.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

TEST_F(RequestLimiterTest, RandomRepliesKeepTheInvariant) {
  int halving_count = 0;
  for (int path_index = 0; path_index < 300; ++path_index) {
    limiter = {};
    const Duration mean_delay = 10us * (1 << random_engine() % 16);
    // A server's timestamps can have any order.
    const Duration service_time = std::min<Duration>(draw_delay(20us), 100us) - 2us;
    std::vector<Duration> round_trips;
    bool has_evidence = false;
    int loss_end_index = 0;
    for (int index = 0; index < 500; ++index) {
      demand = random_engine() % 50 == 0 ? static_cast<double>(1 + random_engine() % 8) : demand;
      // The servers of the last paths report no wait.
      const bool is_queued = random_engine() % 20 == 0 && path_index < 200;
      const bool follows_loss = random_engine() % 5 == 0;
      loss_end_index = follows_loss ? index + 4 : loss_end_index;
      residence_time = service_time + (is_queued ? 100ms : 0ms);
      const Duration round_trip = draw_delay(mean_delay);
      has_evidence |= (is_queued && index < loss_end_index) ||
                      round_trip > (index == 0 ? 500ms : std::ranges::min(round_trips) + 1ms);
      round_trips.push_back(round_trip);

      const double old_rate = get_rate();
      add_reply(round_trip, follows_loss);
      ASSERT_LE(get_rate(), old_rate * (1 + RequestLimiter::kRateIncrease));
      ASSERT_GE(get_rate(), std::max(old_rate / 2, 1 / 32.0));
      if (get_rate() < std::min(old_rate, demand)) {
        ASSERT_TRUE(std::exchange(has_evidence, false)) << path_index << ", reply " << index;
        ++halving_count;
      }
    }
  }
  EXPECT_GT(halving_count, 1500);
}

TEST_F(RequestLimiterTest, RateStaysAboveARandomDemandWithoutEvidenceOfLoad) {
  server_load = ServerLoad::kUnknown;
  for (int index = 0; index < 10'000; ++index) {
    demand = static_cast<double>(1 + random_engine() % 100);
    add_reply(100us + Duration{random_engine() % 900'000}, random_engine() % 5 == 0);
    ASSERT_GE(get_rate(), RequestLimiter::kHeadroom * demand);
  }
}

TEST_F(RequestLimiterTest, ShortDetourCostsNothingWithoutEvidenceOfLoad) {
  server_load = ServerLoad::kUnknown;
  demand = 8;
  add_replies(20, 100us);
  add_replies(20, 4ms);
  EXPECT_EQ(get_rate(), 10);
}

TEST_F(RequestLimiterTest, IdleServerNeedsALargerGrowthForItsFirstHalving) {
  server_load = ServerLoad::kIdle;
  demand = 8;
  add_replies(20, 100us);
  add_replies(20, 9ms);
  EXPECT_EQ(get_rate(), 10);
  add_replies(20, 100us);
  add_replies(2, 11ms);
  EXPECT_EQ(get_rate(), 5);
}

TEST_F(RequestLimiterTest, PromptRepliesOfAnIdleServerRestoreOnlyTheRegularRate) {
  server_load = ServerLoad::kIdle;
  residence_time = 50us;
  add_replies(10, 100us);
  for (Duration round_trip = 100ms; get_rate() > 1 / 32.0; round_trip += 1s) {
    add_reply(round_trip);
  }
  add_replies(2, 20ms);
  EXPECT_LT(get_rate(), 0.04);
  for (int index = 0; index < 12 && get_rate() < 1; ++index) {
    add_reply(100us);
  }
  EXPECT_EQ(get_rate(), 1);
  add_reply(100us);
  EXPECT_LE(get_rate(), 1 + RequestLimiter::kRateIncrease);
}

TEST_F(RequestLimiterTest, HalvingIsEvidenceOfLoadForALimitedTime) {
  server_load = ServerLoad::kUnknown;
  add_replies(10, 100us);
  add_reply(20ms);
  demand = 10'000;
  for (int index = 0; index < RequestLimiter::kOverloadMemoryReplyCount; ++index) {
    const double old_rate = get_rate();
    add_reply(100us);
    ASSERT_LE(get_rate(), old_rate * (1 + RequestLimiter::kRateIncrease));
  }
  add_reply(100us);
  EXPECT_GT(get_rate(), demand);
}

TEST_F(RequestLimiterTest, RequestsFromBeforeAHalvingCauseNoFurtherOne) {
  add_replies(10, 100us);
  for (const Duration round_trip : {20s, 25s, 30s, 35s}) {
    add_reply(round_trip);
    EXPECT_GE(get_rate(), 0.625);
  }
}

TEST_F(RequestLimiterTest, VeryLateReplyDelaysRequestsOnlyUntilTheNextReply) {
  add_replies(10, 100us);
  add_reply(3s);
  limiter.record_request(now + 3s);
  EXPECT_EQ(limiter.get_limit().resume_time, now + 9s);
  now += 3s;
  add_reply(100us);
  EXPECT_LT(limiter.get_limit().resume_time, now);
}

TEST_F(RequestLimiterTest, GrowingQueueHalvesTheRateDownToItsMinimum) {
  add_replies(10, 100us);
  EXPECT_EQ(get_rate(), 1.25);
  Duration round_trip = 100ms;
  for (const double expected_rate : {0.625, 0.3125, 0.15625, 0.078125, 0.0390625, 0.03125}) {
    add_reply(round_trip *= 2);
    EXPECT_EQ(get_rate(), expected_rate);
  }
}

TEST_F(RequestLimiterTest, ExtraRequestsAreShedBeforeRegularOnes) {
  demand = 8;
  add_replies(10, 100us);
  ASSERT_GT(get_rate(), 1.25);
  add_reply(20ms);
  EXPECT_EQ(get_rate(), 1);
}

TEST_F(RequestLimiterTest, DetourOfAnySizeCostsOneHalving) {
  for (const Duration detour : {10ms, 100ms, 2000ms}) {
    add_replies(20, 100us);
    add_reply(detour);
    EXPECT_EQ(get_rate(), 0.625);
    add_replies(10, detour);
    EXPECT_GT(get_rate(), 1);
  }
}

TEST_F(RequestLimiterTest, LongRouteAndLossCostNothing) {
  for (int index = 0; index < 100; ++index) {
    add_reply(300ms, true);
    ASSERT_GE(get_rate(), 1);
  }
}

TEST_F(RequestLimiterTest, CongestedLinkStillGivesSamples) {
  demand = 8;
  EXPECT_GT(measure_reply_rate([&] { return draw_delay(500us); }), 7);
  EXPECT_GT(measure_reply_rate([&] { return draw_delay(20ms); }), 0.4);
  limiter = {};
  residence_time = 50us;
  EXPECT_GT(measure_reply_rate([&] { return draw_delay(20ms); }), 0.25);
}

TEST_F(RequestLimiterTest, ReportedQueueHalvesTheRateOnlyAfterALoss) {
  add_replies(10, 1ms);
  residence_time = 900us;
  add_replies(100, 1ms);
  EXPECT_EQ(get_rate(), 1.25);
  add_reply(1ms, true);
  add_reply(1ms);
  EXPECT_EQ(get_rate(), 0.3125);
}

TEST_F(RequestLimiterTest, SlowServerWithRandomLossIsNoFullBuffer) {
  residence_time = 2ms;
  for (int index = 0; index < 1000; ++index) {
    add_reply(2100us, index % 20 == 10);
    ASSERT_GE(get_rate(), 1) << index;
  }
}

TEST_F(RequestLimiterTest, BufferThatIsFullFromTheStartShedsRegularPolls) {
  residence_time = 20ms;
  for (int index = 0; index < 4; ++index) {
    add_reply(20100us, true);
  }
  EXPECT_LT(get_rate(), 0.2);
}

/// A server with a service time of 50 us on a path without jitter.
class SlowServerTest : public RequestLimiterTest {
 protected:
  void SetUp() override {
    residence_time = 50us;
    add_matched_replies(10, false);
  }

  void add_matched_replies(int count, bool is_forward_matched) {
    delay_match = {is_forward_matched, true, 4};
    add_replies(count, 100us);
  }

  /// One forward delay in three matches, as at the target load or with jitter in the network.
  void add_jittery_replies(int count) {
    for (int index = 0; index < count; ++index) {
      add_matched_replies(1, index % 3 == 0);
    }
  }

  void add_overload() {
    delay_match.reset();
    add_reply(50ms);
  }
};

TEST_F(SlowServerTest, ForwardJitterShedsNothingWithoutAnOverload) {
  add_matched_replies(1000, false);
  EXPECT_EQ(get_rate(), 1.25);
}

TEST_F(SlowServerTest, DetourAfterRequestsWithoutWaitsCostsOneHalving) {
  add_matched_replies(30, true);
  add_overload();
  add_matched_replies(15, false);
  EXPECT_EQ(get_rate(), 1.25);
}

TEST_F(SlowServerTest, RateStaysLowAfterAnOverloadWhileRequestsWait) {
  add_overload();
  ASSERT_EQ(get_rate(), 0.625);
  for (int index = 0; index < 2000; ++index) {
    add_matched_replies(1, index % 3 == 0);
    ASSERT_LE(get_rate(), 0.65);
    ASSERT_GE(get_rate(), 0.3125);
  }
  EXPECT_LT(get_rate(), 0.35);
}

TEST_F(SlowServerTest, ControlAfterSustainedRegularPollsKeepsAQuarterOfTheRate) {
  add_jittery_replies(300);
  delay_match.reset();
  for (int index = 0; index < 5; ++index) {
    add_reply(50ms * (1 << index));
  }
  ASSERT_LT(get_rate(), 0.1);
  add_matched_replies(1, false);
  EXPECT_EQ(get_rate(), 0.25);
  for (int index = 0; index < 300; ++index) {
    add_matched_replies(1, index % 3 == 0);
    ASSERT_GE(get_rate(), 0.25);
  }
}

TEST_F(SlowServerTest, RecurringOverloadAfterSustainedRegularPollsStartsTheControl) {
  add_jittery_replies(300);
  for (int index = 0; index < 8; ++index) {
    add_overload();
    add_jittery_replies(100);
  }
  EXPECT_LT(get_rate(), 0.65);
}

TEST_F(SlowServerTest, EmptyQueueRestoresTheRateAndEndsTheControl) {
  add_overload();
  add_matched_replies(35, true);
  EXPECT_EQ(get_rate(), 1.25);
  add_matched_replies(100, false);
  EXPECT_EQ(get_rate(), 1.25);
}

TEST_F(SlowServerTest, QueueThatSheddingDoesNotShortenEndsTheControl) {
  add_overload();
  for (int index = 0; index < 80; ++index) {
    add_matched_replies(1, false);
    ASSERT_GE(get_rate(), 0.3125);
  }
  EXPECT_EQ(get_rate(), 1.25);
}

TEST_F(SlowServerTest, LongControlOutlastsAQueueInTheNetwork) {
  add_overload();
  for (int index = 0; index < 1000; ++index) {
    add_matched_replies(1, index % 5 < 2);
  }
  for (int index = 0; index < 300; ++index) {
    add_matched_replies(1, false);
    ASSERT_LT(get_rate(), 0.625) << index;
  }
  add_matched_replies(300, false);
  EXPECT_EQ(get_rate(), 1.25);
}

TEST_F(SlowServerTest, ForwardJitterShedsNothingFromAServerThatWasMeasuredIdle) {
  server_load = ServerLoad::kIdle;
  add_overload();
  add_matched_replies(8, false);
  EXPECT_EQ(get_rate(), 1.25);
}

TEST_F(SlowServerTest, RandomMatchesKeepTheInvariant) {
  for (int index = 0; index < 100'000; ++index) {
    if (index % 500 == 0) {
      add_overload();
    }
    const double old_rate = get_rate();
    delay_match = {random_engine() % 3 == 0, random_engine() % 2 == 0,
                   std::uniform_real_distribution<>(0, 4)(random_engine)};
    add_reply(100us);
    ASSERT_LE(get_rate(), old_rate * (1 + RequestLimiter::kRateIncrease));
    ASSERT_GE(get_rate(), std::max(old_rate * (1 - UtilizationController::kGain), 1 / 32.0));
  }
}

TEST_F(RequestLimiterTest, UnusedLimitDecays) {
  demand = 8;
  server_load = ServerLoad::kUnknown;
  add_replies(1, 100us);
  EXPECT_EQ(get_rate(), 10);
  server_load = ServerLoad::kBusy;
  demand = 1;
  add_replies(210, 100us);
  EXPECT_EQ(get_rate(), 1.25);
}

TEST_F(RequestLimiterTest, BackwardCounterJumpDoesNotExtendAWait) {
  residence_time = 50us;
  add_replies(10, 100us);
  add_replies(4, 50ms);
  RequestGate gate(0.5);
  gate.set_limit(limiter.get_limit(), [] { return 0.5; });
  now -= 30min;
  EXPECT_TRUE(gate.start_interval(now));
  add_replies(20, 100us);
  EXPECT_EQ(get_rate(), 1.25);
}

TEST(RequestGateTest, FleetFollowsTheRateInEveryInterval) {
  constexpr int kHostCount = 10'000;
  std::mt19937 random_engine{1};
  const auto draw_phase = [&] { return std::uniform_real_distribution<>()(random_engine); };
  std::vector<RequestGate> gates;
  gates.reserve(kHostCount);
  for (int index = 0; index < kHostCount; ++index) {
    gates.emplace_back(draw_phase());
  }
  for (const double rate : {1.0, 1.3, 7.9, 3.95, 0.5, 0.11}) {
    for (int interval_index = 0; interval_index < 10; ++interval_index) {
      double request_count = 0;
      for (RequestGate& gate : gates) {
        gate.set_limit({.rate = rate}, draw_phase);
        request_count += gate.start_interval({}) ? gate.get_allowance() : 0;
      }
      ASSERT_NEAR(request_count / kHostCount, rate, 0.02);
    }
  }
}

}  // namespace
}  // namespace curlew
