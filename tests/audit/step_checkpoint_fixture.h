#pragma once

#include <gmock/gmock.h>

#include "audit/history_files.h"
#include "audit/history_order.h"
#include "audit/late_evidence_fixture.h"
#include "audit/step_checkpoint.h"
#include "support/temporary_directory.h"

namespace curlew {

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

}  // namespace curlew
