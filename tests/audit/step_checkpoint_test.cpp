#include "audit/step_checkpoint.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "audit/fleet_audit.h"
#include "audit/history_files.h"
#include "audit/history_order.h"
#include "audit/host_records.h"
#include "audit/late_evidence_fixture.h"
#include "audit/retention_marker.h"
#include "common/checksum.h"
#include "support/known_failure.h"
#include "support/temporary_directory.h"

namespace curlew {
namespace {

/// Audits a recorded history after the size limit has deleted its first blocks.
class StepCheckpointTest : public LateEvidenceTest {
 public:
  /// Stores each block in a file of kFileSize bytes.
  void store_blocks() {
    flush_history();
    std::filesystem::create_directory(history_directory);
    for (std::size_t index = 0; index < blocks.size(); ++index) {
      Bytes bytes;
      append_history_block(blocks[index], bytes);
      ASSERT_LE(bytes.size(), kFileSize);
      bytes.resize(kFileSize);
      std::ignore =
          state_directory.write_file("history/" + format_file_name(index + 1), view_as_text(bytes));
    }
    std::ignore = state_directory.write_file("history/" + format_file_name(blocks.size() + 1), "");
    std::filesystem::copy(history_directory, archive_directory);
  }

  void restore_files(std::size_t first_number, std::size_t last_number) const {
    for (std::size_t number = first_number; number <= last_number; ++number) {
      std::filesystem::copy(archive_directory / format_file_name(number), history_directory);
    }
  }

  void remove_files(std::size_t first_number, std::size_t last_number) const {
    for (std::size_t number = first_number; number <= last_number; ++number) {
      ASSERT_TRUE(std::filesystem::remove(history_directory / format_file_name(number)));
    }
  }

  [[nodiscard]] bool has_checkpoint_defect() const {
    return testing::Value(audit_host(state_directory.get_path(), {}).value().host.defects,
                          testing::Contains(testing::HasSubstr("corrupt checkpoint")));
  }

  /// Lowers the size limit until it has deleted one more file.
  void expire_file() {
    const auto files = list_history_files(history_directory).value();
    // A sixteenth of the limit is reserved for the newest file, which stays empty.
    HistoryWriter writer(history_directory, (files.size() - 2) * kFileSize * 16 / 15 + 16);
    ASSERT_TRUE(writer.append_blocks({}));
    ASSERT_EQ(find_first_retained_number(history_directory), files.front().number + 1);
  }

  Duration audit_period(const Period& period, Grade grade) {
    return get_duration(audit_host(state_directory.get_path(),
                                   {.begin = period.begin, .end = period.end, .tolerance = 1ms})
                            .value(),
                        grade);
  }

  /// Checks the grade of 10 s between two steps, after each deletion of an earlier block.
  void expect_grade_between_steps(Duration first_error, Duration second_error,
                                  Grade expected_grade) {
    expected_error.reset();
    run_for(30s);
    set_server_errors(6, first_error);
    run_for(5s);
    flush_history();
    kill_host();
    start_host();
    run_for(1min);
    const std::size_t earlier_block_count = blocks.size();
    const Period period{true_time + 1s, true_time + 11s};
    run_for(2min);
    set_server_errors(6, second_error);
    run_for(1min);
    store_blocks();
    for (std::size_t index = 0; index < earlier_block_count; ++index) {
      expire_file();
      EXPECT_EQ(audit_period(period, expected_grade), 10s) << index;
    }
  }

  /// Records a step back, optionally at a reboot, and its reversal. Sets `wrong_period` and the
  /// counts.
  void record_undone_step(std::optional<Duration> downtime = {}) {
    expected_error.reset();
    run_for(30s);
    const Duration server_error = downtime ? -20s : -200ms;
    set_server_errors(6, server_error);
    if (downtime) {
      reboot_host(*downtime);
    }
    block_count_before_step = blocks.size();
    run_for(2min);
    block_count_before_period = blocks.size();
    wrong_period = {true_time + 21s, true_time + 31s};
    run_for(3min);
    set_server_errors(6, 0s);
    run_for(1min);
    flush_history();
  }

  /// Records a step forward 10 s after `wrong_period`, and sets the counts. Returns 10 s that the
  /// step does not contradict.
  Period record_freeze() {
    expected_error.reset();
    run_for(2min);
    flush_history();
    const Period earlier_period{true_time - 11s, true_time - 1s};
    block_count_before_period = blocks.size();
    run_for(1min);
    flush_history();
    wrong_period = {true_time - 11s, true_time - 1s};
    block_count_before_step = blocks.size();
    run_for(9s);
    set_server_errors(6, 200ms);
    run_for(2min);
    return earlier_period;
  }

  void expire_files(std::size_t file_count) {
    for (std::size_t index = 0; index < file_count; ++index) {
      expire_file();
    }
  }

  [[nodiscard]] std::filesystem::path get_marker_path() const {
    return list_history_files(history_directory).value().front().path.replace_extension(".oldest");
  }

  bool is_wrong_period_contradicted() {
    const Duration duration = audit_period(wrong_period, Grade::kContradicted);
    EXPECT_EQ(duration + audit_period(wrong_period, Grade::kProved), 10s);
    return duration == 10s;
  }

  void expect_contradiction_after_restore(std::size_t restored_count) {
    store_blocks();
    ASSERT_TRUE(is_wrong_period_contradicted());
    expire_files(blocks.size() - 2);
    restore_files(1, restored_count);
    // An orderly stop at the end of the restored files shows no loss of a disproof.
    blocks[restored_count - 1].is_continued = false;
    Bytes bytes;
    append_history_block(blocks[restored_count - 1], bytes);
    std::ignore = state_directory.write_file("history/" + format_file_name(restored_count),
                                             view_as_text(bytes));
    EXPECT_TRUE(is_wrong_period_contradicted());
  }

  void expect_contradiction_across_deletions() {
    for (int deletion_count = 0; deletion_count < 5; ++deletion_count) {
      EXPECT_TRUE(is_wrong_period_contradicted()) << deletion_count;
      expire_file();
    }
  }

  /// Disproves false declarations, and audits after each call of `delete_file`.
  void expect_no_wrong_answer_to_pass(const auto& delete_file) {
    record_false_declarations();
    set_one_way_delay(100us);
    run_for(30s);
    store_blocks();
    for (std::size_t number = 1; number < blocks.size() - 1; ++number) {
      delete_file(number);
      EXPECT_EQ(audit_period({wrong_times.front(), wrong_times.back()}, Grade::kProved).count(), 0)
          << number;
    }
  }

  Period wrong_period;
  std::size_t block_count_before_step = 0;
  std::size_t block_count_before_period = 0;
  static constexpr std::size_t kFileSize = 16'000;
  TemporaryDirectory state_directory;
  std::filesystem::path history_directory = state_directory.get_path() / kHistoryDirectoryName;
  std::filesystem::path archive_directory = state_directory.get_path() / "archive";
};

TEST_F(StepCheckpointTest, FirstAnswersThatAreDatedAfterTheLastFailTheDefaultPeriod) {
  expected_error.reset();
  run_for(30s);
  set_server_errors(6, 900s);
  run_for(1min);
  const std::size_t earlier_block_count = blocks.size();
  run_for(1min);
  set_server_errors(6, 0s);
  run_for(8s);
  ASSERT_TRUE(host->accept_time_jump("uid 0", read_counter()));
  last_served_time_ns = 0;
  run_for(1min);
  store_blocks();
  for (std::size_t index = 0; index < earlier_block_count; ++index) {
    expire_file();
  }
  const FleetReport report =
      audit_fleet(std::array{state_directory.get_path()}, {.tolerance = 1ms}).value();
  EXPECT_GT(Duration{report.totals.durations.get_duration(Grade::kGap)}, 30s);
}

TEST_F(StepCheckpointTest, DeletedStepBackIsStillUndone) {
  expect_grade_between_steps(-200ms, 0s, Grade::kContradicted);
  EXPECT_THAT(read_checkpoints(history_directory).initial_checkpoint.steps, testing::SizeIs(1));
}

TEST_F(StepCheckpointTest, DeletedStepForwardIsStillUndone) {
  expect_grade_between_steps(200ms, 0s, Grade::kContradicted);
}

TEST_F(StepCheckpointTest, FreezeAfterADeletionKeepsEarlierAnswers) {
  expect_grade_between_steps(0s, 200ms, Grade::kProved);
}

TEST_F(StepCheckpointTest, DeletionBetweenThePassesOfAFleetAuditIsNoGap) {
  run_for(2min);
  store_blocks();
  expire_file();
  const AuditSettings audit_settings{.tolerance = 1ms};
  const HostRecords records = read_host_records(state_directory.get_path(), audit_settings);
  expire_file();
  const AuditedHost audited_host = summarize_live_host(state_directory.get_path(), audit_settings,
                                                       records.period.value(), records)
                                       .value();
  EXPECT_GT(audited_host.period.begin, records.retained_begin);
  EXPECT_TRUE(audited_host.durations.is_compliant());
}

TEST_F(StepCheckpointTest, StepForwardAfterACorruptCheckpointContradictsEarlierAnswers) {
  record_undone_step();
  store_blocks();
  expire_files(block_count_before_period);
  std::filesystem::resize_file(get_marker_path(), 10);
  EXPECT_TRUE(is_wrong_period_contradicted());
  expire_file();
  EXPECT_TRUE(is_wrong_period_contradicted());
  EXPECT_EQ(audit_period({true_time - 11s, true_time - 1s}, Grade::kProved), 10s);
  EXPECT_TRUE(has_checkpoint_defect());
}

TEST_F(StepCheckpointTest, DeletionAfterReadingTheCheckpointRepeatsTheRead) {
  record_undone_step();
  store_blocks();
  const auto read_checkpoint = [this]() -> Result<StepCheckpoint> {
    StepCheckpoint checkpoint = read_checkpoints(history_directory).initial_checkpoint;
    expire_files(std::exchange(block_count_before_period, 0));
    return checkpoint;
  };
  EXPECT_THAT(retry_after_deletion(history_directory, read_checkpoint).value().steps,
              testing::SizeIs(1));
  EXPECT_FALSE(retry_after_deletion(history_directory, [this] {
    expire_file();
    return Result<>{};
  }));
}

TEST_F(StepCheckpointTest, RestoredFilesKeepTheCheckpoint) {
  record_undone_step();
  store_blocks();
  expire_files(block_count_before_period);
  for (const std::size_t file_count : {std::size_t{1}, std::size_t{3}, block_count_before_period}) {
    restore_files(block_count_before_period + 1 - file_count, block_count_before_period);
    for (std::size_t index = 0; index < file_count; ++index) {
      EXPECT_TRUE(is_wrong_period_contradicted()) << file_count << " " << index;
      expire_file();
    }
  }
  // One rotation deletes the restored file and the file of the checkpoint.
  restore_files(block_count_before_period, block_count_before_period);
  const std::size_t file_count = list_history_files(history_directory).value().size();
  HistoryWriter writer(history_directory, (file_count - 3) * kFileSize * 16 / 15 + 16);
  ASSERT_TRUE(writer.append_blocks({}));
  EXPECT_EQ(find_first_retained_number(history_directory), block_count_before_period + 2);
  EXPECT_TRUE(is_wrong_period_contradicted());
  EXPECT_THAT(read_checkpoints(history_directory).initial_checkpoint.steps, testing::SizeIs(1));
}

TEST_F(StepCheckpointTest, RestoredFileKeepsTheUnknownStepsOfACorruptCheckpoint) {
  record_undone_step();
  store_blocks();
  expire_files(block_count_before_period);
  std::filesystem::resize_file(get_marker_path(), 10);
  restore_files(block_count_before_period, block_count_before_period);
  for (int deletion_count = 0; deletion_count < 2; ++deletion_count) {
    EXPECT_TRUE(is_wrong_period_contradicted()) << deletion_count;
    EXPECT_TRUE(has_checkpoint_defect());
    expire_file();
  }
}

TEST_F(StepCheckpointTest, ShortContradictionDoesNotMoveTheDefaultPeriod) {
  expected_error.reset();
  reboot_host();
  blocks.clear();
  run_for(8s);
  set_server_errors(6, 200ms);
  run_for(1min);
  store_blocks();
  const AuditReport report = audit_host(state_directory.get_path(), {.tolerance = 1ms}).value();
  EXPECT_GT(get_duration(report, Grade::kContradicted), 0s);
  EXPECT_GE(read_host_records(state_directory.get_path(), {.tolerance = 1ms}).period.value().begin,
            report.host.period.begin);
}

TEST_F(StepCheckpointTest, DeletionRewritesATornCheckpoint) {
  record_undone_step();
  store_blocks();
  std::ignore = state_directory.write_file("history/0000000002.oldest", std::string(10, '\0'));
  expire_file();
  EXPECT_FALSE(has_checkpoint_defect());
}

TEST_F(StepCheckpointTest, CrashDuringTheWriteOfACheckpointLeavesNoDefect) {
  record_undone_step();
  store_blocks();
  expire_files(block_count_before_period - 1);
  const auto crash_during_write = [this] {
    const rlimit limit{10, 10};
    setrlimit(RLIMIT_FSIZE, &limit);
    std::signal(SIGXFSZ, [](int) { std::_Exit(7); });
    expire_file();
  };
  EXPECT_EXIT(crash_during_write(), testing::ExitedWithCode(7), "");
  EXPECT_FALSE(has_checkpoint_defect());
  expire_file();
  EXPECT_FALSE(has_checkpoint_defect());
  EXPECT_TRUE(is_wrong_period_contradicted());
}

TEST_F(StepCheckpointTest, RestoredStepForwardDoesNotPairWithALaterStepBack) {
  record_undone_step();
  const std::size_t first_restored_number = block_count_before_period;
  record_undone_step();
  store_blocks();
  expire_files(block_count_before_step);
  ASSERT_TRUE(is_wrong_period_contradicted());
  for (const std::size_t last_number : {first_restored_number, block_count_before_step}) {
    restore_files(first_restored_number, last_number);
    EXPECT_TRUE(is_wrong_period_contradicted()) << last_number;
    remove_files(first_restored_number, last_number);
  }
}

TEST_F(StepCheckpointTest, NoRangeOfRestoredFilesPassesAWrongAnswer) {
  record_undone_step();
  const Period first_wrong_period = wrong_period;
  record_undone_step();
  store_blocks();
  expire_files(block_count_before_step);
  for (std::size_t first_number = 1; first_number <= block_count_before_step; first_number += 6) {
    for (std::size_t last_number = first_number; last_number <= block_count_before_step;
         last_number += 7) {
      SCOPED_TRACE(fmt::format("files {} to {}", first_number, last_number));
      restore_files(first_number, last_number);
      EXPECT_EQ(audit_period(first_wrong_period, Grade::kProved), 0s);
      EXPECT_EQ(audit_period(wrong_period, Grade::kProved), 0s);
      EXPECT_EQ(audit_period({true_time - 11s, true_time - 1s}, Grade::kProved), 10s);
      remove_files(first_number, last_number);
    }
  }
}

TEST_F(StepCheckpointTest, RestoredFilesBetweenDeletedStepsOfAnEarlierBootAreContradicted) {
  record_undone_step();
  reboot_host();
  run_for(1min);
  store_blocks();
  expire_files(blocks.size() - 2);
  restore_files(block_count_before_period, block_count_before_period + 6);
  EXPECT_TRUE(is_wrong_period_contradicted());
}

TEST_F(StepCheckpointTest, DeletedStepBackContradictsEarlierRestoredFiles) {
  run_for(2min);
  const Period period{true_time - 90s, true_time - 80s};
  const std::size_t restored_count = blocks.size();
  record_undone_step(1s);
  blocks.resize(block_count_before_period + 2);
  store_blocks();
  remove_files(blocks.size(), blocks.size());
  expire_files(block_count_before_period);
  restore_files(1, restored_count);
  EXPECT_EQ(audit_period(period, Grade::kContradicted), 10s);
}

TEST_F(StepCheckpointTest, FreezeAfterARestoredFileOrASkippedNumberKeepsEarlierAnswers) {
  expect_grade_between_steps(0s, 200ms, Grade::kProved);
  const std::size_t number = find_first_retained_number(history_directory).value();
  restore_files(number - 1, number - 1);
  for (std::size_t old_number = blocks.size() + 1; old_number > number; --old_number) {
    std::filesystem::rename(history_directory / format_file_name(old_number),
                            history_directory / format_file_name(old_number + 1));
  }
  EXPECT_EQ(audit_period({true_time - 170s, true_time - 160s}, Grade::kProved), 10s);
}

TEST_F(StepCheckpointTest, StepBackThatIsUndoneInTwoStepsIsContradicted) {
  expected_error.reset();
  run_for(30s);
  wrong_period = {true_time + 50s, true_time + 60s};
  for (const Duration server_error : {-200ms, -100ms, 0ms}) {
    set_server_errors(6, server_error);
    run_for(2min);
  }
  store_blocks();
  EXPECT_TRUE(is_wrong_period_contradicted());
}

TEST_F(StepCheckpointTest, DeletedStepForwardOfAnotherMachineIsNotUndone) {
  expected_error.reset();
  set_server_errors(6, -200ms);
  reboot_host();
  blocks.clear();
  run_for(1min);
  set_server_errors(6, 0s);
  run_for(1min);
  reboot_host();
  for (HistoryBlock& block : blocks) {
    block.counter_identity.machine_id = "image";
  }
  const std::size_t image_block_count = blocks.size();
  record_undone_step();
  store_blocks();
  expire_files(image_block_count - 2);
  expect_contradiction_across_deletions();
}

TEST_F(StepCheckpointTest, StepBackInUnreadableFilesIsStillUndone) {
  expected_error.reset();
  run_for(1min);
  const std::size_t intact_count = blocks.size();
  set_server_errors(6, -200ms);
  run_for(1min);
  reboot_host();
  const std::size_t last_unreadable_number = blocks.size();
  record_undone_step();
  store_blocks();
  for (std::size_t number = intact_count + 1; number <= last_unreadable_number; ++number) {
    std::ignore = state_directory.write_file("history/" + format_file_name(number),
                                             std::string(kFileSize, '\0'));
  }
  EXPECT_TRUE(is_wrong_period_contradicted());
  expire_files(block_count_before_period);
  EXPECT_TRUE(is_wrong_period_contradicted());
}

TEST_F(StepCheckpointTest, StepBackInArchivedFilesIsStillUndone) {
  record_undone_step();
  store_blocks();
  ASSERT_TRUE(is_wrong_period_contradicted());
  remove_files(1, block_count_before_period);
  EXPECT_TRUE(is_wrong_period_contradicted());
}

// An earlier release and a failed write both leave no checkpoint.
TEST_F(StepCheckpointTest, StepBackThatWasDeletedWithoutACheckpointIsStillUndone) {
  record_undone_step();
  store_blocks();
  expire_files(block_count_before_period);
  ASSERT_TRUE(is_wrong_period_contradicted());
  ASSERT_TRUE(std::filesystem::remove(get_marker_path()));
  EXPECT_TRUE(is_wrong_period_contradicted());
}

TEST_F(StepCheckpointTest, StepBackAcrossARebootIsUndone) {
  record_undone_step(1s);
  store_blocks();
  EXPECT_TRUE(is_wrong_period_contradicted());
  expire_files(block_count_before_step);
  expect_contradiction_across_deletions();
}

TEST_F(StepCheckpointTest, StepBackByLessThanTheDowntimeIsUndone) {
  record_undone_step(1min);
  store_blocks();
  EXPECT_KNOWN_FAILURE(is_wrong_period_contradicted(),
                       "journal/bug-retention-forgets-step-back.md");
}

TEST_F(StepCheckpointTest, StepBackAcrossADeletedCounterChangeIsStillUndone) {
  record_undone_step(1s);
  // Converts the reboot to a change of the counter source within one boot.
  const std::string boot_id = blocks.front().counter_identity.boot_id;
  for (HistoryBlock& block : blocks) {
    if (std::exchange(block.counter_identity.boot_id, boot_id) != boot_id) {
      block.counter_identity.source_name = "other";
    }
    for (ClockSample& sample : block.clock_samples) {
      sample.monotonic_time_ns = sample.system_time_ns;
    }
  }
  store_blocks();
  ASSERT_TRUE(is_wrong_period_contradicted());
  expire_files(block_count_before_step);
  expect_contradiction_across_deletions();
}

TEST_F(StepCheckpointTest, UnknownStepsAreNoDefectWithoutAStepForward) {
  run_for(2min);
  store_blocks();
  remove_files(1, 2);
  expire_files(2);
  EXPECT_FALSE(has_checkpoint_defect());
}

TEST_F(StepCheckpointTest, RestoringEveryFileRemovesUnknownSteps) {
  const Period earlier_period = record_freeze();
  store_blocks();
  remove_files(1, 2);
  expire_files(2);
  restore_files(2, 4);
  EXPECT_EQ(audit_period(earlier_period, Grade::kContradicted), 10s);
  EXPECT_TRUE(has_checkpoint_defect());
  restore_files(1, 1);
  for (int deletion_count = 0; deletion_count < 6; ++deletion_count) {
    EXPECT_EQ(audit_period(earlier_period, Grade::kProved), 10s) << deletion_count;
    EXPECT_FALSE(has_checkpoint_defect());
    expire_file();
  }
}

TEST_F(StepCheckpointTest, RestoringEveryFileKeepsTheContradictionsOfItsSteps) {
  record_undone_step();
  const Period first_wrong_period = wrong_period;
  const std::size_t removed_count = block_count_before_period;
  record_undone_step();
  store_blocks();
  remove_files(1, removed_count);
  expire_files(block_count_before_step - removed_count);
  restore_files(1, block_count_before_step);
  EXPECT_EQ(audit_period(first_wrong_period, Grade::kContradicted), 10s);
  EXPECT_TRUE(is_wrong_period_contradicted());
  EXPECT_FALSE(has_checkpoint_defect());
}

TEST_F(StepCheckpointTest, PartialRestoreBeforeAFreezeKeepsTheGrades) {
  const Period earlier_period = record_freeze();
  const std::size_t first_boot_block_count = blocks.size();
  reboot_host();
  run_for(1min);
  store_blocks();
  std::size_t expired_count = 0;
  for (const std::size_t file_count : {first_boot_block_count - 2, blocks.size() - 2}) {
    expire_files(file_count - std::exchange(expired_count, file_count));
    restore_files(1, block_count_before_step);
    EXPECT_EQ(audit_period(earlier_period, Grade::kProved), 10s) << file_count;
    EXPECT_TRUE(is_wrong_period_contradicted()) << file_count;
    remove_files(block_count_before_period + 1, block_count_before_step);
    EXPECT_EQ(audit_period(earlier_period, Grade::kProved), 10s) << file_count;
    remove_files(1, block_count_before_period);
  }
}

TEST_F(StepCheckpointTest, DeletedDisproofContradictsRestoredFiles) {
  record_false_declarations();
  wrong_period = {true_time - 90s, true_time - 80s};
  const std::size_t restored_count = blocks.size() - 2;
  set_one_way_delay(100us);
  run_for(1min);
  declare_delays(0us);
  reboot_host();
  for (TestServer& server : servers) {
    server.reverse_delay = 200us;
  }
  run_for(2min);
  expect_contradiction_after_restore(restored_count);
}

TEST_F(StepCheckpointTest, DeletedRebootThatLostADisproofContradictsRestoredFiles) {
  record_false_declarations();
  wrong_period = {true_time - 90s, true_time - 80s};
  const std::size_t restored_count = blocks.size() - 2;
  lose_disproof(200us);
  expect_contradiction_after_restore(restored_count);
}

TEST_F(StepCheckpointTest, DeletionAfterADisproofPassesNoWrongAnswer) {
  expect_no_wrong_answer_to_pass([this](std::size_t /*number*/) { expire_file(); });
}

TEST_F(StepCheckpointTest, ArchivalAfterADisproofPassesNoWrongAnswer) {
  expect_no_wrong_answer_to_pass([this](std::size_t number) { remove_files(number, number); });
}

TEST_F(StepCheckpointTest, DeletedDisproofDoesNotContradictLaterAnswers) {
  record_false_declarations();
  set_one_way_delay(100us);
  run_for(1min);
  const Period period{true_time, true_time + 5min};
  run_for(5min);
  store_blocks();
  for (std::size_t number = 1; number < blocks.size() - 1; ++number) {
    expire_file();
    EXPECT_EQ(audit_period(period, Grade::kContradicted), 0s) << number;
  }
  EXPECT_GT(audit_period(period, Grade::kProved), 0s);
  EXPECT_THAT(read_checkpoints(history_directory).initial_checkpoint.declaration_uses,
              testing::IsEmpty());
}

TEST_F(StepCheckpointTest, DisproofsBeyondTheSizeLimitStillContradictRestoredFiles) {
  record_false_declarations();
  wrong_period = {true_time - 90s, true_time - 80s};
  const std::size_t restored_count = blocks.size() - 2;
  blocks[restored_count - 1].is_continued = false;
  set_one_way_delay(100us);
  run_for(1min);
  declare_delays(0us);
  reboot_host();
  set_one_way_delay(150us);
  run_for(5min);
  store_blocks();
  expire_files(blocks.size() - 5);
  StepCheckpoint checkpoint = read_checkpoints(history_directory).initial_checkpoint;
  for (int index = 0; index < 1024; ++index) {
    checkpoint.disproofs.push_back(
        {.server_name = std::to_string(index), .time = true_time - 1min});
  }
  ASSERT_TRUE(write_retention_marker(get_marker_path(), encode_step_checkpoint(checkpoint)));
  expire_file();
  restore_files(1, restored_count);
  EXPECT_TRUE(is_wrong_period_contradicted());
  EXPECT_EQ(audit_period({true_time - 11s, true_time - 1s}, Grade::kProved), 10s);
}

TEST_F(StepCheckpointTest, FailedWriteOfACheckpointIsRetried) {
  record_undone_step();
  store_blocks();
  expire_files(block_count_before_period - 1);
  const std::size_t file_count = list_history_files(history_directory).value().size();
  HistoryWriter writer(history_directory, (file_count - 2) * kFileSize * 16 / 15 + 16);
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  const rlimit limit{100, original_limit.rlim_max};
  const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &limit);
  std::ignore = writer.append_blocks({});
  setrlimit(RLIMIT_FSIZE, &original_limit);
  std::signal(SIGXFSZ, original_handler);
  EXPECT_EQ(find_first_retained_number(history_directory), block_count_before_period + 1);
  EXPECT_TRUE(is_wrong_period_contradicted());
  ASSERT_TRUE(writer.append_blocks({}));
  EXPECT_FALSE(has_unknown_steps(read_checkpoints(history_directory).initial_checkpoint.steps));
  EXPECT_TRUE(is_wrong_period_contradicted());
}

TEST_F(StepCheckpointTest, ExitBeforeTheCreationOfAFileSkipsNoNumber) {
  const std::filesystem::path path = history_directory / format_file_name(1);
  std::filesystem::create_directories(path);
  ASSERT_FALSE(HistoryWriter(history_directory, kDefaultHistorySize).append_blocks({}));
  std::filesystem::remove(path);
  ASSERT_TRUE(HistoryWriter(history_directory, kDefaultHistorySize).append_blocks({}));
  EXPECT_TRUE(std::filesystem::exists(path));
}

/// `omitted_size` is the size of the empty fields that `version` lacks.
void expect_readable_version(std::uint8_t version, std::size_t omitted_size) {
  StepCheckpoint checkpoint;
  checkpoint.steps = {{.size_ns = -5}};
  checkpoint.machine_id = "machine";
  Bytes bytes = encode_step_checkpoint(checkpoint);
  bytes.front() = version;
  bytes.resize(bytes.size() - omitted_size - sizeof(std::uint32_t));
  ByteWriter(bytes).write_number(compute_crc32(bytes));
  EXPECT_EQ(decode_step_checkpoint(bytes).value().machine_id, "machine");
}

TEST(StepCheckpointFormatTest, Version3IsReadable) {
  expect_readable_version(3, sizeof(std::uint32_t) + 2);  // One list and two optionals.
}

TEST(StepCheckpointFormatTest, Version2IsReadable) {
  expect_readable_version(2, 4 * sizeof(std::uint32_t) + 2);  // Four lists and two optionals.
}

TEST(StepCheckpointFormatTest, Version1IsReadable) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_number(std::uint32_t{1});
  // An empty boot ID and counter source, and run ID 0.
  writer.write_bytes(Bytes(16));
  writer.write_number(std::uint64_t{77});
  writer.write_number(std::uint32_t{1});
  writer.write_number(-5.0);
  writer.write_number(1.0);
  writer.write_number(std::int64_t{9});
  writer.write_bytes(Bytes(2 * sizeof(Segment) + 2));
  writer.write_number(compute_crc32(bytes));
  const StepCheckpoint checkpoint = decode_step_checkpoint(bytes).value();
  EXPECT_EQ(checkpoint.end_counter, 77);
  EXPECT_EQ(checkpoint.steps.at(0).size_ns, -5);
}

TEST_F(StepCheckpointTest, CorruptCheckpointIsADefect) {
  StepCheckpoint checkpoint;
  checkpoint.steps = {{.size_ns = -5}};
  const Bytes bytes = encode_step_checkpoint(checkpoint);
  EXPECT_EQ(decode_step_checkpoint(bytes).value().steps.at(0).size_ns, -5);
  for (std::size_t index = 1; index < bytes.size(); ++index) {
    EXPECT_FALSE(decode_step_checkpoint(ByteView(bytes).first(index))) << index;
    Bytes corrupt_bytes = bytes;
    corrupt_bytes[index] ^= 0x80;
    EXPECT_FALSE(decode_step_checkpoint(corrupt_bytes)) << index;
  }
  store_blocks();
  std::ignore = state_directory.write_file("history/0000000001.oldest", "text");
  EXPECT_TRUE(has_checkpoint_defect());
}

}  // namespace
}  // namespace curlew
