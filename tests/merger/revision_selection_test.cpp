// A reader against mergers with random old, diverging, unreachable and lost revisions.

#include "merger/revision_selection.h"

#include <gmock/gmock.h>

#include <array>
#include <random>

#include "merger/merger_quorum.h"
#include "model_reader.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using enum SourceState;

constexpr std::size_t kReaderSourceCount = 2;

/// The number of events, of 10 bytes each, that a revision has of each source's file.
using EventCounts = std::array<std::uint64_t, kReaderSourceCount>;

StoredRevision make_counted_revision(EventCounts counts,
                                     std::array<SourceState, kReaderSourceCount> states) {
  StoredRevision revision{.manifest = {.interval = {0, 1}, .revision = 1}};
  for (std::size_t index = 0; index < counts.size(); ++index) {
    MergedSource& source = revision.manifest.sources.emplace_back();
    source.name = std::to_string(index);
    source.coverage = states[index];
    if (const std::uint64_t count = counts[index]; count != 0) {
      source.files = {{.name = "f",
                       .begin_offset = 128,
                       .end_offset = 128 + 10 * count,
                       .byte_count = 10 * count,
                       .event_count = count,
                       .required_end_offset = 128 + 10 * count}};
    }
    revision.manifest.data.totals.event_count += counts[index];
  }
  // The data's identifier gives its true contents.
  revision.manifest.data.id = counts[0] * 100 + counts[1];
  return revision;
}

EventCounts get_true_counts(const SliceManifest& manifest) {
  return {manifest.data.id / 100, manifest.data.id % 100};
}

/// A source without a gap has every event that the reader has seen in any manifest.
void check_taken_revision(const SliceManifest& taken, EventCounts seen_counts, bool has_quorum) {
  for (std::size_t index = 0; index < kReaderSourceCount; ++index) {
    if (get_true_counts(taken)[index] < seen_counts[index]) {
      EXPECT_TRUE(has_quorum);
      EXPECT_NE(taken.sources[index].get_state(), kComplete);
    }
  }
}

void run_reader_model(std::uint32_t seed) {
  std::mt19937 generator(seed);
  const auto draw_state = [&generator] { return static_cast<SourceState>(generator() % 3); };
  const SourceState min_state = draw_state();
  ModelReader reader(min_state);
  EventCounts seen_counts{};
  for (int step = 0; step < 12; ++step) {
    std::vector<StoredRevision> revisions;
    for (std::size_t count = generator() % 4; count > 0; --count) {
      const EventCounts counts{generator() % 4, generator() % 4};
      revisions.push_back(make_counted_revision(counts, {draw_state(), draw_state()}));
      seen_counts = {std::max(seen_counts[0], counts[0]), std::max(seen_counts[1], counts[1])};
    }
    const bool has_quorum = generator() % 2 == 0;
    const bool is_first = !reader.knowledge.returned;
    if (const auto taken = reader.examine_revisions(revisions, has_quorum, generator() % 4 != 0)) {
      check_taken_revision(*taken, seen_counts, has_quorum);
      EXPECT_GE(taken->get_state(), is_first ? min_state : std::min(min_state, kGap));
      EXPECT_TRUE(!is_first || has_quorum || min_state == kMissing ||
                  taken->get_state() == kComplete);
      EXPECT_FALSE(reader.examine_revisions(revisions, has_quorum)) << "it is returned twice";
    }
  }
  // The mergers converge on a revision with a further event, which needs no quorum.
  ++seen_counts[0];
  const auto last = reader.examine_revisions(
      {make_counted_revision(seen_counts, {kComplete, kComplete})}, /*has_quorum=*/false);
  ASSERT_TRUE(last);
  EXPECT_EQ(last->get_state(), kComplete);
  EXPECT_GE(reader.added_count, 1);
}

TEST(RevisionSelectionTest, WaitsForTheTakeoverIfTheOnlyCopyVanishesDuringItsDownload) {
  SliceKnowledge knowledge;
  const StoredRevision revision = make_counted_revision({3, 2}, {kComplete, kComplete});
  ASSERT_EQ(select_revisions(knowledge, {revision}, kComplete, true).revisions.size(), 1);
  const RevisionSelection selection = select_revisions(knowledge, {}, kComplete, true);
  EXPECT_TRUE(selection.is_pending);
  EXPECT_EQ(selection.awaited.get_state(), kMissing);
  EXPECT_EQ(select_revisions(knowledge, {revision}, kComplete, true).revisions.size(), 1);
}

TEST(RevisionSelectionTest, TakesNoRevisionThatHidesTheEventsOfAnotherManifest) {
  for (std::uint32_t seed = 0; seed < 10'000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    run_reader_model(seed);
  }
}

TEST(RevisionSelectionTest, WaitsForAQuorumThatIsBehindTheHost) {
  ModelReader reader(kComplete);
  StoredRevision first = make_counted_revision({2, 2}, {kComplete, kComplete});
  first.manifest.sources[0].files[0].listing_watermark_ns = 5;
  ASSERT_TRUE(reader.examine_revisions({first}, true));
  StoredRevision other = make_counted_revision({1, 3}, {kComplete, kComplete});
  other.manifest.sources[0].version_watermark_ns = 5;
  EXPECT_FALSE(reader.examine_revisions({other}, true));
  EXPECT_TRUE(reader.is_pending);
  // The host has lost its disk.
  other.manifest.sources[0].version.index_id = 7;
  other.manifest.sources[0].version_watermark_ns = 6;
  EXPECT_EQ(list_source_names(reader.examine_revisions({other}, true).value(), kGap), "0");
}

TEST(RevisionSelectionTest, ReportsFurtherEventsAndAGapOfAReturnedSlice) {
  ModelReader reader(kComplete);
  ASSERT_TRUE(
      reader.examine_revisions({make_counted_revision({2, 2}, {kComplete, kComplete})}, true));
  // A recomputation without one source's files has nothing new for this reader.
  EXPECT_FALSE(reader.examine_revisions({make_counted_revision({0, 2}, {kGap, kComplete})}, true));
  EXPECT_FALSE(reader.is_pending);
  const StoredRevision diverged = make_counted_revision({0, 3}, {kGap, kComplete});
  EXPECT_FALSE(reader.examine_revisions({diverged}, false));
  EXPECT_TRUE(reader.is_pending);
  EXPECT_EQ(list_source_names(reader.examine_revisions({diverged}, true).value(), kGap), "0");
  EXPECT_EQ(reader.added_count, 1);

  StoredRevision whole = make_counted_revision({2, 3}, {kComplete, kComplete});
  EXPECT_EQ(reader.examine_revisions({whole}, false).value().get_state(), kComplete);
  whole.manifest.sources.push_back({"added"});
  EXPECT_FALSE(reader.examine_revisions({whole}, true));
  EXPECT_TRUE(reader.is_pending);
  whole.manifest.sources.back().coverage = kGap;
  EXPECT_EQ(list_source_names(reader.examine_revisions({whole}, true).value(), kGap), "added");
}

TEST(RevisionSelectionTest, RevisionOfAForgottenSliceNeedsAQuorum) {
  for (const std::uint64_t count : {0, 5}) {
    ModelReader reader(kComplete);
    ASSERT_TRUE(
        reader.examine_revisions({make_counted_revision({2, 2}, {kComplete, kComplete})}, true));
    reader.knowledge = {.returned = reader.knowledge.returned};
    const StoredRevision revision = make_counted_revision({1, count}, {kComplete, kComplete});
    EXPECT_FALSE(reader.examine_revisions({revision}, false));
    EXPECT_EQ(reader.examine_revisions({revision}, true).value().get_state(),
              count == 0 ? kGap : kComplete);
  }
}

TEST(ReturnedSlicesTest, KeepsExactlyTheManifestsThatAreNotOverwritten) {
  ReturnedSlices slices(1000);
  std::vector<SliceManifest> manifests;
  for (std::uint64_t index = 0; index < 100; ++index) {
    manifests.push_back(make_counted_revision({index % 3, index}, {kGap, kComplete}).manifest);
    slices.store_slice(index, {.event_count = index}, manifests.back());
    for (std::size_t earlier = 0; earlier <= index; ++earlier) {
      const std::optional<SliceManifest> found = slices.find_manifest(earlier);
      EXPECT_TRUE(found ? found == manifests[earlier] : index - earlier > 2);
      EXPECT_EQ(slices.get_slice(earlier).event_count, earlier);
    }
  }
  EXPECT_FALSE(slices.find_manifest(0));
}

class MergerQuorumTest : public testing::Test {
 protected:
  /// Only the first `running_count` mergers send a heartbeat.
  void advance_time(std::chrono::milliseconds duration, std::size_t running_count = 3) {
    for (Result<MergerStatus>& status : std::span(statuses_).first(running_count)) {
      std::ignore = status.map([](MergerStatus& running) { ++running.heartbeat_count; });
    }
    quorum_.observe_statuses(statuses_, now_ += duration);
  }

  std::vector<Result<MergerStatus>> statuses_{3, MergerStatus{.first_slice = 50, .copy_count = 2}};
  MergerQuorum quorum_;
  MergerQuorum::TimePoint now_;
};

TEST_F(MergerQuorumTest, MergerWithoutSourcesDoesNotKeepAnExpiredStart) {
  statuses_[1]->reachable_source_count = statuses_[2]->reachable_source_count = 4;
  statuses_[1]->first_slice = statuses_[2]->first_slice = 2000;
  advance_time(1s);
  advance_time(1s);
  EXPECT_EQ(quorum_.find_first_slice(), 2000);
  statuses_[0]->reachable_source_count = 2;
  advance_time(1s);
  EXPECT_EQ(quorum_.find_first_slice(), 50);
}

TEST_F(MergerQuorumTest, NeedsAllButFewerThanTheCopies) {
  statuses_[0]->is_refilling = statuses_[1]->is_refilling = true;
  advance_time(1s);
  EXPECT_EQ(quorum_.find_first_slice(), 50);
  EXPECT_FALSE(quorum_.has_quorum(1));
  statuses_[1] = make_failure("unreachable");
  advance_time(1s);
  EXPECT_EQ(quorum_.find_first_slice(), std::nullopt);
  statuses_[0]->is_refilling = false;
  advance_time(1s);
  EXPECT_EQ(quorum_.find_first_slice(), 50);
  EXPECT_FALSE(quorum_.has_quorum(1));
}

TEST_F(MergerQuorumTest, FirstSliceOfAStoppedMergerYieldsOnlyToAQuorum) {
  statuses_[2]->first_slice = 10;
  advance_time(1s, 2);
  advance_time(1s, 2);
  EXPECT_EQ(quorum_.find_first_slice(), std::nullopt);
  advance_time(2s, 2);
  EXPECT_EQ(quorum_.find_first_slice(), 50);
  statuses_[0]->is_refilling = true;
  advance_time(1s, 2);
  EXPECT_EQ(quorum_.find_first_slice(), 10);
  statuses_[0]->is_refilling = false;
  advance_time(1s);
  EXPECT_EQ(quorum_.find_first_slice(), 10);
}

}  // namespace
}  // namespace curlew
