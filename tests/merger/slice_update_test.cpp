#include "merger/slice_update.h"

#include <gmock/gmock.h>

namespace curlew {
namespace {

using testing::Return;

class MockSliceIo : public SliceIo {
 public:
  MOCK_METHOD(Result<RevisionList>, fetch_revisions, (), (override));
  MOCK_METHOD(Result<std::string>, load_data, (const StoredRevision&), (override));
  MOCK_METHOD(std::vector<Result<SourceListing>>, list_sources, (std::span<const std::size_t>),
              (override));
  MOCK_METHOD(Result<std::optional<MergedData>>, merge_revision,
              (std::span<const MergeBase>, std::span<NewBlocks>), (override));
  MOCK_METHOD(Result<>, store_revision, (const SliceManifest&), (override));
};

/// Revisions of the offsets 100 to 400 of one file, whose source now lists all of them.
class DamagedBlockTest : public testing::Test {
 protected:
  DamagedBlockTest() { EXPECT_TRUE(table_->apply_lines(std::nullopt, sources_)); }

  static StoredRevision make_revision(bool is_local, SourceState state, std::uint64_t byte_count) {
    const MergedFile file{.begin_offset = 100, .end_offset = 400, .byte_count = byte_count};
    return {.is_local = is_local,
            .manifest = {.interval = {0, 10},
                         .revision = 1,
                         .data = {.id = byte_count},
                         .sources = {{.name = "host", .coverage = state, .files = {file}}}}};
  }

  std::optional<SliceManifest> update_from(const std::vector<StoredRevision>& revisions) {
    ON_CALL(io_, fetch_revisions).WillByDefault(Return(RevisionList{revisions}));
    ON_CALL(io_, list_sources).WillByDefault(Return(std::vector<Result<SourceListing>>{listing_}));
    const SliceJob job{.interval = {0, 10},
                       .sources = {{.listing = std::make_shared<SourceListing>(listing_)}},
                       .table = table_};
    outcome_ = update_slice(job, sources_, io_).value();
    return outcome_.stored_manifest;
  }

  SliceOutcome outcome_;
  std::vector<StreamSource> sources_{{.name = "host"}};
  SourceListing listing_{.version = {.index_id = 2},
                         .watermark_ns = 10,
                         .ranges = {{.begin_offset = 100, .end_offset = 400}}};
  std::shared_ptr<SourceTable> table_ = std::make_shared<SourceTable>();
  testing::NiceMock<MockSliceIo> io_;
};

TEST_F(DamagedBlockTest, GapBecomesCompleteOnlyIfNoBlockWasOmitted) {
  EXPECT_EQ(update_from({make_revision(true, SourceState::kGap, 200)}), std::nullopt);
  EXPECT_EQ(update_from({make_revision(true, SourceState::kGap, 300)}).value().get_state(),
            SourceState::kComplete);
}

TEST_F(DamagedBlockTest, UnreadLateBlockGivesAGapOnceTheSourceHasLostIt) {
  StoredRevision revision = make_revision(true, SourceState::kComplete, 300);
  listing_.ranges[0].end_offset = 500;
  ON_CALL(io_, merge_revision).WillByDefault([](auto, auto blocks) {
    blocks[0].error = "status 500";
    return std::nullopt;
  });
  revision.manifest = update_from({revision}).value();
  EXPECT_EQ(revision.manifest.get_state(), SourceState::kComplete);
  table_->records[0].is_retired = true;
  EXPECT_EQ(update_from({revision}).value().get_state(), SourceState::kGap);
  table_->records[0].is_retired = false;
  listing_ = {.version = {.index_id = 3}, .watermark_ns = 20, .has_gap = true};
  EXPECT_EQ(update_from({revision}).value().get_state(), SourceState::kGap);
  // A new index with --since declares that the host has every event.
  listing_.has_gap = false;
  EXPECT_EQ(update_from({revision}).value().get_state(), SourceState::kComplete);
}

TEST_F(DamagedBlockTest, WiderRangesOfADeletedFileLeaveNothingToWaitFor) {
  for (const bool is_absent : {true, false}) {
    ON_CALL(io_, merge_revision).WillByDefault([is_absent](auto, auto blocks) {
      blocks[0].error = "it cannot be read";
      blocks[0].is_absent = is_absent;
      return std::nullopt;
    });
    update_from({make_revision(true, SourceState::kComplete, 200)});
    EXPECT_EQ(outcome_.sources.at(0).version.has_value(), is_absent);
  }
}

TEST_F(DamagedBlockTest, JoinTakesTheRevisionWithTheBlock) {
  const StoredRevision whole = make_revision(false, SourceState::kComplete, 300);
  EXPECT_EQ(update_from({make_revision(true, SourceState::kGap, 200), whole}).value().data,
            whole.manifest.data);
}

/// The host has lost the block from 100 to 200, which only the complete revision has.
TEST_F(DamagedBlockTest, UnionKeepsTheLostBlockAndFetchesTheOtherOneAgain) {
  StoredRevision early = make_revision(true, SourceState::kComplete, 100);
  early.manifest.sources[0].files = {
      {.begin_offset = 100, .end_offset = 200, .byte_count = 100, .required_end_offset = 200}};
  StoredRevision late = make_revision(false, SourceState::kGap, 200);
  late.manifest.sources[0].files = {{.begin_offset = 200,
                                     .end_offset = 400,
                                     .byte_count = 200,
                                     .skipped_ranges = {{100, 200}},
                                     .required_end_offset = 400}};
  listing_.has_gap = true;
  listing_.losses = {{.begin_offset = 100, .end_offset = 200}};
  listing_.ranges[0].begin_offset = 200;
  EXPECT_EQ(update_from({early, late}).value().get_state(), SourceState::kGap);
  EXPECT_CALL(io_, merge_revision).WillOnce([&early](auto bases, auto blocks) {
    EXPECT_EQ(bases[0].manifest->data, early.manifest.data);
    blocks[0].end_offset = 400;
    return MergedData{{.id = 1}};
  });
  const SliceManifest united = update_from({early, late}).value();
  EXPECT_EQ(united.get_state(), SourceState::kComplete);
  EXPECT_TRUE(united.includes_events(early.manifest) && united.includes_events(late.manifest));
}

TEST_F(DamagedBlockTest, ListingOfAnIndexThatWasRolledBackEndsNoGap) {
  StoredRevision revision = make_revision(true, SourceState::kComplete, 300);
  revision.manifest.sources[0].first_proof = {.watermark_ns = 20, .index_id = 2};
  table_->records[0].rollbacks = {{.watermark_ns = 20, .index_id = 2}};
  EXPECT_EQ(update_from({revision}), std::nullopt);
  table_->records[0].rollbacks[0].watermark_ns = 19;
  revision.manifest = update_from({revision}).value();
  EXPECT_EQ(revision.manifest.get_state(), SourceState::kGap);
  table_->records[0].rollbacks.clear();  // As on a merger that has not yet read the table.
  EXPECT_EQ(update_from({revision}), std::nullopt);
}

TEST_F(DamagedBlockTest, EventsOfDamagedDataLeaveAGapInAnOlderCompleteRevision) {
  StoredRevision damaged = make_revision(true, SourceState::kComplete, 300);
  damaged.manifest.sources[0].files[0].event_count = 1;
  StoredRevision older = make_revision(false, SourceState::kComplete, 0);
  older.manifest.sources[0].files.clear();
  listing_.has_gap = true;
  listing_.ranges[0].file.header.writer_id = 1;  // Its merge reads the damaged data.
  ON_CALL(io_, load_data).WillByDefault([](const StoredRevision& revision) {
    return revision.is_local ? "a wrong checksum" : "";
  });
  ON_CALL(io_, merge_revision).WillByDefault([](auto, auto blocks) {
    blocks[0].end_offset = 400;
    return MergedData{{.id = 1}};
  });
  EXPECT_EQ(update_from({damaged, older}).value().get_state(), SourceState::kGap);
}

}  // namespace
}  // namespace curlew
