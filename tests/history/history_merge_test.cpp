#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "history/history_reader.h"
#include "history/retention.h"
#include "history/test_block.h"
#include "support/temporary_directory.h"

namespace curlew {
namespace {

using testing::ElementsAre;

constexpr std::int64_t kHourNs = 3'600'000'000'000;

class HistoryMergeTest : public testing::Test {
 protected:
  void write_file(const std::string& directory_name, const HistoryFile& file, ByteView bytes) {
    const std::filesystem::path path = root.get_path() / directory_name;
    if (std::filesystem::create_directories(path / kHistoryDirectoryName)) {
      directories.push_back(path);
    }
    std::ignore =
        root.write_file(directory_name + "/history/" + file.format_name(), view_as_text(bytes));
  }

  std::vector<std::uint64_t> read_indexes() {
    std::vector<std::uint64_t> indexes;
    const auto add_index = [&indexes](const StoredBlock& stored) {
      indexes.push_back(get_block_index(stored.block));
    };
    defects = read_history(list_host_files(directories).value(), add_index).value().messages;
    return indexes;
  }

  const std::string first_series = std::string(16, 'f');
  const std::string second_series = std::string(16, '1');
  TemporaryDirectory root;
  std::vector<std::filesystem::path> directories;
  std::vector<std::string> defects;
};

TEST_F(HistoryMergeTest, AnyCopiesAndPrefixesInAnyDirectoriesGiveEachBlockOnceInOrder) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    for (const std::filesystem::path& directory : std::exchange(directories, {})) {
      std::filesystem::remove_all(directory);
    }
    std::uint64_t block_count = 0;
    std::uint64_t boot_count = 0;
    for (const std::string& series : {std::string(), first_series, second_series}) {
      for (std::uint64_t number = 1; number <= 5; ++number) {
        Bytes bytes;
        for (std::uint64_t count = 1 + random() % 4; count > 0; --count) {
          boot_count += random() % 5 == 0 ? 1 : 0;
          ByteWriter(bytes).write_bytes(
              encode_quiet_block(block_count++, fmt::format("{:03}", boot_count)));
          if (count == 1 || random() % 3 == 0) {
            write_file(std::to_string(random() % 4), {series, number}, bytes);
          }
        }
      }
    }
    std::ranges::shuffle(directories, random);
    std::vector<std::uint64_t> expected_indexes(block_count);
    std::iota(expected_indexes.begin(), expected_indexes.end(), 0);
    ASSERT_EQ(read_indexes(), expected_indexes) << seed;
  }
}

TEST_F(HistoryMergeTest, OldestFilesExpireFirstInAnySeries) {
  // The files without a series are from before an upgrade, and from a rollback.
  const std::vector<HistoryFile> files{{"", 1}, {first_series, 1000}, {first_series, 1001}, {"", 2},
                                       {"", 3}, {first_series, 1002}};
  for (std::uint64_t index = 0; index < files.size(); ++index) {
    write_file("live", files[index], encode_quiet_block(index, std::to_string(index)));
  }
  const std::filesystem::path directory = directories.front() / kHistoryDirectoryName;
  ASSERT_TRUE(expire_history_files({.series = first_series, .path = directory / "open"},
                                   3 * encode_quiet_block(0, "0").size()));
  std::vector<std::uint64_t> complete_numbers;
  for (const HistoryFile& file : list_history_files(directory).value_or(files)) {
    if (!file.is_thinned) {
      complete_numbers.push_back(file.number);
    }
  }
  EXPECT_THAT(complete_numbers, ElementsAre(2, 3, 1002));
}

TEST_F(HistoryMergeTest, EvidenceFilesOfAnArchiveAreNotOpenAtOnce) {
  constexpr std::uint64_t kFileCount = 100;
  for (std::uint64_t index = 0; index < kFileCount; ++index) {
    write_file("archive", {first_series, index + 1, true}, encode_quiet_block(index));
  }
  const auto count_descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  const std::ptrdiff_t initial_count = count_descriptors();
  std::uint64_t block_count = 0;
  ASSERT_TRUE(read_history(list_host_files(directories).value(), [&](const StoredBlock&) {
    ++block_count;
    EXPECT_EQ(count_descriptors(), initial_count);
  }));
  EXPECT_EQ(block_count, kFileCount);
}

TEST_F(HistoryMergeTest, NumbersOrderASeriesAcrossDirectoriesAfterAStepBack) {
  write_file("live", {first_series, 2}, encode_quiet_block(1, "second"));
  write_file("archive", {first_series, 1}, encode_quiet_block(0, "first", kHourNs));
  EXPECT_THAT(read_indexes(), ElementsAre(0, 1));
}

TEST_F(HistoryMergeTest, CounterOrdersTwoSeriesOfOneRunAfterAStepBack) {
  write_file("live", {second_series, 1}, encode_quiet_block(1));
  write_file("backup", {first_series, 2}, encode_quiet_block(0, "boot", kHourNs));
  EXPECT_THAT(read_indexes(), ElementsAre(0, 1));
}

TEST_F(HistoryMergeTest, BackupThatAnEarlierReleaseRestoredLateIsReadInOrder) {
  for (const auto& [number, index] :
       {std::pair{1U, 100U}, {7U, 7U}, {8U, 8U}, {9U, 101U}, {10U, 10U}, {11U, 102U}}) {
    write_file("live", {.number = number}, encode_quiet_block(index));
  }
  EXPECT_THAT(read_indexes(), ElementsAre(7, 8, 10, 100, 101, 102));
}

TEST_F(HistoryMergeTest, DamageAnywhereInALargeFileCostsOneBlock) {
  Bytes bytes;
  for (std::uint64_t index = 0; index < 1000; ++index) {
    ByteWriter(bytes).write_bytes(encode_quiet_block(index));
  }
  std::mt19937 random(1);
  for (int attempt_index = 0; attempt_index < 50; ++attempt_index) {
    Bytes damaged_bytes = bytes;
    // The first 16 bytes of a block have its size.
    damaged_bytes[random() % 1000 * (bytes.size() / 1000) + random() % 20] ^=
        static_cast<std::uint8_t>(1U << random() % 8);
    write_file("live", {first_series, 1}, damaged_bytes);
    ASSERT_THAT(read_indexes(), testing::SizeIs(999));
    ASSERT_THAT(defects, testing::SizeIs(1));
  }
}

}  // namespace
}  // namespace curlew
