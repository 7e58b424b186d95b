#include "audit/history_files.h"

#include <gmock/gmock.h>
#include <linux/capability.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <numeric>
#include <thread>

#include "platform/mapped_file.h"
#include "support/fsync_hook.h"
#include "support/temporary_directory.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

HistoryBlock make_block(std::uint64_t run_id) {
  const Segment segment{.start_counter = 1'000'000'000,
                        .span_ticks = 20'000'000'000,
                        .target_time_ns = 1'800'000'000'000'000'000,
                        .target_slope = std::uint64_t{1} << kFractionBits,
                        .earliest_ns = 1'799'999'999'999'960'000,
                        .earliest_slope = std::uint64_t{1} << kFractionBits,
                        .latest_ns = 1'800'000'000'000'040'000,
                        .latest_slope = std::uint64_t{1} << kFractionBits,
                        .fresh_ticks = 4'000'000'000,
                        .rate_ppb = 0.5,
                        .rate_bound_ppb = 2'100};
  return {.counter_identity = {"machine", "boot", "table", 1'000'000'000},
          .run_id = run_id,
          .end_counter = 26'000'000'000,
          .system_time = UnixTime{1'800'000'025s},
          .servers = {{"a1"}, {"b1"}},
          .spans = {{1'000'000'000, 26'000'000'000, segment}},
          .statuses = {{21'000'000'000,
                        ServiceLimit::kNoQuorum,
                        {ServerVerdict::kAccepted, ServerVerdict::kFalseticker}}},
          .alarms = {{5'000'000'000, {AlarmKind::kQuorumLost, true, "no quorum"}}}};
}

Bytes encode_block(std::uint64_t run_id) {
  Bytes bytes;
  append_history_block(make_block(run_id), bytes);
  return bytes;
}

class HistoryFilesTest : public testing::Test {
 protected:
  std::vector<std::uint64_t> read_run_ids() {
    run_ids.clear();
    defects = read_history(history_directory, collect_run_id).value();
    return run_ids;
  }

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
  EXPECT_THAT(
      read_history(CURLEW_SOURCE_DIRECTORY "/tests/audit/fixtures/v1/history", add_block).value(),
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
  HistoryBlock block = version_3_block;
  block.servers[1].min_round_trip = 160us;
  block.stalled_commits = {{3'000'000'000, 4'000'000'000}};
  block.is_continued = true;
  Bytes bytes;
  append_history_block(block, bytes);
  EXPECT_EQ(decode_last_history_block(bytes), block);
  for (const char* version : {"v4", "v3", "v2", "v1"}) {
    const auto fixture = MappedFile::map_for_reading(
        std::filesystem::path(CURLEW_SOURCE_DIRECTORY "/tests/audit/fixtures") / version /
        "history/0000000001.history");
    ByteWriter(bytes).write_bytes(fixture.value().get_bytes());
    append_history_block(block, bytes);
  }

  std::vector<HistoryBlock> blocks;
  const auto add_block = [&blocks](const HistoryBlock& decoded) { blocks.push_back(decoded); };
  EXPECT_THAT(decode_history_blocks(bytes, add_block), testing::IsEmpty());
  EXPECT_THAT(blocks, ElementsAre(block, block, block, version_3_block, block, version_2_block,
                                  block, make_block(1), block));
  bytes.pop_back();
  EXPECT_EQ(decode_last_history_block(bytes), make_block(1));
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

TEST_F(HistoryFilesTest, NewWriterAppendsAfterATornTail) {
  ASSERT_TRUE(HistoryWriter(history_directory, kDefaultHistorySize).append_blocks(encode_block(1)));
  std::filesystem::resize_file(history_directory / "0000000001.history", 100);
  ASSERT_TRUE(HistoryWriter(history_directory, kDefaultHistorySize).append_blocks(encode_block(2)));
  EXPECT_THAT(read_run_ids(), ElementsAre(2));
  EXPECT_THAT(defects,
              ElementsAre(testing::HasSubstr("0000000001.history: offset 0: skipped 100 bytes")));
}

TEST_F(HistoryFilesTest, RotationKeepsTheNewestBlocksWithinTheSizeLimit) {
  std::filesystem::create_directory(history_directory);
  const std::filesystem::path foreign_path =
      state_directory.write_file("history/1.history.bak", "");
  HistoryWriter writer(history_directory, 32 * encode_block(1).size());
  for (std::uint64_t run_id = 1; run_id <= 40; ++run_id) {
    ASSERT_TRUE(writer.append_blocks(encode_block(run_id)));
  }
  std::vector<std::uint64_t> expected_ids(32);
  std::iota(expected_ids.begin(), expected_ids.end(), 9);
  EXPECT_EQ(read_run_ids(), expected_ids);
  EXPECT_TRUE(std::filesystem::exists(foreign_path));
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
  std::filesystem::remove(history_directory / "0000000001.history");
  ASSERT_TRUE(writer.append_blocks(encode_block(2)));
  EXPECT_THAT(read_run_ids(), ElementsAre(2));
  EXPECT_THAT(defects, testing::IsEmpty());
}

TEST_F(HistoryFilesTest, DoesNotReuseTheNameOfAnArchivedFile) {
  HistoryWriter writer(history_directory, kDefaultHistorySize);
  ASSERT_TRUE(writer.append_blocks(encode_block(1)));
  ASSERT_TRUE(std::filesystem::remove(history_directory / "0000000001.history"));
  ASSERT_TRUE(writer.append_blocks(encode_block(2)));
  ASSERT_TRUE(std::filesystem::exists(history_directory / "0000000002.history"));
  std::filesystem::resize_file(history_directory / "0000000002.history", 0);
  ASSERT_TRUE(writer.append_blocks(encode_block(3)));
  ASSERT_TRUE(std::filesystem::remove(history_directory / "0000000003.history"));
  ASSERT_TRUE(HistoryWriter(history_directory, kDefaultHistorySize).append_blocks(encode_block(4)));
  EXPECT_TRUE(std::filesystem::exists(history_directory / "0000000004.history"));
  std::filesystem::remove_all(history_directory);
  ASSERT_TRUE(HistoryWriter(history_directory, kDefaultHistorySize).append_blocks(encode_block(5)));
  EXPECT_TRUE(std::filesystem::exists(history_directory / "0000000005.history"));
}

TEST_F(HistoryFilesTest, DoesNotReuseTheNameOfAnArchivedEmptyFile) {
  HistoryWriter writer(history_directory, kDefaultHistorySize);
  ASSERT_TRUE(writer.append_blocks({}));
  ASSERT_TRUE(std::filesystem::remove(history_directory / "0000000001.history"));
  ASSERT_TRUE(writer.append_blocks(encode_block(1)));
  EXPECT_FALSE(std::filesystem::exists(history_directory / "0000000001.history"));
  EXPECT_THAT(read_run_ids(), ElementsAre(1));
}

TEST_F(HistoryFilesTest, CreatesNoFileBeforeItsNumberIsRecorded) {
  const auto number_path = history_directory.parent_path() / kHistoryNumberFileName;
  std::filesystem::create_directory(number_path);
  HistoryWriter writer(history_directory, kDefaultHistorySize);
  EXPECT_FALSE(writer.append_blocks(encode_block(1)));
  EXPECT_TRUE(std::filesystem::is_empty(history_directory));
  std::filesystem::remove(number_path);
  ASSERT_TRUE(writer.append_blocks(encode_block(2)));
  EXPECT_THAT(read_run_ids(), ElementsAre(1, 2));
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
  for (const auto& path : {history_directory / "0000000001.history",
                           state_directory.get_path() / kHistoryNumberFileName}) {
    std::filesystem::permissions(path, std::filesystem::perms::owner_read);
  }
  run_without_capabilities([this] {
    EXPECT_TRUE(
        HistoryWriter(history_directory, kDefaultHistorySize).append_blocks(encode_block(2)));
  });
  EXPECT_THAT(read_run_ids(), ElementsAre(1, 2));
}

TEST_F(HistoryFilesTest, DoesNotReuseANameWhileTheNumberIsUnreadable) {
  ASSERT_TRUE(HistoryWriter(history_directory, kDefaultHistorySize).append_blocks(encode_block(1)));
  std::filesystem::remove_all(history_directory);
  const auto number_path = state_directory.get_path() / kHistoryNumberFileName;
  run_without_capabilities([&] {
    HistoryWriter writer(history_directory, kDefaultHistorySize);
    for (const auto mode : {std::filesystem::perms::none, std::filesystem::perms::owner_write}) {
      std::filesystem::permissions(number_path, mode);
      EXPECT_FALSE(writer.append_blocks(encode_block(2)));
    }
    std::filesystem::permissions(number_path, std::filesystem::perms::owner_read);
    EXPECT_TRUE(writer.append_blocks(encode_block(3)));
    EXPECT_THAT(read_run_ids(), ElementsAre(2, 2, 3));
    EXPECT_TRUE(std::filesystem::remove(history_directory / "0000000002.history"));
    std::filesystem::permissions(number_path, std::filesystem::perms::none);
    EXPECT_TRUE(writer.append_blocks(encode_block(4)));
  });
  EXPECT_TRUE(std::filesystem::exists(history_directory / "0000000003.history"));
}

TEST_F(HistoryFilesTest, DoesNotOverwriteABackupThatIsRestoredWhileItRuns) {
  HistoryWriter writer(history_directory, kDefaultHistorySize);
  ASSERT_TRUE(writer.append_blocks(encode_block(10)));
  Bytes backup = encode_block(1);
  append_history_block(make_block(2), backup);
  std::ignore = state_directory.write_file("history/0000000001.history", view_as_text(backup));
  ASSERT_TRUE(writer.append_blocks(encode_block(11)));
  EXPECT_THAT(read_run_ids(), ElementsAre(1, 2, 11));
  std::ignore =
      state_directory.write_file("history/0000000007.history", view_as_text(encode_block(3)));
  ASSERT_TRUE(writer.append_blocks(encode_block(12)));
  EXPECT_THAT(read_run_ids(), ElementsAre(1, 2, 11, 3, 12));
}

/// Each file holds two blocks, one second apart. Each block has its own boot unless `is_same_boot`.
class LateRestoreTest : public HistoryFilesTest {
 public:
  [[nodiscard]] Bytes encode_second(std::uint64_t second) const {
    HistoryBlock block = make_block(0);
    block.counter_identity.boot_id = fmt::format("{:04}", is_same_boot ? 0 : second);
    block.end_counter += second * 1'000'000'000;
    Bytes bytes;
    append_history_block(block, bytes);
    return bytes;
  }

  void write_seconds(HistoryWriter& writer, std::uint64_t begin, std::uint64_t end) const {
    for (std::uint64_t second = begin; second < end; ++second) {
      ASSERT_TRUE(writer.append_blocks(encode_second(second)));
    }
  }

  /// Copies in the files 7 to 22, with the seconds 0 to 30.
  void restore_backup() {
    for (std::uint64_t index = 0; index < 16; ++index) {
      Bytes bytes = encode_second(2 * index);
      ByteWriter(bytes).write_bytes(index < 15 ? encode_second(2 * index + 1) : Bytes());
      std::ignore = state_directory.write_file(fmt::format("history/{:010}.history", 7 + index),
                                               view_as_text(bytes));
    }
  }

  [[nodiscard]] std::vector<std::uint64_t> read_seconds() const {
    std::vector<std::uint64_t> seconds;
    EXPECT_TRUE(read_history(history_directory, [&](const HistoryBlock& block) {
      seconds.push_back((block.end_counter - make_block(0).end_counter) / 1'000'000'000);
    }));
    return seconds;
  }

  [[nodiscard]] HistoryWriter make_writer() const {
    return {history_directory, 32 * encode_second(0).size()};
  }

  bool is_same_boot = false;
};

TEST_F(LateRestoreTest, SizeLimitDeletesTheOldestRecordsAndReadersKeepTheirOrder) {
  for (const int variant : {0, 1, 2, 3}) {
    SCOPED_TRACE(variant);
    is_same_boot = variant % 2 == 1;
    std::filesystem::remove_all(history_directory);
    std::filesystem::remove(state_directory.get_path() / kHistoryNumberFileName);
    HistoryWriter writer = make_writer();
    write_seconds(writer, 100, 108);
    restore_backup();
    if (variant >= 2) {
      writer = make_writer();
    }
    write_seconds(writer, 108, 112);
    std::vector<std::uint64_t> expected_seconds(19 + 12);
    std::iota(expected_seconds.begin(), expected_seconds.begin() + 19, 12);
    std::iota(expected_seconds.begin() + 19, expected_seconds.end(), 100);
    EXPECT_EQ(read_seconds(), expected_seconds);
  }
}

TEST_F(LateRestoreTest, CounterOrdersTheFilesBeforeTheDaemonHasContinued) {
  is_same_boot = true;
  HistoryWriter writer = make_writer();
  write_seconds(writer, 100, 108);
  restore_backup();
  EXPECT_THAT(read_seconds(), testing::SizeIs(39));
  EXPECT_TRUE(std::ranges::is_sorted(read_seconds()));
}

TEST_F(LateRestoreTest, LaterFilesWithLowerCountersAndTheSameRunIdAreNoBackup) {
  is_same_boot = true;
  for (const bool is_same_source : {false, true}) {
    std::filesystem::remove_all(history_directory);
    HistoryWriter writer = make_writer();
    write_seconds(writer, 100, 132);
    for (std::uint64_t second = 0; second < 20; ++second) {
      HistoryBlock block = decode_last_history_block(encode_second(second)).value();
      if (!is_same_source) {
        block.counter_identity.source_name.back() = '2';
      }
      block.system_time += 1h;
      for (ServedSpan& span : block.spans) {
        span.segment.target_time_ns += Duration{1h}.count();
      }
      Bytes bytes;
      append_history_block(block, bytes);
      ASSERT_TRUE(writer.append_blocks(bytes));
    }
    std::vector<std::uint64_t> expected_seconds(12 + 20);
    std::iota(expected_seconds.begin(), expected_seconds.begin() + 12, 120);
    std::iota(expected_seconds.begin() + 12, expected_seconds.end(), 0);
    EXPECT_EQ(read_seconds(), expected_seconds) << is_same_source;
  }
}

TEST_F(LateRestoreTest, FileThatTheDaemonStartsDuringTheCopyIsNotPartOfTheBackup) {
  for (const bool has_one_boot : {false, true}) {
    is_same_boot = has_one_boot;
    std::filesystem::remove_all(history_directory);
    std::filesystem::remove(state_directory.get_path() / kHistoryNumberFileName);
    HistoryWriter writer = make_writer();
    write_seconds(writer, 100, 102);
    for (const std::uint64_t number : {7, 8, 10, 11}) {
      std::ignore = state_directory.write_file(fmt::format("history/{:010}.history", number),
                                               view_as_text(encode_second(number)));
      if (number == 8) {
        write_seconds(writer, 102, 103);
      }
    }
    write_seconds(writer, 103, 104);
    EXPECT_THAT(read_seconds(), ElementsAre(7, 8, 10, 11, 100, 101, 102, 103));
  }
}

TEST_F(LateRestoreTest, FilesAfterAStepBackKeepTheirOrder) {
  HistoryWriter writer = make_writer();
  write_seconds(writer, 10, 14);
  for (std::uint64_t second = 0; second < 20; ++second) {
    write_seconds(writer, second, second + 1);
    EXPECT_EQ(read_seconds().front(), 10U) << second;
  }
}

TEST_F(HistoryFilesTest, StopRequestEndsReadingAtTheNextFile) {
  HistoryWriter writer(history_directory, 16 * encode_block(1).size());
  for (const std::uint64_t run_id : {1, 2, 3}) {
    ASSERT_TRUE(writer.append_blocks(encode_block(run_id)));
  }
  std::stop_source stop_source;
  const auto stop_at_block = [&](const HistoryBlock& block, const HistoryExtent&) {
    collect_run_id(block);
    stop_source.request_stop();
  };
  EXPECT_FALSE(read_located_history(history_directory, stop_at_block, stop_source.get_token()));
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
  ASSERT_TRUE(read_history(history_directory, [this](const HistoryBlock& block) {
    std::filesystem::resize_file(history_directory / "0000000001.history", 0);
    collect_run_id(block);
  }));
  EXPECT_EQ(run_ids.size(), 100U);
}

}  // namespace
}  // namespace curlew
