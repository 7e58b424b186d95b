#include <gmock/gmock.h>

#include "audit/late_evidence_fixture.h"

namespace curlew {
namespace {

/// The host gives wrong answers on false declarations, which are disproved after the test's events.
class InheritedDeclarationTest : public LateEvidenceTest {
 public:
  void SetUp() override {
    LateEvidenceTest::SetUp();
    expected_error.reset();
    declare_delays(495us);
    restore_servers();
    reboot_host();
    run_for(5min);
  }

  void restore_servers() {
    servers.assign(6, {});
    for (TestServer& server : servers) {
      server.reverse_delay = 900us;
    }
  }

  /// Returns whether the clock gave a wrong answer in the last second of `duration`.
  bool run_with_wrong_answers(Duration duration) {
    run_for(duration - 1s);
    const std::size_t wrong_count = wrong_times.size();
    run_for(1s);
    return wrong_times.size() > wrong_count;
  }

  /// Expects the audit to contradict every wrong answer, and no answer of the next minutes.
  void disprove_and_audit() {
    restore_servers();
    declare_delays(0us);
    host->reconfigure(settings, read_counter());
    run_for(10s);
    const UnixTime begin = true_time;
    run_for(1min);
    const UnixTime end = true_time - 15s;
    set_one_way_delay(100us);
    declare_delays(495us);
    host->reconfigure(settings, read_counter());
    run_for(1min);
    audit_wrong_answers();
    EXPECT_EQ(
        get_duration(audit_history({.begin = begin, .end = end, .tolerance = 1ms}), Grade::kProved),
        end - begin);
  }
};

TEST_F(InheritedDeclarationTest, DowntimeBeforeARestartWithoutThemIsContradicted) {
  kill_host();
  ASSERT_TRUE(run_with_wrong_answers(20s));
  declare_delays(0us);
  start_host();
  disprove_and_audit();
}

TEST_F(InheritedDeclarationTest, DowntimeAfterAReloadThatRemovesThemIsContradicted) {
  stop_servers(6);
  run_for(1s);
  declare_delays(0us);
  host->reconfigure(settings, read_counter());
  run_for(1ms);
  flush_history();
  kill_host();
  // The page ends these answers 1.5 s after the reload.
  ASSERT_TRUE(run_with_wrong_answers(1400ms));
  run_for(20s);
  start_host();
  disprove_and_audit();
}

TEST_F(InheritedDeclarationTest, AnswersOfAShortRunThatAddedThemAreContradicted) {
  declare_delays(0us);
  reboot_host();
  run_for(2min);
  wrong_times.clear();
  flush_history();
  kill_host();
  declare_delays(495us);
  start_host();
  run_for(5s);
  kill_host();
  ASSERT_TRUE(run_with_wrong_answers(10s));
  declare_delays(0us);
  start_host();
  disprove_and_audit();
}

TEST_F(InheritedDeclarationTest, SmallerDeclarationsAboveTheDisprovingRoundTripAreContradicted) {
  set_one_way_delay(100us);
  declare_delays(600us);
  host->reconfigure(settings, read_counter());
  run_for(1min);
  audit_wrong_answers();
}

TEST_F(InheritedDeclarationTest, ChangeOfAnotherPathDoesNotDateTheirDisproof) {
  for (const std::size_t index : {3, 4, 5}) {
    settings.servers[index].min_delays = {};
  }
  host->reconfigure(settings, read_counter());
  ASSERT_TRUE(run_with_wrong_answers(5min));
  // The third of these paths narrows the bound until it excludes the declared paths 1 and 2.
  for (const std::size_t index : {5, 0, 4}) {
    servers[index].reverse_delay = 100us;
    run_for(1min);
  }
  set_one_way_delay(100us);
  run_for(1min);
  audit_wrong_answers();
}

TEST_F(InheritedDeclarationTest, UseAfterTheHostHasLostTheirDisproofIsContradicted) {
  set_one_way_delay(100us);
  run_for(5min);
  restore_servers();
  flush_history();
  reboot_machine(1min);
  disk = {};
  start_host();
  ASSERT_TRUE(run_with_wrong_answers(5min));
  set_one_way_delay(100us);
  run_for(1min);
  audit_wrong_answers();
}

}  // namespace
}  // namespace curlew
