// Steps without a later answer, and the evidence that excuses a step.

#include "audit/late_evidence_fixture.h"
#include "support/open_bug.h"

namespace curlew {
namespace {

using StepEvidenceTest = LateEvidenceTest;

void set_reverse_delays(std::vector<TestServer>& servers, Duration delay) {
  for (TestServer& server : servers) {
    server.reverse_delay = delay;
  }
}

TEST_F(StepEvidenceTest, RefusedStepForwardContradictsEarlierAnswers) {
  settings.guards.max_forward_jump = 2s;
  set_server_errors(6, -18s);
  record_audited_minute();
  set_server_errors(6, 0s);
  run_for(20s);
  ASSERT_TRUE(is_alarm_active(AlarmKind::kForwardJump));
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
  reboot_host();
  run_for(1min);
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

TEST_F(StepEvidenceTest, RefusedStepThatIsUndoneKeepsEarlierAndLaterAnswers) {
  settings.guards.max_forward_jump = 2s;
  record_audited_minute();
  set_server_errors(6, 24h);
  run_for(1min);
  ASSERT_TRUE(is_alarm_active(AlarmKind::kForwardJump));
  set_server_errors(6, 0s);
  run_for(2min);
  EXPECT_EQ(audit_minute(Grade::kProved), 1min);
  EXPECT_EQ(get_duration(audit_history({true_time - 1min, true_time, 1ms}), Grade::kContradicted),
            0s);
}

TEST_F(StepEvidenceTest, RefusedStepBackAfterARebootContradictsEarlierAnswers) {
  set_server_errors(6, 1h);
  record_audited_minute();
  set_server_errors(6, 0s);
  reboot_host();
  run_for(1min);
  ASSERT_TRUE(is_alarm_active(AlarmKind::kBehindServedTime));
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

TEST_F(StepEvidenceTest, RefusedStepBackBelowTheCeilingLeadContradictsEarlierAnswers) {
  for (const bool is_orderly : {true, false}) {
    set_server_errors(6, 25s);
    record_audited_minute();
    set_server_errors(6, 0s);
    if (is_orderly) {
      get_recorder().record_stop();
      flush_history();
    }
    reboot_machine(1s);
    start_host();
    run_for(10s);
    ASSERT_TRUE(is_alarm_active(AlarmKind::kBehindServedTime));
    EXPECT_EQ(audit_minute(Grade::kContradicted), 1min) << is_orderly;
  }
}

TEST_F(StepEvidenceTest, WaitForACorrectedSystemClockIsNoStep) {
  settings.system_time = true_time + 1min;
  record_audited_minute();
  get_recorder().record_stop();
  flush_history();
  reboot_machine(5s);
  start_host_before_clock_correction(100s);
  run_for(20s);
  ASSERT_TRUE(is_alarm_active(AlarmKind::kBehindServedTime));
  EXPECT_EQ(audit_minute(Grade::kProved), 1min);
  run_for(2min);
  EXPECT_EQ(audit_minute(Grade::kProved), 1min);
}

TEST_F(StepEvidenceTest, StepInADetourContradictsEarlierAnswers) {
  for (const Duration error : {-200ms, 200ms}) {
    set_reverse_delays(servers, 100us);
    set_server_errors(6, error);
    record_audited_minute();
    set_reverse_delays(servers, 4ms);
    set_server_errors(6, 0s);
    run_for(1min);
    ASSERT_FALSE(read_clock().has_time());
    EXPECT_EQ(audit_minute(Grade::kContradicted), 1min) << error.count();
  }
}

TEST_F(StepEvidenceTest, UndoneStepInADetourContradictsOnlyItsWideIntervals) {
  record_audited_minute();
  set_reverse_delays(servers, 4ms);
  run_for(4min);
  set_server_errors(6, 200ms);
  run_for(2min);
  const UnixTime wrong_time = true_time - 90s;
  set_server_errors(6, 0s);
  run_for(1min);
  // The wide intervals show the sum of the steps only within 17 ms.
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
  set_reverse_delays(servers, 100us);
  run_for(5s);
  EXPECT_EQ(audit_minute(Grade::kProved), 1min);
  ContradictionFinder finder;
  for (const HistoryBlock& block : blocks) {
    finder.add_block(block, {});
  }
  finder.finish_history();
  EXPECT_TRUE(finder.is_contradicted(wrong_time));
  EXPECT_FALSE(finder.is_contradicted(true_time - 10s));
}

TEST_F(StepEvidenceTest, StepsInTwoBootsDoNotCancel) {
  set_server_errors(6, -200ms);
  record_audited_minute();
  set_server_errors(6, 0s);
  run_for(1min);
  set_server_errors(6, 200ms);
  reboot_host();
  run_for(1min);
  set_server_errors(6, 0s);
  run_for(1min);
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

TEST_F(StepEvidenceTest, StepsWhoseSumIsUncertainDoNotCancel) {
  set_server_errors(6, 5ms);
  record_audited_minute();
  for (const Duration error : {2s, 0s}) {
    kill_host();
    run_for(15min);
    set_server_errors(6, error);
    disk = {};
    start_host();
    run_for(1min);
  }
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

class MonthEndStepTest : public LateEvidenceTest {
 public:
  static constexpr UnixTime kMonthEnd{std::chrono::sys_days{std::chrono::February / 1 / 2027}};

  void record_minute_before_month_end() {
    reboot_machine(kMonthEnd - 8min - true_time);
    start_host();
    record_audited_minute();
    run_for(kMonthEnd - 10s - true_time);
  }

  void run_without_replies(Duration duration) {
    stop_servers(6);
    run_for(duration);
    servers.assign(6, {});
  }
};

TEST_F(MonthEndStepTest, StepOfOneSecondWithoutAnAnnouncementContradictsEarlierAnswers) {
  set_server_errors(6, -1s);
  record_minute_before_month_end();
  run_without_replies(25s);
  run_for(1min);
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

class AnnouncedLeapSecondTest : public MonthEndStepTest,
                                public testing::WithParamInterface<std::tuple<int, Duration>> {};

TEST_P(AnnouncedLeapSecondTest, IsNoStep) {
  const auto [direction, outage_duration] = GetParam();
  leap_second = {.leap_time = kMonthEnd, .direction = direction};
  record_minute_before_month_end();
  run_without_replies(outage_duration);
  run_for(1min);
  EXPECT_EQ(audit_minute(Grade::kProved), 1min);
  EXPECT_EQ(get_duration(audit_history({}), Grade::kContradicted), 0s);
}

INSTANTIATE_TEST_SUITE_P(Outages, AnnouncedLeapSecondTest,
                         testing::Combine(testing::Values(-1, 1),
                                          testing::Values<Duration>(0s, 25s, 5min)));

/// A second host, which runs through the same true times.
class SecondHost : public LateEvidenceTest {
 public:
  void TestBody() override {}

  /// Reloads with six servers in `network` that have `error`.
  void replace_servers(std::string_view network, Duration error) {
    for (std::size_t index = 0; index < 6; ++index) {
      addresses[index] = fmt::format("{}.{}:123", network, index);
      settings.servers[index].lookup = {{addresses[index]}};
    }
    set_server_errors(6, error);
    host->reconfigure(settings, read_counter());
  }
};

/// Audits the first host beside a second one, with a step or a freeze after 3 minutes.
class WitnessTest : public LateEvidenceTest {
 public:
  void SetUp() override {
    expected_error.reset();
    witness.expected_error.reset();
  }

  /// Starts both hosts, and runs them up to the step.
  void start_hosts() {
    start_host();
    witness.start_host();
    period_ = {true_time + 30s, true_time + 90s};
    run_for(3min);
    witness.run_for(3min);
  }

  /// Returns the contradicted part of an early minute of the first host.
  Duration audit_with_witness(Duration witness_duration = 5min) {
    run_for(5min);
    flush_history();
    witness.run_for(witness_duration);
    return witness.audit_beside_current_host(blocks, period_, Grade::kContradicted);
  }

  /// Runs both hosts for `duration`, with `error` on the servers of both.
  void run_hosts(Duration error, Duration duration) {
    set_server_errors(6, error);
    witness.set_server_errors(6, error);
    run_for(duration);
    witness.run_for(duration);
  }

  /// Returns the contradicted part of the first host's minute from `begin`.
  Duration audit_minute_from(UnixTime begin) {
    flush_history();
    return witness.audit_beside_current_host(blocks, {begin, begin + 1min}, Grade::kContradicted);
  }

  SecondHost witness;

 private:
  Period period_;
};

TEST_F(WitnessTest, HostWithTheSameServersShowsAFreeze) {
  start_hosts();
  freeze_machine(200ms);
  EXPECT_EQ(audit_with_witness(), 0s);
}

TEST_F(WitnessTest, HostWithTheSameServersShowsARefusedFreeze) {
  settings.guards.max_forward_jump = 2s;
  start_hosts();
  freeze_machine(5s);
  EXPECT_EQ(audit_with_witness(), 0s);
  ASSERT_TRUE(host->accept_time_jump("operator", read_counter()));
  EXPECT_EQ(audit_with_witness(), 0s);
}

TEST_F(WitnessTest, HostThatReachesOtherServersShowsNoFreeze) {
  set_server_errors(3, -200ms);
  for (std::size_t index = 0; index < 3; ++index) {
    servers[index + 3].is_reachable = witness.servers[index].is_reachable = false;
  }
  start_hosts();
  set_server_errors(3, 0s);
  EXPECT_EQ(audit_with_witness(), 1min);
}

TEST_F(WitnessTest, HostThatSharesOneSteadyVoteShowsNoFreeze) {
  for (std::size_t index = 0; index < 6; ++index) {
    settings.servers[index].group = witness.settings.servers[index].group =
        std::to_string(index / 2);
  }
  witness.addresses[2] = "198.51.100.2:123";
  witness.addresses[3] = "198.51.100.3:123";
  set_server_errors(4, -200ms);
  witness.set_server_errors(2, -200ms);
  start_hosts();
  set_server_errors(4, 0s);
  witness.set_server_errors(2, 0s);
  EXPECT_EQ(audit_with_witness(), 1min);
}

TEST_F(WitnessTest, HostWithoutAnExchangeAfterTheStepShowsNoFreeze) {
  witness.settings.poll_interval = 16s;
  set_server_errors(6, -200ms);
  witness.set_server_errors(6, -200ms);
  start_hosts();
  set_server_errors(6, 0s);
  witness.stop_servers(6);
  EXPECT_EQ(audit_with_witness(40s), 1min);
}

TEST_F(WitnessTest, StepToNewServersCountsForAHostThatGetsThemAtAReboot) {
  set_server_errors(6, -200ms);
  witness.set_server_errors(6, -200ms);
  start_hosts();
  witness.replace_servers("198.51.100", 0s);
  set_server_errors(6, 0s);
  reboot_host();
  addresses = witness.addresses;
  EXPECT_EQ(audit_with_witness(), 1min);
}

TEST_F(WitnessTest, HostThatKeepsReplacedServersIsContradictedUntilTheyStep) {
  set_server_errors(6, -200ms);
  witness.set_server_errors(6, -200ms);
  start_hosts();
  witness.replace_servers("198.51.100", 0s);
  EXPECT_EQ(audit_with_witness(), 1min);
  reboot_host();
  run_for(3min);
  EXPECT_EQ(audit_minute_from(true_time - 2min), 1min);
  set_server_errors(6, 0s);
  run_for(3min);
  EXPECT_EQ(audit_minute_from(true_time - 2min), 0s);
}

TEST_F(WitnessTest, FreezeDoesNotEndTheDoubtAboutReplacedServers) {
  settings.freeze_detection = FreezeDetection::kNone;
  set_server_errors(6, -200ms);
  witness.set_server_errors(6, -200ms);
  start_hosts();
  witness.replace_servers("198.51.100", 0s);
  witness.run_for(1min);
  run_for(1min);
  freeze_machine(70ms);
  run_for(3min);
  EXPECT_EQ(audit_minute_from(true_time - 2min), 1min);
}

TEST_F(WitnessTest, FreezeSoonAfterAReplacementContradictsNoHostWithTheEarlierServers) {
  start_hosts();
  witness.replace_servers("198.51.100", 0s);
  witness.run_for(2min);
  witness.freeze_machine(70ms);
  EXPECT_EQ(audit_with_witness(), 0s);
}

class FreezeAfterReplacementTest : public WitnessTest,
                                   public testing::WithParamInterface<Duration> {};

INSTANTIATE_TEST_SUITE_P(Delays, FreezeAfterReplacementTest,
                         testing::Values<Duration>(10s, 25s, 60s));

TEST_P(FreezeAfterReplacementTest, ContradictsNoHostWithTheEarlierServers) {
  start_hosts();
  witness.replace_servers("198.51.100", 0s);
  witness.run_for(GetParam());
  witness.freeze_machine(300ms);
  EXPECT_EQ(audit_with_witness(), 0s);
}

TEST_F(WitnessTest, FreezeAtAReplacementContradictsNoHostWithTheEarlierServers) {
  start_hosts();
  witness.replace_servers("198.51.100", 0s);
  witness.freeze_machine(300ms);
  EXPECT_OPEN_BUG(audit_with_witness(), testing::Eq(0s), testing::Eq(1min),
                  "journal/bug-freeze-near-server-change-fails-fleet.md");
}

TEST_F(WitnessTest, FreezeJustBeforeAnOutageContradictsNoOtherHost) {
  start_hosts();
  witness.freeze_machine(70ms);
  witness.run_for(4s);
  witness.stop_servers(6);
  witness.run_for(1min);
  EXPECT_EQ(audit_with_witness(), 0s);
}

TEST_F(WitnessTest, HostThatReachesOnlyAbandonedServersIsContradicted) {
  set_server_errors(3, -200ms);
  witness.set_server_errors(3, -200ms);
  for (std::size_t index = 3; index < 6; ++index) {
    servers[index].is_reachable = witness.servers[index].is_reachable = false;
  }
  start_hosts();
  witness.servers.assign(6, {});
  witness.stop_servers(3);
  EXPECT_EQ(audit_with_witness(), 1min);
}

class RefusedTimeTest : public WitnessTest, public testing::WithParamInterface<Duration> {};

INSTANTIATE_TEST_SUITE_P(FreezeDurations, RefusedTimeTest, testing::Values<Duration>(0ms, 70ms));

TEST_P(RefusedTimeTest, LaterStepCountsForTheServersThatGaveIt) {
  witness.settings.guards.max_forward_jump = 2s;
  witness.start_host();
  witness.run_for(3min);
  witness.replace_servers("198.51.100", 5s);
  witness.run_for(3min);
  witness.freeze_machine(GetParam());
  witness.run_for(4min);
  witness.set_server_errors(6, 0s);
  witness.run_for(1min);
  run_for(4min);
  addresses = witness.addresses;
  set_server_errors(6, 5s);
  start_host();
  run_for(4min);
  EXPECT_EQ(audit_minute_from(true_time - 2min), 1min);
}

TEST_F(WitnessTest, HostThatTriesWrongServersAndReturnsContradictsNoOther) {
  start_hosts();
  witness.replace_servers("198.51.100", 200ms);
  witness.run_for(1min);
  witness.replace_servers("192.0.2", 0s);
  EXPECT_EQ(audit_with_witness(), 0s);
  EXPECT_EQ(audit_minute_from(true_time - 2min), 0s);
}

TEST_F(WitnessTest, CorrectionAndALaterErrorDoNotCancelIfAnotherHostSawTheFirstError) {
  witness.start_host();
  const UnixTime right_time = true_time + 30s;
  witness.run_for(3min);
  witness.set_server_errors(6, 200ms);
  witness.run_for(1min);
  run_for(4min);
  set_server_errors(6, 200ms);
  start_host();
  const UnixTime wrong_time = true_time + 30s;
  for (const Duration error : {200ms, 0ms, 200ms}) {
    run_hosts(error, 3min);
  }
  EXPECT_EQ(audit_minute_from(wrong_time), 1min);
  witness.set_server_errors(6, 0s);
  witness.run_for(3min);
  EXPECT_EQ(audit_minute_from(wrong_time), 1min);
  witness.flush_history();
  EXPECT_EQ(
      audit_beside_current_host(witness.blocks, {right_time, right_time + 1min}, Grade::kProved),
      1min);
}

TEST_F(WitnessTest, HostThatStartsJustAfterAStepBackDoesNotRefuteIt) {
  set_server_errors(6, 18s);
  witness.set_server_errors(6, 18s);
  start_hosts();
  witness.run_for(1min);
  witness.kill_host();
  witness.set_server_errors(6, 0s);
  witness.run_for(8s);
  witness.start_host();
  set_server_errors(6, 0s);
  reboot_host(61s);
  EXPECT_EQ(audit_with_witness(), 1min);
}

TEST_F(StepEvidenceTest, DisproofAppliesToALaterUseOnAnotherHost) {
  SecondHost first_host;
  first_host.expected_error.reset();
  first_host.declare_delays(145us);
  first_host.start_host();
  first_host.run_for(1min);
  ASSERT_TRUE(first_host.is_alarm_active(AlarmKind::kDeclarationDisproved));
  record_false_declarations();
  flush_history();
  EXPECT_EQ(first_host.audit_beside_current_host(blocks, {true_time - 2min, true_time - 1min},
                                                 Grade::kContradicted),
            1min);
}

TEST_F(StepEvidenceTest, DisproofInTheFirstBlockOfAHistoryAppliesToAnotherHost) {
  SecondHost first_host;
  first_host.expected_error.reset();
  first_host.declare_delays(145us);
  first_host.start_host();
  first_host.run_for(1min);
  first_host.flush_history();
  first_host.blocks.clear();
  first_host.run_for(1min);
  record_false_declarations();
  flush_history();
  EXPECT_EQ(first_host.audit_beside_current_host(blocks, {true_time - 2min, true_time - 1min},
                                                 Grade::kContradicted),
            1min);
}

TEST_F(StepEvidenceTest, FalseDeclarationsCountTogetherWithOutvotedServers) {
  for (const std::size_t liar_count : {0, 2}) {
    servers.assign(6, {});
    set_server_errors(liar_count, 200ms);
    for (const std::size_t index : {4, 5}) {
      settings.servers[index].min_delays = {145us, 145us};
      servers[index].reverse_delay = 200us;
    }
    disk = {};
    wrong_times.clear();
    record_audited_minute();
    ASSERT_EQ(wrong_times.empty(), liar_count == 0);
    set_one_way_delay(100us);
    run_for(1min);
    ASSERT_TRUE(is_alarm_active(AlarmKind::kDeclarationDisproved));
    EXPECT_EQ(get_duration(audit_history({true_time - 3min, true_time - 2min, 1ms}),
                           Grade::kContradicted),
              liar_count == 0 ? 0min : 1min);
  }
}

TEST_F(StepEvidenceTest, StalledCommitIsWrittenAtOnce) {
  flush_history();
  ASSERT_FALSE(get_recorder().is_flush_due(read_counter()));
  get_recorder().record_stalled_commit({read_counter() - 1000, read_counter()});
  EXPECT_TRUE(get_recorder().is_flush_due(read_counter()));
}

TEST_F(StepEvidenceTest, DisproofAppliesToALaterUseAfterTheHostHasLostIt) {
  record_false_declarations();
  set_one_way_delay(100us);
  run_for(1min);
  set_reverse_delays(servers, 200us);
  get_recorder().record_stop();
  flush_history();
  reboot_machine(1min);
  disk = {};
  start_host();
  run_for(3min);
  EXPECT_EQ(
      get_duration(audit_history({true_time - 2min, true_time - 1min, 1ms}), Grade::kContradicted),
      1min);
}

TEST_F(StepEvidenceTest, LostDisproofContradictsTheLastAnswersBeforeTheLoss) {
  records_undeclared_bound = true;
  record_false_declarations();
  const Period period{true_time - 20s, true_time - 10s};
  lose_disproof(100us);
  EXPECT_EQ(get_duration(audit_history({period.begin, period.end, 1ms}), Grade::kContradicted),
            10s);
  EXPECT_EQ(audit_minute(Grade::kProved), 1min);
}

TEST_F(StepEvidenceTest, NoBoundIsRefinedInTheLastThreeMinutesBeforeAPowerLoss) {
  for (const bool is_orderly : {true, false}) {
    run_for(5min);
    const UnixTime end_time = true_time;
    if (is_orderly) {
      get_recorder().record_stop();
    }
    flush_history();
    reboot_machine(1min);
    start_host();
    run_for(1min);
    ContradictionFinder finder;
    for (const HistoryBlock& block : blocks) {
      finder.add_block(block, {});
    }
    finder.finish_history();
    EXPECT_EQ(finder.list_unrefined_periods().contains(end_time - 170s), !is_orderly);
    EXPECT_FALSE(finder.list_unrefined_periods().contains(end_time - 190s));
  }
}

}  // namespace
}  // namespace curlew
