#include "curlew/stamp_writer.h"

#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "curlew/clock.h"
#include "stream/merge_fixture.h"
#include "stream/stamp_file_index.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// Makes writes past `byte_count` fail with EFBIG while it exists.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(rlim_t byte_count) {
    std::ignore = std::signal(SIGXFSZ, SIG_IGN);
    ::getrlimit(RLIMIT_FSIZE, &previous_);
    const rlimit limit{byte_count, previous_.rlim_max};
    ::setrlimit(RLIMIT_FSIZE, &limit);
  }
  FileSizeLimit(const FileSizeLimit&) = delete;
  FileSizeLimit& operator=(const FileSizeLimit&) = delete;
  ~FileSizeLimit() { ::setrlimit(RLIMIT_FSIZE, &previous_); }

 private:
  rlimit previous_{};
};

bool wait_until(const std::function<bool()>& is_satisfied) {
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (!is_satisfied() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(1ms);
  }
  return is_satisfied();
}

/// Returns the bytes that this process has read, if the kernel counts them.
std::uint64_t count_read_bytes() {
  std::string label;
  std::uint64_t byte_count = 0;
  std::ifstream("/proc/self/io") >> label >> byte_count;
  return byte_count;
}

class StampWriterTest : public MergeFixture {
 protected:
  std::error_code append_event(std::int64_t time_ns) {
    return writer.append_stamp(Stamp{time_ns, time_ns - 5, time_ns + 5}, time_ns);
  }

  /// Appends `stamp` as the result of the thread's latest now().
  std::error_code append_read(const Stamp& stamp, std::uint64_t event_id) {
    thread_last_read = {stamp, page_id};
    return writer.append_stamp(stamp, event_id);
  }

  std::string merge_directory(const MergeOptions& options = {}) {
    paths.clear();
    for (const auto& entry : std::filesystem::directory_iterator(directory.get_path())) {
      paths.push_back(entry.path());
    }
    std::ranges::sort(paths);
    return merge_files(options).substr(kMergedHeader.size());
  }

  std::filesystem::path path = directory.get_path() / "a.stamps";
  StampWriter writer;
  std::uint32_t page_id = 1;
};

TEST_F(StampWriterTest, KeepsAnExistingFileAndRemembersAFailure) {
  EXPECT_EQ(writer.create_file(path, {.max_file_size = 167}), std::errc::invalid_argument);
  ASSERT_FALSE(writer.create_file(path));
  EXPECT_EQ(StampWriter().create_file(path), std::errc::file_exists);
  EXPECT_FALSE(append_event(10));
  EXPECT_EQ(writer.append_stamp(Stamp{5, 6, 7}, 0), std::errc::invalid_argument);
  EXPECT_EQ(writer.close_file(), std::errc::invalid_argument);
  EXPECT_EQ(merge_directory(), "10,5,15,10,a.stamps,0\n");
}

TEST_F(StampWriterTest, CloseReportsAnAppendWithoutAFile) {
  ASSERT_FALSE(writer.create_file(path));
  EXPECT_EQ(writer.create_file(path), std::errc::file_exists);
  EXPECT_EQ(writer.append_stamp(std::nullopt, 1), std::errc::bad_file_descriptor);
  ASSERT_FALSE(writer.create_file(directory.get_path() / "b.stamps"));
  EXPECT_EQ(writer.close_file(), std::errc::bad_file_descriptor);

  // A retry before the next append loses no event.
  EXPECT_EQ(writer.create_file(path), std::errc::file_exists);
  ASSERT_FALSE(writer.create_file(directory.get_path() / "c.stamps"));
  EXPECT_FALSE(writer.close_file());
}

TEST_F(StampWriterTest, ReportsEachRefusedEventToTheCallerAndTheMerge) {
  ASSERT_FALSE(writer.create_file(path, {.buffer_event_count = 3, .refuses_when_full = true}));
  std::uint64_t accepted_count = 0;
  std::uint64_t refused_count = 0;
  for (std::int64_t time_ns = 10; accepted_count < 10 || refused_count == 0; ++time_ns) {
    ++(append_event(time_ns) == std::errc::no_buffer_space ? refused_count : accepted_count);
  }
  EXPECT_EQ(writer.close_file(), std::errc::no_buffer_space);
  merge_directory();
  EXPECT_EQ(summary.event_count, accepted_count);
  EXPECT_EQ(summary.sources[0].refused_event_count, refused_count);
  EXPECT_EQ(summary.sources[0].defect, "");
}

TEST_F(StampWriterTest, DoesNotCountARetriedEventAsRefused) {
  ASSERT_FALSE(writer.create_file(path, {.buffer_event_count = 3, .refuses_when_full = true}));
  for (std::int64_t time_ns = 10; time_ns < 20; ++time_ns) {
    while (append_event(time_ns) == std::errc::no_buffer_space) {
      std::this_thread::yield();
    }
  }
  EXPECT_FALSE(writer.close_file());
  merge_directory();
  EXPECT_EQ(summary.event_count, 10U);
}

TEST_F(StampWriterTest, WaitsForTheDiskByDefault) {
  ASSERT_FALSE(writer.create_file(path, {.buffer_event_count = 7}));
  for (std::int64_t time_ns = 10; time_ns < 10'010; ++time_ns) {
    ASSERT_FALSE(append_event(time_ns));
  }
  EXPECT_FALSE(writer.close_file());
  merge_directory();
  EXPECT_EQ(summary.event_count, 10'000U);
  EXPECT_EQ(summary.sources[0].reordered_count, 0U);
}

TEST_F(StampWriterTest, RotatesBySizeAndContinuesAfterARestart) {
  ASSERT_FALSE(writer.create_file(path, {.max_file_size = 215}));
  append_event(10);
  append_event(11);
  writer.append_stamp(std::nullopt, 12);
  ASSERT_FALSE(writer.close_file());
  ASSERT_FALSE(writer.create_file(path, {.max_file_size = 215}));
  append_event(13);
  ASSERT_FALSE(writer.close_file());
  EXPECT_EQ(merge_directory(),
            "10,5,15,10,a.stamps,1\n"
            "11,6,16,11,a.stamps,1\n"
            ",,,12,a.stamps,1\n"
            "13,8,18,13,a.stamps,1\n");
  EXPECT_THAT(paths, testing::ElementsAre(testing::EndsWith("/a.00000000.stamps"),
                                          testing::EndsWith("/a.00000001.stamps"),
                                          testing::EndsWith("/a.00000002.stamps")));
  EXPECT_EQ(std::filesystem::file_size(paths[0]), 192U);
  EXPECT_THAT(summary.sources, testing::Each(testing::Field(&SourceSummary::defect, "")));
}

TEST_F(StampWriterTest, RotatesByAgeWithoutFurtherEventsOrEmptyFiles) {
  ASSERT_FALSE(writer.create_file(path, {.max_file_age_ns = 1'000'000}));
  for (const std::uint64_t event_count : {1, 2}) {
    append_event(10);
    ASSERT_TRUE(wait_until([&] {
      merge_directory();
      return summary.event_count == event_count && summary.sources.back().defect.empty();
    }));
  }
  EXPECT_FALSE(writer.close_file());
  merge_directory();
  EXPECT_EQ(paths.size(), 2U);
}

TEST_F(StampWriterTest, ReportsABackgroundWriteErrorAndLeavesNoEmptyFile) {
  std::error_code creation_error;
  std::error_code append_error;
  {
    const FileSizeLimit limit(0);
    creation_error = writer.create_file(path);
  }
  EXPECT_EQ(creation_error, std::errc::file_too_large);
  ASSERT_FALSE(writer.create_file(path));
  {
    const FileSizeLimit limit(200);
    wait_until([&] { return static_cast<bool>(append_error = append_event(10)); });
  }
  EXPECT_EQ(append_error, std::errc::file_too_large);
  EXPECT_EQ(writer.close_file(), std::errc::file_too_large);
  merge_directory();
  EXPECT_EQ(summary.event_count, 3U);
  EXPECT_THAT(summary.sources[0].defect, testing::HasSubstr("truncated"));
}

TEST_F(StampWriterTest, CreateFileReportsTheErrorOfThePreviousFileAndContinues) {
  ASSERT_FALSE(writer.create_file(path));
  append_event(10);
  writer.append_stamp(Stamp{5, 6, 7}, 0);
  EXPECT_EQ(writer.create_file(directory.get_path() / "b"), std::errc::invalid_argument);
  EXPECT_FALSE(append_event(30));
  EXPECT_FALSE(writer.create_file(directory.get_path() / "c"));
  EXPECT_EQ(writer.close_file(), std::errc::invalid_argument);
  EXPECT_EQ(merge_directory(), "10,5,15,10,a.stamps,0\n30,25,35,30,b,0\n");
}

TEST_F(StampWriterTest, ContinuesAfterTheHighestNumberInTheDirectory) {
  for (const char* name : {"a.00000007.stamps", "a.00000009.csv", "ab.00000009.stamps"}) {
    directory.write_file(name, "");
  }
  ASSERT_FALSE(writer.create_file(path, {.max_file_size = 168}));
  EXPECT_TRUE(exists(directory.get_path() / "a.00000008.stamps"));
}

TEST_F(StampWriterTest, DoesNotReuseANumberAfterEveryFileWasArchived) {
  for (const char* name : {"a.00000000", "a.00000001"}) {
    ASSERT_FALSE(writer.create_file(directory.get_path() / "a", {.max_file_size = 168}));
    ASSERT_FALSE(writer.close_file());
    EXPECT_TRUE(remove(directory.get_path() / name)) << name;
  }
}

TEST_F(StampWriterTest, KeepsTheNumberInAFileIfTheAttributeCannotBeSet) {
  // The attribute's name would exceed 255 bytes.
  const std::filesystem::path writer_path = directory.get_path() / std::string(245, 'a');
  for (const std::string suffix : {".00000000", ".00000001"}) {
    ASSERT_FALSE(writer.create_file(writer_path, {.max_file_size = 168}));
    ASSERT_FALSE(writer.close_file());
    EXPECT_TRUE(std::filesystem::remove(writer_path.string() + suffix)) << suffix;
  }
}

TEST_F(StampWriterTest, FailsIfTheNumberCannotBeRecorded) {
  const std::string name(245, 'a');
  create_directory(directory.get_path() / fmt::format(".{}.next", name));
  EXPECT_EQ(writer.create_file(directory.get_path() / name, {.max_file_size = 168}),
            std::errc::is_a_directory);
  EXPECT_FALSE(exists(directory.get_path() / (name + ".00000000")));
}

TEST_F(StampWriterTest, OverlappingWritersDoNotReuseAnArchivedNumber) {
  StampWriter new_writer;
  ASSERT_FALSE(writer.create_file(path, {.max_file_size = 168}));
  ASSERT_FALSE(new_writer.create_file(path, {.max_file_size = 168}));
  ASSERT_FALSE(new_writer.close_file());
  ASSERT_TRUE(remove(directory.get_path() / "a.00000001.stamps"));
  append_event(10);
  append_event(20);
  ASSERT_FALSE(writer.close_file());
  EXPECT_FALSE(exists(directory.get_path() / "a.00000001.stamps"));
  EXPECT_TRUE(exists(directory.get_path() / "a.00000002.stamps"));
}

TEST_F(StampWriterTest, MergeLooksAsFarAheadAsTheHeaderDeclares) {
  for (const std::int64_t offset_ns : {0, 500}) {
    ASSERT_FALSE(writer.create_file(directory.get_path() / std::to_string(offset_ns)));
    ++page_id;
    for (std::int64_t index = 0; index < 1000; ++index) {
      const std::int64_t time_ns = index * 1'000'000 + offset_ns;
      const std::int64_t bound_ns = index == 990 && offset_ns == 0 ? 1'500'000'000 : 100;
      append_read({time_ns, time_ns - bound_ns, time_ns + bound_ns}, index);
    }
    ASSERT_FALSE(writer.close_file());
  }
  merge_directory({.buffer_byte_count = 1000});
  EXPECT_EQ(summary.event_count, 2000U);
  EXPECT_EQ(summary.uncertain_count, 1001U);
}

TEST_F(StampWriterTest, MergeOmitsARecordThatAPowerLossTore) {
  // The sector boundaries at 512 and 1,024 bytes are 8 and 16 bytes into a record.
  for (const auto& [durable_size, expected_count] : {std::pair{512U, 16U}, {1024U, 37U}}) {
    std::filesystem::remove(path);
    ASSERT_FALSE(writer.create_file(path));
    for (std::int64_t time_ns = 10; time_ns < 110; ++time_ns) {
      append_event(time_ns);
    }
    ASSERT_FALSE(writer.close_file());
    resize_file(path, durable_size);
    resize_file(path, 2048);
    merge_directory();
    EXPECT_EQ(summary.event_count, expected_count);
    EXPECT_THAT(summary.sources[0].defect, testing::HasSubstr("power loss"));
  }
}

TEST_F(StampWriterTest, SliceSeeksPastEventsAndUnsynchronizedRuns) {
  ASSERT_FALSE(writer.create_file(path));
  for (std::int64_t time_ns = 10; time_ns < 300'000; ++time_ns) {
    time_ns / 100'000 == 1 ? writer.append_stamp(std::nullopt, 0)
                           : append_read({time_ns, time_ns - 5, time_ns + 5}, time_ns);
  }
  ASSERT_FALSE(writer.close_file());
  const std::uint64_t initial_byte_count = count_read_bytes();
  EXPECT_EQ(merge_directory({.slice = {150'000, 200'000}}),
            "200000,199995,200005,200000,a.stamps,0\n");
  EXPECT_LT(count_read_bytes() - initial_byte_count, 200'000U);
}

TEST_F(StampWriterTest, IndexSeeksPastLateEventsAfterAnUnsynchronizedStart) {
  ASSERT_FALSE(writer.create_file(path));
  writer.append_stamp(std::nullopt, 0);
  for (std::int64_t time_ns = 10; time_ns < 500'000; ++time_ns) {
    append_event(time_ns);
  }
  ASSERT_FALSE(writer.close_file());
  Result<InputFile> file = InputFile::open_input(path);
  ASSERT_TRUE(file);
  StampFileIndex index(*file, StampFileHeader{}.version, /*initial_time_ns=*/210'000);
  const std::uint64_t initial_byte_count = count_read_bytes();
  EXPECT_EQ(index.find_end_index({.last_ns = 200'000}, {.max_disorder_ns = 210'000}).value(),
            409'994U);
  EXPECT_LT(count_read_bytes() - initial_byte_count, 200'000U);
}

}  // namespace
}  // namespace curlew
