// Freezes and rate steps of the counter, with and without a report from the hypervisor.

#include "estimator/bound/fault_model.h"
#include "host/world/host_fixture.h"

namespace curlew {
namespace {

class CounterFaultTest : public HostFixture {
 protected:
  /// Returns the time from the call of `inject_fault` to the last wrong answer of the next minute.
  Duration measure_wrong_duration(const auto& inject_fault) {
    expected_error = 0s;
    reboot_machine(1min);
    synchronize_host();
    run_for(static_cast<std::int64_t>(settings.seed) * 137ms);
    expected_error.reset();
    inject_fault();
    const UnixTime fault_time = last_wrong_time_ = true_time;
    run_for(1min);
    return last_wrong_time_ - fault_time;
  }

  Duration measure_longest_freeze_effect(Duration freeze_duration) {
    Duration longest{};
    for (settings.seed = 0; settings.seed < 20; ++settings.seed) {
      longest = std::max(longest, measure_wrong_duration([&] { freeze_machine(freeze_duration); }));
    }
    return longest;
  }

  /// Freezes the machine, and reports it as the daemon does for a new VMClock marker.
  void report_freeze(Duration duration) {
    freeze_machine(duration);
    host->handle_counter_disruption(read_counter(), read_counter());
  }

  void change_rate(double change_ppb) {
    const CounterTicks counter = read_counter();
    counter_rate_ppb += change_ppb;
    counter_origin += counter - read_counter();
  }

  void handle_probe(const Reading& reading) override {
    const std::int64_t time_ns = get_utc().time_since_epoch().count();
    if (reading.has_time() && (time_ns < reading.earliest_ns || time_ns > reading.latest_ns)) {
      last_wrong_time_ = true_time;
    }
  }

 private:
  UnixTime last_wrong_time_;
};

TEST_F(CounterFaultTest, FirstReplyAfterAFreezeEndsTheWrongAnswers) {
  EXPECT_LE(measure_longest_freeze_effect(50ms), 200ms);
}

TEST_F(CounterFaultTest, FirstReplyEndsThemAtALongPollInterval) {
  settings.poll_interval = 8s;
  EXPECT_LE(measure_longest_freeze_effect(50ms), 1500ms);
}

TEST_F(CounterFaultTest, FirstReplyEndsThemIfOnlyDeclarationsShowTheFreeze) {
  set_one_way_delay(400us);
  for (ServerSettings& server : settings.servers) {
    server.min_delays = {380us, 380us};
  }
  // The declarations of far servers stay suspect, so each trial needs new values.
  for (settings.seed = 0; settings.seed < 10; ++settings.seed) {
    for (ServerSettings& server : settings.servers) {
      server.min_delays.forward -= 1us;
    }
    EXPECT_LE(measure_wrong_duration([&] { freeze_machine(200us); }), 400ms);
  }
}

TEST_F(CounterFaultTest, LiarsCauseOneExtraRoundOfRequests) {
  const auto count_requests = [&](Duration error) {
    servers[5].request_count = 0;
    for (int index = 0; index < 60; ++index) {
      set_server_errors(1, error * (index % 2));
      run_for(2s);
    }
    return servers[5].request_count;
  };
  synchronize_host();
  const int honest_count = count_requests(0ms);
  EXPECT_LE(count_requests(200ms), honest_count + 4);
}

/// A documented limit: the host's inputs are those of a healthy world until a server replies.
TEST_F(CounterFaultTest, UnreportedFreezeGivesWrongAnswersOnlyUntilTheNextReplies) {
  const Duration wrong_duration = measure_longest_freeze_effect(50ms);
  EXPECT_GT(wrong_duration, 0s);
  EXPECT_LE(wrong_duration, 200ms);
  EXPECT_TRUE(was_alarm_raised(AlarmKind::kContradiction));
  EXPECT_TRUE(read_clock().has_time());
}

TEST_F(CounterFaultTest, ReportedFreezeGivesNoWrongAnswer) {
  for (const Duration duration : {Duration{50us}, Duration{2ms}, Duration{5s}, Duration{48h}}) {
    EXPECT_EQ(measure_wrong_duration([&] { report_freeze(duration); }), 0s);
    EXPECT_TRUE(read_clock().has_time());
  }
}

TEST_F(CounterFaultTest, MigrationDiscardsTheRate) {
  synchronize_host();
  run_for(10min);
  change_rate(100'000);
  report_freeze(300ms);
  EXPECT_FALSE(get_status().local_rate);
  EXPECT_LT(run_until_answer(), 1s);
  run_for(5s);
  unanswered_probe_count = 0;
  run_for(2min);
  EXPECT_EQ(unanswered_probe_count, 0);
  EXPECT_NEAR(get_status().local_rate.value().ppb, counter_rate_ppb, 100);
  EXPECT_FALSE(was_alarm_raised(AlarmKind::kContradiction));
}

// The first exchanges of an acquisition push the interruption out of the page's ring.
TEST_F(CounterFaultTest, RestartRestoresNoBoundFromBeforeAnInterruption) {
  for (const bool is_reported : {true, false}) {
    set_one_way_delay(400us);
    disk.set_fault_mode(std::nullopt);
    reboot_machine(1min);
    synchronize_host();
    disk.set_fault_mode(sim::DiskFaultMode::kFull);
    expected_error.reset();
    if (is_reported) {
      change_rate(25'000);
      report_freeze(350us);
    } else {
      freeze_machine(1100us);
    }
    run_for(is_reported ? 15s : 30s);
    expected_error = 0s;
    kill_host();
    stop_servers(6);
    start_host();
    EXPECT_FALSE(get_status().bound_terms);
    EXPECT_EQ(host->get_progress().loaded_calibration.has_value(), !is_reported);
    run_for(10s);
    servers.assign(6, {});
  }
}

TEST_F(CounterFaultTest, LateLoadResumesARateThatWasSavedAfterAMigration) {
  synchronize_host();
  report_freeze(300ms);
  run_for(1min);
  reboot_machine(1min);
  is_load_stalled = true;
  start_host();
  run_for(1s);
  kill_host();
  is_load_stalled = false;
  start_host();
  EXPECT_TRUE(host->get_progress().loaded_calibration);
}

TEST_F(CounterFaultTest, ShortFreezeIsDetectedSoonOnQueuedPaths) {
  set_one_way_delay(200us);
  for (TestServer& server : servers) {
    server.queue_mean = 60us;
  }
  EXPECT_LE(measure_longest_freeze_effect(330us), 3s);
}

/// A documented limit: within the one-way delays, the offset looks like a change of route.
TEST_F(CounterFaultTest, RateStepBeyondTheEnvelopeGivesWrongAnswersOnlyForSeconds) {
  const Duration wrong_duration = measure_wrong_duration([&] { change_rate(100'000); });
  EXPECT_GT(wrong_duration, 0s);
  EXPECT_LE(wrong_duration, 5s);
  EXPECT_TRUE(was_alarm_raised(AlarmKind::kContradiction));
  EXPECT_TRUE(read_clock().has_time());
}

TEST_F(CounterFaultTest, FreezeInATwoWayDetourEndsTheCarriedAnswers) {
  settings.route_floors = kCarriedRouteFloors;
  const Duration wrong_duration = measure_wrong_duration([&] {
    set_one_way_delay(3100us);
    run_for(75s);
    report_freeze(2ms);
  });
  EXPECT_EQ(wrong_duration, 0s);
  EXPECT_FALSE(read_clock().has_time());
}

/// A documented limit: the detours of the two directions may have changed by opposite steps.
TEST_F(CounterFaultTest, UnreportedFreezeInATwoWayDetourStaysWrongUntilAfterTheDetour) {
  settings.route_floors = kCarriedRouteFloors;
  const Duration wrong_duration = measure_wrong_duration([&] {
    set_one_way_delay(3100us);
    run_for(75s);
    freeze_machine(2ms);
  });
  EXPECT_EQ(wrong_duration, 1min);
  EXPECT_TRUE(read_clock().route_compensated);
  set_one_way_delay(100us);
  // The servers' shift margins keep the proved bound wide for this long.
  run_for(kLiarWindow + 10s);
  expected_error = 0s;
  EXPECT_LT(run_until_answer(), 5s);
  run_for(1min);
}

}  // namespace
}  // namespace curlew
