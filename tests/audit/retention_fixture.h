#pragma once

#include <gmock/gmock.h>

#include "audit/host_audit.h"
#include "audit/late_evidence_fixture.h"
#include "history/retention.h"
#include "support/temporary_directory.h"

namespace curlew {

/// Audits a recorded history after the size limit has thinned its first blocks.
class RetentionTest : public LateEvidenceTest {
 public:
  /// Stores each block in a file whose number is its index plus 1, and copies them to the archive.
  void store_blocks() {
    flush_history();
    std::filesystem::create_directory(history_directory);
    for (std::size_t index = 0; index < blocks.size(); ++index) {
      Bytes bytes;
      append_history_block(blocks[index], bytes);
      std::ignore =
          state_directory.write_file("history/" + get_file_name(index + 1), view_as_text(bytes));
    }
    std::filesystem::copy(history_directory, archive_directory.get_path() / "archive");
  }

  /// Makes `archive_directory` a state directory with only these files, which the audit includes.
  void restore_files(std::size_t first_number, std::size_t last_number) {
    const std::filesystem::path directory = archive_directory.get_path() / kHistoryDirectoryName;
    std::filesystem::remove_all(directory);
    std::filesystem::create_directory(directory);
    for (std::size_t number = first_number; number <= last_number; ++number) {
      std::filesystem::copy(archive_directory.get_path() / "archive" / get_file_name(number),
                            directory);
    }
    audited_directories = {state_directory.get_path(), archive_directory.get_path()};
  }

  void remove_files(std::size_t first_number, std::size_t last_number) const {
    for (std::size_t number = first_number; number <= last_number; ++number) {
      ASSERT_TRUE(std::filesystem::remove(history_directory / get_file_name(number)));
    }
  }

  /// Lowers the size limit until it has thinned `file_count` more files.
  void expire_files(std::size_t file_count) const {
    std::uint64_t evidence_size = 0;
    std::uint64_t kept_size = 0;
    std::size_t complete_count = 0;
    for (const HistoryFile& file : list_files()) {
      evidence_size += file.is_thinned ? file.size : 0;
      kept_size += !file.is_thinned && ++complete_count > file_count ? file.size : 0;
    }
    ASSERT_TRUE(expire_history_files({.series = kSeries, .path = history_directory / "open"},
                                     kept_size + std::min(evidence_size, kept_size)));
    ASSERT_EQ(std::ranges::count(list_files(), false, &HistoryFile::is_thinned),
              complete_count - file_count);
  }

  [[nodiscard]] std::vector<HistoryFile> list_files() const {
    return list_history_files(history_directory).value();
  }

  [[nodiscard]] Duration audit_period(const Period& period, Grade grade) const {
    return get_duration(
        curlew::audit_host(audited_directories, {period.begin, period.end, 1ms}).value(), grade);
  }

  /// Records a step back, optionally at a reboot, and its reversal. Sets `wrong_period` and the
  /// counts.
  void record_undone_step(std::optional<Duration> downtime = {}) {
    expected_error.reset();
    run_for(30s);
    set_server_errors(6, downtime ? -20s : -200ms);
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

  [[nodiscard]] bool is_wrong_period_contradicted() const {
    return audit_period(wrong_period, Grade::kContradicted) == 10s;
  }

  void expect_contradiction_across_expiries() const {
    for (int expiry_count = 0; expiry_count < 5; ++expiry_count) {
      EXPECT_TRUE(is_wrong_period_contradicted()) << expiry_count;
      expire_files(1);
    }
  }

  [[nodiscard]] static std::string get_file_name(std::size_t number) {
    return HistoryFile{kSeries, number}.format_name();
  }

  static constexpr const char* kSeries = "0123456789abcdef";
  Period wrong_period;
  std::size_t block_count_before_step = 0;
  std::size_t block_count_before_period = 0;
  TemporaryDirectory state_directory;
  TemporaryDirectory archive_directory;
  std::filesystem::path history_directory = state_directory.get_path() / kHistoryDirectoryName;
  std::vector<std::filesystem::path> audited_directories{state_directory.get_path()};
};

}  // namespace curlew
