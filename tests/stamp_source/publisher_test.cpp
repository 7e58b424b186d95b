#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>

#include "platform/file_descriptor.h"
#include "stamp_source/index_codec.h"
#include "stamp_source/published_directory.h"

namespace curlew {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using PublisherTest = PublishedDirectory;

TEST_F(PublisherTest, ListsOnlySyncedBlocksOfALiveWriter) {
  ManualWriter writer(get_path("feed.stamps"));
  write_seconds(writer, 0, 0);
  writer.write_events({{1, get_time_ns(1.5)}});
  publish(get_time_ns(9));
  EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(1));
  EXPECT_THAT(fetch_events({get_time_ns(0), get_time_ns(9)}), ElementsAre(0));
}

TEST_F(PublisherTest, NewWriterHoldsTheWatermarkUntilItHasOne) {
  publish(get_time_ns(1));
  const ManualWriter writer(get_path("feed.stamps"));
  publish(get_time_ns(5));
  EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(1));
}

TEST_F(PublisherTest, ListsTheUnsyncedBlocksOfADeadWriterAndNamesIt) {
  {
    ManualWriter writer(get_path("feed.stamps"), 1 << 20);
    write_seconds(writer, 0, 0);
    writer.write_events({{1, get_time_ns(1.5)}});
    publish(get_time_ns(9));
  }
  std::ofstream(get_path("feed.00000000.open.stamps"), std::ios::app) << "partial block";
  publish(get_time_ns(9));
  const SourceListing listing = list_interval(get_second(1));
  EXPECT_TRUE(listing.is_complete(get_second(1)));
  EXPECT_THAT(listing.late_changes, IsEmpty());
  EXPECT_THAT(listing.unfinished_file_names, ElementsAre("feed.00000000.open.stamps"));
  EXPECT_THAT(fetch_events(get_second(1)), ElementsAre(1));
}

TEST_F(PublisherTest, ForkedChildDoesNotKeepADeadWriterAlive) {
  std::array<int, 2> pipe{};
  ASSERT_EQ(::pipe(pipe.data()), 0);
  auto writer = std::make_unique<ManualWriter>(get_path("feed.stamps"));
  const pid_t child = ::fork();
  if (child == 0) {
    ::close(pipe[1]);
    char byte = 0;
    ::_exit(static_cast<int>(::read(pipe[0], &byte, 1)));
  }
  writer.reset();
  publish(get_time_ns(5));
  EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(5));
  ::close(pipe[0]);
  ::close(pipe[1]);
  ::waitpid(child, nullptr, 0);
}

TEST_F(PublisherTest, FetchesAFileThatWasRenamedAfterItsListing) {
  ManualWriter writer(get_path("feed.stamps"), 1 << 20);
  write_seconds(writer, 0, 0);
  publish(get_time_ns(9));
  const SourceListing listing = list_interval(get_second(0));
  writer.finish_series();
  EXPECT_THAT(fetch_events(listing, get_second(0)), ElementsAre(0));
  EXPECT_THAT(fetch_events(listing, get_second(0)), ElementsAre(0));
}

TEST_F(PublisherTest, LateEventAddsOnlyItsOwnBlockToAnOldInterval) {
  ManualWriter writer(get_path("feed.stamps"));
  write_seconds(writer, 0, 99);
  publish(get_time_ns(200));
  writer.write_events({{1000, get_time_ns(100.5)}, {1001, get_time_ns(3.55)}});
  writer.record_progress(get_time_ns(101));
  publish(get_time_ns(200));
  const SourceListing listing = list_interval(get_second(3));
  EXPECT_THAT(listing.late_changes,
              ElementsAre(LateChange{1, {get_time_ns(3.5), get_time_ns(3.5) + kIndexIntervalNs}}));
  EXPECT_EQ(listing.ranges.size(), 2);
  EXPECT_THAT(fetch_events(get_second(3)), ElementsAre(3, 1001));
  EXPECT_EQ(list_interval(get_second(50)).ranges.size(), 1);
}

TEST_F(PublisherTest, ListingStaysSmallForHours) {
  ManualWriter writer(get_path("feed.stamps"));
  constexpr std::int64_t kCellCount = 72'000;
  for (std::int64_t cell = 0; cell < kCellCount; ++cell) {
    writer.write_events({{cell, kStartNs + cell * kIndexIntervalNs + 5'000'000}});
  }
  writer.finish_series();
  publish(get_time_ns(7200));
  publish(get_time_ns(7200));
  EXPECT_LT(std::filesystem::file_size(get_path("curlew-index/listing")), 1024);
  EXPECT_EQ(list_interval(get_second(1234)).ranges.size(), 1);
  EXPECT_EQ(fetch_events(get_second(1234)).size(), 10);
}

TEST_F(PublisherTest, EmptyDiskGivesANewIndexWithAGapBeforeItsStart) {
  publish(get_time_ns(5));
  const SourceListing before = list_interval(get_second(1));
  std::filesystem::remove_all(get_path("curlew-index"));
  restart_publisher(get_time_ns(7));
  publish(get_time_ns(9));
  EXPECT_TRUE(before.is_complete(get_second(1)));
  EXPECT_NE(list_interval({}).version.index_id, before.version.index_id);
  EXPECT_TRUE(list_interval(get_second(6)).has_gap);
  EXPECT_TRUE(list_interval(get_second(7)).is_complete(get_second(7)));
}

TEST_F(PublisherTest, DamagedBlockIsAGapAndTheOthersAreListed) {
  ManualWriter writer(get_path("feed.stamps"));
  write_seconds(writer, 0, 2);
  const auto offset =
      static_cast<std::streamoff>(std::filesystem::file_size(get_path("feed.stamps")));
  write_seconds(writer, 3, 8);
  std::fstream(get_path("feed.stamps")).seekp(offset + 115) << "damage";
  EXPECT_THAT(publish(get_time_ns(9)).warnings, ElementsAre(HasSubstr("the block is damaged")));
  EXPECT_TRUE(list_interval(get_second(3)).has_gap);
  EXPECT_TRUE(list_interval(get_second(1)).is_complete(get_second(1)));
  EXPECT_TRUE(list_interval(get_second(7)).is_complete(get_second(7)));
  EXPECT_THAT(fetch_events({get_time_ns(0), get_time_ns(9)}), ElementsAre(0, 1, 2, 4, 5, 6, 7, 8));
}

TEST_F(PublisherTest, FileThatWasDeletedWhileThePublisherWasDownIsAGap) {
  ManualWriter writer(get_path("feed.stamps"));
  write_seconds(writer, 0, 0);
  publish(get_time_ns(1));
  write_seconds(writer, 1, 3);
  writer.finish_series();
  std::filesystem::remove(get_path("feed.stamps"));
  restart_publisher();
  publish(get_time_ns(5));
  publish(get_time_ns(9));
  EXPECT_TRUE(list_interval(get_second(3)).has_gap);
  EXPECT_TRUE(list_interval(get_second(7)).is_complete(get_second(7)));
}

TEST_F(PublisherTest, WriterThatWasCreatedAndDeletedWhileThePublisherWasDownIsAGap) {
  publish(get_time_ns(1));
  publisher_.reset();
  {
    ManualWriter writer(get_path("feed.stamps"));
    write_seconds(writer, 2, 3);
    writer.finish_series();
  }
  std::filesystem::remove(get_path("feed.stamps"));
  restart_publisher();
  EXPECT_THAT(publish(get_time_ns(5)).warnings, ElementsAre(HasSubstr("was removed")));
  restart_publisher();
  EXPECT_THAT(publish(get_time_ns(9)).warnings, IsEmpty());
  EXPECT_TRUE(list_interval(get_second(0)).is_complete(get_second(0)));
  EXPECT_TRUE(list_interval(get_second(2)).has_gap);
  EXPECT_TRUE(list_interval(get_second(7)).is_complete(get_second(7)));
  // The registration stays for as long as a restored file could end the loss.
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(get_path()), {}), 2);
  std::filesystem::remove_all(get_path("curlew-index"));
  restart_publisher(get_time_ns(9));
  publish(get_time_ns(10));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(get_path()), {}), 1);
}

TEST_F(PublisherTest, RemovesTheRegistrationWithTheLastIndexedFile) {
  ManualWriter writer(get_path("feed.stamps"));
  write_seconds(writer, 2, 3);
  writer.finish_series();
  publish(get_time_ns(5));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(get_path()), {}), 3);
  std::filesystem::remove(get_path("feed.stamps"));
  publish(get_time_ns(5));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(get_path()), {}), 1);
}

TEST_F(PublisherTest, WriterRegistersOnlyAFileThatIsPublished) {
  const TemporaryDirectory other;
  const ManualWriter without_index(other.get_path() / "feed.stamps");
  const ManualWriter with_other_name(get_path("feed.bin"));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(other.get_path()), {}), 1);
  EXPECT_THAT(publish(get_time_ns(5)).warnings, IsEmpty());
}

TEST_F(PublisherTest, OverlappingShortLivedWritersDoNotHoldTheWatermark) {
  std::unique_ptr<ManualWriter> writer;
  for (int second = 1; second <= 9; ++second) {
    writer = std::make_unique<ManualWriter>(get_path(fmt::format("{}.stamps", second)));
    publish(get_time_ns(second));
  }
  EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(8));
}

TEST_F(PublisherTest, WriterWithoutTheLockIsAliveUntilItsWatermarkLags) {
  const TemporaryDirectory other;
  ManualWriter writer(other.get_path() / "feed.stamps");
  for (int second = 0; second < 9; ++second) {
    write_seconds(writer, second, second);
    std::ofstream(get_path("feed.stamps"))
        << std::ifstream(other.get_path() / "feed.stamps").rdbuf();
    EXPECT_THAT(publish(get_time_ns(second + 3)).warnings, IsEmpty());
    EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(second + 1));
  }
  EXPECT_THAT(publish(get_time_ns(20)).warnings, ElementsAre(HasSubstr("the writer ended")));
  EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(20));
  EXPECT_THAT(list_interval({}).late_changes, IsEmpty());
}

TEST_F(PublisherTest, WriterLocksItsFileWithoutASpareDescriptor) {
  // The directory and the file take the two lowest free numbers.
  const int max_number = [this] {
    const FileDescriptor first = open_file(get_path(), O_RDONLY).value();
    return open_file(get_path(), O_RDONLY).value().get();
  }();
  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit low_limit{static_cast<rlim_t>(max_number) + 1, limit.rlim_max};
  const std::filesystem::path path = get_path("feed.stamps");
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &low_limit), 0);
  const WriterDirectory directory(path);
  const StampOutputFile file(directory, nullptr);
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  struct flock range {};
  ASSERT_EQ(::fcntl(open_file(path, O_RDONLY).value().get(), F_OFD_GETLK, &range), 0);
  EXPECT_EQ(range.l_start, kWriterLockOffset);
}

TEST_F(PublisherTest, WatermarkFromAnEstimateThatWasFarAheadIsRetracted) {
  ManualWriter writer(get_path("feed.stamps"), 1 << 16);
  writer.record_progress(get_time_ns(3600));
  publish(get_time_ns(3600));
  write_seconds(writer, 2, 3);
  EXPECT_THAT(publish(get_time_ns(2)).warnings,
              ElementsAre(HasSubstr("is lowered"), HasSubstr("is in the future")));
  publish(get_time_ns(4));
  EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(2));
  EXPECT_TRUE(list_interval({}).late_changes.at(0).interval.overlaps(get_second(100)));
  // The writer's next file has a correct watermark.
  write_seconds(writer, 4, 400);
  publish(get_time_ns(402));
  EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(401));
  EXPECT_THAT(fetch_events({get_time_ns(0), get_time_ns(5)}), ElementsAre(2, 3, 4));
}

TEST_F(PublisherTest, RestoredBackupGivesANewIndexWithAGapBeforeItsStart) {
  for (const bool preserves_time : {true, false}) {
    const TemporaryDirectory backup;
    const std::filesystem::path listing_path = get_path("curlew-index/listing");
    publish(get_time_ns(5));
    std::filesystem::copy(listing_path, backup.get_path());
    const auto write_time = std::filesystem::last_write_time(listing_path);
    const std::uint64_t index_id = list_interval({}).version.index_id;
    publisher_.reset();
    std::filesystem::copy(backup.get_path() / "listing", listing_path,
                          std::filesystem::copy_options::overwrite_existing);
    if (preserves_time) {
      std::filesystem::last_write_time(listing_path, write_time - std::chrono::hours{1});
    }
    restart_publisher(get_time_ns(7));
    EXPECT_THAT(publish(get_time_ns(9)).warnings, ElementsAre(HasSubstr("is a copy")));
    EXPECT_NE(list_interval({}).version.index_id, index_id);
    EXPECT_TRUE(list_interval(get_second(6)).has_gap);
  }
}

/// A snapshot of the block device preserves the listing's inode.
class SnapshotTest : public PublisherTest {
 protected:
  SnapshotTest() {
    publish(get_time_ns(1));
    std::filesystem::create_hard_link(get_path("curlew-index/listing"), get_path("snapshot"));
    for (int second = 2; second <= 5; ++second) {
      publish(get_time_ns(second));
    }
    list_interval({});
    std::filesystem::rename(get_path("snapshot"), get_path("curlew-index/listing"));
    restart_publisher(get_time_ns(7));
    publish(get_time_ns(8));
  }

  Result<SourceListing> list_source() {
    return sources_->list_sources(std::array{std::size_t{0}}, {}, {}, get_distant_deadline())[0];
  }
};

TEST_F(SnapshotTest, RunningMergerRefusesTheSourceUntilItHasANewIndex) {
  for (int second = 9; second < 20; ++second) {
    const auto listing = list_source();
    ASSERT_FALSE(listing);
    EXPECT_THAT(listing.error().message, HasSubstr("rolled back"));
    publish(get_time_ns(second));
  }
  std::filesystem::remove_all(get_path("curlew-index"));
  restart_publisher(get_time_ns(20));
  publish(get_time_ns(21));
  EXPECT_TRUE(list_interval(get_second(6)).has_gap);
}

TEST_F(SnapshotTest, RestartedMergerRefusesTheSourceAfterItsSequenceNumberHasCaughtUp) {
  for (int second = 9; second < 20; ++second) {
    publish(get_time_ns(second));
  }
  const SourceObservations observations = sources_->get_observations(0);
  sources_ = SourceSet::create({get_path()}, {}).value();
  sources_->add_observations(0, observations);
  EXPECT_THAT(list_source().error().message, HasSubstr("rolled back"));
}

TEST_F(SnapshotTest, MergerThatMissesAllListedRunsRefusesTheSource) {
  for (std::size_t count = 0; count < 2 * kMaxPublisherRunCount; ++count) {
    restart_publisher();
    publish(get_time_ns(9));
  }
  const auto listing = list_source();
  ASSERT_FALSE(listing);
  EXPECT_THAT(listing.error().message, HasSubstr("may have been rolled back"));
}

TEST_F(PublisherTest, RestartOrLongPauseBeginsARun) {
  const auto count_runs = [this] {
    const FileDescriptor file = open_file(get_path("curlew-index/listing"), O_RDONLY).value();
    return decode_stamp_index(read_prefix(file, kMaxIndexFileSize, "").value()).value().runs.size();
  };
  publish(get_time_ns(1));
  publish(get_time_ns(6));
  EXPECT_EQ(count_runs(), 1U);
  publish(get_time_ns(12));
  EXPECT_EQ(count_runs(), 2U);
  restart_publisher();
  publish(get_time_ns(12));
  EXPECT_EQ(count_runs(), 3U);
}

TEST_F(PublisherTest, EventInTheFarFutureDoesNotExtendAGap) {
  ManualWriter writer(get_path("feed.stamps"));
  writer.write_events({{1000, get_time_ns(1e9)}});
  write_seconds(writer, 0, 2);
  const auto offset =
      static_cast<std::streamoff>(std::filesystem::file_size(get_path("feed.stamps")));
  write_seconds(writer, 3, 8);
  std::fstream(get_path("feed.stamps")).seekp(offset + 115) << "damage";
  publish(get_time_ns(9));
  EXPECT_TRUE(list_interval(get_second(3)).has_gap);
  EXPECT_FALSE(list_interval(get_second(100)).has_gap);
}

TEST_F(PublisherTest, PagesOfDeletedFilesBecomeAGap) {
  ManualWriter writer(get_path("feed.stamps"));
  write_seconds(writer, 0, 99);
  writer.finish_series();
  publish(get_time_ns(200));
  std::filesystem::remove(get_path("feed.stamps"));
  const ListedRange range = list_interval(get_second(5)).ranges.at(0);
  const auto fetched =
      sources_->fetch_ranges(std::array{RangeRequest{0, &range}}, 4096, get_distant_deadline());
  EXPECT_EQ(fetched.results[0].error().kind, ErrorKind::kBadInput);
  for (int update = 0; update < 100; ++update) {
    publish(get_time_ns(200));
  }
  EXPECT_TRUE(list_interval(get_second(5)).has_gap);
  EXPECT_TRUE(list_interval(get_second(110)).is_complete(get_second(110)));
  EXPECT_FALSE(std::filesystem::exists(
      get_path("curlew-index") / format_page_name(get_page_number(get_cell_number(kStartNs)))));
}

TEST_F(PublisherTest, DeletedFileOfAWriterThatDiedWhileIdleLeavesNoGapAtItsDeath) {
  {
    ManualWriter writer(get_path("feed.stamps"));
    write_seconds(writer, 0, 1);
    writer.record_progress(get_time_ns(10.5));
    publish(get_time_ns(11));
  }
  ManualWriter other(get_path("other.stamps"));
  write_seconds(other, 100, 100);
  other.finish_series();
  publish(get_time_ns(200));
  publish(get_time_ns(200));
  ASSERT_THAT(list_interval(get_second(10)).unfinished_file_names, ElementsAre("feed.stamps"));
  std::filesystem::remove(get_path("feed.stamps"));
  for (int update = 0; update < 100; ++update) {
    publish(get_time_ns(200));
  }
  EXPECT_TRUE(list_interval(get_second(1)).has_gap);
  EXPECT_FALSE(list_interval(get_second(10)).has_gap);
}

TEST_F(PublisherTest, UnreadableFileHoldsTheWatermark) {
  publish(get_time_ns(1));
  directory_.write_file("old.stamps", std::string(200, 'x'));
  directory_.write_file("unwritten.stamps", std::string(200, '\0'));
  EXPECT_THAT(publish(get_time_ns(5)).warnings, ElementsAre(HasSubstr("old.stamps")));
  EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(1));
  std::filesystem::remove(get_path("old.stamps"));
  publish(get_time_ns(5));
  EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(5));
}

TEST_F(PublisherTest, FileThatIsUnreadableForAWhileLeavesNoGap) {
  ManualWriter writer(get_path("feed.stamps"));
  write_seconds(writer, 0, 99);
  publish(get_time_ns(100));
  std::filesystem::rename(get_path("feed.stamps"), get_path("moved"));
  std::filesystem::create_directory(get_path("feed.stamps"));
  restart_publisher();
  for (int update = 0; update < 100; ++update) {
    publish(get_time_ns(101));
  }
  std::filesystem::remove(get_path("feed.stamps"));
  std::filesystem::rename(get_path("moved"), get_path("feed.stamps"));
  write_seconds(writer, 100, 102);
  publish(get_time_ns(103));
  const StreamInterval interval{get_time_ns(0), get_time_ns(103)};
  EXPECT_TRUE(list_interval(interval).is_complete(interval));
  EXPECT_EQ(fetch_events(interval).size(), 103);
}

TEST_F(PublisherTest, CounterEventsWaitForTheRefinedReferencePoint) {
  ManualWriter writer(get_path("feed.stamps"));
  writer.write_events({{7, 100 * kSecondNs}}, stamp_format::EventKind::kCounter);
  writer.set_reference({103 * kSecondNs, get_time_ns(5.5), 900'000});
  writer.record_progress(get_time_ns(5.5));
  publish(get_time_ns(9));
  EXPECT_THAT(list_interval(get_second(2)).ranges, IsEmpty());
  EXPECT_FALSE(list_interval(get_second(2)).is_complete(get_second(2)));
  writer.set_reference({103 * kSecondNs, get_time_ns(5.5), 40});
  writer.record_progress(get_time_ns(8));
  publish(get_time_ns(9));
  EXPECT_EQ(+list_interval(get_second(2)).ranges.at(0).file.reference.rate_ppb, 40);
  EXPECT_THAT(fetch_events(get_second(2)), ElementsAre(7));
}

TEST_F(PublisherTest, CounterEventsWithoutAnyEstimateAreListedAtTheHostsWatermark) {
  ManualWriter writer(get_path("feed.stamps"), 0, BootId{7});
  writer.write_events({{7, 100 * kSecondNs}}, stamp_format::EventKind::kCounter);
  writer.finish_series();
  publish(get_time_ns(4.5));
  EXPECT_EQ(list_interval(get_second(4)).ranges.at(0).file.initial_time_ns, get_time_ns(4.5));
}

TEST_F(PublisherTest, RefusesASecondPublisher) {
  EXPECT_THAT(StampPublisher::open(get_path(), {}).error().message, HasSubstr("another publisher"));
}

TEST_F(PublisherTest, OmitsTheLargestSourcesPastTheMemoryLimit) {
  ManualWriter writer(get_path("feed.stamps"));
  write_seconds(writer, 0, 9);
  publish(get_time_ns(20));
  const ListedRange small = list_interval(get_second(0)).ranges.at(0);
  const ListedRange large = list_interval({get_time_ns(0), get_time_ns(9)}).ranges.at(0);
  const auto sources = SourceSet::create({get_path(), get_path()}, {}).value();
  const FetchedRanges fetched =
      sources->fetch_ranges(std::array<RangeRequest, 2>{{{0, &large}, {1, &small}}},
                            large.get_size(), get_distant_deadline());
  EXPECT_THAT(fetched.results[0].error().message, HasSubstr("do not fit"));
  EXPECT_EQ(fetched.results[1].value().size(), small.get_size());
}

TEST_F(PublisherTest, DoesNotFollowALinkOutOfTheDirectory) {
  ManualWriter writer(get_path("feed.stamps"));
  write_seconds(writer, 0, 0);
  publish(get_time_ns(9));
  const ListedRange range = list_interval(get_second(0)).ranges.at(0);
  const TemporaryDirectory other;
  std::filesystem::rename(get_path("feed.stamps"), other.get_path() / "feed.stamps");
  std::filesystem::create_symlink(other.get_path() / "feed.stamps", get_path("feed.stamps"));
  EXPECT_FALSE(
      sources_->fetch_ranges(std::array{RangeRequest{0, &range}}, 4096, get_distant_deadline())
          .results[0]);
}

}  // namespace
}  // namespace curlew
