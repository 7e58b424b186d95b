#include <algorithm>
#include <cmath>
#include <functional>
#include <random>
#include <vector>

#include "host/world/host_fixture.h"
#include "support/open_bug.h"

namespace curlew {
namespace {

class FastPollingTest : public HostFixture {
 protected:
  void SetUp() override {
    settings.route_floors = kCarriedRouteFloors;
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

  /// Each request stands for those of a fleet, which take the server `service_time`.
  void share_first_server(Duration service_time) {
    servers[0].draw_queue_delay = [this, service_time, draw = servers[0].draw_queue_delay,
                                   idle_time = true_time]() mutable {
      const UnixTime start_time = std::max(idle_time, true_time);
      idle_time = start_time + service_time;
      return start_time - true_time + draw();
    };
  }

  /// Returns the requests per second to the first server.
  double measure_request_rate(Duration duration) {
    servers[0].request_count = 0;
    run_for(duration);
    return servers[0].request_count / to_seconds(duration);
  }

  /// Trial pairs add up to 2% after a start.
  void expect_regular_rate() { EXPECT_NEAR(measure_request_rate(5min), 1.01, 0.015); }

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
  expect_regular_rate();
  fill_queues();
  EXPECT_NEAR(measure_request_rate(5min), 7, 1);
  servers.assign(6, {});
  run_for(5s);
  expect_regular_rate();
}

TEST_F(FastPollingTest, NarrowsTheBoundBehindAFullQueue) {
  fill_queues();
  const double fast_width_us = measure_mean_width_us();
  settings.min_poll_interval = 1s;
  host->reconfigure(settings, read_counter());
  EXPECT_GT(measure_mean_width_us(), 3 * fast_width_us);
}

TEST_F(FastPollingTest, PublishesANarrowerEndNearTheTargetAtOnce) {
  set_one_way_delay(165us);
  for (TestServer& server : servers) {
    server.draw_queue_delay = [this] { return Duration{random_engine() % 200'000}; };
  }
  run_for(1min);
  for (int step_index = 0; step_index < 1000; ++step_index) {
    std::vector<UnixTime> limits;
    for (const ServerStatus& server : get_status().servers) {
      limits.push_back(server.diagnostics.earliest.value());
    }
    std::ranges::sort(limits, std::greater{});
    // A published segment starts a moment later.
    run_for(50ms);
    ASSERT_LT(limits[2] + 50ms - UnixTime{Duration{read_clock().earliest_ns}}, 5us) << step_index;
  }
}

TEST_F(FastPollingTest, RespectsMinPollInterval) {
  settings.min_poll_interval = 400ms;
  host->reconfigure(settings, read_counter());
  run_for(2min);
  fill_queues();
  EXPECT_NEAR(measure_request_rate(5min), 1.95, 0.05);
}

TEST_F(FastPollingTest, MeasuresANewRouteAndSavesAsUsual) {
  set_one_way_delay(1600us);
  EXPECT_GT(measure_request_rate(20s), 4);
  run_for(2min);
  EXPECT_NEAR(count_saves(1min), 6, 1);
  set_one_way_delay(100us);
  run_for(15s);
  expect_regular_rate();
  EXPECT_NEAR(count_saves(1min), 6, 1);
}

TEST_F(FastPollingTest, MeasuresANewRouteWithinSixSeconds) {
  set_one_way_delay(1600us);
  const double request_rate = measure_request_rate(6s);
  EXPECT_OPEN_BUG(request_rate, testing::Gt(4), testing::Gt(2),
                  "journal/bug-request-rates-miss-first-limits.md");
}

TEST_F(FastPollingTest, WideCarriedBoundAddsNoPollsOrSaves) {
  for (ServerSettings& server : settings.servers) {
    server.min_delays = {};
  }
  reboot_machine(1min);
  set_one_way_delay(200us);
  synchronize_host();
  set_one_way_delay(1700us);
  run_for(3min);
  ASSERT_TRUE(read_clock().route_compensated);
  expect_regular_rate();
  EXPECT_NEAR(count_saves(1min), 6, 1);
}

TEST_F(FastPollingTest, PathThatIsTooLongForAnAnswerIsNotPolledFaster) {
  reboot_machine(1min);
  set_one_way_delay(10ms);
  fill_queues();
  start_host();
  run_for(3min);
  expect_regular_rate();
}

TEST_F(FastPollingTest, SlowServerIsPolledFasterOnlyAfterItWasSeenIdle) {
  kill_host();
  fill_queues();
  // The queue is in the forward direction, so it may be the server's own.
  bool is_idle = false;
  for (TestServer& server : servers) {
    server.modify_reading = [&, draw = server.draw_queue_delay](ReferenceReading& reading) {
      reading.transmit += 166us;
      server.forward_delay = 100us + (is_idle ? 0ns : draw());
    };
    server.draw_queue_delay = [] { return 166us; };
  }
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
  share_first_server(700ms);
  EXPECT_NEAR(measure_request_rate(30min), 1.005, 0.005);
}

// The controller settles at 2 to 3 requests a second, depending on the queues that it sees.
TEST_F(FastPollingTest, SettlesBelowACapacityOfSixRequestsASecond) {
  constexpr int kRunCount = 8;
  double mean_rate = 0;
  for (int run = 0; run < kRunCount; ++run) {
    fill_queues();
    share_first_server(170ms);
    const double request_rate = measure_request_rate(30min);
    EXPECT_LE(request_rate, 3);
    mean_rate += request_rate / kRunCount;
    for (TestServer& server : servers) {
      server.draw_queue_delay = [] { return 0ns; };
    }
    reboot_machine(1min);
    synchronize_host();
  }
  EXPECT_LT(mean_rate * 0.17, 0.5);
  EXPECT_OPEN_BUG(mean_rate, testing::Lt(1.03), testing::Lt(2.95),
                  "journal/bug-request-rates-miss-first-limits.md");
}

TEST_F(FastPollingTest, BacksOffWhenExtraRequestsAreDropped) {
  fill_queues();
  servers[0].modify_reading = [this, request_time = UnixTime{}](ReferenceReading&) mutable {
    servers[0].is_reachable = true_time - std::exchange(request_time, true_time) >= 500ms;
  };
  EXPECT_NEAR(measure_request_rate(30min), 1.02, 0.015);
}

// NTPsec's default limit is a score of 1 request a second, averaged with a time constant of 20 s.
TEST_F(FastPollingTest, RateLimitedServersKeepAnsweringAHostThatStartsBehindAQueue) {
  kill_host();
  fill_queues();
  int limited_count = 0;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    servers[index].modify_reading = [&, index, score = 0.0,
                                     last_time = true_time](ReferenceReading& reading) mutable {
      const Duration gap = true_time - std::exchange(last_time, true_time);
      score = score * std::exp(-to_seconds(gap) / 20) + 1.0 / 20;
      limited_count += score >= 1 ? 1 : 0;
      // Half of the servers send no kiss codes.
      servers[index].is_reachable = score < 1 || index % 2 == 0;
      if (score >= 1) {
        reading.stratum = 0;
        reading.reference_id = make_reference_id("RATE");
      }
    };
  }
  start_host();
  run_for(10min);
  limited_count = 0;
  EXPECT_GT(measure_request_rate(30min), 0.3);
  EXPECT_EQ(limited_count, 0);
}

TEST_F(FastPollingTest, PollsAHundredTimesASecondIfPermitted) {
  settings.min_poll_interval = 10ms;
  for (ServerSettings& server : settings.servers) {
    server.min_delays = {};
  }
  host->reconfigure(settings, read_counter());
  fill_queues();
  run_for(2min);
  EXPECT_NEAR(measure_request_rate(30s), 75, 25);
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

}  // namespace
}  // namespace curlew
