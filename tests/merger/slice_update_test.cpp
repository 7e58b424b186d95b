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
  static StoredRevision make_revision(bool is_local, SourceState state, std::uint64_t byte_count) {
    const MergedFile file{.begin_offset = 100, .end_offset = 400, .byte_count = byte_count};
    return {.is_local = is_local,
            .manifest = {.interval = {0, 10},
                         .revision = 1,
                         .data = {.id = byte_count},
                         .sources = {{.name = "host", .coverage = state, .files = {file}}}}};
  }

  std::optional<SliceManifest> update_from(const std::vector<StoredRevision>& revisions) {
    const SourceListing listing{.version = {.index_id = 2},
                                .watermark_ns = 10,
                                .ranges = {{.begin_offset = 100, .end_offset = 400}}};
    testing::NiceMock<MockSliceIo> io;
    ON_CALL(io, fetch_revisions).WillByDefault(Return(RevisionList{revisions}));
    ON_CALL(io, list_sources).WillByDefault(Return(std::vector<Result<SourceListing>>{listing}));
    const auto table = std::make_shared<SourceTable>();
    EXPECT_TRUE(table->apply_lines(std::nullopt, sources_));
    const SliceJob job{.interval = {0, 10},
                       .sources = {{.listing = std::make_shared<SourceListing>(listing)}},
                       .table = table};
    return update_slice(job, sources_, io).value().stored_manifest;
  }

  std::vector<StreamSource> sources_{{.name = "host"}};
};

TEST_F(DamagedBlockTest, GapBecomesCompleteOnlyIfNoBlockWasOmitted) {
  EXPECT_EQ(update_from({make_revision(true, SourceState::kGap, 200)}), std::nullopt);
  EXPECT_EQ(update_from({make_revision(true, SourceState::kGap, 300)}).value().get_state(),
            SourceState::kComplete);
}

TEST_F(DamagedBlockTest, JoinTakesTheRevisionWithTheBlock) {
  const StoredRevision whole = make_revision(false, SourceState::kComplete, 300);
  EXPECT_EQ(update_from({make_revision(true, SourceState::kGap, 200), whole}).value().data,
            whole.manifest.data);
}

}  // namespace
}  // namespace curlew
