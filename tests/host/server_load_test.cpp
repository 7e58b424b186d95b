#include "host/polling/server_load.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// One path to an M/D/1 server that timestamps requests when it dequeues them.
class ServerLoadTest : public testing::TestWithParam<Duration> {
 protected:
  /// Returns the highest get_max_poll_count() during `count` exchanges, one each second.
  int add_exchanges(int count, double load, Duration forward_queue_mean = 0us) {
    constexpr Rate kRate{30'000};
    int highest_count = 1;
    for (int index = 0; index < count; ++index) {
      now += 1s;
      Duration receive = now + standing_delay + draw_link_delay() + draw_delay(forward_queue_mean);
      while (draw_fraction() < load) {
        receive += round_to_duration(draw_fraction() * to_nanoseconds(GetParam()));
      }
      const Duration transmit = receive + GetParam() + (now % 16s == 0s ? 0us : wakeup_delay);
      const auto to_counter = [&](Duration time) {
        return CounterTime{time + round_to_duration(to_seconds(time) * kRate.ppb)};
      };
      estimator.record_bound(bound_us);
      estimator.add_exchange({.counter_send = to_counter(now),
                              .server_receive = UnixTime{receive},
                              .server_transmit = UnixTime{transmit},
                              .counter_receive = to_counter(transmit + draw_link_delay())},
                             kRate, is_polled_faster_behind_queue && forward_queue_mean > 0us);
      highest_count = std::max(highest_count, estimator.get_max_poll_count());
    }
    return highest_count;
  }

  double draw_fraction() { return std::uniform_real_distribution<>()(random_engine); }
  Duration draw_delay(Duration mean) {
    return round_to_duration(std::exponential_distribution<>()(random_engine) *
                             to_nanoseconds(mean));
  }
  Duration draw_link_delay() {
    const Duration queue_delay = draw_delay(draw_fraction() < 0.5 ? 50us : 0us);
    return 180us + queue_delay + draw_delay(2us);
  }

  ServerLoadEstimator estimator;
  Duration now = 1h;
  Duration standing_delay{};
  Duration wakeup_delay{};
  double bound_us = 1000;
  bool is_polled_faster_behind_queue = true;
  std::mt19937 random_engine{1};
};

INSTANTIATE_TEST_SUITE_P(ServiceTimes, ServerLoadTest, testing::Values(16us, 42us, 166us));

TEST_P(ServerLoadTest, BusyServerGetsNoExtraPollsEvenBehindANetworkQueue) {
  EXPECT_EQ(add_exchanges(600, 2.0 / 3), 1);
  EXPECT_EQ(add_exchanges(20'000, 2.0 / 3, 800us), 1);
}

class SlowServerLoadTest : public ServerLoadTest {};
INSTANTIATE_TEST_SUITE_P(ServiceTimes, SlowServerLoadTest, testing::Values(125us));

TEST_P(SlowServerLoadTest, FewHostsOfAFleetUnderestimateTheLoad) {
  int faster_host_count = 0;
  for (int host_index = 0; host_index < 500; ++host_index) {
    estimator = {};
    faster_host_count += add_exchanges(400, 0.35) > 1 ? 1 : 0;
  }
  EXPECT_LT(faster_host_count, 15);
}

class FastServerLoadTest : public ServerLoadTest {};
INSTANTIATE_TEST_SUITE_P(ServiceTimes, FastServerLoadTest, testing::Values(5us));

TEST_P(FastServerLoadTest, MostHostsSuspectLoadOnlyIfThereIsAny) {
  const auto count_suspecting_hosts = [this](double load) {
    int count = 0;
    for (int host_index = 0; host_index < 200; ++host_index) {
      estimator = {};
      EXPECT_GE(add_exchanges(800, load), 8);
      count += estimator.get_load() == ServerLoad::kBusy ? 1 : 0;
    }
    return count;
  };
  EXPECT_LT(count_suspecting_hosts(0.02), 20);
  EXPECT_GT(count_suspecting_hosts(0.5), 180);
}

TEST_P(FastServerLoadTest, LightForwardQueueDoesNotMakeAnIdleServerBusy) {
  is_polled_faster_behind_queue = false;
  add_exchanges(3000, 0.02);
  ASSERT_EQ(estimator.get_load(), ServerLoad::kIdle);
  add_exchanges(1800, 0.02, 70us);
  EXPECT_EQ(estimator.get_load(), ServerLoad::kIdle);
}

TEST_P(ServerLoadTest, NetworkQueueIsNotTakenForLoad) {
  add_exchanges(4000, 0.01);
  add_exchanges(20'000, 0.01, 800us);
  EXPECT_GE(estimator.get_max_poll_count(), 8);
}

TEST_P(ServerLoadTest, StandingQueueFromTheStartIsRecognizedByItsFirstDip) {
  standing_delay = 2ms;
  EXPECT_EQ(add_exchanges(600, 2.0 / 3), 1);
  standing_delay = 0ms;
  add_exchanges(1, 0);
  standing_delay = 2ms;
  EXPECT_EQ(add_exchanges(30, 2.0 / 3) > 1, GetParam() <= 60us);
}

TEST_P(ServerLoadTest, StartBehindAQueueAssumesCapacityOnlyOnceTheBoundIsWide) {
  bound_us = 100;
  EXPECT_EQ(add_exchanges(300, 0.5, 800us), 1);
  bound_us = 300;
  add_exchanges(1, 0.5, 800us);
  bound_us = 100;
  EXPECT_EQ(add_exchanges(30, 0.5, 800us) > 1, GetParam() <= 60us);
}

TEST_P(ServerLoadTest, ForwardNoiseIsNotTheLoadOfAServerThatUsuallySleeps) {
  wakeup_delay = 80us;
  add_exchanges(600, 2.0 / 3);
  EXPECT_GE(estimator.get_max_poll_count(), 8);
}

TEST_P(ServerLoadTest, LimitFollowsTheLoad) {
  add_exchanges(4000, 2.0 / 3);
  add_exchanges(20'000, 0.2);
  EXPECT_NEAR(estimator.get_max_poll_count(), 3, 1);
  add_exchanges(20'000, 2.0 / 3);
  EXPECT_EQ(estimator.get_max_poll_count(), 1);
}

}  // namespace
}  // namespace curlew
