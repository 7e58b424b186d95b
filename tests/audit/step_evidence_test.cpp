// Steps without a later answer, and the evidence that excuses a step.

#include "audit/second_host.h"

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
