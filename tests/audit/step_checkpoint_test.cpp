#include <gmock/gmock.h>

#include "audit/step_checkpoint_fixture.h"
#include "support/known_failure.h"

namespace curlew {
namespace {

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

}  // namespace
}  // namespace curlew
