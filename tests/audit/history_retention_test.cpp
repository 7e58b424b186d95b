#include <fmt/core.h>
#include <gtest/gtest.h>

#include "audit/history_files.h"
#include "support/temporary_directory.h"

namespace curlew {
namespace {

/// Each append fills a file, and the size limit keeps 16 files.
class HistoryRetentionTest : public testing::Test {
 protected:
  void write_files(int file_count) {
    const Bytes bytes(100);
    HistoryWriter writer(history_directory, 16 * bytes.size());
    for (int index = 0; index < file_count; ++index) {
      ASSERT_TRUE(writer.append_blocks(bytes));
    }
  }

  [[nodiscard]] std::filesystem::path get_file_path(int number) const {
    return history_directory / fmt::format("{:010}.history", number);
  }

  TemporaryDirectory state_directory;
  std::filesystem::path history_directory = state_directory.get_path() / kHistoryDirectoryName;
};

TEST_F(HistoryRetentionTest, OnlyFilesThatTheSizeLimitDeletedAreExpired) {
  write_files(16);
  EXPECT_FALSE(find_first_retained_number(history_directory));
  for (const int oldest_number : {1, 3}) {
    ASSERT_TRUE(std::filesystem::remove(get_file_path(oldest_number)));
    EXPECT_FALSE(find_first_retained_number(history_directory));
    write_files(2);
    EXPECT_TRUE(find_first_retained_number(history_directory));
  }
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(history_directory), {}), 16 + 1);
}

TEST_F(HistoryRetentionTest, CorruptNumberRecordReusesNoArchivedName) {
  for (const std::string& text : {std::string(), std::string(32, '\0'), std::string("1x\n"),
                                  std::string("   1"), fmt::format("{}\n", UINT64_MAX)}) {
    std::filesystem::remove(state_directory.get_path() / kHistoryNumberFileName);
    write_files(12);
    std::filesystem::remove_all(history_directory);
    std::ignore = state_directory.write_file(kHistoryNumberFileName, text);
    write_files(1);
    EXPECT_GT(std::filesystem::directory_iterator(history_directory)->path(), get_file_path(12));
    std::filesystem::remove_all(history_directory);
  }
}

}  // namespace
}  // namespace curlew
