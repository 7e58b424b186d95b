// Which times are a gap after a reboot, a new index or the return of a file.

#include <gmock/gmock.h>

#include "stamp_source/loss_fixture.h"
#include "stamp_writer/sync_interceptor.h"
#include "stamp_writer/writer_registration.h"
#include "support/open_bug.h"

namespace curlew {
namespace {

using std::filesystem::file_size;
using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(LossTest, ReindexingOfMergedFilesIsNoLossAndNoGapInLaterTimes) {
  write_series(5);
  publish(get_time_ns(9));
  for (int number = 0; number < 5; ++number) {
    rename(get_file_path(number), archive_.get_path() / std::to_string(number));
  }
  publish(get_time_ns(9));
  copy(archive_.get_path() / "2", get_file_path(2));
  publish(get_time_ns(15));
  remove(get_path("curlew-index/checkpoint"));
  restart_publisher();
  EXPECT_THAT(find_incomplete_seconds(), IsEmpty());
}

TEST_F(LossTest, NewIndexHasNoGapAfterTheDeletedFileOfAnEarlierBoot) {
  {
    ManualWriter writer(get_path("feed.stamps"));
    write_seconds(writer, 0, 2);
  }
  remove(get_path("feed.stamps"));
  remove_all(get_path("curlew-index"));
  reboot_host();
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(0, 1, 2));
}

TEST_F(LossTest, WriterThatWasSeenToEndBeforeARebootIsNotUnclosed) {
  {
    ManualWriter writer(get_path("feed.stamps"));
    write_seconds(writer, 0, 2);
  }
  publish(get_time_ns(4));
  ASSERT_TRUE(publisher_->record_stop());
  reboot_host();
  EXPECT_THAT(find_incomplete_seconds(), IsEmpty());
  EXPECT_EQ(list_interval({}).boots.at(1).unclosed_watermark_ns, stamp_format::kNoTimeNs);
}

TEST_F(LossTest, PublisherThatRanAtTheEndOfABootIsUnclosed) {
  ASSERT_TRUE(publisher_->record_stop());
  restart_publisher();
  publish(get_time_ns(4));
  reboot_host();
  EXPECT_THAT(find_incomplete_seconds(), IsEmpty());
  EXPECT_EQ(list_interval({}).boots.at(1).unclosed_watermark_ns, get_time_ns(4));
}

TEST_F(LossTest, WriterIsUnclosedUnlessItsProcessHasExitedAfterItsLastEvent) {
  ASSERT_TRUE(publisher_->record_stop());
  {
    ManualWriter exited(get_path("exited.stamps"));
    ManualWriter continued(get_path("continued.stamps"));
    write_seconds(exited, 0, 5);
    exited.record_exit();
    continued.record_exit();
    write_seconds(continued, 0, 2);
  }
  reboot_host();
  EXPECT_THAT(find_incomplete_seconds(), IsEmpty());
  EXPECT_EQ(list_interval({}).boots.at(1).unclosed_watermark_ns, get_time_ns(3.05));
}

/// A boot has a writer with a counter event, but no estimate and so no publisher.
class BootWithoutEstimateTest : public LossTest {
 protected:
  BootWithoutEstimateTest() {
    publish(get_time_ns(4));
    EXPECT_TRUE(publisher_->record_stop());
    ++boot_id_[0];
    ManualWriter writer(get_path("feed.stamps"), 0, boot_id_);
    writer.write_events({{0, 1000}}, stamp_format::EventKind::kCounter);
    writer.record_progress(stamp_format::kNoTimeNs);
  }

  [[nodiscard]] std::size_t count_listed_ranges() {
    publish(get_time_ns(20));
    return list_interval({kStartNs, get_time_ns(30)}).ranges.size();
  }
};

TEST_F(BootWithoutEstimateTest, UnclosedWriterIsAGapThatNoEarlierObservationEnds) {
  reboot_host();
  EXPECT_EQ(count_listed_ranges(), 1U);
  sources_->add_observations(0, {.boots = {{1, get_time_ns(4)}}});
  const std::vector<StreamInterval> gaps = list_interval({}).unproved_gaps;
  ASSERT_EQ(gaps.size(), 1U);
  EXPECT_LE(gaps[0].begin_ns, get_time_ns(4));
  EXPECT_EQ(gaps[0].end_ns, get_time_ns(20));
}

TEST_F(BootWithoutEstimateTest, NewIndexListsTheUndatedEventsOnlyIfItCoversThePast) {
  ++boot_id_[0];
  remove_all(get_path(kIndexDirectoryName));
  for (int run = 0; run < 2; ++run) {
    restart_publisher(get_time_ns(20.1));
    EXPECT_EQ(count_listed_ranges(), 0U);
  }
  remove(get_path(kIndexDirectoryName) / kListingName);
  restart_publisher(kStartNs);
  EXPECT_EQ(count_listed_ranges(), 1U);
}

TEST_F(LossTest, NewIndexIsPublishedBeforeItsFilesAreSynced) {
  constexpr int kFileCount = 100;
  write_series(kFileCount);
  remove_all(get_path(kIndexDirectoryName));
  int sync_count = 0;
  const SyncInterceptor interceptor([&sync_count](int) {
    ++sync_count;
    return 0;
  });
  restart_publisher();
  EXPECT_TRUE(publisher_->update_listing(get_time_ns(kFileCount), {}).value().has_backlog);
  EXPECT_EQ(list_interval({}).watermark_ns, stamp_format::kNoTimeNs);
  EXPECT_LT(sync_count, 10);
  publish(get_time_ns(kFileCount));
  EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(kFileCount));
  EXPECT_LT(sync_count, kFileCount + 30);
}

TEST_F(LossTest, FilesThatLeaveAndReturnAheadOfTheWatermarkAreNoGap) {
  write_series(3);
  publish(get_time_ns(1));
  for (const int number : {0, 1, 2}) {
    rename(get_file_path(number), archive_.get_path() / std::to_string(number));
  }
  publish(get_time_ns(1));
  rename(archive_.get_path() / "2", get_file_path(2));
  EXPECT_THAT(find_incomplete_seconds(), IsEmpty());
}

TEST_F(LossTest, FileThatReturnsAloneIsAGapBehindTheWatermark) {
  {
    ManualWriter writer(get_path("feed.stamps"), 1 << 16);
    writer.record_progress(get_time_ns(3));
    writer.write_events({{0, get_time_ns(1.5)}});  // The gap reaches back by this lateness.
    for (int step = 0; !exists(get_file_path(0)); ++step) {
      writer.record_progress(get_time_ns(4) + step);
    }
    writer.finish_series();
  }
  publish(get_time_ns(9));
  rename(get_file_path(0), archive_.get_path() / "0");
  remove(get_file_path(1));
  publish(get_time_ns(9));
  rename(archive_.get_path() / "0", get_file_path(0));
  EXPECT_OPEN_BUG(find_incomplete_seconds(), IsEmpty(), ElementsAre(7, 8),
                  "journal/bug-returning-file-gives-gap.md");
}

TEST_F(LossTest, WhatAReindexedWriterLacksIsAGapWithoutALoss) {
  {
    ManualWriter writer(get_path("feed.stamps"));
    write_seconds(writer, 0, 2);
    writer.set_current_time(get_time_ns(3.1));
    writer.write_block({.totals = {.refused_event_count = 5}});
    write_seconds(writer, 3, 9);
  }
  copy(get_path("feed.stamps"), archive_.get_path());
  resize_file(get_path("feed.stamps"), file_size(get_path("feed.stamps")) - 120);
  remove_all(get_path("curlew-index"));
  reboot_host();
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(2, 3, 4, 9, 10));
  const SourceListing listing = list_interval({kStartNs, get_time_ns(20)});
  EXPECT_THAT(listing.losses, IsEmpty());
  EXPECT_EQ(listing.boots.at(0).unclosed_watermark_ns, stamp_format::kNoTimeNs);
  rename(archive_.get_path() / "feed.stamps", get_path("feed.stamps"));
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(2, 3, 4));
}

TEST_F(LossTest, RegistrationFromABackupGivesNoLoss) {
  write_series(3);
  publish(get_time_ns(9));
  copy(get_path(), archive_.get_path(), std::filesystem::copy_options::recursive);
  for (int number = 0; number < 3; ++number) {
    remove(get_file_path(number));
  }
  publish(get_time_ns(9));
  for (const auto& entry : std::filesystem::directory_iterator(archive_.get_path())) {
    if (const std::string name = entry.path().filename(); name.starts_with(kRegistrationPrefix)) {
      last_write_time(entry.path(), entry.last_write_time() - std::chrono::hours{1});
      rename(entry.path(), get_path(name));
    }
  }
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(0, 1, 2));
  EXPECT_THAT(list_interval({kStartNs, get_time_ns(20)}).losses, IsEmpty());
}

TEST_F(LossTest, WithoutTheCheckpointTheIndexShowsWhichLateFileItHasListed) {
  publish(get_time_ns(19));
  for (const int second : {3, 6}) {
    {
      ManualWriter writer(get_path("feed.stamps"));
      writer.write_events({{0, get_time_ns(second + 0.5)}});
    }
    for (int update = 0; second == 3 && update < 2; ++update) {
      publish(get_time_ns(19));  // The second update moves the entry to a page.
    }
    remove(get_path("feed.stamps"));
  }
  remove(get_path("curlew-index/checkpoint"));
  restart_publisher();
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(3, 6));
  EXPECT_THAT(list_interval(get_second(3)).losses, IsEmpty());
  EXPECT_EQ(list_interval(get_second(6)).losses.size(), 1U);
}

TEST_F(LossTest, LateEventIsHiddenIfItsFileAndTheIndexAreLost) {
  publish(get_time_ns(9));
  {
    ManualWriter writer(get_path("feed.stamps"));
    writer.write_events({{0, get_time_ns(3.5)}});
  }
  remove(get_path("feed.stamps"));
  remove_all(get_path("curlew-index"));
  restart_publisher();
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(3));
  EXPECT_OPEN_BUG(list_interval(get_second(3)).losses, testing::SizeIs(1), IsEmpty(),
                  "journal/host-completeness.md");
}

}  // namespace
}  // namespace curlew
