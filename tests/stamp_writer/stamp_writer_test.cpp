#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <numeric>
#include <random>
#include <set>

#include "stamp_writer/event_buffer.h"
#include "stamp_writer/sidecar_files.h"
#include "stamp_writer/writer_fixture.h"
#include "stamp_writer/writer_registration.h"

namespace curlew {
namespace {

using testing::ElementsAre;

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

using StampWriterTest = WriterFixture;

TEST_F(StampWriterTest, KeepsAnExistingFileAndRemembersAFailure) {
  EXPECT_EQ(writer.create_file(path, {.max_file_size = 167}), std::errc::invalid_argument);
  ASSERT_FALSE(writer.create_file(path));
  EXPECT_EQ(StampWriter().create_file(path), std::errc::file_exists);
  EXPECT_FALSE(append_time(10));
  EXPECT_EQ(writer.append_stamp(Stamp{5, 6, 7}, 0), std::errc::invalid_argument);
  EXPECT_EQ(writer.close_file(), std::errc::invalid_argument);
  EXPECT_THAT(decode_path(path).events,
              ElementsAre(RecordedEvent{{10, 5, 15}, 10, EventKind::kSynchronized}));
  EXPECT_EQ(decode_path(path).status, DecodeStatus::kTruncated);
}

TEST_F(StampWriterTest, RefusesAnIntervalThatWrapsAround) {
  ASSERT_FALSE(writer.create_file(path));
  EXPECT_EQ(writer.append_stamp(Stamp{INT64_MAX, INT64_MAX, INT64_MIN}, 0),
            std::errc::invalid_argument);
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

TEST_F(StampWriterTest, ReportsEachRefusedEventToTheCallerAndInTheBlockOfTheNextEvent) {
  ASSERT_FALSE(writer.create_file(
      path, {.max_file_size = 1000, .buffer_event_count = 3, .refuses_when_full = true}));
  std::uint64_t accepted_count = 0;
  std::uint64_t refused_count = 0;
  for (bool is_refused = false; accepted_count < 30 || !is_refused;) {
    is_refused = append_time(static_cast<std::int64_t>(accepted_count + refused_count + 1)) ==
                 std::errc::no_buffer_space;
    ++(is_refused ? refused_count : accepted_count);
  }
  EXPECT_EQ(writer.close_file(), std::errc::no_buffer_space);

  std::uint64_t earlier_count = 0;
  for (const DecodedFile& file : decode_files()) {
    ASSERT_EQ(file.status, DecodeStatus::kOk);
    for (const auto& [offset, header] : file.blocks) {
      if (header.event_count != 0) {
        EXPECT_EQ(file.events[header.totals.event_count - 1].event_id,
                  earlier_count + header.totals.event_count + header.totals.refused_event_count);
      }
    }
    earlier_count += file.events.size() + file.blocks.back().header.totals.refused_event_count;
  }
  EXPECT_EQ(read_event_ids().size(), accepted_count);
  EXPECT_EQ(earlier_count, accepted_count + refused_count);
}

TEST_F(StampWriterTest, DoesNotCountARetriedEventAsRefused) {
  ASSERT_FALSE(writer.create_file(path, {.buffer_event_count = 3, .refuses_when_full = true}));
  for (std::int64_t time_ns = 10; time_ns < 30; ++time_ns) {
    while (append_time(time_ns)) {
      std::this_thread::yield();
    }
  }
  EXPECT_FALSE(writer.close_file());
  EXPECT_EQ(read_event_ids().size(), 20U);
}

TEST_F(StampWriterTest, CountsRefusedEventsWithOneIdentifierWithoutAFurtherCall) {
  ASSERT_FALSE(writer.create_file(path, {.buffer_event_count = 3, .refuses_when_full = true}));
  std::uint64_t refused_count = 0;
  while (refused_count < 100) {
    refused_count += writer.append_stamp(std::nullopt, 7) == std::errc::no_buffer_space ? 1 : 0;
  }
  EXPECT_TRUE(wait_until([&] {
    const DecodedFile file = decode_path(path);
    return !file.blocks.empty() &&
           file.blocks.back().header.totals.refused_event_count == refused_count;
  }));
  EXPECT_FALSE(writer.append_stamp(std::nullopt, 7));
  EXPECT_EQ(writer.close_file(), std::errc::no_buffer_space);
}

TEST_F(StampWriterTest, RecordsTheLastRefusedStampUntilItIsRetried) {
  create_directory(directory.get_path() / kIndexDirectoryName);
  ASSERT_FALSE(writer.create_file(path, {.buffer_event_count = 1, .refuses_when_full = true}));
  const auto is_refusal_pending = [this] {
    const auto record = find_writer_record(directory.get_path(), decode_path(path).header);
    return record && record->has_flag(stamp_format::WriterRecord::kHasPendingRefusal);
  };
  std::int64_t time_ns = 1;
  while (!append_time(time_ns)) {
    ++time_ns;
  }
  EXPECT_TRUE(wait_until(is_refusal_pending));
  ASSERT_FALSE(writer.flush_file());
  ASSERT_FALSE(append_time(time_ns));
  ASSERT_FALSE(writer.flush_file());
  EXPECT_FALSE(is_refusal_pending());
  EXPECT_FALSE(writer.close_file());
}

TEST_F(StampWriterTest, StaysInItsDirectoryWhenThePathNamesAnother) {
  const std::filesystem::path& root = directory.get_path();
  std::filesystem::create_directory(root / "current");
  ASSERT_FALSE(writer.create_file(root / "current/a.stamps", {.max_file_size = 168}));
  append_time(1);
  ASSERT_FALSE(writer.flush_file());
  std::filesystem::rename(root / "current", root / "old");
  std::filesystem::create_directory(root / "current");
  StampWriter other;
  ASSERT_FALSE(other.create_file(root / "current/a.stamps", {.max_file_size = 168}));
  append_time(2);
  EXPECT_FALSE(writer.close_file());
  EXPECT_TRUE(exists(root / "current/a.00000000.open.stamps"));
  EXPECT_EQ(decode_path(root / "old/a.00000000.stamps").events.size(), 1U);
  EXPECT_EQ(decode_path(root / "old/a.00000001.stamps").events.size(), 1U);
}

TEST_F(StampWriterTest, ContinuesItsNumbersInACopyOfItsDirectoryWithoutAttributes) {
  ASSERT_FALSE(writer.create_file(path, {.max_file_size = 168}));
  ASSERT_FALSE(writer.close_file());
  std::filesystem::remove(directory.get_path() / "a.00000000.stamps");
  const TemporaryDirectory restored;
  std::filesystem::copy(directory.get_path(), restored.get_path());
  ASSERT_FALSE(writer.create_file(restored.get_path() / "a.stamps", {.max_file_size = 168}));
  EXPECT_TRUE(exists(restored.get_path() / "a.00000001.open.stamps"));
}

TEST_F(StampWriterTest, DoesNotPublishAnotherFileThatHasItsName) {
  ASSERT_FALSE(writer.create_file(path, {.max_file_size = 1 << 20}));
  std::filesystem::rename(directory.get_path() / "a.00000000.open.stamps",
                          directory.get_path() / "moved");
  directory.write_file("a.00000000.open.stamps", "other");
  EXPECT_FALSE(writer.close_file());
  EXPECT_THAT(list_names(), ElementsAre("a.00000000.open.stamps", "moved"));
}

TEST_F(StampWriterTest, ConfirmsNoEventOfAnUnlinkedOrTruncatedFile) {
  for (const bool is_unlinked : {true, false}) {
    ASSERT_FALSE(writer.create_file(path));
    is_unlinked ? (void)std::filesystem::remove(path) : std::filesystem::resize_file(path, 0);
    append_time(1);
    EXPECT_EQ(writer.flush_file().value(), ESTALE);
    EXPECT_EQ(writer.close_file().value(), ESTALE);
  }
}

TEST_F(StampWriterTest, WaitsForTheDiskByDefault) {
  for (const std::uint64_t buffer_event_count : {7, 4096, 5000}) {
    std::vector<std::uint64_t> event_ids(buffer_event_count == 7 ? 10'000 : 100'000);
    std::iota(event_ids.begin(), event_ids.end(), 1);
    ASSERT_FALSE(writer.create_file(path, {.buffer_event_count = buffer_event_count}));
    for (const std::uint64_t event_id : event_ids) {
      ASSERT_FALSE(append_time(static_cast<std::int64_t>(event_id)));
    }
    EXPECT_FALSE(writer.close_file());
    EXPECT_EQ(read_event_ids(), event_ids);
    std::filesystem::remove(path);
  }
}

TEST(EventBufferTest, KeepsTheOrderAtEveryBacklog) {
  constexpr std::uint64_t kCapacity = 3 * EventBuffer::kChunkEventCount + 100;
  std::mt19937_64 random(1);
  EventBuffer buffer(kCapacity);
  for (std::uint64_t consumed_count = 0; consumed_count < 100 * kCapacity;) {
    const std::uint64_t end_count = consumed_count + std::min(kCapacity, random() % 30'000);
    for (std::uint64_t index = 0; (index = buffer.get_pushed_count()) < end_count;) {
      if (!buffer.has_reserved_space()) {
        buffer.reserve_space(consumed_count + kCapacity - index);
      }
      buffer.push_event({.event_id = index});
    }
    const auto events = buffer.peek_events(std::min(end_count, consumed_count + random() % 9000));
    for (const BufferedEvent& event : events) {
      ASSERT_EQ(event.event_id, consumed_count++);
    }
    buffer.consume_events(events.size());
  }
}

TEST_F(StampWriterTest, RotatesBySizeAndContinuesAfterARestart) {
  ASSERT_FALSE(writer.create_file(path, {.max_file_size = 168}));
  append_time(10);
  append_time(11);
  ASSERT_FALSE(writer.close_file());
  ASSERT_FALSE(writer.create_file(path, {.max_file_size = 168}));
  append_time(13);
  ASSERT_FALSE(writer.close_file());

  EXPECT_THAT(read_event_ids(), ElementsAre(10, 11, 13));
  ASSERT_THAT(list_names(),
              ElementsAre("a.00000000.stamps", "a.00000001.stamps", "a.00000002.stamps"));
  const auto files = decode_files();
  for (std::size_t number = 0; number < files.size(); ++number) {
    const stamp_format::FileHeader& header = files[number].header;
    ASSERT_EQ(files[number].status, DecodeStatus::kOk);
    EXPECT_EQ(files[number].blocks.back().header.kind,
              number == 0 ? BlockKind::kEndOfFile : BlockKind::kEndOfSeries);
    EXPECT_EQ(header.file_number, number);
    EXPECT_EQ(header.file_index, number % 2);
    EXPECT_EQ(header.writer_id == files[0].header.writer_id, number < 2);
    EXPECT_EQ(header.series_id, files[0].header.series_id);
  }
}

TEST_F(StampWriterTest, AnotherNameOrDirectoryIsAnotherSeries) {
  const TemporaryDirectory other_directory;
  std::set<std::uint64_t> series_ids;
  for (const auto& series : {path, directory.get_path() / "b", other_directory.get_path() / "b"}) {
    ASSERT_FALSE(writer.create_file(series, {.max_file_size = 168}));
    ASSERT_FALSE(writer.close_file());
    series_ids.insert(decode_path(format_rotated_path({series, 0})).header.series_id);
  }
  EXPECT_EQ(series_ids.size(), 3U);
}

TEST_F(StampWriterTest, IncompressibleEventsStayWithinTheFileSize) {
  std::mt19937_64 random(1);
  for (const std::uint64_t max_file_size : {482, 516, 700, 1000, 3000, 20'000, 300'000}) {
    ASSERT_FALSE(writer.create_file(path, {.max_file_size = max_file_size}));
    for (std::uint64_t count = 0; count < max_file_size / 10; ++count) {
      const auto time_ns = static_cast<std::int64_t>(random()) / 2;
      const auto draw_distance = [&] {
        return static_cast<std::int64_t>(random() % 4'000'000'000);
      };
      writer.append_stamp(Stamp{time_ns, time_ns - draw_distance(), time_ns + draw_distance()},
                          random());
    }
    ASSERT_FALSE(writer.close_file());
    EXPECT_EQ(read_event_ids().size(), max_file_size / 10);
    for (const std::string& name : list_names()) {
      EXPECT_LE(file_size(directory.get_path() / name), max_file_size);
      remove(directory.get_path() / name);
    }
  }
}

TEST_F(StampWriterTest, RotatesByAgeOnlyAfterAnEventAndNeverChangesAFinishedFile) {
  ASSERT_FALSE(writer.create_file(path, {.max_file_age_ns = 1'000'000}));
  EXPECT_THAT(list_names(), ElementsAre("a.00000000.open.stamps"));
  std::vector<std::string> contents;
  for (const std::uint64_t number : {0, 1}) {
    append_time(10);
    ASSERT_TRUE(wait_until([&] { return exists(format_rotated_path({path, number})); }));
    contents.push_back(read_contents(format_rotated_path({path, number})));
  }
  EXPECT_FALSE(writer.close_file());

  ASSERT_EQ(list_names().size(), 3U);
  EXPECT_THAT(contents, ElementsAre(read_contents(format_rotated_path({path, 0})),
                                    read_contents(format_rotated_path({path, 1}))));
  EXPECT_THAT(read_event_ids(), ElementsAre(10, 10));
  EXPECT_EQ(decode_files().back().blocks.back().header.kind, BlockKind::kEndOfSeries);
}

TEST_F(StampWriterTest, DoesNotReplaceAFileThatHasTakenTheFinalName) {
  ASSERT_FALSE(writer.create_file(path, {.max_file_size = 168}));
  append_time(10);
  const auto other_path = directory.write_file("a.00000000.stamps", "other");
  EXPECT_EQ(writer.close_file(), std::errc::file_exists);
  EXPECT_EQ(read_contents(other_path), "other");
  EXPECT_THAT(read_event_ids(), ElementsAre(10));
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
  append_time(9);
  ASSERT_FALSE(writer.flush_file());
  {
    const FileSizeLimit limit(file_size(path) + 50);
    std::ignore = wait_until([&] { return static_cast<bool>(append_error = append_time(10)); });
  }
  EXPECT_EQ(append_error, std::errc::file_too_large);
  EXPECT_EQ(writer.close_file(), std::errc::file_too_large);
  EXPECT_THAT(read_event_ids(), ElementsAre(9));
  EXPECT_EQ(decode_path(path).status, DecodeStatus::kTruncated);
}

TEST_F(StampWriterTest, SurvivesADiskThatIsFullOnlyWhileItIsIdle) {
  ASSERT_FALSE(writer.create_file(path));
  append_time(9);
  ASSERT_FALSE(writer.flush_file());
  {
    // On a stalled machine, the progress block can precede the limit.
    const std::uint64_t max_size = file_size(path) + 50;
    const FileSizeLimit limit(max_size);
    std::ignore = wait_until([&] {
      return file_size(path) == max_size || decode_path(path).blocks.back().header.event_count == 0;
    });
    std::this_thread::sleep_for(600ms);
  }
  EXPECT_FALSE(append_time(10));
  EXPECT_FALSE(writer.close_file());
  EXPECT_THAT(read_event_ids(), ElementsAre(9, 10));
  EXPECT_EQ(decode_path(path).status, DecodeStatus::kOk);
}

TEST_F(StampWriterTest, CreateFileReportsTheErrorOfThePreviousFileAndContinues) {
  ASSERT_FALSE(writer.create_file(path));
  append_time(10);
  writer.append_stamp(Stamp{5, 6, 7}, 0);
  EXPECT_EQ(writer.create_file(directory.get_path() / "b"), std::errc::invalid_argument);
  EXPECT_FALSE(append_time(30));
  EXPECT_FALSE(writer.create_file(directory.get_path() / "c"));
  EXPECT_EQ(writer.close_file(), std::errc::invalid_argument);
  EXPECT_THAT(read_event_ids(), ElementsAre(10, 30));
}

TEST_F(StampWriterTest, ForkedChildGetsAnErrorThatNamesTheReplacement) {
  ASSERT_FALSE(writer.create_file(path));
  append_time(10);
  const pid_t child_id = ::fork();
  if (child_id == 0) {
    const std::array errors{append_time(11), writer.flush_file(), writer.close_file()};
    ::_exit(static_cast<int>(std::ranges::count_if(errors, [](const std::error_code& error) {
      return error == std::errc::device_or_resource_busy &&
             error.message().ends_with("create a new one after fork()");
    })));
  }
  int status = 0;
  ::waitpid(child_id, &status, 0);
  EXPECT_EQ(WEXITSTATUS(status), 3);
  append_time(12);
  EXPECT_FALSE(writer.close_file());
  EXPECT_THAT(read_event_ids(), ElementsAre(10, 12));
}

TEST_F(StampWriterTest, ContinuesAfterTheHighestNumberInTheDirectory) {
  for (const char* name :
       {"a.00000006.stamps", "a.00000007.open.stamps", "a.00000009.csv", "ab.00000009.stamps"}) {
    directory.write_file(name, "");
  }
  ASSERT_FALSE(writer.create_file(path, {.max_file_size = 168}));
  EXPECT_TRUE(exists(directory.get_path() / "a.00000008.open.stamps"));
}

TEST(RotatedFileNameTest, ParsesWhatItFormats) {
  for (const char* writer_path : {"a", "d/a.stamps", "a.b.c", "a.open.b", ".a", "a.00000003.b"}) {
    for (const bool is_open : {false, true}) {
      const auto name = parse_rotated_path(format_rotated_path({writer_path, 7, is_open}))
                            .value_or(RotatedFileName{});
      EXPECT_EQ(std::tie(name.writer_path, name.file_number, name.is_open),
                std::tuple(std::filesystem::path(writer_path), 7U, is_open));
    }
  }
  EXPECT_FALSE(parse_rotated_path("a.open.stamps"));
  EXPECT_FALSE(parse_rotated_path("a.7.stamps"));
}

TEST_F(StampWriterTest, DoesNotReuseANumberAfterEveryFileWasArchived) {
  // With the second name, the attribute's name would exceed 255 bytes, so a file has the number.
  for (const std::string& name : {std::string("a"), std::string(240, 'a')}) {
    for (const char* suffix : {".00000000", ".00000001"}) {
      ASSERT_FALSE(writer.create_file(directory.get_path() / name, {.max_file_size = 168}));
      ASSERT_FALSE(writer.close_file());
      EXPECT_TRUE(remove(directory.get_path() / (name + suffix))) << suffix;
    }
  }
}

TEST_F(StampWriterTest, FailsIfTheNumberCannotBeRecorded) {
  const std::string name(240, 'a');
  create_directory(directory.get_path() / ("." + name + ".next"));
  EXPECT_EQ(writer.create_file(directory.get_path() / name, {.max_file_size = 168}),
            std::errc::is_a_directory);
  EXPECT_THAT(list_names(), testing::IsEmpty());
}

TEST_F(StampWriterTest, OverlappingWritersDoNotReuseAnArchivedNumber) {
  StampWriter new_writer;
  ASSERT_FALSE(writer.create_file(path, {.max_file_size = 168}));
  ASSERT_FALSE(new_writer.create_file(path, {.max_file_size = 168}));
  ASSERT_FALSE(new_writer.close_file());
  ASSERT_TRUE(remove(directory.get_path() / "a.00000001.stamps"));
  append_time(10);
  append_time(20);
  ASSERT_FALSE(writer.close_file());
  EXPECT_FALSE(exists(directory.get_path() / "a.00000001.stamps"));
  EXPECT_TRUE(exists(directory.get_path() / "a.00000002.stamps"));
}

}  // namespace
}  // namespace curlew
