#include "merger/slice_copier.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "merger/merger_set.h"
#include "support/temporary_directory.h"

namespace curlew {
namespace {

class SliceCopierTest : public testing::Test {
 protected:
  static constexpr std::int64_t kSlice = 7;
  static constexpr std::size_t kPartSize = 5'000'000;

  /// Returns once this merger has copied all of the peer's output.
  void append_and_stream_part() {
    append_part();
    outputs_.set_output(kSlice, output_.get_data());
    std::array slices{RunningSlice{kSlice}};
    outputs_.describe_outputs(slices);
    copier_.observe_outputs(*merger_, store_, slices);
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes{1};
    while (get_temporary_size() != output_.get_data().size) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      std::this_thread::sleep_for(std::chrono::milliseconds{1});
    }
  }

  void append_part() {
    std::vector<std::byte> bytes(kPartSize);
    std::ranges::generate(bytes, [this] { return static_cast<std::byte>(++counter_ % 251); });
    ASSERT_TRUE(output_.append_bytes(bytes));
  }

  [[nodiscard]] std::uintmax_t get_temporary_size() const {
    const std::filesystem::directory_iterator entry(store_.get_directory() / ".temporary");
    return entry == std::filesystem::directory_iterator{} ? 0 : entry->file_size();
  }

  void store_output() {
    create_directories(get_stored_path().parent_path());
    std::filesystem::rename(output_.get_path(), get_stored_path());
  }

  [[nodiscard]] std::filesystem::path get_stored_path() const {
    return peer_store_.get_directory() / get_data_name(kSlice, output_.get_data());
  }

  static void invert_byte(const std::filesystem::path& path, std::streamoff offset) {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    const int byte = file.seekg(offset).get();
    file.seekp(offset).put(static_cast<char>(~byte));
  }

  /// Returns the problem, after it has checked the bytes of a copy.
  std::string copy_data() {
    std::string problem;
    const SliceData& data = output_.get_data();
    const auto copy = copier_.copy_data(*merger_, store_, kSlice, data, problem).value();
    EXPECT_EQ(copy.has_value(), problem.empty());
    if (copy) {
      EXPECT_EQ(read_data_file(copy->get_descriptor(), copy->get_path(), data,
                               [](stamp_format::Bytes) { return Result<>{}; }),
                "");
    }
    return problem;
  }

  TemporaryDirectory directory_;
  SliceStore peer_store_ = SliceStore::open_directory(directory_.get_path() / "peer").value();
  SliceStore store_ = SliceStore::open_directory(directory_.get_path() / "own").value();
  TemporaryData output_ = peer_store_.create_temporary_data().value();
  std::unique_ptr<MergerTransport> merger_ =
      MergerTransport::create(directory_.get_path() / "peer/", {}).value();
  RunningOutputs outputs_;
  SliceCopier copier_;
  std::size_t counter_ = 0;
};

TEST_F(SliceCopierTest, ReadsOnlyTheEndOfAStreamedOutput) {
  append_and_stream_part();
  append_and_stream_part();
  append_part();
  store_output();
  invert_byte(get_stored_path(), 2 * kPartSize - 1);
  EXPECT_EQ(copy_data(), "");
  EXPECT_EQ(get_temporary_size(), 0);
}

TEST_F(SliceCopierTest, ReplacesStreamedBytesThatDifferFromTheManifest) {
  append_part();
  invert_byte(output_.get_path(), 100);
  append_and_stream_part();
  invert_byte(output_.get_path(), 100);
  store_output();
  EXPECT_EQ(copy_data(), "");
}

TEST_F(SliceCopierTest, RefusesAStoredFileWithAWrongChecksum) {
  append_part();
  store_output();
  invert_byte(get_stored_path(), 100);
  EXPECT_THAT(copy_data(), testing::HasSubstr("has a wrong checksum"));
  EXPECT_EQ(get_temporary_size(), 0);
}

TEST_F(SliceCopierTest, ContinuesAfterAFailure) {
  append_part();
  store_output();
  const std::filesystem::path backup_path = directory_.get_path() / "backup";
  copy_file(get_stored_path(), backup_path);
  resize_file(get_stored_path(), kPartSize - 1);
  EXPECT_THAT(copy_data(), testing::HasSubstr("is truncated"));
  std::filesystem::rename(backup_path, get_stored_path());
  invert_byte(get_stored_path(), 100);
  EXPECT_EQ(copy_data(), "");
}

TEST_F(SliceCopierTest, CancellationEndsACopyFromAFileThatBlocks) {
  append_part();
  store_output();
  std::filesystem::remove(get_stored_path());
  ASSERT_EQ(::mkfifo(get_stored_path().c_str(), 0600), 0);
  const std::jthread canceller([this] { merger_->cancel_reads(); });
  EXPECT_THAT(copy_data(), testing::HasSubstr("was cancelled"));
  std::ignore = open_file(get_stored_path(), O_RDWR);  // It ends the blocked threads.
}

}  // namespace
}  // namespace curlew
