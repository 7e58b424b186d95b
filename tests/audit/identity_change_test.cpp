#include <gmock/gmock.h>

#include "audit/batch_restamper.h"
#include "audit/host_audit.h"
#include "audit/late_evidence_fixture.h"
#include "history/history_writer.h"
#include "support/temporary_directory.h"

namespace curlew {
namespace {

/// All servers are 200 ms ahead in the audited minute. The CounterIdentity changes in that boot.
class IdentityChangeTest : public LateEvidenceTest {
 public:
  void SetUp() override {
    LateEvidenceTest::SetUp();
    set_server_errors(6, 200ms);
    record_audited_minute();
    flush_history();
    set_server_errors(6, 0s);
  }

  void change_machine_id(std::size_t first_block_index) {
    for (HistoryBlock& block : std::span(blocks).subspan(first_block_index)) {
      block.counter_identity.machine_id = "new-host-name";
    }
  }

  void write_history() {
    Bytes bytes;
    for (const HistoryBlock& block : blocks) {
      append_history_block(block, bytes);
    }
    HistoryWriter writer(directory.get_path() / kHistoryDirectoryName, std::uint64_t{1} << 30);
    ASSERT_TRUE(writer.append_blocks(bytes));
  }

  TemporaryDirectory directory;
};

TEST_F(IdentityChangeTest, RestampRefusesAnswersThatWereContradictedBeforeANewHostName) {
  const Reading wrong_reading = readings[readings.size() - 100];
  ASSERT_TRUE(wrong_reading.has_time());
  run_for(2min);
  const std::size_t old_block_count = blocks.size();
  const Reading correct_reading = read_clock();
  run_for(1min);
  change_machine_id(old_block_count);
  write_history();
  BatchRestamper restamper(
      IndexedHistory::create_index({.state_directory = directory.get_path(),
                                    .value_kind = ValueKind::kCounter,
                                    .boot_id = blocks.front().counter_identity.boot_id})
          .value());
  const std::array values{RestampValue{static_cast<std::int64_t>(wrong_reading.counter)},
                          RestampValue{static_cast<std::int64_t>(correct_reading.counter)}};
  const std::span<const Reading> results = restamper.convert_values(values).value();
  EXPECT_EQ(results[0].status, ClockStatus::kUnknown);
  EXPECT_TRUE(results[1].has_time());
}

TEST_F(IdentityChangeTest, StepBackAfterANewHostNameContradictsTheAnswersOfTheOldName) {
  const std::size_t old_block_count = blocks.size();
  const AuditSettings audit_settings{.begin = true_time - 3min,
                                     .end = true_time - 2min,
                                     .tolerance = 1ms,
                                     .machine_id = blocks.front().counter_identity.machine_id};
  run_for(2min);
  ASSERT_EQ(get_duration(audit_history(audit_settings), Grade::kContradicted), 1min);
  change_machine_id(old_block_count);
  write_history();
  const AuditReport report =
      curlew::audit_host(std::array{directory.get_path()}, audit_settings).value();
  EXPECT_EQ(get_duration(report, Grade::kContradicted), 1min);
}

TEST_F(IdentityChangeTest, StepBackBeforeARebootWithANewHostNameContradictsLaterAnswers) {
  record_audited_minute();
  set_server_errors(6, -200ms);
  run_for(2min);
  reboot_host();
  run_for(3min);
  const AuditSettings audit_settings{
      .begin = true_time - 150s, .end = true_time - 90s, .tolerance = 1ms};
  set_server_errors(6, 0s);
  run_for(2min);
  ASSERT_EQ(get_duration(audit_history(audit_settings), Grade::kContradicted), 1min);
  for (HistoryBlock& block : blocks) {
    if (block.counter_identity.boot_id == blocks.back().counter_identity.boot_id) {
      block.counter_identity.machine_id = block.host_name = "new-host-name";
    }
  }
  write_history();
  const AuditReport report =
      curlew::audit_host(std::array{directory.get_path()}, audit_settings).value();
  EXPECT_EQ(get_duration(report, Grade::kContradicted), 1min);
}

TEST_F(IdentityChangeTest, StepBackAcrossAChangeOfCounterContradictsEarlierAnswers) {
  // The fixture has one counter, so the blocks of a second boot stand in for those of another one.
  reboot_host(1s);
  run_for(2min);
  flush_history();
  const std::string boot_id = blocks.front().counter_identity.boot_id;
  const Duration boot_time = blocks.front().system_time.time_since_epoch() - 1h;
  Auditor auditor({.begin = true_time - 5min, .end = true_time - 4min, .tolerance = 1ms});
  for (HistoryBlock& block : blocks) {
    if (std::exchange(block.counter_identity.boot_id, boot_id) != boot_id) {
      block.counter_identity.source_name = "other-counter";
    }
    for (ClockSample& sample : block.clock_samples) {
      sample.monotonic_time_ns = sample.system_time_ns - boot_time.count();
    }
    auditor.add_block(block);
  }
  EXPECT_EQ(get_duration(auditor.finish_report().value(), Grade::kContradicted), 1min);
}

}  // namespace
}  // namespace curlew
