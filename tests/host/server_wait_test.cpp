// RequestLimiter beside a server at which requests wait, with or without an overload.

#include "host/request_limiter_fixture.h"
#include "support/open_bug.h"

namespace curlew {
namespace {

/// The parameter selects interleaved mode, in which a reply reports the previous request's wait.
class ReportedWaitTest : public RequestLimiterTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override { add_replies(10, 100us); }

  void add_waiting_reply(Duration wait, bool follows_loss = false) {
    const Duration previous_wait = std::exchange(last_wait, wait);
    residence_time = 5us + (GetParam() ? previous_wait : wait);
    add_reply(100us + network_delay + wait, follows_loss);
  }

  Duration last_wait{};
  Duration network_delay{};
};

INSTANTIATE_TEST_SUITE_P(Interleaved, ReportedWaitTest, testing::Bool());

TEST_P(ReportedWaitTest, JitterAndRandomLossLeaveTheRegularPolls) {
  for (const Duration mean_wait : {500us, 2000us, 20'000us}) {
    constexpr int kReplyCount = 20'000;
    const CounterTime start_time = now;
    for (int index = 0; index < kReplyCount; ++index) {
      add_waiting_reply(draw_delay(mean_wait), random_engine() % 100 == 0);
    }
    EXPECT_GT(kReplyCount / to_seconds(now - start_time), 0.85) << mean_wait.count();
  }
}

TEST_P(ReportedWaitTest, SpikesLeaveTheExtraPollsBehindANetworkQueue) {
  server_load = ServerLoad::kUnknown;
  demand = 10;
  add_waiting_reply(1ms);
  for (int index = 0; index < 10'000; ++index) {
    network_delay = 100us * (index % 30);
    add_waiting_reply(draw_delay(index % 10 == 0 ? 10ms : 300us), random_engine() % 100 == 0);
    ASSERT_GE(get_rate(), demand) << index;
  }
}

TEST_P(ReportedWaitTest, RepeatedStallsLeaveTheRegularPolls) {
  for (int stall_index = 0; stall_index < 50; ++stall_index) {
    // The requests of a stall are all answered at its end.
    for (Duration wait = 1s * (1 + random_engine() % 5); wait > 0s; wait -= 1s) {
      add_waiting_reply(wait);
    }
    for (int index = 0; index < 15; ++index) {
      add_waiting_reply(0s);
      ASSERT_GE(get_rate(), stall_index == 0 ? 0.5 : 1);
    }
  }
}

TEST_P(ReportedWaitTest, FullBufferKeepsTheRateLowUntilRequestsNoLongerWait) {
  for (int index = 0; index < 5; ++index) {
    add_waiting_reply(20ms, true);
  }
  const CounterTime end_time = now + 25min;
  for (int index = 0; now < end_time; ++index) {
    add_waiting_reply(index % 3 == 0 ? 400us : 0us);
    ASSERT_LE(get_rate(), 0.65) << index;
  }
  for (int index = 0; index < 300; ++index) {
    add_waiting_reply(0us);
  }
  EXPECT_EQ(get_rate(), 1.25);
  // From then on, one long wait is jitter again.
  add_waiting_reply(400us);
  add_waiting_reply(15ms);
  EXPECT_EQ(get_rate(), 1.25);
}

TEST_P(ReportedWaitTest, JitterOfAnIdleServerDoesNotKeepTheRateLowAfterAFullBuffer) {
  server_load = ServerLoad::kIdle;
  for (const auto& [jitter, timeout] : {std::pair{100us, 20min}, std::pair{400us, 35min}}) {
    for (int index = 0; index < 6; ++index) {
      add_waiting_reply(20ms, true);
    }
    ASSERT_LT(get_rate(), 1);
    const CounterTime deadline = now + timeout;
    for (int index = 0; now < deadline; ++index) {
      add_waiting_reply(index % 5 < 2 ? jitter : 0us);
    }
    EXPECT_EQ(get_rate(), 1.25) << jitter.count();
  }
}

TEST_P(ReportedWaitTest, GrowingQueueShedsRegularPolls) {
  for (Duration wait = 100ms; wait < 20s; wait *= 2) {
    add_waiting_reply(wait);
  }
  EXPECT_LT(get_rate(), 0.2);
}

TEST_P(ReportedWaitTest, FullBufferWithVaryingWaitsShedsRegularPollsWithin32Replies) {
  for (int host_index = 0; host_index < 50; ++host_index) {
    limiter = {};
    add_waiting_reply(0us);
    for (int index = 0; index < 32; ++index) {
      add_waiting_reply(10ms + 100us * (random_engine() % 200), random_engine() % 5 < 3);
    }
    EXPECT_LT(get_rate(), 0.2) << host_index;
  }
}

TEST_P(ReportedWaitTest, IdleServerWithJitterGetsItsRegularPollsAfterAFullBuffer) {
  server_load = ServerLoad::kIdle;
  for (int index = 0; index < 6; ++index) {
    add_waiting_reply(20ms, true);
  }
  const CounterTime deadline = now + 20min;
  for (int index = 0; now < deadline; ++index) {
    add_waiting_reply(index % 5 < 2 ? 400us : 0us);
  }
  EXPECT_OPEN_BUG(get_rate(), testing::Ge(1), testing::Lt(0.2), "journal/utilization-control.md");
}

TEST_F(RequestLimiterTest, RepeatedStallsOfAServerThatStampsOnDequeueLeaveTheRegularPolls) {
  server_load = ServerLoad::kUnknown;
  // The server stalls for the first 3 s of every 20 s.
  const double reply_rate = measure_reply_rate([this] {
    const CounterTime send_time = now + round_to_duration(1e9 / std::min(get_rate(), demand));
    return 100us + std::max<Duration>(3s - send_time.time_since_epoch() % 20s, 0s);
  });
  EXPECT_OPEN_BUG(reply_rate, testing::Gt(0.85), testing::Lt(0.3), "journal/load-shedding.md");
}

}  // namespace
}  // namespace curlew
