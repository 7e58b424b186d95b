// Which times become a gap when the pages of deleted files are pruned.

#include <gmock/gmock.h>

#include "stamp_source/loss_fixture.h"

namespace curlew {
namespace {

using testing::IsEmpty;

class PruningTest : public LossTest {
 protected:
  static constexpr double kDaySeconds = 86'400;

  /// The publisher examines one page in every tenth update.
  void examine_pages(double second, int page_count) {
    for (int update = 0; update <= 10 * (page_count + 1); ++update) {
      publish(get_time_ns(second));
    }
  }
};

TEST_F(PruningTest, EntryOfALateEventOutlastsItsFileBy30Days) {
  publish(get_time_ns(100));
  {
    ManualWriter writer(get_path("feed.stamps"));
    writer.write_events({{0, get_time_ns(3.5)}, {1, get_time_ns(100.5)}, {2, get_time_ns(150)}});
    writer.finish_series();
  }
  examine_pages(200, 4);
  remove(get_path("feed.stamps"));
  examine_pages(29 * kDaySeconds, 4);
  EXPECT_EQ(list_interval(get_second(3)).ranges.size(), 1U);
  EXPECT_THAT(list_interval(get_second(100)).ranges, IsEmpty());
  examine_pages(31 * kDaySeconds, 4);
  EXPECT_THAT(list_interval(get_second(3)).ranges, IsEmpty());
}

TEST_F(PruningTest, IdleTimesGetNoGapForADayAndKeptFilesGetNone) {
  constexpr int kFileCount = 60;
  constexpr int kKeptNumber = 1;
  {
    ManualWriter writer(get_path("feed.stamps"), 168);
    for (int number = 0; number < kFileCount; ++number) {
      write_seconds(writer, number * 60 + 5, number * 60 + 5);
    }
    writer.finish_series();
  }
  examine_pages(kFileCount * 60, 1);
  for (int number = 0; number < kFileCount; ++number) {
    if (number != kKeptNumber) {
      remove(get_file_path(number));
    }
  }
  examine_pages(kFileCount * 60, kFileCount);
  examine_pages(kDaySeconds, kFileCount);
  for (int number = 0; number < kFileCount; ++number) {
    EXPECT_FALSE(
        list_interval({get_time_ns(number * 60 + 6), get_time_ns(number * 60 + 65)}).has_gap)
        << number;
  }
  examine_pages(2 * kDaySeconds, kFileCount);
  for (int number = 0; number < kFileCount - 1; ++number) {
    const SourceListing listing = list_interval(get_second(number * 60 + 5));
    EXPECT_EQ(listing.has_gap, number != kKeptNumber) << number;
    EXPECT_EQ(listing.ranges.empty(), number != kKeptNumber) << number;
  }
}

}  // namespace
}  // namespace curlew
