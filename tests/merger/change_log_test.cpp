#include <gtest/gtest.h>

#include "merger/merger_status.h"
#include "stamp_source/stamp_index.h"

namespace curlew {
namespace {

std::int64_t count_changed_slices(const MergerStatus& status, const ChangePosition& position) {
  SliceSet slices;
  status.list_changes(position, slices, {0, 1'000'000});
  return slices.count_slices();
}

TEST(ChangeLogTest, MissedLateChangesCoverAProportionalTime) {
  constexpr std::int64_t kChangeCount = 40'000;
  StampIndex index;
  for (std::int64_t number = 1; number <= kChangeCount; ++number) {
    // One of the latest changes is at the stream's start.
    const std::int64_t time_ns = number == kChangeCount - 45 ? 0 : number;
    index.add_late_change({time_ns, time_ns + 1});
  }
  for (const std::int64_t missed_count : {1, 50, 1000, 10'000}) {
    SliceSet times;
    for (const LateChange& change : index.late_changes) {
      if (std::cmp_greater(change.number, kChangeCount - missed_count)) {
        times.insert_range({change.interval.begin_ns, change.interval.end_ns});
      }
    }
    EXPECT_GE(times.count_slices(), missed_count);
    EXPECT_LE(times.count_slices(), 2 * missed_count);
  }
}

TEST(ChangeLogTest, ListingBeginsAtTheFirstStartEntryPageOrLoss) {
  StampIndex index{.start_ns = get_page_interval(9).begin_ns};
  EXPECT_EQ(select_interval(index, {})->begin_ns, index.start_ns);
  index.files[{}].entries.push_back({.cell_number = 8 * kPageCellCount});
  EXPECT_EQ(select_interval(index, {})->begin_ns, get_page_interval(8).begin_ns);
  index.add_page(7);
  EXPECT_EQ(select_interval(index, {})->begin_ns, get_page_interval(7).begin_ns);
  index.add_loss({.interval = {5, 6}});
  EXPECT_EQ(select_interval(index, {})->begin_ns, 5);
}

TEST(ChangeLogTest, MissedRevisionsOfAMergerCoverAProportionalNumberOfSlices) {
  MergerStatus status;
  for (std::int64_t slice = 0; slice < 5000; ++slice) {
    status.add_change(slice == 4600 ? 0 : slice);
  }
  EXPECT_GE(count_changed_slices(status, {0, 4500}), 500);
  EXPECT_LE(count_changed_slices(status, {0, 4500}), 600);
}

TEST(ChangeLogTest, ResumedRunRepeatsOnlyTheNumbersThatItHasNotInherited) {
  MergerStatus status{.run_id = 2, .previous_runs = {{1, 6}}};
  for (std::int64_t slice = 0; slice < 10; ++slice) {
    status.add_change(slice);
  }
  EXPECT_EQ(count_changed_slices(status, {2, 9}), 1);
  EXPECT_EQ(count_changed_slices(status, {1, 9}), 4);
  EXPECT_EQ(count_changed_slices(status, {1, 3}), 7);
  EXPECT_EQ(count_changed_slices(status, {7, 9}), 1'000'000);
}

}  // namespace
}  // namespace curlew
