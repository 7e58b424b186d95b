#include <gmock/gmock.h>

#include "audit/step_checkpoint_fixture.h"

namespace curlew {
namespace {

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

}  // namespace
}  // namespace curlew
