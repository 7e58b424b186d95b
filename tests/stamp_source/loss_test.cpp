// Which times are a gap after each fault of a writer or its files.

#include <gmock/gmock.h>

#include <fstream>

#include "stamp_source/loss_fixture.h"
#include "stamp_writer/sync_interceptor.h"
#include "stamp_writer/writer_registration.h"
#include "support/open_bug.h"

namespace curlew {
namespace {

using std::filesystem::file_size;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(LossTest, RemovedLastFilesAreAGapUntilTheyAreRestored) {
  write_series(5);
  for (const int number : {3, 4}) {
    rename(get_file_path(number), archive_.get_path() / std::to_string(number));
  }
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(3, 4));
  const std::uint64_t change_count = list_interval({}).version.late_change_count;
  restart_publisher();
  copy(archive_.get_path() / "3", get_file_path(3));
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(4));
  EXPECT_GT(list_interval({}).version.late_change_count, change_count);
  copy(archive_.get_path() / "4", get_path("other name.stamps"));
  EXPECT_THAT(find_incomplete_seconds(), IsEmpty());
  EXPECT_THAT(fetch_events({kStartNs, get_time_ns(9)}), ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(LossTest, WithoutRecordsALastBlockOfKind1RequiresTheNextFile) {
  write_series(5);
  erase_records();
  for (const int number : {3, 4}) {
    rename(get_file_path(number), archive_.get_path() / std::to_string(number));
  }
  EXPECT_THAT(find_incomplete_seconds(), testing::IsSupersetOf({3, 4}));
  copy(archive_.get_path() / "3", get_file_path(3));
  EXPECT_THAT(find_incomplete_seconds(), testing::Contains(4));
  copy(archive_.get_path() / "4", get_file_path(4));
  EXPECT_THAT(find_incomplete_seconds(), IsEmpty());
  EXPECT_THAT(fetch_events({kStartNs, get_time_ns(9)}), ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(LossTest, WithoutRecordsAFinalNameRequiresTheLastBlock) {
  write_series(3);
  erase_records();
  resize_file(get_file_path(2), sizeof(stamp_format::FileHeader));
  reboot_host();
  EXPECT_THAT(find_incomplete_seconds(), testing::Contains(2));
}

TEST_F(LossTest, TruncatedFileWithoutRotationIsAGapThatOutlastsAReboot) {
  std::uint64_t size = 0;
  {
    ManualWriter writer(get_path("feed.stamps"));
    write_seconds(writer, 0, 2);
    size = file_size(get_path("feed.stamps"));
    writer.write_events({{3, get_time_ns(3.5)}, {4, get_time_ns(4.5)}});
  }
  resize_file(get_path("feed.stamps"), size);
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(3, 4));
  reboot_host();
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(3, 4));
}

TEST_F(LossTest, PowerLossIsNoGapAndTheListingHasTheUnclosedWatermark) {
  std::uint64_t size = 0;
  {
    ManualWriter writer(get_path("feed.stamps"));
    write_seconds(writer, 0, 2);
    size = file_size(get_path("feed.stamps"));
    writer.write_events({{3, get_time_ns(3.5)}});
    ManualWriter new_writer(get_path("new.stamps"));
    new_writer.write_events({{4, get_time_ns(3.5)}});
  }
  resize_file(get_path("feed.stamps"), size + 9);
  resize_file(get_path("new.stamps"), 0);
  reboot_host();
  EXPECT_THAT(find_incomplete_seconds(), IsEmpty());
  EXPECT_THAT(list_interval({}).boots,
              ElementsAre(HostBoot{1, kStartNs}, HostBoot{2, get_time_ns(20), get_time_ns(3.05)}));
}

TEST_F(LossTest, GapFollowsAMovedFileWhileItGrows) {
  ManualWriter writer(get_path("feed.stamps"));
  write_seconds(writer, 0, 1);
  publish(get_time_ns(2));
  rename(get_path("feed.stamps"), archive_.get_path() / "feed.stamps");
  restart_publisher();
  for (int second = 2; second < 6; ++second) {
    write_seconds(writer, second, second);
    publish(get_time_ns(second + 1));
    EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(second + 1));
  }
  writer.record_progress(get_time_ns(21));
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(2, 3, 4, 5));
  EXPECT_EQ(list_interval(get_second(3)).losses.size(), 1U);
  rename(archive_.get_path() / "feed.stamps", get_path("feed.stamps"));
  EXPECT_THAT(find_incomplete_seconds(), IsEmpty());
  EXPECT_EQ(fetch_events({kStartNs, get_time_ns(9)}).size(), 6U);
}

class DelayedWatermarkTest : public LossTest, public testing::WithParamInterface<bool> {};

TEST_P(DelayedWatermarkTest, GapCoversEveryEventOfARemovedFile) {
  {
    ManualWriter writer(get_path("feed.stamps"), 1 << 16);
    std::uint64_t event_id = 0;
    for (int second = 4; second < 16; ++second) {
      // A large block begins the next file.
      std::map<std::uint64_t, std::int64_t> events;
      while (events.size() < (second % 4 == 0 ? 1950U : 1U)) {
        events[event_id++] = get_time_ns(second + 0.5);
      }
      writer.write_events(events);
      writer.record_progress(get_time_ns(second - 3));
    }
    writer.finish_series();
  }
  if (!GetParam()) {
    erase_records();
  }
  remove(get_file_path(1));
  EXPECT_THAT(find_incomplete_seconds(), testing::IsSupersetOf({8, 9, 10, 11}));
  EXPECT_FALSE(list_interval(get_second(15)).has_gap);
}

INSTANTIATE_TEST_SUITE_P(HasRecords, DelayedWatermarkTest, testing::Bool());

TEST_F(LossTest, LostLateEventIsALossInItsOldSlice) {
  ManualWriter writer(get_path("feed.stamps"));
  write_seconds(writer, 0, 8);
  publish(get_time_ns(9));
  writer.write_events({{100, get_time_ns(3.5)}});
  writer.finish_series();
  remove(get_path("feed.stamps"));
  restart_publisher();
  publish(get_time_ns(9));
  EXPECT_EQ(list_interval(get_second(3)).losses.size(), 1U);
  EXPECT_TRUE(list_interval({}).late_changes.at(0).interval.overlaps(get_second(3)));
}

TEST_F(LossTest, DamagedBlockWithoutEventsIsNoGap) {
  ManualWriter writer(get_path("feed.stamps"));
  write_seconds(writer, 0, 2);
  const auto offset = static_cast<std::streamoff>(file_size(get_path("feed.stamps")));
  write_seconds(writer, 3, 4);
  writer.finish_series();
  std::fstream(get_path("feed.stamps")).seekp(offset - 9) << "damage";
  EXPECT_THAT(find_incomplete_seconds(), IsEmpty());
}

class DamagedLateBlockTest : public LossTest {
 protected:
  /// Each event is written 3 s behind the watermark. Damages the block of `damaged_second`.
  void write_damaged_file(int damaged_second, std::streamoff offset_in_block) {
    ManualWriter writer(get_path("feed.stamps"));
    std::streamoff offset = offset_in_block;
    for (int second = 1; second < 8; ++second) {
      writer.record_progress(get_time_ns(second + 3.5));
      if (second == damaged_second) {
        offset += static_cast<std::streamoff>(file_size(get_path("feed.stamps")));
      }
      writer.write_events({{second, get_time_ns(second + 0.5)}});
    }
    writer.finish_series();
    std::fstream(get_path("feed.stamps")).seekp(offset) << "damage";
    erase_records();
  }
};

TEST_F(DamagedLateBlockTest, WithoutRecordsTheLossStartsAtTheTimeInTheHeader) {
  write_damaged_file(4, sizeof(stamp_format::BlockHeader) + 3);
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(4));
}

TEST_F(DamagedLateBlockTest, WithoutRecordsOrHeaderTheLossStartsAtThePreviousEvent) {
  write_damaged_file(4, 16);
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(3, 4));
}

TEST_F(DamagedLateBlockTest, WithoutRecordsHeaderOrPreviousEventTheLossIsNotEmpty) {
  write_damaged_file(1, 16);
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(0, 1));
}

class TruncatedLateFileTest : public LossTest {
 protected:
  /// Each event is written 3 s behind the watermark, and the last one is that of second 3.
  void write_truncated_file(int first_second, std::uint64_t last_block_size) {
    std::uint64_t offset = 0;
    {
      ManualWriter writer(get_path("feed.stamps"), 1 << 16);
      for (int second = first_second; second <= 3; ++second) {
        writer.record_progress(get_time_ns(second + 3.5));
        offset = file_size(get_path("feed.00000000.open.stamps"));
        writer.write_events({{second, get_time_ns(second + 0.5)}});
      }
      writer.finish_series();
    }
    erase_records();
    resize_file(get_file_path(0), offset + last_block_size);
  }
};

TEST_F(TruncatedLateFileTest, WithoutRecordsTheLossStartsAtTheTimeInTheHeader) {
  write_truncated_file(3, sizeof(stamp_format::BlockHeader) + 1);
  EXPECT_THAT(find_incomplete_seconds(), testing::AllOf(Contains(3), testing::Not(Contains(2))));
}

TEST_F(TruncatedLateFileTest, WithoutRecordsOrHeaderTheLossIsAsLateAsEarlierEvents) {
  write_truncated_file(1, 0);
  EXPECT_THAT(find_incomplete_seconds(), testing::AllOf(Contains(3), testing::Not(Contains(2))));
}

TEST_F(TruncatedLateFileTest, WithoutRecordsOrHeaderTheLossOmitsTheFirstLateEvent) {
  write_truncated_file(3, 0);
  EXPECT_OPEN_BUG(find_incomplete_seconds(), Contains(3), Contains(6),
                  "journal/bug-damaged-late-block-gives-no-gap.md");
}

TEST_F(LossTest, WithoutRecordsTheLossOfARemovedFilePrecedesTheNextLateEvent) {
  publish(get_time_ns(9));
  write_series(3);
  erase_records();
  remove(get_file_path(0));
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(0, 1, 2));
}

TEST_F(LossTest, RefusedEventsAreAGap) {
  ManualWriter writer(get_path("feed.stamps"));
  write_seconds(writer, 0, 3);
  writer.set_current_time(get_time_ns(4.5));
  writer.write_block({.totals = {.refused_event_count = 5}});
  writer.finish_series();
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(3, 4, 5));
}

class PendingRefusalTest : public LossTest {
 protected:
  /// The writer is idle after the refusal, and is killed in its next file.
  void kill_writer(bool has_retried) {
    ManualWriter writer(get_path("feed.stamps"), 1 << 16);
    write_seconds(writer, 0, 3);
    writer.set_pending_refusal(true);
    for (int step = 0; !exists(get_file_path(0)); ++step) {
      writer.record_progress(get_time_ns(4.1) + step);
    }
    writer.set_pending_refusal(!has_retried);
    publish(get_time_ns(5));
  }
};

TEST_F(PendingRefusalTest, IsALossOnceTheWriterHasEnded) {
  kill_writer(/*has_retried=*/false);
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(2, 3, 4, 5));
  EXPECT_EQ(list_interval(get_second(3)).losses.size(), 1U);
}

TEST_F(PendingRefusalTest, CountsOnlyInTheRecordOfAnOpenFile) {
  using namespace stamp_format;
  FileEvidence evidence{.record = WriterRecord{.flags = WriterRecord::kHasPendingRefusal}};
  EXPECT_EQ(classify_file(evidence, 0), FileCondition::kHasRefusedEvents);
  evidence.record->last_block_kind = BlockKind::kEndOfFile;
  EXPECT_EQ(classify_file(evidence, 0), FileCondition::kUnfinished);
}

TEST_F(PendingRefusalTest, IsNoLossAfterARetry) {
  kill_writer(/*has_retried=*/true);
  EXPECT_THAT(find_incomplete_seconds(), IsEmpty());
}

TEST_F(LossTest, FailedSyncStopsTheWatermarkAndIsAGap) {
  auto writer = std::make_unique<ManualWriter>(get_path("feed.stamps"));
  write_seconds(*writer, 0, 2);
  writer->set_current_time(get_time_ns(3.6));
  {
    int call_count = 0;
    const SyncInterceptor interceptor([&](int) { return call_count++ == 0 ? EIO : 0; });
    EXPECT_THROW(write_seconds(*writer, 3, 3), std::system_error);
  }
  EXPECT_THROW(writer->record_progress(get_time_ns(9)), std::system_error);
  EXPECT_THROW(writer->finish_series(), std::system_error);
  EXPECT_THAT(publish(get_time_ns(9)).warnings, ElementsAre(HasSubstr("has failed")));
  EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(3));
  writer.reset();
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(3, 4));
}

TEST_F(LossTest, WriterRegistersAgainAtItsNextSync) {
  {
    std::filesystem::remove_all(get_path("curlew-index"));
    ManualWriter writer(get_path("feed.stamps"));
    restart_publisher();
    publish(kStartNs);
    write_seconds(writer, 0, 0);
    publish(get_time_ns(1));
    for (const auto& entry : std::filesystem::directory_iterator(get_path())) {
      if (entry.path().filename().string().starts_with(kRegistrationPrefix)) {
        remove(entry.path());
      }
    }
    write_seconds(writer, 1, 2);
  }
  resize_file(get_path("feed.stamps"), file_size(get_path("feed.stamps")) - 120);
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(2));
}

TEST_F(LossTest, HiddenNameIsRefusedOrHoldsTheWatermark) {
  EXPECT_THROW(ManualWriter(get_path(".feed.stamps")), std::system_error);
  EXPECT_THROW(ManualWriter(get_path(".stamps"), 168), std::system_error);
  directory_.write_file("._feed.stamps", std::string(200, 'x'));
  EXPECT_THAT(publish(get_time_ns(1)).warnings, IsEmpty());
  const ManualWriter writer(archive_.get_path() / ".feed.stamps");
  rename(archive_.get_path() / ".feed.stamps", get_path(".feed.stamps"));
  EXPECT_THAT(publish(get_time_ns(5)).warnings, ElementsAre(HasSubstr(".feed.stamps")));
  EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(1));
}

TEST_F(LossTest, WithoutRecordsTheTruncationOfAFileWithoutRotationIsHidden) {
  {
    ManualWriter writer(get_path("feed.stamps"));
    write_seconds(writer, 0, 2);
    writer.finish_series();
  }
  erase_records();
  resize_file(get_path("feed.stamps"), sizeof(stamp_format::FileHeader));
  EXPECT_OPEN_BUG(find_incomplete_seconds(), testing::Contains(1), IsEmpty(),
                  "journal/host-completeness.md");
}

TEST_F(LossTest, ManyLossesAreUnitedAndStayLosses) {
  constexpr int kFileCount = 2 * kMaxLossCount;
  write_series(kFileCount);
  for (int number = 0; number < kFileCount - 1; ++number) {
    remove(get_file_path(number));
  }
  publish(get_time_ns(kFileCount));
  EXPECT_EQ(list_interval({kStartNs, get_time_ns(kFileCount)}).losses.size(), kMaxLossCount);
  for (int second = 0; second < kFileCount; ++second) {
    EXPECT_EQ(list_interval(get_second(second)).losses.empty(), second == kFileCount - 1);
  }
}

}  // namespace
}  // namespace curlew
