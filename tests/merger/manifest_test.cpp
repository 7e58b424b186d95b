#include "merger/manifest.h"

#include <gtest/gtest.h>

#include "merger/layer_history.h"
#include "merger/record_codec.h"

namespace curlew {
namespace {

constexpr unsigned kBlockCount = 4;

/// Block k has the offset k + 1. It is merged if bit k of `block_mask` is set.
SliceManifest make_manifest(unsigned block_mask, std::uint64_t required_end_offset) {
  MergedFile file;
  for (std::uint64_t offset = 1; offset <= kBlockCount; ++offset) {
    if ((block_mask >> (offset - 1) & 1) != 0) {
      if (const auto previous_end = std::max<std::uint64_t>(file.end_offset, 1);
          previous_end < offset) {
        file.skipped_ranges.push_back({previous_end, offset});
      }
      file.begin_offset = file.end_offset == 0 ? offset : file.begin_offset;
      file.end_offset = offset + 1;
      ++file.byte_count;
    }
  }
  file.required_end_offset = std::max(required_end_offset, file.end_offset);
  return {.sources = {{.name = "host", .coverage = SourceState::kComplete, .files = {file}}}};
}

SliceManifest join_manifests(SliceManifest left, const SliceManifest& right) {
  join_sources(left, right.sources);
  return left;
}

TEST(ManifestLatticeTest, JoinIsTheLeastUpperBoundAndHasAGapIfItDropsAnEvent) {
  std::vector<SliceManifest> manifests;
  for (unsigned block_mask = 0; block_mask < 1U << kBlockCount; ++block_mask) {
    manifests.push_back(make_manifest(block_mask, 0));
    manifests.push_back(make_manifest(block_mask, kBlockCount));
  }
  for (const SliceManifest& left : manifests) {
    EXPECT_EQ(decode_stream_record<SliceManifest>(encode_stream_record(left), ""), left);
    for (const SliceManifest& right : manifests) {
      const SliceManifest joined = join_manifests(left, right);
      EXPECT_EQ(joined, join_manifests(right, left));
      EXPECT_EQ(left.includes_revision(right), joined == left);
      EXPECT_TRUE(joined.get_state() == SourceState::kGap ||
                  (joined.includes_events(left) && joined.includes_events(right)));
      for (const SliceManifest& third : manifests) {
        EXPECT_EQ(join_manifests(joined, third),
                  join_manifests(left, join_manifests(right, third)));
      }
    }
  }
}

TEST(ManifestLatticeTest, IncludesEventsComparesTheSetsOfBlocks) {
  for (unsigned left = 1; left < 1U << kBlockCount; ++left) {
    for (unsigned right = 0; right < 1U << kBlockCount; ++right) {
      EXPECT_EQ(make_manifest(left, 0).includes_events(make_manifest(right, 0)),
                (right & ~left) == 0);
    }
  }
}

TEST(LayerHistoryTest, LowestLayersHaveTheBlocksOfTheRevisionThatWroteThem) {
  std::vector<SliceManifest> revisions{make_manifest(1, 0)};
  // The fourth revision unites the second and third layers with its own.
  for (const std::size_t kept_count : {1, 2, 1}) {
    const SliceManifest base = revisions.back();
    SliceManifest& revision =
        revisions.emplace_back(make_manifest((2U << revisions.size()) - 1, 0));
    revision.data.id = revisions.size();
    revision.lower_layers = base.list_data_files();
    revision.lower_layers.resize(kept_count);
    revision.earlier_files =
        list_earlier_files(base, kept_count, {{"host", base.sources[0].files[0]}});
    EXPECT_EQ(decode_stream_record<SliceManifest>(encode_stream_record(revision), ""), revision);
    for (std::size_t count = 1; count <= kept_count; ++count) {
      const SliceManifest truncated = truncate_layers(revision, count);
      const SliceManifest& expected = revisions[count - 1];
      EXPECT_EQ(truncated.list_data_files(), expected.list_data_files());
      EXPECT_EQ(truncated.earlier_files, expected.earlier_files);
      EXPECT_EQ(truncated.sources[0].files, expected.sources[0].files);
      EXPECT_EQ(truncated.get_state(), SourceState::kMissing);
    }
  }
}

TEST(ManifestLatticeTest, LaterEditDecidesWhetherASourceIsExpected) {
  const auto make_revision = [](SourceMembership membership) {
    return SliceManifest{.sources = {{.coverage = SourceState::kGap,
                                      .files = {{.required_end_offset = 1}},
                                      .membership = membership}}};
  };
  const SliceManifest corrected =
      join_manifests(make_revision({1}), make_revision({2, SourceRole::kExcluded}));
  EXPECT_EQ(corrected.get_state(), SourceState::kComplete);
  EXPECT_EQ(join_manifests(corrected, make_revision({2})).get_state(), SourceState::kGap);
}

}  // namespace
}  // namespace curlew
