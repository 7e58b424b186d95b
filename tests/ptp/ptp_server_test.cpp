// A host and mock PTP servers.

#include <gmock/gmock.h>

#include "ptp/ptp_fixture.h"

namespace curlew {
namespace {

using testing::HasSubstr;
using PtpServerTest = PtpFixture;

TEST_F(PtpServerTest, ServesTheTimeOfEachKindOfServer) {
  PtpPeer& peer = use_only_peer();
  synchronize_host();
  for (const bool is_two_step : {false, true}) {
    for (const bool is_tai : {true, false}) {
      // The grants are lost too, so that no timestamp meets an Announce of the other time scale.
      peer.server.restart_server();
      run_for(5s);
      peer.server.state.is_two_step = is_two_step;
      peer.server.state.is_tai = is_tai;
      peer.server.restart_server();
      run_for(10s);
      EXPECT_GE(count_exchanges(peer, 10s), 8);
      EXPECT_LT(read_clock().get_bound_ns(), 15'000U);
    }
  }
  EXPECT_EQ(unanswered_probe_count, 0);
  EXPECT_FALSE(undeclared_bound);
}

TEST_F(PtpServerTest, RenewsItsGrantsWithoutAGap) {
  PtpPeer& peer = use_only_peer();
  peer.server.state.max_grant_duration_s = 10;
  synchronize_host();
  const int request_count = peer.grant_request_count;
  for (int index = 0; index < 30; ++index) {
    EXPECT_GE(count_exchanges(peer, 4s), 1);
  }
  // Three grants, each renewed after half of its duration.
  EXPECT_NEAR(peer.grant_request_count - request_count, 3 * 120.0 / 5, 14);
}

TEST_F(PtpServerTest, WorksAtTheLongestPollInterval) {
  const PtpPeer& peer = use_only_peer();
  settings.poll_interval = 16s;
  synchronize_host();
  EXPECT_GE(count_exchanges(peer, 10min), 30);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(PtpServerTest, AcceptsASlowerRateAndKeepsToIt) {
  PtpPeer& peer = use_only_peer();
  peer.server.state.min_log_interval = 0;
  peer.delay = 100us;
  synchronize_host();
  const int request_count = peer.delay_request_count;
  EXPECT_GE(count_exchanges(peer, 60s), 40);
  EXPECT_LE(peer.delay_request_count - request_count, 61);
}

TEST_F(PtpServerTest, FreshnessAllowsForTheWaitForSyncAndAnnounce) {
  use_only_peer();
  settings.poll_interval = kRelayPollInterval;
  settings.servers[0].ptp.log_sync_interval = 0;
  synchronize_host();
  for (int index = 0; index < 300; ++index) {
    run_for(100ms);
    ASSERT_EQ(read_clock().status, ClockStatus::kSynchronized);
  }
}

TEST_F(PtpServerTest, FasterPollsKeepToTheGrantedRate) {
  PtpPeer& peer = use_only_peer();
  settings.servers[0].ptp.log_sync_interval = -1;
  peer.held_share = 0.9;
  peer.max_hold_time = 300us;
  synchronize_host();
  const int request_count = peer.delay_request_count;
  run_for(60s);
  EXPECT_THAT(peer.delay_request_count - request_count,
              testing::AllOf(testing::Gt(70), testing::Le(122)));
}

TEST_F(PtpServerTest, RetriesARefusalSlowlyAndACancellationAtOnce) {
  PtpPeer& peer = use_only_peer();
  peer.server.state.refuses_grants = true;
  start_host();
  EXPECT_EQ(count_exchanges(peer, 60s), 0);
  EXPECT_EQ(peer.delay_request_count, 0);
  EXPECT_LE(peer.grant_request_count, 40);
  EXPECT_THAT(get_source().reason, HasSubstr("refuses to grant unicast Announce"));
  peer.server.state.refuses_grants = false;
  EXPECT_LT(run_until_answer(), 20s);
  run_for(20s);
  send_replies(0, true_time, peer.server.cancel_grants());
  run_for(4s);
  EXPECT_GE(count_exchanges(peer, 3s), 1);
}

TEST_F(PtpServerTest, GrantThatIsShorterThanThePollIntervalGivesExchanges) {
  PtpPeer& peer = use_only_peer();
  peer.server.state.max_grant_duration_s = 10;
  settings.poll_interval = 16s;
  start_host();
  run_for(10min);
  EXPECT_GE(count_exchanges(peer, 2min), 6);
  settings.poll_interval = 4s;
  host->reconfigure(settings, read_counter());
  EXPECT_GE(count_exchanges(peer, 2min), 20);
}

TEST_F(PtpServerTest, UnlockedServerIsSilent) {
  PtpPeer& peer = use_only_peer();
  MockPtpState& state = peer.server.state;
  start_host();
  for (const auto clock_class : std::to_array<std::uint8_t>({0, 7, 13, 52, 248})) {
    state.clock_class = clock_class;
    EXPECT_EQ(count_exchanges(peer, 10s), 0);
    EXPECT_THAT(get_source().reason, HasSubstr("class is " + std::to_string(clock_class)));
  }
  state.clock_class = 6;
  state.is_utc_offset_valid = false;
  EXPECT_EQ(count_exchanges(peer, 10s), 0);
  EXPECT_THAT(get_source().reason, HasSubstr("no valid UTC offset"));
  EXPECT_FALSE(read_clock().has_time());
}

TEST_F(PtpServerTest, LossOfLockInvalidatesTheExchangesSinceTheLastAnnounce) {
  PtpPeer& peer = add_peer(0);
  settings.tolerated_liars = 0;
  settings.poll_interval = 100ms;
  start_host();
  run_for(20s);
  expected_error.reset();
  const auto get_upper_margin = [this] {
    return Duration{read_clock().latest_ns} - get_utc().time_since_epoch();
  };
  for (int index = 0; index < 4; ++index) {
    // The lie is too small for the other servers to contradict.
    peer.server.state.clock_class = 248;
    peer.server.state.time_scale_error = -18us;
    run_for(1100ms);
    EXPECT_GT(get_upper_margin(), 5us);
    peer.server.state = {};
    run_for(3170ms);
  }
}

TEST_F(PtpServerTest, StricterClockClassInvalidatesEarlierExchanges) {
  add_peer(0).server.state.clock_class = 7;
  settings.tolerated_liars = 0;
  settings.servers[0].ptp.max_clock_class = 7;
  synchronize_host();
  EXPECT_LT(read_clock().get_bound_ns(), 20'000U);
  settings.servers[0].ptp.max_clock_class = 6;
  host->reconfigure(settings, read_counter());
  run_for(100ms);
  EXPECT_GT(read_clock().get_bound_ns(), 90'000U);
}

TEST_F(PtpServerTest, RestartWithOtherSettingsInvalidatesEarlierExchanges) {
  add_peer(0).server.state.clock_class = 7;
  settings.tolerated_liars = 0;
  settings.servers[0].ptp.max_clock_class = 7;
  synchronize_host();
  ASSERT_TRUE(host->request_save(read_counter()));
  run_for(100ms);
  kill_host();
  settings.servers[0].ptp.max_clock_class = 6;
  start_host();
  run_for(1s);
  EXPECT_GT(read_clock().get_bound_ns(), 90'000U);
}

TEST_F(PtpServerTest, ErrorIsTheLargerOfMaxErrorAndTheAnnouncedAccuracy) {
  PtpPeer& peer = use_only_peer();
  synchronize_host();
  EXPECT_EQ(get_source().root_distance, kMaxError);
  peer.server.state.clock_accuracy = 0x26;
  run_for(5s);
  EXPECT_EQ(get_source().root_distance, 25us);
}

TEST_F(PtpServerTest, CorrectionFieldOnlyWidensTheLimits) {
  PtpPeer& peer = use_only_peer();
  peer.server.state.correction = std::int64_t{1'000'000} << 16;
  synchronize_host();
  EXPECT_NEAR(static_cast<double>(read_clock().get_bound_ns()), 12'000, 2'000);
  peer.server.state.correction = -(std::int64_t{30'000} << 16);
  run_for(3min);
  EXPECT_NEAR(static_cast<double>(read_clock().get_bound_ns()), 42'000, 3'000);
}

TEST_F(PtpServerTest, HasOneVoteAndNoneInTheUndeclaredBound) {
  add_peer(0);
  add_peer(1);
  add_peer(2, SourceKind::kPhc);
  synchronize_host();
  EXPECT_LT(read_clock().get_bound_ns(), 15'000U);
  ASSERT_TRUE(undeclared_bound);
  EXPECT_GT(undeclared_bound.value().latest - undeclared_bound.value().earliest, 200us);
  peers[1].loss_share = 1;
  run_for(4min);
  EXPECT_GT(read_clock().get_bound_ns(), 100'000U);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(PtpServerTest, WrongTimeScaleNarrowsNeitherEnd) {
  add_peer(0).server.state.time_scale_error = -37s;
  add_peer(1);
  add_peer(2);
  // Its first exchanges precede any answer that could show their error.
  const std::vector<TestServer> reachable_servers = servers;
  stop_servers(servers.size());
  start_host();
  run_for(5s);
  servers = reachable_servers;
  run_for(20s);
  const auto expect_limits_of_the_ntp_servers = [this] {
    const Reading reading = read_clock();
    EXPECT_GT(reading.latest_ns - get_utc().time_since_epoch().count(), 100'000);
    EXPECT_GT(get_utc().time_since_epoch().count() - reading.earliest_ns, 100'000);
  };
  expect_limits_of_the_ntp_servers();
  EXPECT_EQ(get_source().verdict, ServerVerdict::kFalseticker);
  EXPECT_THAT(get_source().reason, HasSubstr("37 s behind"));
  peers[0].server.state.time_scale_error = 18s;
  run_for(10s);
  expect_limits_of_the_ntp_servers();
  EXPECT_THAT(get_source().reason, HasSubstr("18 s ahead"));
}

TEST_F(PtpServerTest, DelayedMessagesDoNotHideAWrongTimeScale) {
  PtpPeer& peer = add_peer(0);
  synchronize_host();
  peer.held_share = 0.3;
  peer.max_hold_time = 1500ms;
  for (const Duration error : {-37s, 37s, 3s}) {
    peer.server.state.time_scale_error = error;
    run_for(5s);
    EXPECT_EQ(count_exchanges(peer, 1min), 0);
    EXPECT_EQ(get_source().verdict, ServerVerdict::kFalseticker);
  }
}

TEST_F(PtpServerTest, IntermittentDissentRarelyReplaysTheWindow) {
  settings.tolerated_liars = 1;
  add_peer(0, SourceKind::kPhc).server.state.time_scale_error = 37s;
  MockPtpState& second_state = add_peer(1, SourceKind::kPhc).server.state;
  synchronize_host();
  withdrawal_count = 0;
  for (int index = 0; index < 30; ++index) {
    second_state.time_scale_error = index % 2 == 0 ? -37s : 0s;
    run_for(2s);
  }
  EXPECT_GE(withdrawal_count, 1);
  EXPECT_LE(withdrawal_count, 6);
}

TEST_F(PtpServerTest, WholeSecondsOfMoreSourcesThanMayLieEndTheAnswers) {
  for (const std::size_t index : {0, 1, 2}) {
    add_peer(index);
  }
  synchronize_host();
  for (auto& [index, peer] : peers) {
    peer.server.state.time_scale_error = 37s;
  }
  run_for(4s);
  EXPECT_TRUE(was_alarm_raised(AlarmKind::kContradiction));
  EXPECT_FALSE(read_clock().has_time());
}

/// The direction of the leap second, and how late the servers change their UTC offset.
class PtpLeapTest : public PtpFixture,
                    public testing::WithParamInterface<std::tuple<SourceKind, int, Duration>> {};

TEST_P(PtpLeapTest, NoExchangeUsesAnOutdatedOffset) {
  const auto [kind, direction, lateness] = GetParam();
  MockPtpState& state = use_only_peer(kind).server.state;
  const UnixTime midnight = std::chrono::sys_days{std::chrono::year{2027} / 7 / 1};
  reboot_machine(midnight - 4min - true_time);
  leap_second = {.leap_time = midnight, .direction = direction};
  state.leap = direction > 0 ? LeapIndicator::kInsertSecond : LeapIndicator::kDeleteSecond;
  synchronize_host();
  EXPECT_EQ(get_status().pending_leap_direction, direction);
  run_for(midnight - (direction < 0 ? 1s : 0s) - true_time);
  // TAI continues.
  state.time_scale_error = direction * 1s;
  const int exchange_count = peers[0].exchange_count;
  run_for(lateness);
  EXPECT_EQ(peers[0].exchange_count, exchange_count);
  state = {.utc_offset_s = static_cast<std::int16_t>(37 + direction)};
  EXPECT_GE(count_exchanges(peers[0], 30s), 15);
  EXPECT_EQ(read_clock().status, ClockStatus::kSynchronized);
  EXPECT_FALSE(was_alarm_raised(AlarmKind::kContradiction));
}

INSTANTIATE_TEST_SUITE_P(Leaps, PtpLeapTest,
                         testing::Combine(testing::Values(SourceKind::kPtp, SourceKind::kPhc),
                                          testing::Values(1, -1), testing::Values(0s, 3s, 20s)));

/// Three of five sources send UTC, which has no leap flag. The parameter is the leap's direction.
class PtpUtcLeapTest : public PtpFixture, public testing::WithParamInterface<int> {};

TEST_P(PtpUtcLeapTest, ServersOnUtcDenyNoLeapSecond) {
  settings.servers.resize(5);
  for (const std::size_t index : {0, 1, 2}) {
    add_peer(index).server.state.is_tai = false;
  }
  const UnixTime midnight = std::chrono::sys_days{std::chrono::year{2027} / 7 / 1};
  reboot_machine(midnight - 3min - true_time);
  leap_second = {.leap_time = midnight, .direction = GetParam()};
  synchronize_host();
  run_for(midnight - 1100ms - true_time);
  EXPECT_EQ(unanswered_probe_count, 0);
  run_for(200ms);
  EXPECT_FALSE(read_clock().has_time());
  EXPECT_LT(run_until_answer(), 10s);
  EXPECT_FALSE(was_alarm_raised(AlarmKind::kContradiction));
}

INSTANTIATE_TEST_SUITE_P(Directions, PtpUtcLeapTest, testing::Values(1, -1, 0));

TEST_F(PtpServerTest, AnswersThroughAnOrdinaryMonthEnd) {
  use_only_peer();
  reboot_machine(std::chrono::sys_days{std::chrono::year{2027} / 3 / 1} - 3min - true_time);
  synchronize_host();
  run_for(2min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

class PtpFaultTest : public PtpFixture, public testing::WithParamInterface<int> {};

TEST_P(PtpFaultTest, EachExchangeHoldsTrueTimeAndTheSourceRecovers) {
  generator.seed(GetParam());
  PtpPeer& peer = use_only_peer(GetParam() % 4 == 0 ? SourceKind::kPhc : SourceKind::kPtp);
  start_host();
  const auto draw_share = [this] { return static_cast<double>(generator() % 3) * 0.2; };
  for (int index = 0; index < 30; ++index) {
    peer.loss_share = draw_share();
    peer.copy_share = draw_share();
    peer.held_share = draw_share();
    peer.max_hold_time = generator() % 2 == 0 ? 200ms : 2500ms;
    peer.server.state.is_two_step = generator() % 2 == 0;
    peer.server.state.clock_class = generator() % 5 == 0 ? 7 : 6;
    peer.server.state.refuses_grants = generator() % 8 == 0;
    if (const auto fault = generator() % 8; fault == 0) {
      peer.server.restart_server();
    } else if (fault == 1) {
      send_replies(0, true_time, peer.server.cancel_grants());
    } else if (fault == 2) {
      kill_host();
      start_host();
    } else if (fault == 3) {
      host->handle_counter_discontinuity({}, read_counter());
    }
    run_for(generator() % 8'000 * 1ms);
  }
  peer.loss_share = peer.copy_share = peer.held_share = 0;
  peer.server.state = {};
  run_for(30s);
  EXPECT_GE(count_exchanges(peer, 10s), 7);
  EXPECT_EQ(read_clock().status, ClockStatus::kSynchronized);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PtpFaultTest, testing::Range(0, 24));

}  // namespace
}  // namespace curlew
