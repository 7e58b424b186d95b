

#include <gmock/gmock.h>
#include <linux/capability.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <numeric>
#include <thread>

#include "history/history_reader.h"
#include "history/history_writer.h"
#include "history/test_block.h"
#include "support/fixture_file.h"
#include "support/fsync_hook.h"
#include "support/temporary_directory.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class HistoryFilesTest : public testing::Test {
 protected:
  std::vector<std::uint64_t> read_run_ids() {
    run_ids.clear();
    defects = read_history(list_files(),
                           [this](const StoredBlock& stored) { collect_run_id(stored.block); })
                  .value()
                  .messages;
    return run_ids;
  }

  [[nodiscard]] std::vector<HistoryFile> list_files() const {
    return list_history_files(history_directory).value();
  }
  [[nodiscard]] std::filesystem::path get_newest_path() const { return list_files().back().path; }

  TemporaryDirectory state_directory;
  std::filesystem::path history_directory = state_directory.get_path() / kHistoryDirectoryName;
  std::vector<std::uint64_t> run_ids;
  std::vector<std::string> defects;
  BlockHandler collect_run_id = [this](const HistoryBlock& block) {
    run_ids.push_back(block.run_id);
  };
};

TEST_F(HistoryFilesTest, ReadsTheVersion1Fixture) {
  std::vector<HistoryBlock> blocks;
  const auto add_block = [&blocks](const HistoryBlock& block) { blocks.push_back(block); };
  history_directory = CURLEW_SOURCE_DIRECTORY "/tests/audit/fixtures/v1/history";
  EXPECT_THAT(
      read_history(list_files(), [&](const StoredBlock& stored) { add_block(stored.block); })
          .value()
          .messages,
      testing::IsEmpty());
  EXPECT_THAT(decode_history_blocks(encode_block(1), add_block), testing::IsEmpty());
  EXPECT_THAT(blocks, ElementsAre(make_block(1), make_block(1)));
}

TEST_F(HistoryFilesTest, ReadsBlocksOfEveryVersionFromOneFile) {
  HistoryBlock version_2_block = make_block(2);
  version_2_block.host_name = "capture-1";
  version_2_block.declarations = {2, Rate{500'000}, Rate{15'000}, 100};
  version_2_block.servers[1] = {"b1", "192.0.2.1:123", {{90us, 80us}, 5us}, true, 1, 0x4750'5300};
  version_2_block.clock_samples = {{{2'000'000'000, 2'000'000'050}, 1'800'000'001'000'000'000, 7}};
  HistoryBlock version_3_block = version_2_block;
  version_3_block.max_slew_ppm = 100;
  version_3_block.servers[1].group = "roof";
  version_3_block.servers[1].route_change_time = UnixTime{1'800'000'010s};
  HistoryBlock version_4_block = version_3_block;
  version_4_block.servers[1].min_round_trip = 160us;
  version_4_block.stalled_commits = {{3'000'000'000, 4'000'000'000}};
  version_4_block.is_continued = true;
  HistoryBlock version_5_block = version_4_block;
  version_5_block.spans[0].undeclared_margins = {70'000, 80'000};
  version_5_block.servers[1].declarations.healthy_state = {20us, 1, 16s, 0x4750'5300};
  version_5_block.is_freeze_detectable = false;
  HistoryBlock version_6_block = version_5_block;
  version_6_block.withdrawals = {6'000'000'000, 7'000'000'000};
  HistoryBlock block = version_6_block;
  block.site = "london";
  block.servers[1].delay_faults = {{PathFaultKind::kDetour, PathDirection::kForward, 3ms, 20s},
                                   {PathFaultKind::kCongestion, PathDirection::kReverse, 1ms, 9s}};
  Bytes bytes;
  append_history_block(block, bytes);
  for (const char* version : {"v7", "v6", "v5", "v4", "v3", "v2", "v1"}) {
    ByteWriter(bytes).write_bytes(read_fixture(std::filesystem::path("audit/fixtures") / version /
                                               "history/0000000001.history"));
    append_history_block(block, bytes);
  }

  std::vector<HistoryBlock> blocks;
  const auto add_block = [&blocks](const HistoryBlock& decoded) { blocks.push_back(decoded); };
  EXPECT_THAT(decode_history_blocks(bytes, add_block), testing::IsEmpty());
  EXPECT_THAT(blocks, ElementsAre(block, block, block, version_6_block, block, version_5_block,
                                  block, version_4_block, block, version_3_block, block,
                                  version_2_block, block, make_block(1), block));
}

TEST_F(HistoryFilesTest, DecodesTheFaultOfAContradiction) {
  HistoryBlock block = make_block(1);
  block.servers[0].delay_faults = {{.kind = PathFaultKind::kContradiction, .age = 20s}};
  Bytes bytes;
  append_history_block(block, bytes);
  std::vector<PathFault> faults;
  const auto read_faults = [&faults](const HistoryBlock& decoded) {
    faults = decoded.servers[0].delay_faults;
  };
  EXPECT_THAT(decode_history_blocks(bytes, read_faults), testing::IsEmpty());
  EXPECT_EQ(faults, block.servers[0].delay_faults);
}

TEST_F(HistoryFilesTest, EncodesTheFixtureOfEveryVersion) {
  for (std::uint32_t version = 1; version <= kHistoryVersion; ++version) {
    const Bytes fixture =
        read_fixture(fmt::format("audit/fixtures/v{}/history/0000000001.history", version));
    Bytes bytes;
    const auto add_block = [&](const HistoryBlock& block) {
      append_history_block(block, bytes, version);
    };
    EXPECT_THAT(decode_history_blocks(fixture, add_block), testing::IsEmpty());
    EXPECT_EQ(bytes, fixture) << version;
  }
}

TEST_F(HistoryFilesTest, TruncationOrCorruptionAtAnyByteCostsThatBlockOnly) {
  for (std::size_t index = 1; index < encode_block(2).size(); ++index) {
    for (const bool is_truncated : {false, true}) {
      Bytes damaged_block = encode_block(2);
      damaged_block[index] ^= 0x10;
      Bytes bytes = encode_block(1);
      ByteWriter(bytes).write_bytes(
          ByteView(damaged_block).first(is_truncated ? index : damaged_block.size()));
      append_history_block(make_block(3), bytes);
      run_ids.clear();
      EXPECT_EQ(decode_history_blocks(bytes, collect_run_id).size(), 1U) << index;
      EXPECT_THAT(run_ids, ElementsAre(1, 3)) << index;
    }
  }
}

TEST_F(HistoryFilesTest, NewWriterContinuesTheSeriesAfterATornTail) {
  ASSERT_TRUE(HistoryWriter(history_directory, kDefaultHistorySize).append_blocks(encode_block(1)));
  std::filesystem::resize_file(get_newest_path(), 100);
  ASSERT_TRUE(HistoryWriter(history_directory, kDefaultHistorySize).append_blocks(encode_block(2)));
  EXPECT_THAT(read_run_ids(), ElementsAre(2));
  EXPECT_THAT(defects, ElementsAre(testing::HasSubstr(".history: offset 0: skipped 100 bytes")));
  EXPECT_EQ(list_files().at(0).series, list_files().at(1).series);
}

TEST_F(HistoryFilesTest, RotationKeepsTheNewestBlocksWithinTheSizeLimit) {
  std::filesystem::create_directory(history_directory);
  const std::filesystem::path foreign_path =
      state_directory.write_file("history/1.history.bak", "");
  const std::size_t block_size = encode_quiet_block(0).size();
  HistoryWriter writer(history_directory, 64 * block_size);
  for (std::uint64_t index = 0; index < 400; ++index) {
    ASSERT_TRUE(writer.append_blocks(encode_quiet_block(index)));
  }
  std::uint64_t total_size = 0;
  std::vector<std::uint64_t> indexes;
  ASSERT_TRUE(read_history(list_files(), [&](const StoredBlock& stored) {
    total_size += stored.bytes.size();
    indexes.push_back(get_block_index(stored.block));
  }));
  EXPECT_LE(total_size, 64 * block_size);
  // The evidence is the start of the run and the last expired block.
  std::vector<std::uint64_t> expected_indexes(5 + 1 + 56);
  std::iota(expected_indexes.begin(), expected_indexes.begin() + 5, 0);
  std::iota(expected_indexes.begin() + 5, expected_indexes.end(), 400 - 57);
  EXPECT_EQ(indexes, expected_indexes);
  EXPECT_TRUE(std::filesystem::exists(foreign_path));
}

TEST_F(HistoryFilesTest, EachAppendExpiresALimitedSize) {
  constexpr std::uint64_t kFileSize = 8 << 20;
  std::filesystem::create_directory(history_directory);
  for (std::uint64_t number = 1; number <= 6; ++number) {
    const std::string name = HistoryFile{.number = number}.format_name();
    std::filesystem::resize_file(
        state_directory.write_file("history/" + name, view_as_text(encode_quiet_block(number))),
        kFileSize);
  }
  HistoryWriter writer(history_directory, 1 << 20);
  std::uint64_t index = 7;
  for (const int expected_count : {4, 2, 0}) {
    ASSERT_TRUE(writer.append_blocks(encode_quiet_block(index++)));
    EXPECT_EQ(std::ranges::count(list_files(), kFileSize, &HistoryFile::size), expected_count);
  }
}

TEST_F(HistoryFilesTest, EvidenceIsKeptBeyondTheSizeLimit) {
  HistoryWriter writer(history_directory, 32 * encode_block(1).size());
  std::vector<std::uint64_t> expected_ids(100);
  std::iota(expected_ids.begin(), expected_ids.end(), 1);
  for (const std::uint64_t run_id : expected_ids) {
    ASSERT_TRUE(writer.append_blocks(encode_block(run_id)));
  }
  EXPECT_EQ(read_run_ids(), expected_ids);
  EXPECT_GE(std::ranges::count(list_files(), false, &HistoryFile::is_thinned), 8);
}

TEST_F(HistoryFilesTest, RetriesTheBlocksOfAFailedWrite) {
  const std::filesystem::path regular_file_path =
      state_directory.write_file(kHistoryDirectoryName, "");
  HistoryWriter writer(history_directory, kDefaultHistorySize);
  EXPECT_FALSE(writer.append_blocks(encode_block(1)));
  std::filesystem::remove(regular_file_path);
  EXPECT_TRUE(writer.append_blocks(encode_block(2)));
  EXPECT_THAT(read_run_ids(), ElementsAre(1, 2));
}

TEST_F(HistoryFilesTest, LongRunOfFsyncErrorsKeepsTheEarlierHistory) {
  // A file holds four blocks, and the retry buffer 32.
  HistoryWriter writer(history_directory, 64 * encode_block(1).size());
  FsyncHook hook;
  for (std::uint64_t run_id = 1; run_id <= 200; ++run_id) {
    hook.error_number = run_id <= 4 || run_id == 200 ? 0 : EIO;
    ASSERT_EQ(writer.append_blocks(encode_block(run_id)).has_value(), hook.error_number == 0);
  }
  std::vector<std::uint64_t> expected_ids(4 + 32);
  std::iota(expected_ids.begin(), expected_ids.end(), 1);
  expected_ids.push_back(200);
  EXPECT_EQ(read_run_ids(), expected_ids);
  EXPECT_THAT(defects, testing::IsEmpty());
}

TEST_F(HistoryFilesTest, ShortWritesOnAFullDiskLeaveNoDefectOrCopy) {
  HistoryWriter writer(history_directory, kDefaultHistorySize);
  ASSERT_TRUE(writer.append_blocks(encode_block(1)));

  // Like a full disk, the limit gives a short write and then an error.
  rlimit original_limit{};
  getrlimit(RLIMIT_FSIZE, &original_limit);
  const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
  int failure_count = 0;
  for (const std::uint64_t run_id : {2, 3, 4}) {
    const rlimit limit{run_id * encode_block(1).size() - 1, original_limit.rlim_max};
    setrlimit(RLIMIT_FSIZE, &limit);
    failure_count += writer.append_blocks(encode_block(run_id)) ? 0 : 1;
  }
  setrlimit(RLIMIT_FSIZE, &original_limit);
  std::signal(SIGXFSZ, original_handler);

  EXPECT_EQ(failure_count, 3);
  ASSERT_TRUE(writer.append_blocks(encode_block(5)));
  EXPECT_THAT(read_run_ids(), ElementsAre(1, 2, 3, 4, 5));
  EXPECT_THAT(defects, testing::IsEmpty());
}

TEST_F(HistoryFilesTest, DeletedFileIsCreatedAgain) {
  HistoryWriter writer(history_directory, kDefaultHistorySize);
  ASSERT_TRUE(writer.append_blocks(encode_block(1)));
  std::filesystem::remove(get_newest_path());
  ASSERT_TRUE(writer.append_blocks(encode_block(2)));
  EXPECT_THAT(read_run_ids(), ElementsAre(2));
  EXPECT_THAT(defects, testing::IsEmpty());
}

TEST_F(HistoryFilesTest, DoesNotReuseTheNameOfAnArchivedFile) {
  std::set<std::filesystem::path> paths;
  const auto write_new_file = [&](HistoryWriter& writer, ByteView bytes) {
    ASSERT_TRUE(writer.append_blocks(bytes));
    EXPECT_TRUE(paths.insert(get_newest_path()).second) << paths.size();
  };
  HistoryWriter writer(history_directory, kDefaultHistorySize);
  write_new_file(writer, {});
  std::filesystem::remove(get_newest_path());
  write_new_file(writer, encode_block(1));
  std::filesystem::resize_file(get_newest_path(), 0);
  write_new_file(writer, encode_block(2));
  std::filesystem::remove(get_newest_path());
  write_new_file(writer = {history_directory, kDefaultHistorySize}, encode_block(3));
  std::filesystem::remove_all(history_directory);
  write_new_file(writer = {history_directory, kDefaultHistorySize}, encode_block(4));
}

/// Runs `action` in a thread that lacks root's CAP_DAC_OVERRIDE.
void run_without_capabilities(const std::function<void()>& action) {
  std::thread([&action] {
    __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
    std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> capabilities{};
    ASSERT_EQ(syscall(SYS_capset, &header, capabilities.data()), 0);
    action();
  }).join();
}

TEST_F(HistoryFilesTest, ContinuesAfterReadOnlyFilesOfABackup) {
  ASSERT_TRUE(HistoryWriter(history_directory, kDefaultHistorySize).append_blocks(encode_block(1)));
  std::filesystem::permissions(get_newest_path(), std::filesystem::perms::owner_read);
  run_without_capabilities([this] {
    EXPECT_TRUE(
        HistoryWriter(history_directory, kDefaultHistorySize).append_blocks(encode_block(2)));
  });
  EXPECT_THAT(read_run_ids(), ElementsAre(1, 2));
}

TEST_F(HistoryFilesTest, UnreadableFileDoesNotExpire) {
  HistoryWriter writer(history_directory, 32 * encode_quiet_block(0).size());
  ASSERT_TRUE(writer.append_blocks(encode_block(7)));
  std::filesystem::permissions(get_newest_path(), std::filesystem::perms::none);
  run_without_capabilities([&writer] {
    for (std::uint64_t index = 0; index < 100; ++index) {
      ASSERT_TRUE(writer.append_blocks(encode_quiet_block(index)));
    }
  });
  std::filesystem::permissions(list_files().front().path, std::filesystem::perms::owner_read);
  EXPECT_THAT(read_run_ids(),
              testing::AllOf(testing::Contains(7), testing::SizeIs(testing::Le(33))));
}

TEST_F(HistoryFilesTest, LargeUnreadableFilesDoNotStopTheExpiry) {
  std::filesystem::create_directory(history_directory);
  std::vector<std::filesystem::path> paths;
  for (std::uint64_t number = 1; number <= 3; ++number) {
    paths.push_back(
        state_directory.write_file("history/" + HistoryFile{.number = number}.format_name(),
                                   view_as_text(encode_quiet_block(number))));
    std::filesystem::resize_file(paths.back(), number < 3 ? 16 << 20 : 2 << 20);
    if (number < 3) {
      std::filesystem::permissions(paths.back(), std::filesystem::perms::none);
    }
  }
  HistoryWriter writer(history_directory, 1 << 20);
  run_without_capabilities([&writer] { ASSERT_TRUE(writer.append_blocks(encode_quiet_block(4))); });
  EXPECT_TRUE(exists(paths[0]) && exists(paths[1]));
  EXPECT_FALSE(exists(paths[2]));
}

TEST_F(HistoryFilesTest, BackupThatIsCopiedInAfterTheLossOfTheStateOverwritesNothing) {
  const auto backup_directory = state_directory.get_path() / "backup";
  ASSERT_TRUE(
      HistoryWriter(backup_directory, kDefaultHistorySize).append_blocks(encode_quiet_block(0)));
  HistoryWriter writer(history_directory, kDefaultHistorySize);
  ASSERT_TRUE(writer.append_blocks(encode_quiet_block(1)));
  std::filesystem::copy(backup_directory, history_directory);
  ASSERT_TRUE(writer.append_blocks(encode_quiet_block(2)));
  EXPECT_THAT(read_run_ids(), testing::SizeIs(3));
  EXPECT_NE(list_files().at(0).series, list_files().at(1).series);
}

TEST_F(HistoryFilesTest, StopRequestEndsReading) {
  HistoryWriter writer(history_directory, 16 * encode_block(1).size());
  for (const std::uint64_t run_id : {1, 2, 3}) {
    ASSERT_TRUE(writer.append_blocks(encode_block(run_id)));
  }
  std::stop_source stop_source;
  const auto stop_at_block = [&](const StoredBlock& stored) {
    collect_run_id(stored.block);
    stop_source.request_stop();
  };
  EXPECT_FALSE(read_history(list_files(), stop_at_block, stop_source.get_token()));
  EXPECT_THAT(run_ids, ElementsAre(1));
}

TEST_F(HistoryFilesTest, KeepsFifteenMinutesOfAFaultAtAnyRateAndLaterAlarms) {
  const std::filesystem::path regular_file_path =
      state_directory.write_file(kHistoryDirectoryName, "");
  constexpr std::uint64_t kMaxByteCount = 4 << 20;
  HistoryWriter writer(history_directory, kMaxByteCount);
  std::vector<std::uint64_t> expected_ids;
  for (std::uint64_t second = 0; second <= 1200; second += 10) {
    HistoryBlock block = make_block(second);
    block.spans.resize(100, block.spans[0]);
    block.alarms.resize(second == 1100 ? 1 : 0);
    Bytes bytes;
    append_history_block(block, bytes);
    if (second == 1200) {
      std::filesystem::remove(regular_file_path);
    }
    ASSERT_EQ(
        writer.append_blocks(bytes, std::chrono::steady_clock::time_point{second * 1s}).has_value(),
        second == 1200);
    if (second <= 900 || second == 1100 || second == 1200) {
      expected_ids.push_back(second);
    }
  }
  EXPECT_EQ(read_run_ids(), expected_ids);
  for (const auto& entry : std::filesystem::directory_iterator(history_directory)) {
    EXPECT_LE(entry.file_size(), kMaxByteCount / 16);
  }
}

TEST_F(HistoryFilesTest, ReaderSurvivesTheTruncationOfItsFile) {
  Bytes bytes;
  for (std::uint64_t run_id = 1; run_id <= 100; ++run_id) {
    append_history_block(make_block(run_id), bytes);
  }
  ASSERT_TRUE(HistoryWriter(history_directory, kDefaultHistorySize).append_blocks(bytes));
  ASSERT_TRUE(read_history(list_files(), [this](const StoredBlock& stored) {
    std::filesystem::resize_file(get_newest_path(), 0);
    collect_run_id(stored.block);
  }));
  EXPECT_EQ(run_ids.size(), 100U);
}

}  // namespace
}  // namespace curlew
