// What one host's history shows about the steps in another's.

#include "audit/second_host.h"
#include "support/open_bug.h"

namespace curlew {
namespace {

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

}  // namespace
}  // namespace curlew
