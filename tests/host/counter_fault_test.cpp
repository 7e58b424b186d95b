// Faults of the counter that a host learns of only from its servers.

#include "host/world/host_fixture.h"
#include "support/known_failure.h"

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

TEST_F(CounterFaultTest, FreezeGivesNoWrongAnswerBeforeTheNextReply) {
  EXPECT_KNOWN_FAILURE(measure_longest_freeze_effect(50ms) == 0s, "journal/bug-counter-jump.md");
}

TEST_F(CounterFaultTest, ShortFreezeIsDetectedSoonOnQueuedPaths) {
  set_one_way_delay(200us);
  for (TestServer& server : servers) {
    server.queue_mean = 60us;
  }
  EXPECT_LE(measure_longest_freeze_effect(330us), 3s);
}

TEST_F(CounterFaultTest, RateStepBeyondTheEnvelopeGivesNoWrongAnswer) {
  const Duration wrong_duration = measure_wrong_duration([&] {
    const CounterTicks counter = read_counter();
    counter_rate_ppb += 100'000;
    counter_origin += counter - read_counter();
  });
  EXPECT_KNOWN_FAILURE(wrong_duration == 0s, "journal/bug-counter-jump.md");
}

TEST_F(CounterFaultTest, FreezeInATwoWayDetourEndsTheCarriedAnswers) {
  settings.use_route_floors = true;
  const Duration wrong_duration = measure_wrong_duration([&] {
    set_one_way_delay(3100us);
    run_for(75s);
    freeze_machine(2ms);
  });
  EXPECT_KNOWN_FAILURE(wrong_duration <= 3s, "journal/bug-counter-jump.md");
}

}  // namespace
}  // namespace curlew
