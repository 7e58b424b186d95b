#include <gmock/gmock.h>

#include "audit/retention_marker.h"
#include "audit/step_checkpoint_fixture.h"

namespace curlew {
namespace {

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

}  // namespace
}  // namespace curlew
