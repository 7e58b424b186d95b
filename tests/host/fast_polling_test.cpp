#include <random>

#include "host/fast_poll_policy.h"
#include "host/world/host_fixture.h"

namespace curlew {
namespace {

class FastPollingTest : public HostFixture {
 protected:
  void SetUp() override {
    for (ServerSettings& server : settings.servers) {
      server.min_delays = {95us, 95us};
    }
    synchronize_host();
  }

  /// One reply in a hundred passes a full queue without waiting.
  void fill_queues() {
    for (TestServer& server : servers) {
      server.draw_queue_delay = [this] {
        return random_engine() % 100 == 0 ? 0ns : 2ms + Duration{random_engine() % 2'000'000};
      };
    }
  }

  /// Returns the requests per second to the first server.
  double measure_request_rate(Duration duration) {
    servers[0].request_count = 0;
    run_for(duration);
    return servers[0].request_count / to_seconds(duration);
  }

  int count_saves(Duration duration) {
    const std::uint64_t sequence = host->get_progress().saved_calibration.value().sequence;
    run_for(duration);
    return static_cast<int>(host->get_progress().saved_calibration.value().sequence - sequence);
  }

  double measure_mean_width_us() {
    constexpr int kSampleCount = 600;
    double sum_us = 0;
    for (int index = 0; index < kSampleCount; ++index) {
      run_for(1s);
      const BoundTerms terms = get_status().bound_terms.value();
      sum_us += to_microseconds(terms.path + terms.rate_uncertainty);
    }
    return sum_us / kSampleCount;
  }

  std::mt19937 random_engine{1};
};

TEST_F(FastPollingTest, PollsFasterOnlyWhileAQueueIsFull) {
  EXPECT_NEAR(measure_request_rate(5min), 1, 0.01);
  fill_queues();
  EXPECT_NEAR(measure_request_rate(5min), 7, 1);
  servers.assign(6, {});
  run_for(5s);
  EXPECT_NEAR(measure_request_rate(5min), 1, 0.01);
}

TEST_F(FastPollingTest, NarrowsTheBoundBehindAFullQueue) {
  fill_queues();
  const double fast_width_us = measure_mean_width_us();
  settings.min_poll_interval = 1s;
  host->reconfigure(settings, read_counter());
  EXPECT_GT(measure_mean_width_us(), 3 * fast_width_us);
}

TEST_F(FastPollingTest, RespectsMinPollInterval) {
  settings.min_poll_interval = 400ms;
  host->reconfigure(settings, read_counter());
  run_for(2min);
  fill_queues();
  EXPECT_NEAR(measure_request_rate(5min), 1.95, 0.05);
}

TEST_F(FastPollingTest, MeasuresANewRouteAndPollsAndSavesMoreWhileItHasAFloor) {
  set_one_way_delay(1600us);
  EXPECT_GT(measure_request_rate(6s), 4);
  run_for(15s);
  EXPECT_NEAR(measure_request_rate(2min), 3, 1.02);
  EXPECT_NEAR(count_saves(1min), 30, 1);
  set_one_way_delay(100us);
  run_for(15s);
  EXPECT_NEAR(measure_request_rate(5min), 1, 0.01);
  EXPECT_NEAR(count_saves(1min), 6, 1);
}

TEST_F(FastPollingTest, FloorOfAWideBoundAddsNoPollsOrSaves) {
  for (ServerSettings& server : settings.servers) {
    server.min_delays = {};
  }
  reboot_machine(1min);
  set_one_way_delay(200us);
  synchronize_host();
  set_one_way_delay(1700us);
  run_for(3min);
  ASSERT_TRUE(read_clock().route_compensated);
  EXPECT_NEAR(measure_request_rate(5min), 1, 0.01);
  EXPECT_NEAR(count_saves(1min), 6, 1);
}

TEST_F(FastPollingTest, PathThatIsTooLongForAnAnswerIsNotPolledFaster) {
  reboot_machine(1min);
  set_one_way_delay(10ms);
  fill_queues();
  start_host();
  run_for(3min);
  EXPECT_NEAR(measure_request_rate(5min), 1, 0.01);
}

TEST_F(FastPollingTest, SlowServerIsPolledFasterOnlyAfterItWasSeenIdle) {
  kill_host();
  fill_queues();
  // The queue is in the forward direction, so it may be the server's own.
  bool is_idle = false;
  servers[0].modify_reading = [&, draw = servers[0].draw_queue_delay](ReferenceReading& reading) {
    reading.transmit += 166us;
    servers[0].forward_delay = 100us + (is_idle ? 0ns : draw());
  };
  servers[0].draw_queue_delay = [] { return 166us; };
  start_host();
  run_for(2min);
  EXPECT_NEAR(measure_request_rate(5min), 1, 0.01);

  is_idle = true;
  run_for(20min);
  is_idle = false;
  EXPECT_GT(measure_request_rate(5min), 6);
}

TEST_F(FastPollingTest, BacksOffWhenExtraRequestsOverloadTheServer) {
  fill_queues();
  // Each request stands for those of a fleet, which take the server 170 ms.
  servers[0].draw_queue_delay = [this, draw = servers[0].draw_queue_delay,
                                 idle_time = true_time]() mutable {
    const UnixTime start_time = std::max(idle_time, true_time);
    idle_time = start_time + 170ms;
    return start_time - true_time + draw();
  };
  EXPECT_NEAR(measure_request_rate(30min), 1.015, 0.012);
}

TEST_F(FastPollingTest, BacksOffWhenExtraRequestsAreDropped) {
  fill_queues();
  servers[0].modify_reading = [this, request_time = UnixTime{}](ReferenceReading&) mutable {
    servers[0].is_reachable = true_time - std::exchange(request_time, true_time) >= 500ms;
  };
  EXPECT_NEAR(measure_request_rate(30min), 1.02, 0.015);
}

TEST_F(FastPollingTest, OneRateCodeEndsFasterPolls) {
  fill_queues();
  run_for(1min);
  servers[0].modify_reading = [is_first = true](ReferenceReading& reading) mutable {
    if (std::exchange(is_first, false)) {
      reading.stratum = 0;
      reading.reference_id = make_reference_id("RATE");
    }
  };
  EXPECT_NEAR(measure_request_rate(30min), 1, 0.01);
}

TEST(FastPollPolicyTest, HeldRequestsGetNoExtraPollsEvenIfRepliesFollowTheNextRequest) {
  for (const Duration hold_time : {0ms, 500ms}) {
    FastPollPolicy policy;
    CounterTime send_time{1s};
    policy.record_send_time(send_time);
    for (const Duration round_trip : {40us, 900us, 900us, 900us}) {
      const CounterTime departure_time = send_time + hold_time;
      send_time += 1s;
      policy.record_send_time(send_time);
      policy.add_exchange(
          {.counter_send = departure_time, .counter_receive = departure_time + round_trip},
          std::nullopt);
    }
    EXPECT_EQ(policy.get_poll_count() > 1, hold_time == 0ms);
  }
}

TEST(FastPollPolicyTest, RequestsThatWaitInTheServerGetNoExtraPolls) {
  for (const Duration residence_time : {0ms, 500ms}) {
    FastPollPolicy policy;
    CounterTime send_time{1s};
    policy.add_exchange({.counter_send = send_time, .counter_receive = send_time + 40us}, {});
    for (int index = 0; index < 3; ++index) {
      send_time += 1s;
      policy.add_exchange({.counter_send = send_time,
                           .server_transmit = UnixTime{residence_time},
                           .counter_receive = send_time + residence_time + 900us},
                          {});
    }
    EXPECT_EQ(policy.get_poll_count() > 1, residence_time == 0ms);
  }
}

TEST(SlowPollPolicyTest, HalvesTheRateOfHeldRequestsOnlyIfThatEndsTheQueue) {
  SlowPollPolicy policy;
  const auto count_slow_exchanges = [&](int count, bool is_held, bool is_queued,
                                        bool is_near_target = true) {
    int slow_count = 0;
    for (int index = 0; index < count; ++index) {
      policy.add_exchange(is_held, is_queued, is_near_target);
      slow_count += policy.is_slow() ? 1 : 0;
    }
    return slow_count;
  };
  EXPECT_EQ(count_slow_exchanges(100, false, true), 0);
  EXPECT_EQ(count_slow_exchanges(100, true, false), 0);
  EXPECT_EQ(count_slow_exchanges(100, true, true, false), 0);
  EXPECT_EQ(count_slow_exchanges(1000, true, true), 32);
  EXPECT_GT(count_slow_exchanges(60, true, true), 0);
  EXPECT_EQ(count_slow_exchanges(2000, true, false), 2000);
  EXPECT_LT(count_slow_exchanges(100, false, false), 10);
}

}  // namespace
}  // namespace curlew
