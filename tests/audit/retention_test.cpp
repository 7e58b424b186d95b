#include <sys/resource.h>

#include <csignal>

#include "audit/retention_fixture.h"
#include "history/history_reader.h"

namespace curlew {
namespace {

class ExpiredStepTest : public RetentionTest {
 public:
  /// Checks the grade of 10 s between two steps, after each expiry of an earlier block.
  void expect_grade_between_steps(Duration first_error, const std::function<void()>& make_step,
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
    make_step();
    run_for(1min);
    store_blocks();
    for (std::size_t index = 0; index < earlier_block_count; ++index) {
      expire_files(1);
      EXPECT_EQ(audit_period(period, expected_grade), 10s) << index;
    }
  }
};

TEST_F(ExpiredStepTest, StepBackIsStillUndone) {
  expect_grade_between_steps(
      -200ms, [this] { set_server_errors(6, 0s); }, Grade::kContradicted);
}

TEST_F(ExpiredStepTest, StepForwardIsStillUndone) {
  expect_grade_between_steps(
      200ms, [this] { set_server_errors(6, 0s); }, Grade::kContradicted);
}

TEST_F(ExpiredStepTest, ReportedFreezeKeepsEarlierAnswers) {
  expect_grade_between_steps(
      0s, [this] { report_freeze(200ms); }, Grade::kProved);
}

TEST_F(RetentionTest, QuietHistoryKeepsAFewBlocksAndIsAuditedFromItsFirstCompleteFile) {
  run_for(30min);
  store_blocks();
  expire_files(30);
  const std::uint64_t evidence_size = list_files().front().size;
  for (int expiry_count = 0; expiry_count < 20; ++expiry_count) {
    expire_files(7);
  }
  EXPECT_LT(list_files().front().size, evidence_size + evidence_size / 10);
  EXPECT_EQ(std::ranges::count(list_files(), true, &HistoryFile::is_thinned), 1);
  const AuditReport report = curlew::audit_host(audited_directories, {.tolerance = 1ms}).value();
  EXPECT_TRUE(report.host.durations.is_compliant());
  EXPECT_NEAR(to_seconds(report.host.period.begin - blocks[169].system_time), 0, 1e-3);
}

TEST_F(RetentionTest, ExpiredAlarmsAreStillListed) {
  const UnixTime begin = true_time;
  run_outage(5min);
  run_for(5min);
  store_blocks();
  const auto count_alarms = [&] {
    return curlew::audit_host(audited_directories, {.begin = begin}).value().alarms.size();
  };
  ASSERT_EQ(count_alarms(), 2U);
  expire_files(blocks.size() - 2);
  EXPECT_EQ(count_alarms(), 2U);
}

TEST_F(RetentionTest, ExpiryDuringAReadRepeatsTheRead) {
  store_blocks();
  int read_count = 0;
  const auto read_files = [&](const std::vector<HistoryFile>& files) -> Result<bool> {
    if (read_count++ != 1) {
      expire_files(1);
    }
    return files.front().is_thinned;
  };
  EXPECT_TRUE(read_host_files(audited_directories, read_files).value());
  EXPECT_FALSE(read_host_files(audited_directories, read_files));
}

TEST_F(RetentionTest, CrashOrFullDiskDuringAnExpiryLosesNoBlock) {
  record_undone_step();
  store_blocks();
  expire_files(block_count_before_period - 1);
  const std::size_t file_count = list_files().size();
  const auto expire_on_full_disk = [this](sighandler_t handler) {
    const rlimit limit{10, 10};
    setrlimit(RLIMIT_FSIZE, &limit);
    std::signal(SIGXFSZ, handler);
    std::_Exit(expire_history_files({.path = history_directory / "open"}, 0) ? 0 : 8);
  };
  EXPECT_EXIT(expire_on_full_disk([](int) { std::_Exit(7); }), testing::ExitedWithCode(7), "");
  EXPECT_EXIT(expire_on_full_disk(SIG_IGN), testing::ExitedWithCode(8), "");
  EXPECT_EQ(list_files().size(), file_count);
  expect_contradiction_across_expiries();
}

TEST_F(RetentionTest, FilesThatACrashKeptBesideTheirEvidenceCountOnce) {
  record_undone_step(1s);
  store_blocks();
  expire_files(block_count_before_step);
  const auto backup_directory = archive_directory.get_path() / "backup";
  std::filesystem::copy(history_directory, backup_directory);
  expire_files(5);
  std::filesystem::copy(backup_directory, history_directory,
                        std::filesystem::copy_options::skip_existing);
  expect_contradiction_across_expiries();
  EXPECT_EQ(audit_period({true_time - 11s, true_time - 1s}, Grade::kProved), 10s);
}

TEST_F(RetentionTest, StepBackThatIsUndoneInTwoStepsIsContradicted) {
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

TEST_F(RetentionTest, ExpiredStepForwardOfAnotherMachineIsNotUndone) {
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
  expect_contradiction_across_expiries();
}

TEST_F(RetentionTest, StepBackInUnreadableFilesIsStillUndone) {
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
    std::ignore =
        state_directory.write_file("history/" + get_file_name(number), std::string(1000, '\0'));
  }
  EXPECT_TRUE(is_wrong_period_contradicted());
  expire_files(block_count_before_period);
  EXPECT_TRUE(is_wrong_period_contradicted());
}

TEST_F(RetentionTest, StepBackInArchivedFilesIsStillUndone) {
  record_undone_step();
  store_blocks();
  remove_files(1, block_count_before_period);
  EXPECT_TRUE(is_wrong_period_contradicted());
}

TEST_F(RetentionTest, StepBackAcrossARebootIsUndone) {
  record_undone_step(1s);
  store_blocks();
  EXPECT_TRUE(is_wrong_period_contradicted());
  expire_files(block_count_before_step);
  expect_contradiction_across_expiries();
}

TEST_F(RetentionTest, StepBackByLessThanTheDowntimeIsUndone) {
  record_undone_step(1min);
  store_blocks();
  EXPECT_TRUE(is_wrong_period_contradicted());
}

TEST_F(RetentionTest, StepBackAcrossAnExpiredCounterChangeIsStillUndone) {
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
  expect_contradiction_across_expiries();
}

TEST_F(RetentionTest, NoRangeOfArchivedFilesPassesAWrongAnswer) {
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
    }
  }
}

TEST_F(RetentionTest, ExpiredStepBackContradictsEarlierArchivedFiles) {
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

class ExpiredDisproofTest : public RetentionTest {
 public:
  void expect_contradiction_in_archive(const std::function<void()>& disprove) {
    record_false_declarations();
    wrong_period = {true_time - 90s, true_time - 80s};
    const std::size_t restored_count = blocks.size() - 2;
    disprove();
    store_blocks();
    ASSERT_TRUE(is_wrong_period_contradicted());
    expire_files(blocks.size() - 2);
    restore_files(1, restored_count);
    EXPECT_TRUE(is_wrong_period_contradicted());
  }

  /// Disproves false declarations, and audits after each call of `delete_file`.
  void expect_no_wrong_answer_to_pass(const std::function<void(std::size_t)>& delete_file) {
    record_false_declarations();
    set_one_way_delay(100us);
    run_for(30s);
    store_blocks();
    for (std::size_t number = 1; number < blocks.size() - 1; ++number) {
      delete_file(number);
      EXPECT_EQ(audit_period({wrong_times.front(), wrong_times.back()}, Grade::kProved), 0s)
          << number;
    }
  }
};

TEST_F(ExpiredDisproofTest, ContradictsArchivedFiles) {
  expect_contradiction_in_archive([this] {
    set_one_way_delay(100us);
    run_for(1min);
    declare_delays(0us);
    reboot_host();
    for (TestServer& server : servers) {
      server.reverse_delay = 200us;
    }
    run_for(2min);
  });
}

TEST_F(ExpiredDisproofTest, RebootThatLostItContradictsArchivedFiles) {
  expect_contradiction_in_archive([this] { lose_disproof(200us); });
}

TEST_F(ExpiredDisproofTest, NoExpiryPassesAWrongAnswer) {
  expect_no_wrong_answer_to_pass([this](std::size_t /*number*/) { expire_files(1); });
}

TEST_F(ExpiredDisproofTest, NoArchivalPassesAWrongAnswer) {
  expect_no_wrong_answer_to_pass([this](std::size_t number) { remove_files(number, number); });
}

TEST_F(ExpiredDisproofTest, DoesNotContradictLaterAnswers) {
  record_false_declarations();
  set_one_way_delay(100us);
  run_for(1min);
  const Period period{true_time, true_time + 5min};
  run_for(5min);
  store_blocks();
  for (std::size_t number = 1; number < blocks.size() - 1; ++number) {
    expire_files(1);
    EXPECT_EQ(audit_period(period, Grade::kContradicted), 0s) << number;
  }
  EXPECT_GT(audit_period(period, Grade::kProved), 0s);
}

TEST_F(ExpiredDisproofTest, OldestCompleteBlockIsNotTakenForIt) {
  record_audited_minute();
  declare_delays(5ms);
  kill_host();
  stop_servers(6);
  start_host();
  run_for(1s);
  servers.assign(6, {});
  run_for(3min);
  store_blocks();
  const auto audit_contradicted_time = [this] {
    return get_duration(curlew::audit_host(audited_directories, {}).value(), Grade::kContradicted);
  };
  ASSERT_GT(audit_contradicted_time(), 0s);
  expire_files(blocks.size() - 6);
  EXPECT_EQ(audit_contradicted_time(), 0s);
}

}  // namespace
}  // namespace curlew
