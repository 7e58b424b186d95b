#include "merger/source_table.h"

#include <gmock/gmock.h>

#include "merger/settings_tracker.h"

namespace curlew {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::int64_t kOpenEnd = kStreamLimit;

/// A merger's table, with the lines of its last start.
struct TableEditor {
  /// Source "a" never changes. Without `lifetime`, source "b" has no line.
  Result<> start_with(std::optional<StreamInterval> lifetime) {
    std::vector<StreamSource> next{{.name = "a"}};
    if (lifetime) {
      next.push_back({.name = "b", .lifetime = *lifetime});
    }
    CURLEW_RETURN_IF_ERROR(table.apply_lines(lines, next));
    lines = next;
    return {};
  }

  Result<> start_with(std::int64_t from_ns, std::int64_t to_ns) {
    return start_with(StreamInterval{from_ns, to_ns});
  }

  SourceRecord& get_record() { return *table.find_record("b"); }

  SourceTable table;
  std::optional<std::vector<StreamSource>> lines;
};

TEST(SourceTableTest, RefusesAChangeThatWouldHideASource) {
  TableEditor merger;
  ASSERT_TRUE(merger.start_with(std::nullopt));
  EXPECT_THAT(merger.start_with(0, kOpenEnd).error().message, HasSubstr("source b is new"));
  ASSERT_TRUE(merger.start_with(10, kOpenEnd));
  EXPECT_THAT(merger.start_with(0, kOpenEnd).error().message, HasSubstr("has had from=TIME"));
  EXPECT_THAT(merger.start_with(std::nullopt).error().message,
              HasSubstr("source b is no longer listed"));
  ASSERT_TRUE(merger.start_with(10, 20));
  ASSERT_TRUE(merger.start_with(std::nullopt));
  EXPECT_TRUE(merger.get_record().is_retired);
  EXPECT_EQ(merger.get_record().get_role({10, 11}), SourceRole::kExpected);
}

TEST(SourceTableTest, LaterFromAddsALifetimeAndOtherChangesCorrectTheLastOne) {
  TableEditor merger;
  for (const StreamInterval lifetime :
       {StreamInterval{0, kOpenEnd}, {0, 20}, {0, 10}, {30, kOpenEnd}, {40, kOpenEnd}}) {
    ASSERT_TRUE(merger.start_with(lifetime));
  }
  EXPECT_THAT(merger.get_record().lifetimes,
              ElementsAre(StreamInterval{0, 10}, StreamInterval{40, kOpenEnd}));
}

TEST(SourceTableTest, ReplacementWithoutAToKeepsTheTimeOfTheEarlierHost) {
  TableEditor merger;
  ASSERT_TRUE(merger.start_with(0, kOpenEnd));
  EXPECT_TRUE(merger.get_record().add_coverage(7, {10, 11}));
  ASSERT_TRUE(merger.start_with(30, kOpenEnd));
  EXPECT_THAT(merger.get_record().lifetimes, ElementsAre(StreamInterval{10, kOpenEnd}));
}

TEST(SourceTableTest, OutdatedListOverridesNothing) {
  TableEditor current;
  ASSERT_TRUE(current.start_with(0, kOpenEnd));
  TableEditor outdated = current;
  ASSERT_TRUE(current.start_with(0, 10));
  ASSERT_TRUE(current.start_with(std::nullopt));
  for (TableEditor merger : {outdated, TableEditor{}}) {
    merger.table.join_table(current.table);
    ASSERT_TRUE(merger.start_with(0, kOpenEnd));
    EXPECT_EQ(merger.table, current.table);
    ASSERT_TRUE(merger.start_with(std::nullopt));
    EXPECT_EQ(merger.table, current.table);
  }
}

TEST(SourceTableTest, ToOfAFirstStartCountsAtTheReplacement) {
  TableEditor peer;
  ASSERT_TRUE(peer.start_with(0, kOpenEnd));
  TableEditor merger{.table = peer.table};
  ASSERT_TRUE(merger.start_with(0, 10));
  ASSERT_TRUE(merger.start_with(30, kOpenEnd));
  EXPECT_THAT(merger.get_record().lifetimes,
              ElementsAre(StreamInterval{0, 10}, StreamInterval{30, kOpenEnd}));
}

TEST(SourceTableTest, ConcurrentEditsUniteTheirLifetimes) {
  TableEditor left;
  ASSERT_TRUE(left.start_with(0, kOpenEnd));
  TableEditor right = left;
  ASSERT_TRUE(left.start_with(0, 10));
  ASSERT_TRUE(right.start_with(0, 20));
  EXPECT_FALSE(right.table.join_table(left.table));
  EXPECT_TRUE(left.table.join_table(right.table));
  EXPECT_EQ(left.table, right.table);
  EXPECT_THAT(left.get_record().lifetimes, ElementsAre(StreamInterval{0, 20}));
}

TEST(SourceTableTest, SliceNextToALifetimeWaitsAndAnOverrunOutlastsTheRemoval) {
  constexpr std::int64_t kEndNs = 1'000'000'000;
  TableEditor merger;
  ASSERT_TRUE(merger.start_with(0, kEndNs));
  EXPECT_EQ(merger.get_record().get_role({kEndNs, 2 * kEndNs}), SourceRole::kAdjacent);
  EXPECT_EQ(merger.get_record().get_role({2 * kEndNs, 3 * kEndNs}), SourceRole::kExcluded);
  TableEditor peer = merger;
  EXPECT_TRUE(peer.get_record().add_overrun({2 * kEndNs, 3 * kEndNs}));
  ASSERT_TRUE(merger.start_with(std::nullopt));
  peer.table.join_table(merger.table);
  EXPECT_EQ(peer.get_record().get_role({2 * kEndNs, 3 * kEndNs}), SourceRole::kExpected);
}

TEST(SourceTableTest, TieOfARemovalAndAReplacementKeepsTheEndOfTheFirstHost) {
  TableEditor merger;
  ASSERT_TRUE(merger.start_with(0, kOpenEnd));
  ASSERT_TRUE(merger.get_record().add_coverage(1, {10, 20}));
  ASSERT_TRUE(merger.start_with(0, 100));
  TableEditor emptied_peer;
  ASSERT_TRUE(emptied_peer.start_with(0, 100));
  ASSERT_TRUE(emptied_peer.start_with(200, kOpenEnd));
  merger.table.join_table(emptied_peer.table);
  ASSERT_TRUE(merger.start_with(200, kOpenEnd));
  EXPECT_THAT(merger.get_record().lifetimes,
              ElementsAre(StreamInterval{0, 100}, StreamInterval{200, kOpenEnd}));
}

TEST(SourceTableTest, SliceBetweenTwoOverrunsIsNotExpected) {
  SourceRecord record{.lifetimes = {{0, 1}}};
  for (const std::int64_t second : {5, 7, 8}) {
    EXPECT_TRUE(record.add_overrun({second * 1'000'000'000, (second + 1) * 1'000'000'000}));
  }
  EXPECT_EQ(record.get_role({6'000'000'000, 7'000'000'000}), SourceRole::kExcluded);
  EXPECT_EQ(record.overruns.size(), 2U);
}

TEST(SettingsTrackerTest, OnlyAChangedFromLowersTheStoredFirstSlice) {
  const StreamSettings stored{.first_slice = 50, .from_ns = 10};
  for (const auto& [from_ns, expected_slice] : {std::pair{10, 50}, {9, 9}}) {
    const MergerStart start{{.first_slice = from_ns, .from_ns = from_ns}, stored};
    EXPECT_EQ(SettingsTracker::start_run(start, {})->get_settings().first_slice, expected_slice);
  }
}

TEST(SettingsTrackerTest, NewMergerWithholdsOnlyTheSlicesBeforeItsNewPeersStart) {
  SettingsTracker tracker =
      SettingsTracker::start_run({.options = {.merger_count = 3}, .current_slice = 14}, {}).value();
  const StreamSettings peer{.unconfirmed_end_slice = 10};
  tracker.observe_peer(1, &peer);
  EXPECT_EQ(tracker.get_settings().unconfirmed_end_slice, 10);
}

}  // namespace
}  // namespace curlew
