#include <gmock/gmock.h>

#include "audit/late_evidence_fixture.h"

namespace curlew {
namespace {

TEST_F(LateEvidenceTest, ServersThatAreCorrectedOneAtATimeContradictEarlierAnswers) {
  set_server_errors(6, 2ms);
  record_audited_minute();
  for (TestServer& server : servers) {
    server.server_error = 0s;
    run_for(30s);
  }
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

TEST_F(LateEvidenceTest, WideAnswerBetweenTwoContradictionsDoesNotHideAStep) {
  set_server_errors(6, 2ms);
  record_audited_minute();
  set_server_errors(3, 0s);
  run_for(30s);
  ASSERT_TRUE(is_alarm_active(AlarmKind::kContradiction));
  // Long round trips make all six servers agree, on a bound that reaches both times.
  set_one_way_delay(1400us);
  kill_host();
  // The calibration has shift margins, which would prevent an answer.
  disk = {};
  start_host();
  ASSERT_LT(run_until_answer(1min), 1min);
  run_for(2s);
  set_one_way_delay(100us);
  run_for(20s);
  set_server_errors(6, 0s);
  run_for(1min);
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

TEST_F(LateEvidenceTest, ServersThatAreCorrectedDuringAnOutageContradictEarlierAnswers) {
  set_server_errors(6, 5ms);
  record_audited_minute();
  run_outage(3min);
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

TEST_F(LateEvidenceTest, OscillatorThatSpeedsUpPastItsEnvelopeKeepsMuchEarlierAnswers) {
  for (const CounterTicks rate_step_ppm : {17, 25, 50}) {
    record_audited_minute();
    for (int step = 0; step < 6'000; ++step) {
      counter_origin += 20 * rate_step_ppm;
      run_for(20ms);
    }
    EXPECT_EQ(audit_minute(Grade::kProved), 1min) << rate_step_ppm;
  }
}

TEST_F(LateEvidenceTest, DriftInsideTheEnvelopeDuringAnOutageContradictsNothing) {
  record_audited_minute();
  stop_servers(6);
  for (int second = 0; second < 600; ++second) {
    // The oscillator speeds up by 50 ppb/s, to 10 ppm.
    counter_origin += std::min(second * 50, 10'000);
    run_for(1s);
  }
  run_outage(1s);
  EXPECT_EQ(audit_minute(Grade::kProved), 1min);
}

TEST_F(LateEvidenceTest, ServersThatStepBackByMoreThanTheDowntimeContradictEarlierBoots) {
  set_server_errors(6, 90s);
  record_audited_minute();
  set_server_errors(6, 0s);
  reboot_host(1min);
  run_for(3min);
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

TEST_F(LateEvidenceTest, StepBackJustAboveTheDowntimeContradictsEarlierBoots) {
  set_server_errors(6, 60s + 990ms);
  record_audited_minute();
  set_server_errors(6, 0s);
  reboot_host(1min);
  run_for(3min);
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

TEST_F(LateEvidenceTest, StepBackAtARestartOfTheCounterContradictsEarlierAnswers) {
  set_server_errors(6, 10s);
  record_audited_minute();
  set_server_errors(6, 0s);
  counter_origin -= 1'000'000'000'000;
  run_for(3min);
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

TEST_F(LateEvidenceTest, StepBackByLessThanTheDowntimeCountsIfAnotherHostRecordedIt) {
  const auto record_step = [this](const std::function<void()>& after_step) {
    set_server_errors(6, 20ms);
    record_audited_minute();
    set_server_errors(6, 0s);
    after_step();
    run_for(3min);
  };
  record_step([this] { reboot_host(1min); });
  EXPECT_EQ(audit_minute(Grade::kProved), 1min);
  const std::vector<HistoryBlock> rebooted_blocks = blocks;
  // The other host runs later here, which changes nothing for a step that contradicts all before
  // it.
  const Period period{true_time - 6min, true_time - 5min};
  record_step([] {});
  EXPECT_EQ(audit_beside_current_host(rebooted_blocks, period, Grade::kContradicted), 1min);
}

TEST_F(LateEvidenceTest, BackupThatFollowsALaterBootInTheFilesIsNoStep) {
  record_audited_minute();
  reboot_host();
  const auto backup_count = std::ssize(blocks);
  run_for(1min);
  std::rotate(blocks.begin(), blocks.begin() + backup_count, blocks.end());
  run_for(1min);
  EXPECT_EQ(audit_minute(Grade::kProved), 1min);
}

TEST_F(LateEvidenceTest, RoundTripsAfterARebootReplaceALostDisproof) {
  record_false_declarations();
  lose_disproof(100us);
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

TEST_F(LateEvidenceTest, LostDisproofCountsAlthoughTheRouteIsLongAgainAfterTheReboot) {
  record_false_declarations();
  lose_disproof(200us);
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

TEST_F(LateEvidenceTest, LostDisproofOfUnchangedDeclarationsCountsIfAnotherHostRecordedIt) {
  record_false_declarations();
  const Period period{true_time - 2min, true_time - 1min};
  lose_disproof(200us, 145us);
  EXPECT_EQ(audit_minute(Grade::kProved), 1min);
  const std::vector<HistoryBlock> rebooted_blocks = blocks;
  record_false_declarations();
  set_one_way_delay(100us);
  run_for(1min);
  EXPECT_EQ(audit_beside_current_host(rebooted_blocks, period, Grade::kContradicted), 1min);
}

TEST_F(LateEvidenceTest, PowerLossWithUnchangedDeclarationsContradictsNothing) {
  declare_delays(95us);
  record_audited_minute();
  reboot_machine(1min);
  start_host();
  run_for(1min);
  EXPECT_EQ(audit_minute(Grade::kProved), 1min);
}

TEST_F(LateEvidenceTest, TrueDeclarationsThatAreRemovedAtACrashContradictNothing) {
  declare_delays(95us);
  record_audited_minute();
  kill_host();
  declare_delays(0us);
  start_host();
  run_for(1min);
  EXPECT_EQ(audit_minute(Grade::kProved), 1min);
}

TEST_F(LateEvidenceTest, QueueThatDrainsAtOnceContradictsTheDeclarationsThatItHid) {
  record_false_declarations();
  set_one_way_delay(100us);
  run_for(1min);
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

TEST_F(LateEvidenceTest, CrashSoonAfterABootThatKeepsThePageContradictsNothing) {
  declare_delays(95us);
  record_audited_minute();
  reboot_host();
  run_for(4s);
  kill_host();
  declare_delays(80us);
  start_host();
  run_for(1min);
  EXPECT_EQ(audit_minute(Grade::kProved), 1min);
}

TEST_F(LateEvidenceTest, NewPageWithAnotherCounterSourceKeepsTheAnswersOfBoth) {
  for (const std::int64_t shift : {-1'000'000'000'000, 1'000'000'000'000}) {
    record_audited_minute();
    const std::string boot_id = settings.counter_identity.boot_id;
    flush_history();
    reboot_machine(1s);
    counter_origin = 5'000'000'000'000 + shift;
    settings.counter_identity.boot_id = boot_id;
    settings.counter_identity.source_name += "2";
    start_host();
    run_for(1min);
    const UnixTime begin = true_time;
    run_for(1min);
    EXPECT_EQ(audit_minute(Grade::kProved), 1min) << shift;
    EXPECT_EQ(get_duration(audit_history({.begin = begin, .end = begin + 30s, .tolerance = 1ms}),
                           Grade::kProved),
              30s)
        << shift;
    counter_origin = 5'000'000'000'000;
  }
}

TEST_F(LateEvidenceTest, QueueThatDrainsGraduallyContradictsTheDeclarationsThatItHid) {
  for (const Duration drain_per_second : {5us, 10us, 21us, 25us, 40us, 150us}) {
    declare_delays(1400us + drain_per_second / 100);
    set_one_way_delay(1000us);
    for (TestServer& server : servers) {
      server.reverse_delay = 2100us;
      server.root_distance = 20us;
    }
    record_audited_minute();
    while (servers[0].reverse_delay > 1500us) {
      for (TestServer& server : servers) {
        server.reverse_delay -= drain_per_second / 10;
      }
      run_for(100ms);
    }
    run_for(10s);
    EXPECT_EQ(audit_minute(Grade::kContradicted), 1min) << drain_per_second.count();
  }
}

TEST_F(LateEvidenceTest, QueueThatDrainsToJustBelowTheDeclarationsContradictsThem) {
  declare_delays(1400us);
  set_one_way_delay(1000us);
  for (TestServer& server : servers) {
    server.reverse_delay = 2100us;
    server.root_distance = 20us;
  }
  record_audited_minute();
  ASSERT_THAT(wrong_times, testing::Not(testing::IsEmpty()));
  for (TestServer& server : servers) {
    server.reverse_delay = 1790us;
  }
  run_for(1min);
  ASSERT_TRUE(is_alarm_active(AlarmKind::kDeclarationDisproved));
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

TEST_F(LateEvidenceTest, LateFirstReplyOnAShorterRouteContradictsNothingEarlier) {
  records_undeclared_bound = true;
  set_one_way_delay(2000us);
  declare_delays(1980us);
  record_audited_minute();
  set_one_way_delay(1000us);
  for (TestServer& server : servers) {
    server.draw_queue_delay = [delay = Duration{600us}]() mutable {
      return std::exchange(delay, 0us);
    };
  }
  run_for(1min);
  ASSERT_TRUE(is_alarm_active(AlarmKind::kDeclarationDisproved));
  // Without the declarations, these routes prove only about 2 ms.
  EXPECT_EQ(audit_minute(Grade::kAboveTolerance), 1min);
  const AuditedHost summary = audit_history({true_time - 4min, true_time - 3min, 2500us}).host;
  EXPECT_TRUE(summary.durations.is_compliant()) << summary.max_bound.count();
}

TEST_F(LateEvidenceTest, ShorterRouteWithQueueingContradictsNothingEarlier) {
  records_undeclared_bound = true;
  for (int run_index = 0; run_index < 60; ++run_index) {
    for (TestServer& server : servers) {
      server.queue_mean = run_index % 2 == 0 ? 20us : 50us;
    }
    set_one_way_delay(400us);
    // A changed declaration is trusted again.
    declare_delays(380us + Duration{run_index});
    record_audited_minute();
    set_one_way_delay(200us);
    run_for(1min);
    ASSERT_TRUE(is_alarm_active(AlarmKind::kDeclarationDisproved));
    EXPECT_EQ(audit_minute(Grade::kContradicted), 0s) << run_index;
  }
}

TEST_F(LateEvidenceTest, OutageAfterADrainedQueueContradictsTheDeclarations) {
  record_false_declarations();
  set_one_way_delay(100us);
  run_for(1s);
  ASSERT_TRUE(is_alarm_active(AlarmKind::kDeclarationDisproved));
  stop_servers(6);
  run_for(2min);
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

TEST_F(LateEvidenceTest, RouteChangeTimeOfAnEarlierReleaseIsIgnored) {
  record_false_declarations();
  const UnixTime change_time = true_time;
  set_one_way_delay(100us);
  run_for(2min);
  for (HistoryBlock& block : blocks) {
    for (ServerRecord& server : block.servers) {
      if (server.is_declaration_disproved) {
        server.route_change_time = change_time;
      }
    }
  }
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

TEST_F(LateEvidenceTest, ReloadWithoutDeclarationsBeforeAShorterRouteContradictsNothing) {
  declare_delays(95us);
  record_audited_minute();
  declare_delays(0us);
  host->reconfigure(settings, read_counter());
  run_for(2s);
  set_one_way_delay(50us);
  run_for(10s);
  declare_delays(45us);
  host->reconfigure(settings, read_counter());
  run_for(1min);
  EXPECT_EQ(audit_minute(Grade::kProved), 1min);
}

TEST_F(LateEvidenceTest, StopBeforeTheReviewOfADrainedQueueContradictsTheDeclarations) {
  for (const bool is_orderly : {true, false}) {
    declare_delays(0us);
    reboot_host();
    run_for(1min);
    set_one_way_delay(100us);
    record_false_declarations();
    set_one_way_delay(100us);
    run_for(1500ms);
    if (is_orderly) {
      get_recorder().record_stop();
    } else {
      kill_host();
      start_host();
      run_for(1min);
    }
    EXPECT_EQ(audit_minute(Grade::kContradicted), 1min) << is_orderly;
  }
}

TEST_F(LateEvidenceTest, QueuesThatDrainEquallyInBothDirectionsContradictAFalseSplit) {
  record_false_declarations();
  for (TestServer& server : servers) {
    server.forward_delay -= 50us;
    server.reverse_delay -= 50us;
  }
  run_for(1min);
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

TEST_F(LateEvidenceTest, TrueDeclarationsThatAreRemovedAtARebootContradictNothing) {
  declare_delays(95us);
  record_audited_minute();
  declare_delays(0us);
  reboot_host();
  run_for(2min);
  set_one_way_delay(50us);
  run_for(1min);
  EXPECT_EQ(audit_minute(Grade::kProved), 1min);
}

TEST_F(LateEvidenceTest, DisproofAtANewAddressKeepsTheAnswersFromTheOldOne) {
  declare_delays(95us);
  record_audited_minute();
  declare_delays(0us);
  host->reconfigure(settings, read_counter());
  for (std::string& address : addresses) {
    address += "4";
  }
  set_one_way_delay(50us);
  run_for(1min);
  declare_delays(80us);
  host->reconfigure(settings, read_counter());
  run_for(1min);
  ASSERT_TRUE(is_alarm_active(AlarmKind::kDeclarationDisproved));
  EXPECT_EQ(audit_minute(Grade::kProved), 1min);
}

}  // namespace
}  // namespace curlew
