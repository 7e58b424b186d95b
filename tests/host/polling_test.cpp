#include <array>
#include <cmath>
#include <utility>

#include "host/server_set.h"
#include "host/world/host_fixture.h"
#include "support/open_bug.h"

namespace curlew {
namespace {

class PollingTest : public HostFixture {
 protected:
  void SetUp() override {
    synchronize_host();
    servers.assign(6, {});
  }

  void send_kiss_codes(std::size_t server_index, std::string_view code) {
    servers[server_index].modify_reading = [code](ReferenceReading& reading) {
      reading.stratum = 0;
      reading.reference_id = make_reference_id(code);
    };
  }

  [[nodiscard]] ServerVerdict get_verdict(std::size_t server_index) const {
    return get_status().servers.at(server_index).verdict;
  }
};

using ColdStartPollingTest = HostFixture;

TEST_F(ColdStartPollingTest, WideBoundKeepsAnsweringWhileTheRateIsUnknown) {
  set_one_way_delay(800us);
  start_host();
  ASSERT_LT(run_until_answer(), 1s);
  for (int step = 0; step < 1500; ++step) {
    run_for(10ms);
    ASSERT_TRUE(read_clock().has_time()) << step;
  }
  run_for(585s);
  EXPECT_NEAR(servers[0].request_count, 606, 8);  // With trial pairs.
}

TEST_F(ColdStartPollingTest, WideBoundKeepsAnsweringWithInterleavedServers) {
  for (ServerSettings& server : settings.servers) {
    server.association.use_interleaved_mode = true;
  }
  set_one_way_delay(750us);
  start_host();
  ASSERT_LT(run_until_answer(), 1s);
  unanswered_probe_count = 0;
  run_for(15s);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(ColdStartPollingTest, ShortRoundsDoNotMakeARateLimitLast) {
  settings.poll_interval = 4s;
  set_one_way_delay(600us);
  for (TestServer& server : servers) {
    server.modify_reading = [this, last_request = UnixTime{}](ReferenceReading& reading) mutable {
      if (true_time - std::exchange(last_request, true_time) < 2s) {
        reading.stratum = 0;
        reading.reference_id = make_reference_id("RATE");
      }
    };
  }
  start_host();
  run_for(1min);
  servers[0].request_count = unanswered_probe_count = 0;
  run_for(20min);
  EXPECT_NEAR(servers[0].request_count, 300, 30);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(ColdStartPollingTest, FixedRateHasNoShortRounds) {
  settings.min_poll_interval = settings.poll_interval;
  set_one_way_delay(800us);
  start_host();
  run_for(10s);
  EXPECT_LE(servers[0].request_count, 5 + 8);
}

TEST_F(PollingTest, KissCodesLeaveTheFixedRateOfOtherServersUnchanged) {
  settings.min_poll_interval = settings.poll_interval;
  host->reconfigure(settings, read_counter());
  send_kiss_codes(0, "RATE");
  send_kiss_codes(1, "DENY");
  run_for(5min);
  EXPECT_NEAR(servers[2].request_count, 300, 1);
}

TEST_F(PollingTest, KissCodesSlowOnlyTheirSenders) {
  send_kiss_codes(0, "RATE");
  send_kiss_codes(1, "DENY");
  run_for(5min);
  // Requests at 0, 2, 6, 14, 30, 62, 126, 190 and 254 s, and at 0, 64 and 192 s.
  EXPECT_EQ(servers[0].request_count, 9);
  EXPECT_EQ(servers[1].request_count, 3);
  EXPECT_NEAR(servers[2].request_count, 303, 3);  // With trial pairs.
  EXPECT_EQ(get_verdict(0), ServerVerdict::kKissCode);
  EXPECT_EQ(get_status().servers[1].poll_interval, 256s);

  servers.assign(6, {});
  run_for(10min);
  for (const ServerStatus& server : get_status().servers) {
    EXPECT_EQ(server.verdict, ServerVerdict::kAccepted) << server.name;
    EXPECT_EQ(server.poll_interval, 1s) << server.name;
  }
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(PollingTest, RepeatedRateEpisodesLeaveNoHold) {
  for (const Duration gap : {10min, 1min, 2min, 3min, 5min}) {
    for (int episode = 0; episode < 2; ++episode) {
      send_kiss_codes(0, "RATE");
      run_for(70s);
      servers[0] = {};
      run_for(episode == 0 ? gap : 8min);
    }
    EXPECT_EQ(get_status().servers[0].poll_interval, 1s) << to_seconds(gap);
  }
}

// NTPsec's default limit is a score of 1 request a second, averaged with a time constant of 20 s.
TEST_F(PollingTest, AverageRateLimitIsRarelyExceeded) {
  std::array<double, 2> scores{};
  std::array<UnixTime, 2> request_times{};
  std::array<int, 2> limited_counts{};
  for (const std::size_t index : {0U, 1U}) {
    servers[index].modify_reading = [&, index](ReferenceReading& reading) {
      const Duration gap = true_time - std::exchange(request_times[index], true_time);
      scores[index] = scores[index] * std::exp(-to_seconds(gap) / 20) + 1.0 / 20;
      const bool is_limited = scores[index] >= 1;
      limited_counts[index] += is_limited ? 1 : 0;
      if (index == 1) {
        servers[index].is_reachable = !is_limited;
      } else if (is_limited) {
        reading.stratum = 0;
        reading.reference_id = make_reference_id("RATE");
      }
    };
  }
  run_for(10min);
  EXPECT_EQ(limited_counts[0], 2);
  limited_counts = {};
  run_for(45min);
  EXPECT_EQ(limited_counts, (std::array{0, 0}));
  EXPECT_EQ(get_verdict(0), ServerVerdict::kAccepted);
  EXPECT_EQ(get_verdict(1), ServerVerdict::kAccepted);
}

TEST_F(PollingTest, LowAverageLimitOfEveryServerIsFound) {
  for (TestServer& server : servers) {
    server.modify_reading = [&, score = 0.0, request_time = true_time](ReferenceReading&) mutable {
      const Duration gap = true_time - std::exchange(request_time, true_time);
      score = score * std::exp(-to_seconds(gap) / 20) + 1.0 / 20;
      server.is_reachable = score < 0.3;
    };
  }
  run_for(10min);
  const int early_unanswered_count = std::exchange(unanswered_probe_count, 0);
  run_for(30min);
  EXPECT_EQ(unanswered_probe_count, 0);
  EXPECT_OPEN_BUG(early_unanswered_count, testing::Eq(0), testing::Lt(19'000),
                  "journal/bug-low-rate-limit-is-never-found.md");
}

class SilentLimitTest : public HostFixture, public testing::WithParamInterface<int> {};

TEST_P(SilentLimitTest, HostFindsAnIntervalThatEveryServerAnswers) {
  const std::chrono::seconds min_gap{GetParam()};
  int dropped_count = 0;
  for (TestServer& server : servers) {
    server.modify_reading = [&, request_time = UnixTime{}](ReferenceReading&) mutable {
      server.is_reachable = true_time - std::exchange(request_time, true_time) >= min_gap;
      dropped_count += server.is_reachable ? 0 : 1;
    };
  }
  start_host();
  run_for(10min);
  dropped_count = unanswered_probe_count = 0;
  run_for(10min);
  EXPECT_EQ(dropped_count, 0);
  EXPECT_EQ(unanswered_probe_count, 0);
  EXPECT_LT(get_status().servers[0].poll_interval, 2 * min_gap);
}

INSTANTIATE_TEST_SUITE_P(GapSeconds, SilentLimitTest, testing::Values(2, 4, 8));

TEST_F(PollingTest, OutageOfAnyLengthIsNoRateLimit) {
  for (Duration outage = 5s; outage < 200s; outage += 7s) {
    stop_servers(6);
    run_for(outage);
    servers.assign(6, {});
    run_for(3s);
    EXPECT_EQ(read_clock().status, ClockStatus::kSynchronized) << to_seconds(outage);
    run_for(30s);
    for (const ServerStatus& server : get_status().servers) {
      EXPECT_EQ(server.poll_interval, 1s) << to_seconds(outage);
    }
  }
}

TEST_F(PollingTest, FlappingLinkIsNoRateLimit) {
  for (Duration outage = 6s; outage < 30s; outage += 1s) {
    for (int flap_count = 0; flap_count < 8; ++flap_count) {
      stop_servers(6);
      run_for(outage);
      servers.assign(6, {});
      run_for(11s);
      for (const ServerStatus& server : get_status().servers) {
        ASSERT_EQ(server.poll_interval, 1s) << to_seconds(outage);
      }
    }
  }
}

TEST(RequestBackoffTest, SilentLimitIsFoundWithinFourteenLostRequests) {
  RequestBackoff backoff(1s, 0);
  int lost_count = 0;
  CounterTime request_time;
  for (CounterTime now; !backoff.has_rate_limit(); now += 1s) {
    if (!backoff.admit_request(now)) {
      continue;
    }
    if (now - std::exchange(request_time, now) >= 2s) {
      backoff.handle_valid_reply();
    } else {
      ASSERT_LE(++lost_count, 14);
    }
  }
}

TEST(RequestBackoffTest, RandomLossIsNoRateLimit) {
  RequestBackoff backoff(1s, 0);
  std::mt19937 random{1};
  for (CounterTime now; now < CounterTime{2h}; now += 1s) {
    if (backoff.admit_request(now) && random() % 100 >= 65) {
      backoff.handle_valid_reply();
    }
  }
  EXPECT_FALSE(backoff.has_rate_limit());
}

/// Polls once a second from `start` on, and answers each request.
void answer_requests(RequestBackoff& backoff, CounterTime start, Duration duration) {
  for (CounterTime now = start; now < start + duration; now += 1s) {
    if (backoff.admit_request(now)) {
      backoff.handle_valid_reply();
    }
  }
}

TEST(RequestBackoffTest, SilentLimitOfTheExtraPollsIsRetriedOnlyOnce) {
  RequestBackoff backoff(1s, 0);
  CounterTime request_time;
  bool is_blocked = false;
  int limit_count = 0;
  for (CounterTime now; now < CounterTime{2h}; now += 250ms) {
    const bool had_limit = backoff.has_rate_limit();
    if ((had_limit && now.time_since_epoch() % 1s != 0s) || !backoff.admit_request(now)) {
      continue;
    }
    const Duration gap = now - std::exchange(request_time, now);
    is_blocked = gap < (is_blocked ? 2s : 500ms);
    if (!is_blocked) {
      backoff.handle_valid_reply();
    }
    limit_count += backoff.has_rate_limit() && !had_limit ? 1 : 0;
  }
  EXPECT_EQ(limit_count, 2);
}

TEST(RequestBackoffTest, OutagesThatEachEndInAPauseAreNoRateLimit) {
  RequestBackoff backoff(1s, 0);
  CounterTime now;
  for (const Duration outage : {8s, 4s, 8s}) {
    for (Duration elapsed{}; elapsed < 20s; elapsed += 1s, now += 1s) {
      if (backoff.admit_request(now) && elapsed >= outage) {
        backoff.handle_valid_reply();
      }
    }
  }
  EXPECT_OPEN_BUG(backoff.has_rate_limit(), testing::IsFalse(), testing::IsTrue(),
                  "journal/bug-link-flaps-become-rate-limit.md");
  answer_requests(backoff, CounterTime{1min}, 5min);
  EXPECT_FALSE(backoff.has_rate_limit());
}

TEST(RequestBackoffTest, TwoOutagesAndTwoLostRequestsAreNoRateLimit) {
  RequestBackoff backoff(1s, 0);
  for (int second = 0; second < 60; ++second) {
    const bool is_lost = second % 40 < 8 || second == 20 || second == 21;
    if (backoff.admit_request(CounterTime{second * 1s}) && !is_lost) {
      backoff.handle_valid_reply();
    }
  }
  EXPECT_OPEN_BUG(backoff.has_rate_limit(), testing::IsFalse(), testing::IsTrue(),
                  "journal/bug-link-flaps-become-rate-limit.md");
  answer_requests(backoff, CounterTime{1min}, 5min);
  EXPECT_FALSE(backoff.has_rate_limit());
}

TEST_F(PollingTest, OnlyALastingOutlierIsReported) {
  servers[0].server_error = 100us;
  run_for(10min);
  EXPECT_EQ(get_verdict(0), ServerVerdict::kOutlier);

  ServerSet server_set(settings, {});
  const std::array outlier = {SourceDiagnostics{.verdict = SourceVerdict::kOutlier}};
  const std::array accepted = {SourceDiagnostics{.verdict = SourceVerdict::kAccepted}};
  for (int review = 0; review < 12; ++review) {
    const CounterTime now{review * 10s};
    server_set.record_reply(0, {.status = ReplyStatus::kMeasured}, now);
    server_set.review_verdicts(review % 3 == 2 ? accepted : outlier, now);
    ServerStatus status{.diagnostics = outlier[0]};
    server_set.fill_status(0, now, status);
    EXPECT_EQ(status.verdict, ServerVerdict::kAccepted);
  }
}

TEST_F(PollingTest, InvalidPacketsAreCountedAndExplained) {
  servers[0].modify_reading = [](ReferenceReading& reading) {
    reading.leap = LeapIndicator::kUnsynchronized;
  };
  servers[1].is_reachable = false;
  host->handle_packet(2, Bytes(7), read_counter(), read_counter());
  run_for(5min);
  EXPECT_EQ(get_verdict(0), ServerVerdict::kInvalidReplies);
  EXPECT_EQ(get_status().servers[0].reason, "its replies fail validation (unsynchronized)");
  EXPECT_EQ(get_verdict(1), ServerVerdict::kSilent);
  EXPECT_EQ(get_status().servers[2].dropped_packet_count, 1U);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(PollingTest, TwoReachableServersGiveHoldoverAndThenNoAnswer) {
  EXPECT_EQ(get_status().limit, ServiceLimit::kDistantQuorum);
  stop_servers(4);
  run_for(20s);
  EXPECT_EQ(get_status().limit, ServiceLimit::kHoldover);
  EXPECT_TRUE(is_alarm_active(AlarmKind::kQuorumLost));
  run_for(5min);
  EXPECT_FALSE(read_clock().has_time());
  EXPECT_EQ(get_status().limit, ServiceLimit::kNoQuorum);

  servers.assign(6, {});
  EXPECT_LT(run_until_answer(), 1s);
  run_for(2s);
  EXPECT_FALSE(is_alarm_active(AlarmKind::kQuorumLost));
}

// A limit: the host has not seen the queue start, so its reversal has the timestamps of a lie.
TEST_F(PollingTest, UnseenStandingQueueThatChangesItsDirectionCostsOneLiarWindow) {
  // The calibration of the same boot has the paths without the queue.
  reboot_machine(1min);
  for (TestServer& server : servers) {
    server.queue_mean = 30us;
    server.forward_delay += 1ms;
  }
  start_host();
  run_for(30s);
  ASSERT_TRUE(read_clock().has_time());
  for (TestServer& server : servers) {
    std::swap(server.forward_delay, server.reverse_delay);
  }
  run_for(1min);
  EXPECT_EQ(get_status().limit, ServiceLimit::kBoundTooWide);
  for (TestServer& server : servers) {
    server.reverse_delay -= 1ms;
  }
  run_for(130s);
  EXPECT_TRUE(read_clock().has_time());
}

TEST_F(PollingTest, BootBehindADetourReportsTheLimitAndTheRate) {
  reboot_machine(1min);
  set_one_way_delay(1500us);
  start_host();
  EXPECT_EQ(run_until_answer(10s), 10s);
  EXPECT_EQ(get_status().limit, ServiceLimit::kBoundTooWide);
  run_for(1h);
  EXPECT_NEAR(get_status().baseline_rate.value().ppb, kTrueRatePpb, 50);
}

TEST_F(PollingTest, LongPollIntervalRaisesNoAlarm) {
  kill_host();
  settings.poll_interval = 16s;
  start_host();
  run_for(10min);
  EXPECT_TRUE(alarms.empty());
  EXPECT_EQ(unanswered_probe_count, 0);
}

class PauseTest : public PollingTest, public testing::WithParamInterface<int> {};

TEST_P(PauseTest, ReplyThatWaitedInTheSocketDoesNoHarm) {
  while (servers[0].request_count == 0 && !HasFailure()) {
    run_for(50us);
  }
  is_paused = true;
  run_for(std::chrono::seconds{GetParam()});
  is_paused = false;
  EXPECT_LT(run_until_answer(), 50ms);
  run_for(10s);
  EXPECT_EQ(get_verdict(0), ServerVerdict::kAccepted);
  EXPECT_EQ(read_clock().status, ClockStatus::kSynchronized);
  EXPECT_LE(servers[0].request_count, 16);
  EXPECT_FALSE(was_alarm_raised(AlarmKind::kContradiction));
}

INSTANTIATE_TEST_SUITE_P(PauseSeconds, PauseTest, testing::Values(3, 30, 150, 3'600));

}  // namespace
}  // namespace curlew
