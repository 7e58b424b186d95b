#include "host/polling/poll_rate_controller.h"

#include <gtest/gtest.h>

namespace curlew {
namespace {

using namespace std::chrono_literals;

class PollRateControllerTest : public testing::Test {
 protected:
  /// Runs poll intervals with one sample each, and returns the request count after them.
  int run_intervals(int count, double route_delay_us, double queue_delay_us) {
    for (int index = 0; index < count; ++index) {
      const PollSample sample{.delays_us = {route_delay_us + queue_delay_us, 10},
                              .bound_distances_us = {bound_us, bound_us},
                              .growth_rates_ppm = {2, 2}};
      controller.start_interval(1);
      controller.record_response_time(hold_time, response_time);
      controller.add_sample(sample, now += 1s, {queue_delay_us, 0});
      controller.record_hold_time(hold_time, sample);
    }
    return controller.get_request_count();
  }

  int run_congested_intervals(int count) { return run_intervals(count, 10, 500); }

  PollRateController controller{8};
  CounterTime now;
  double bound_us = 60;
  Duration hold_time{};
  Duration response_time = 1ms;
};

TEST_F(PollRateControllerTest, OnlyAQueueOnAPathThatDecidesAWideBoundAddsPolls) {
  EXPECT_EQ(run_intervals(30, 55, 0), 1);
  EXPECT_EQ(run_congested_intervals(40), 8);
  EXPECT_EQ(run_intervals(3, 55, 0), 1);
  // The route is inside the bound even with its queue, and then outside it even without.
  EXPECT_EQ(run_intervals(30, 0, 20), 1);
  EXPECT_EQ(run_intervals(60, 200, 200), 1);
  bound_us = 20;
  EXPECT_EQ(run_congested_intervals(40), 1);
}

TEST_F(PollRateControllerTest, EachOverloadHalvesTheLimitAndSlowsItsRecovery) {
  for (const int expected_delay : {256, 1024, 4096, 4096}) {
    EXPECT_EQ(run_congested_intervals(24), 8);
    response_time = 30ms;
    run_congested_intervals(2);
    response_time = 1ms;
    // The whole fleet must see the overload before any host ends it.
    EXPECT_EQ(run_congested_intervals(2), 8);
    int interval_count = 0;
    while (run_congested_intervals(1) == 4) {
      ++interval_count;
    }
    // Each interval at the full rate has shortened the delay a little.
    EXPECT_NEAR(interval_count, expected_delay, expected_delay / 8.0);
  }
}

TEST_F(PollRateControllerTest, LimitStaysWithinTheServerCapacity) {
  for (const int capacity : {1, 3, 8, 2}) {
    controller.set_server_capacity(capacity);
    EXPECT_EQ(run_congested_intervals(40), capacity);
  }
}

TEST_F(PollRateControllerTest, LongDetourCountsAsOneOverload) {
  run_congested_intervals(40);
  response_time = 30ms;
  EXPECT_EQ(run_congested_intervals(600), 1);
  response_time = 1ms;
  EXPECT_EQ(run_congested_intervals(600), 8);
}

TEST_F(PollRateControllerTest, LossesHalveTheLimitOnlyBehindAStandingQueue) {
  run_congested_intervals(40);
  for (int index = 0; index < 100; ++index) {
    controller.record_loss();
    run_intervals(2, 10, 0);
    run_congested_intervals(10);
  }
  EXPECT_EQ(run_congested_intervals(10), 8);
  for (int index = 0; index < 8; ++index) {
    controller.record_loss();
    run_congested_intervals(5);
  }
  EXPECT_EQ(controller.get_request_count(), 4);
}

TEST_F(PollRateControllerTest, HeldRequestsStayAtHalfTheRateOnlyIfThatShortensTheirDelay) {
  for (const double halved_queue_us : {5, 500}) {
    run_congested_intervals(40);
    hold_time = 500ms;
    EXPECT_EQ(run_congested_intervals(15), 1);
    EXPECT_FALSE(controller.is_rate_halved());
    run_congested_intervals(1);
    EXPECT_TRUE(controller.is_rate_halved());
    EXPECT_EQ(run_intervals(900, 10, halved_queue_us), 1);
    EXPECT_EQ(controller.is_rate_halved(), halved_queue_us < 500);
    hold_time = 0ms;
    EXPECT_EQ(run_congested_intervals(16), 8);
    EXPECT_FALSE(controller.is_rate_halved());
  }
}

TEST_F(PollRateControllerTest, FixedRateIsNeitherRaisedNorHalved) {
  controller.set_max_request_count(1);
  EXPECT_EQ(run_congested_intervals(40), 1);
  hold_time = 500ms;
  run_congested_intervals(20);
  EXPECT_FALSE(controller.is_rate_halved());
}

}  // namespace
}  // namespace curlew
