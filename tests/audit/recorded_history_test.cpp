#include <fmt/core.h>
#include <gmock/gmock.h>

#include "audit/audit_wording.h"
#include "audit/recorded_history_fixture.h"

namespace curlew {
namespace {

TEST_F(CarriedHistoryTest, SharesAgreeWithTheServedAnswers) {
  run_outage(5min);
  const AuditReport report = audit_history({.tolerance = 400us});
  const auto compliant_count = std::ranges::count_if(readings, [](const Reading& reading) {
    return reading.has_time() && reading.get_bound_ns() <= 400'000;
  });
  EXPECT_NEAR(report.host.durations.get_share_within_tolerance(),
              static_cast<double>(compliant_count) / static_cast<double>(readings.size()), 5e-4);
  EXPECT_NEAR(to_seconds(get_duration(report, Grade::kUnsynchronized)),
              unanswered_probe_count * 0.02, 0.1);
  EXPECT_EQ(report.gaps.size(), 0U);
}

TEST_F(RecordedHistoryTest, ListsEachViolationWithItsReason) {
  const UnixTime begin = true_time;
  run_outage(5min);
  const AuditReport report =
      audit_history({.begin = begin, .end = begin + 4min, .tolerance = 400us});
  ASSERT_GE(report.violations.size(), 2U);
  const GradedPeriod& holdover = violations.end()[-2];
  const GradedPeriod& outage = violations.back();
  EXPECT_EQ(holdover.period.end, outage.period.begin);
  EXPECT_EQ(outage.period.get_duration(), get_duration(report, Grade::kUnsynchronized));
  EXPECT_EQ(holdover.max_bound, 1ms);
  EXPECT_TRUE(holdover.limits[static_cast<int>(ServiceLimit::kHoldover)]);
  EXPECT_EQ(outage.max_bound, 0s);
  EXPECT_EQ(outage.limits, 1 << static_cast<int>(ServiceLimit::kNoQuorum));
  EXPECT_EQ(outage.period.end, begin + 4min);
  EXPECT_EQ(report.gaps.size(), 0U);
  ASSERT_EQ(report.alarms.size(), 1U);
  EXPECT_EQ(report.alarms.read_elements(0, 1)[0].kind, AlarmKind::kQuorumLost);
}

TEST_F(CarriedHistoryTest, ReportsTheLargestServedBoundOfACarriedHoldover) {
  const UnixTime begin = true_time;
  readings.clear();
  run_outage(5min);
  Duration served_bound{};
  for (const Reading& reading : readings) {
    served_bound =
        std::max(served_bound, Duration{reading.has_time() ? reading.get_bound_ns() : 0});
  }
  ASSERT_GT(served_bound, 950us);
  const AuditReport report = audit_history({.begin = begin, .tolerance = 400us});
  EXPECT_GE(report.host.max_bound, served_bound);
  // The bound grows by less than 25 ppm during the 20 ms after the last probe.
  EXPECT_LE(report.host.max_bound, served_bound + 500ns);
}

TEST_F(RecordedHistoryTest, AnyPeriodInsideAQuietRecordIsFullyCompliant) {
  for (UnixTime begin = true_time - 1min; begin < true_time - 59s; begin += 999'983ns) {
    const AuditReport report =
        audit_history({.begin = begin, .end = begin + 30s, .tolerance = 400us});
    ASSERT_EQ(get_duration(report, Grade::kProved), 30s);
  }
}

TEST_F(RecordedHistoryTest, ListsTheRejectedServerOnly) {
  const UnixTime begin = true_time;
  servers[3].server_error = 200ms;
  run_for(5min);
  Duration rejected_duration{};
  const AuditReport report = audit_history({.begin = begin});
  report.rejections.visit_elements([&](const ServerRejection& rejection) {
    EXPECT_EQ(report.host.servers[rejection.server_index].name, "b2");
    rejected_duration += rejection.period.get_duration();
  });
  EXPECT_EQ(report.host.servers[3].rejected_duration, rejected_duration);
  EXPECT_LE(report.rejections.size(), 3U);
  EXPECT_NEAR(to_seconds(rejected_duration), 300, 3);
}

TEST_F(RecordedHistoryTest, RebootIsAGapAndABootWithoutServersIsUnsynchronized) {
  flush_history();
  reboot_machine(1h);
  stop_servers(6);
  start_host();
  run_for(1min);
  const AuditReport report = audit_history({});
  ASSERT_EQ(report.gaps.size(), 1U);
  EXPECT_NEAR(to_seconds(get_duration(report, Grade::kGap)), 3'600, 0.01);
  EXPECT_NEAR(to_seconds(violations.back().period.get_duration()), 60, 0.01);
}

TEST_F(RecordedHistoryTest, AnswersOfAFrozenMachineAreContradicted) {
  expected_error.reset();
  for (const Duration duration : {Duration{5ms}, Duration{20s}, Duration{10min}}) {
    report_freeze(duration);
    run_for(2min);
  }
  EXPECT_NEAR(to_seconds(audit_wrong_answers()), 3 * 35, 15);
}

TEST_F(RecordedHistoryTest, UnreportedFreezeContradictsEveryEarlierAnswer) {
  expected_error.reset();
  const UnixTime end = true_time;
  freeze_machine(20s);
  run_for(2min);
  audit_wrong_answers();
  EXPECT_EQ(
      audit_history({.end = end, .tolerance = 1ms}).host.durations.get_share_within_tolerance(), 0);
  EXPECT_TRUE(
      audit_history({.begin = true_time - 1min, .tolerance = 1ms}).host.durations.is_compliant());
}

TEST_F(RecordedHistoryTest, FreezeDuringAnOutageContradictsTheWholeHoldover) {
  expected_error.reset();
  stop_servers(6);
  freeze_machine(50ms);
  run_outage(50s);
  EXPECT_GT(audit_wrong_answers(), 50s);
}

TEST_F(RecordedHistoryTest, FreezeIsFoundWithoutAnAlarm) {
  expected_error.reset();
  freeze_machine(1s);
  run_for(1min);
  for (HistoryBlock& block : blocks) {
    block.alarms.clear();
  }
  EXPECT_GT(audit_wrong_answers(), 30s);
}

TEST_F(RecordedHistoryTest, AnswersOfAnOscillatorPastItsEnvelopeAreContradicted) {
  expected_error.reset();
  for (int step = 0; step < 3'000; ++step) {
    freeze_machine(2us);
    run_for(20ms);
  }
  run_for(2min);
  EXPECT_GT(audit_wrong_answers(), 30s);
}

/// Each path's reverse delay is below its declaration, which its forward delay hides at first.
class FalseDeclarationTest : public RecordedHistoryTest {
 public:
  void declare_false_delays(std::size_t server_count) {
    expected_error.reset();
    for (std::size_t index = 0; index < servers.size(); ++index) {
      addresses[index] = fmt::format("192.0.2.{}:123", index);
      servers[index].forward_delay = 920us;
      servers[index].reverse_delay = 100us;
      settings.servers[index].min_delays.reverse = index < server_count ? 500us : 0us;
    }
    flush_history();
    reboot_machine(1min);
    start_host();
    run_for(10min);
  }

  void disprove_declaration(std::size_t server_index) {
    servers[server_index].forward_delay = 100us;
    run_for(5min);
  }
};

TEST_F(FalseDeclarationTest, ToleratedDisproofsContradictNothing) {
  declare_false_delays(2);
  disprove_declaration(0);
  disprove_declaration(1);
  const AuditReport report = audit_history({});
  EXPECT_EQ(std::ranges::count_if(report.host.servers, &ServerSummary::is_declaration_disproved),
            2);
  EXPECT_EQ(get_duration(report, Grade::kContradicted), 0s);
}

TEST_F(FalseDeclarationTest, ThirdDisproofContradictsTheAnswersThatRestedOnAllThree) {
  declare_false_delays(3);
  const UnixTime first_disproof_time = true_time;
  for (const std::size_t server_index : {0, 1, 2}) {
    disprove_declaration(server_index);
    kill_host();
    start_host();
  }
  EXPECT_NEAR(to_seconds(audit_wrong_answers()), to_seconds(10min + 3min), 15);
  const AuditReport earlier_report =
      audit_history({.begin = first_disproof_time - 2min, .end = first_disproof_time - 1min});
  EXPECT_EQ(get_duration(earlier_report, Grade::kContradicted), 1min);
}

TEST_F(FalseDeclarationTest, EditingADeclarationDoesNotSeparateItFromItsDisproof) {
  declare_false_delays(6);
  for (const Duration delay : {0us, 499us}) {
    for (ServerSettings& server : settings.servers) {
      server.min_delays.reverse = delay;
    }
    host->reconfigure(settings, read_counter());
    run_for(5min);
  }
  set_one_way_delay(100us);
  run_for(1min);
  EXPECT_NEAR(to_seconds(audit_wrong_answers()), to_seconds(10min + 5min), 20);
}

TEST_F(RecordedHistoryTest, RouteThatGetsShorterKeepsTheEarlierAnswers) {
  records_undeclared_bound = true;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    addresses[index] = fmt::format("192.0.2.{}:123", index);
    settings.servers[index].min_delays = {90us, 90us};
  }
  host->reconfigure(settings, read_counter());
  run_for(10min);
  const UnixTime change_time = true_time;
  set_one_way_delay(50us);
  run_for(1min);
  // The operator's first correction is still too large.
  for (ServerSettings& server : settings.servers) {
    server.min_delays = {80us, 80us};
  }
  host->reconfigure(settings, read_counter());
  run_for(1min);
  const AuditReport report = audit_history({.end = change_time - 3s});
  EXPECT_EQ(get_duration(report, Grade::kContradicted), 0s);
  EXPECT_GT(audit_history({}).host.doubted_declaration_duration, 0s);
  EXPECT_EQ(audit_history({.end = change_time - 10min - 3s}).host.doubted_declaration_duration, 0s);
}

TEST_F(RecordedHistoryTest, ServersThatStepBackContradictEveryEarlierAnswer) {
  for (const Duration error : {Duration{2ms}, Duration{3s}, Duration{10min}}) {
    expected_error.reset();
    flush_history();
    blocks.clear();
    wrong_times.clear();
    set_server_errors(6, error);
    for (int boot_index = 0; boot_index < 2; ++boot_index) {
      reboot_machine(1min);
      start_host();
      run_for(3min);
      flush_history();
    }
    set_server_errors(6, 0s);
    run_for(20s);
    const AuditReport report = audit_history({.end = true_time - 20s + error, .tolerance = 1ms});
    EXPECT_EQ(report.host.durations.get_share_within_tolerance(), 0) << error.count();
    run_for(error);
  }
}

TEST_F(RecordedHistoryTest, StepThatIsUndoneContradictsOnlyTheAnswersBetween) {
  expected_error.reset();
  run_for(10min);
  set_server_errors(6, -20ms);
  run_for(5min);
  set_server_errors(6, 0s);
  run_for(1min);
  EXPECT_NEAR(to_seconds(audit_wrong_answers()), 35 + 300, 10);
}

TEST_F(RecordedHistoryTest, NamesARestartAndAPauseAsCauses) {
  const UnixTime begin = true_time;
  flush_history();
  kill_host();
  run_for(1min);
  start_host();
  run_for(2min);
  is_paused = true;
  run_for(40s);
  is_paused = false;
  run_for(1min);
  const AuditReport report = audit_history({.begin = begin, .tolerance = 200us});
  EXPECT_TRUE((violations.front().causes & to_causes(FailureCause::kDaemonRestart)).any());
  EXPECT_TRUE((violations.back().causes & to_causes(FailureCause::kDaemonPause)).any());
  const auto& interruptions = report.host.interruptions;
  ASSERT_EQ(interruptions.size(), 2U);
  EXPECT_NEAR(to_seconds(interruptions.at(FailureCause::kDaemonRestart).period.get_duration()), 60,
              1);
  EXPECT_NEAR(to_seconds(interruptions.at(FailureCause::kDaemonPause).period.get_duration()), 40,
              1);
}

TEST_F(RecordedHistoryTest, SilenceBeforeTheFirstReplyIsNoRejection) {
  HistoryBlock& block = blocks.front();
  block.statuses.insert(block.statuses.begin(),
                        {block.spans.front().begin_counter, ServiceLimit::kNoQuorum,
                         std::vector(6, ServerVerdict::kSilent)});
  EXPECT_EQ(audit_history({}).rejections.size(), 0U);
}

TEST_F(RecordedHistoryTest, OneRestartDoesNotExplainABoundThatIsAlwaysTooWide) {
  disable_durable_ceiling();
  const UnixTime begin = true_time;
  kill_host();
  run_for(1min);
  start_host();
  run_for(3min);
  const std::string distant_text(get_description(FailureCause::kDistantServers));
  const auto describe_audit = [&](Duration tolerance) {
    return describe_failure(
        audit_history({.begin = begin, .tolerance = tolerance}).host.failed_periods.at(0));
  };
  EXPECT_THAT(describe_audit(200us), testing::Not(testing::HasSubstr(distant_text)));
  EXPECT_THAT(describe_audit(50us),
              testing::HasSubstr("stopped and started again. " + distant_text));
}

TEST_F(RecordedHistoryTest, OnlyALastingSilenceIsACause) {
  const auto blames_a_server = [this] {
    audit_history({.tolerance = 1us});
    EXPECT_FALSE(violations.empty());
    return std::ranges::any_of(violations, [](const GradedPeriod& violation) {
      return (violation.causes & to_causes(FailureCause::kUnavailableServer)).any();
    });
  };
  const auto restart_host = [this](Duration silence) {
    kill_host();
    start_host();
    stop_servers(1);
    run_for(silence);
    servers[0] = {};
    run_for(30s);
  };
  flush_history();
  blocks.clear();
  stop_servers(1);
  reboot_machine(1s);
  start_host();
  run_for(2s);
  servers[0] = {};
  run_for(30s);
  EXPECT_FALSE(blames_a_server());
  restart_host(2s);
  EXPECT_FALSE(blames_a_server());
  restart_host(20s);
  EXPECT_TRUE(blames_a_server());
}

TEST_F(RecordedHistoryTest, NamesEachAddressAndDeclarationWithItsPeriod) {
  const UnixTime change_time = true_time + 3s;
  run_for(3s);
  addresses[0] = "192.0.2.9:123";
  settings.servers[0].min_delays = {90us, 80us};
  run_for(1min);
  const AuditedHost summary = audit_history({}).host;
  ASSERT_EQ(summary.servers.size(), 7U);
  EXPECT_EQ(summary.host_name, "capture-1");
  EXPECT_EQ(summary.declarations.at(0).tolerated_liar_count, 2U);
  EXPECT_EQ(format_reference(summary.servers[0].references.at(0)), "LOCL");
  EXPECT_NEAR(to_seconds(summary.servers[0].period.end - change_time), 0, 0.21);
  EXPECT_NEAR(to_seconds(summary.servers[6].period.begin - change_time), 0, 0.21);
  EXPECT_EQ(summary.servers[6].address, addresses[0]);
  EXPECT_EQ(summary.servers[6].declarations.min_delays, settings.servers[0].min_delays);
}

}  // namespace
}  // namespace curlew
