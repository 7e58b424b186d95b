#include <random>

#include "audit/late_evidence_fixture.h"

namespace curlew {
namespace {

class UndeclaredBoundTest : public LateEvidenceTest {
 public:
  UndeclaredBoundTest() { records_undeclared_bound = true; }

  void handle_probe(const Reading& reading) override {
    LateEvidenceTest::handle_probe(reading);
    true_times.push_back(true_time);
  }

  /// Audits the minute that ended `age` ago.
  AuditedHost audit_earlier_minute(Duration age, Duration tolerance) {
    return audit_history({true_time - age - 1min, true_time - age, tolerance}).host;
  }

  /// One for each of `readings`.
  std::vector<UnixTime> true_times;
};

TEST_F(UndeclaredBoundTest, WithoutDeclarationsAllProvedTimeNeedsNone) {
  run_outage(1min);
  const GradeDurations durations = audit_history({.tolerance = 200us}).host.durations;
  EXPECT_GT(Duration{durations.get_duration(Grade::kAboveTolerance)}, 0s);
  EXPECT_EQ(Duration{durations.get_proved_without_declarations()},
            Duration{durations.get_duration(Grade::kProved)});
}

TEST_F(UndeclaredBoundTest, TimeThatOnlyDeclarationsProveIsReportedApart) {
  declare_delays(95us);
  record_audited_minute();
  for (const auto& [tolerance, expected_duration] : {std::pair{60us, 0min}, {200us, 1min}}) {
    const AuditedHost summary = audit_earlier_minute(1min, tolerance);
    EXPECT_EQ(Duration{summary.durations.get_duration(Grade::kProved)}, 1min);
    EXPECT_EQ(Duration{summary.durations.get_proved_without_declarations()}, expected_duration);
    EXPECT_EQ(summary.doubted_declaration_duration, 0s);
  }
}

TEST_F(UndeclaredBoundTest, DisprovedTimeIsGradedByTheBoundWithoutDeclarations) {
  record_false_declarations();
  ASSERT_TRUE(audit_earlier_minute(1min, 60us).durations.is_compliant());
  set_one_way_delay(100us);
  run_for(1min);
  const AuditedHost strict = audit_earlier_minute(2min, 60us);
  EXPECT_EQ(Duration{strict.durations.get_duration(Grade::kAboveTolerance)}, 1min);
  EXPECT_EQ(strict.failed_periods.at(0).causes & to_causes(FailureCause::kFalseDeclarations),
            to_causes(FailureCause::kFalseDeclarations));
  EXPECT_GT(strict.max_bound, 140us);
  const AuditedHost lenient = audit_earlier_minute(2min, 250us);
  EXPECT_EQ(Duration{lenient.durations.get_duration(Grade::kProved)}, 1min);
  EXPECT_EQ(lenient.doubted_declaration_duration, 1min);
}

TEST_F(UndeclaredBoundTest, StepOfTheServersContradictsItToo) {
  record_false_declarations();
  set_one_way_delay(100us);
  run_for(1min);
  set_server_errors(6, -20ms);
  run_for(1min);
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

class RandomUndeclaredBoundTest : public UndeclaredBoundTest,
                                  public testing::WithParamInterface<int> {
 public:
  RandomUndeclaredBoundTest() { settings.route_floors = make_route_floors(GetParam() % 2 == 0); }
};

TEST_P(RandomUndeclaredBoundTest, MarginsHoldTrueTimeWhateverIsDeclared) {
  std::mt19937 random(GetParam());
  expected_error.reset();
  for (int boot_count = 0; boot_count < 3; ++boot_count) {
    const Duration reverse_delay = std::chrono::microseconds{300 + random() % 600};
    declare_delays(reverse_delay / 2 + 45us);
    const auto restore_servers = [&] {
      servers.assign(6, {});
      for (TestServer& server : servers) {
        server.reverse_delay = reverse_delay;
      }
    };
    restore_servers();
    reboot_host();
    blocks.clear();
    readings.clear();
    true_times.clear();
    for (int event_count = 0; event_count < 4; ++event_count) {
      run_for(std::chrono::seconds{20 + random() % 60});
      switch (random() % 4) {
        case 0:
          stop_servers(6);
          break;
        case 1:
          kill_host();
          start_host();
          break;
        default:
          restore_servers();
      }
    }
    flush_history();
    std::size_t wrong_count = 0;
    for (const HistoryBlock& block : blocks) {
      for (const ServedSpan& span : block.spans) {
        for (auto reading =
                 std::ranges::lower_bound(readings, span.begin_counter, {}, &Reading::counter);
             span.undeclared_margins && reading != readings.end() &&
             reading->counter < span.end_counter && reading->has_time();
             ++reading) {
          const std::int64_t true_ns =
              true_times[reading - readings.begin()].time_since_epoch().count();
          const Reading answer = evaluate_recorded_segment(span.segment, reading->counter);
          wrong_count += true_ns < answer.earliest_ns || true_ns > answer.latest_ns ? 1 : 0;
          ASSERT_GE(true_ns, answer.earliest_ns - span.undeclared_margins->lower_ns);
          ASSERT_LE(true_ns, answer.latest_ns + span.undeclared_margins->upper_ns);
        }
      }
    }
    EXPECT_GT(wrong_count, 0U);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomUndeclaredBoundTest, testing::Range(0, 20));

}  // namespace
}  // namespace curlew
