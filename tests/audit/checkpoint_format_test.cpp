#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "audit/step_checkpoint_fixture.h"
#include "common/checksum.h"

namespace curlew {
namespace {

TEST_F(StepCheckpointTest, DeletionRewritesATornCheckpoint) {
  record_undone_step();
  store_blocks();
  std::ignore = state_directory.write_file("history/0000000002.oldest", std::string(10, '\0'));
  expire_file();
  EXPECT_FALSE(has_checkpoint_defect());
}

TEST_F(StepCheckpointTest, CrashDuringTheWriteOfACheckpointLeavesNoDefect) {
  record_undone_step();
  store_blocks();
  expire_files(block_count_before_period - 1);
  const auto crash_during_write = [this] {
    const rlimit limit{10, 10};
    setrlimit(RLIMIT_FSIZE, &limit);
    std::signal(SIGXFSZ, [](int) { std::_Exit(7); });
    expire_file();
  };
  EXPECT_EXIT(crash_during_write(), testing::ExitedWithCode(7), "");
  EXPECT_FALSE(has_checkpoint_defect());
  expire_file();
  EXPECT_FALSE(has_checkpoint_defect());
  EXPECT_TRUE(is_wrong_period_contradicted());
}

TEST_F(StepCheckpointTest, FailedWriteOfACheckpointIsRetried) {
  record_undone_step();
  store_blocks();
  expire_files(block_count_before_period - 1);
  const std::size_t file_count = list_history_files(history_directory).value().size();
  HistoryWriter writer(history_directory, (file_count - 2) * kFileSize * 16 / 15 + 16);
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  const rlimit limit{100, original_limit.rlim_max};
  const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &limit);
  std::ignore = writer.append_blocks({});
  setrlimit(RLIMIT_FSIZE, &original_limit);
  std::signal(SIGXFSZ, original_handler);
  EXPECT_EQ(find_first_retained_number(history_directory), block_count_before_period + 1);
  EXPECT_TRUE(is_wrong_period_contradicted());
  ASSERT_TRUE(writer.append_blocks({}));
  EXPECT_FALSE(has_unknown_steps(read_checkpoints(history_directory).initial_checkpoint.steps));
  EXPECT_TRUE(is_wrong_period_contradicted());
}

TEST_F(StepCheckpointTest, ExitBeforeTheCreationOfAFileSkipsNoNumber) {
  const std::filesystem::path path = history_directory / format_file_name(1);
  std::filesystem::create_directories(path);
  ASSERT_FALSE(HistoryWriter(history_directory, kDefaultHistorySize).append_blocks({}));
  std::filesystem::remove(path);
  ASSERT_TRUE(HistoryWriter(history_directory, kDefaultHistorySize).append_blocks({}));
  EXPECT_TRUE(std::filesystem::exists(path));
}

/// `omitted_size` is the size of the empty fields that `version` lacks.
void expect_readable_version(std::uint8_t version, std::size_t omitted_size) {
  StepCheckpoint checkpoint;
  checkpoint.steps = {{.size_ns = -5}};
  checkpoint.machine_id = "machine";
  Bytes bytes = encode_step_checkpoint(checkpoint);
  bytes.front() = version;
  bytes.resize(bytes.size() - omitted_size - sizeof(std::uint32_t));
  ByteWriter(bytes).write_number(compute_crc32(bytes));
  EXPECT_EQ(decode_step_checkpoint(bytes).value().machine_id, "machine");
}

TEST(StepCheckpointFormatTest, Version3IsReadable) {
  expect_readable_version(3, sizeof(std::uint32_t) + 2);  // One list and two optionals.
}

TEST(StepCheckpointFormatTest, Version2IsReadable) {
  expect_readable_version(2, 4 * sizeof(std::uint32_t) + 2);  // Four lists and two optionals.
}

TEST(StepCheckpointFormatTest, Version1IsReadable) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_number(std::uint32_t{1});
  // An empty boot ID and counter source, and run ID 0.
  writer.write_bytes(Bytes(16));
  writer.write_number(std::uint64_t{77});
  writer.write_number(std::uint32_t{1});
  writer.write_number(-5.0);
  writer.write_number(1.0);
  writer.write_number(std::int64_t{9});
  writer.write_bytes(Bytes(2 * sizeof(Segment) + 2));
  writer.write_number(compute_crc32(bytes));
  const StepCheckpoint checkpoint = decode_step_checkpoint(bytes).value();
  EXPECT_EQ(checkpoint.end_counter, 77);
  EXPECT_EQ(checkpoint.steps.at(0).size_ns, -5);
}

TEST_F(StepCheckpointTest, CorruptCheckpointIsADefect) {
  StepCheckpoint checkpoint;
  checkpoint.steps = {{.size_ns = -5}};
  const Bytes bytes = encode_step_checkpoint(checkpoint);
  EXPECT_EQ(decode_step_checkpoint(bytes).value().steps.at(0).size_ns, -5);
  for (std::size_t index = 1; index < bytes.size(); ++index) {
    EXPECT_FALSE(decode_step_checkpoint(ByteView(bytes).first(index))) << index;
    Bytes corrupt_bytes = bytes;
    corrupt_bytes[index] ^= 0x80;
    EXPECT_FALSE(decode_step_checkpoint(corrupt_bytes)) << index;
  }
  store_blocks();
  std::ignore = state_directory.write_file("history/0000000001.oldest", "text");
  EXPECT_TRUE(has_checkpoint_defect());
}

}  // namespace
}  // namespace curlew
