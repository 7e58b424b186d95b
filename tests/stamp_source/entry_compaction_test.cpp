#include "stamp_source/entry_compaction.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "stamp_source/index_codec.h"

namespace curlew {
namespace {

constexpr StampFileId kScatteredFileId{7, 0};
constexpr std::uint64_t kScatteredBlockSize = 150;
constexpr std::uint64_t kLostOffset = 128 + 1000 * kScatteredBlockSize;

/// Puts each block but one, which is lost, into one of `cell_count` random cells.
StampIndex make_scattered_index(std::uint64_t block_count, std::int64_t cell_count) {
  StampIndex index;
  index.losses.push_back({kScatteredFileId, kLostOffset, kLostOffset + kScatteredBlockSize});
  IndexedFile& indexed = index.files[kScatteredFileId];
  indexed.file = {.name = "feed.stamps", .header = {.writer_id = kScatteredFileId.writer_id}};
  indexed.entries.push_back({});
  std::mt19937_64 generator(block_count);
  for (std::uint64_t offset = 128; block_count-- > 0; offset += kScatteredBlockSize) {
    if (offset != kLostOffset) {
      indexed.entries.push_back({static_cast<std::int64_t>(generator() % cell_count), offset,
                                 offset + kScatteredBlockSize});
    }
  }
  indexed.normalize_entries();
  return index;
}

/// The ranges of `listed` for `cell_number` have those of `original`, and not the lost block.
void expect_covering_ranges(const StampIndex& original, const StampIndex& listed,
                            std::int64_t cell_number) {
  const SourceListing listing =
      select_interval(listed, get_cell_interval(cell_number, cell_number)).value();
  EXPECT_EQ(listing.unfinished_file_names.size(), cell_number == 0 ? 1 : 0);
  for (const ListedRange& range : listing.ranges) {
    EXPECT_TRUE(range.end_offset <= kLostOffset || range.begin_offset > kLostOffset);
  }
  for (const IndexEntry& entry : original.files.at(kScatteredFileId).entries) {
    if (entry.cell_number == cell_number && entry.end_offset != 0) {
      const auto range =
          std::ranges::lower_bound(listing.ranges, entry.end_offset, {}, &ListedRange::end_offset);
      ASSERT_TRUE(range != listing.ranges.end() && range->begin_offset <= entry.begin_offset);
    }
  }
}

TEST(EntryCompactionTest, PageOfScatteredBlocksFitsAndKeepsEachOne) {
  const StampIndex original = make_scattered_index(600'000, kPageCellCount);
  ASSERT_GT(encode_stamp_index(original).size(), kMaxIndexFileSize);
  StampIndex page = original;
  ASSERT_TRUE(fit_index_file(page, original.losses));
  EXPECT_LE(encode_stamp_index(page).size(), kMaxIndexFileSize);
  for (const std::int64_t cell_number : {0, 150, 299}) {
    expect_covering_ranges(original, page, cell_number);
  }
}

TEST(EntryCompactionTest, IndexThatFitsIsUnchanged) {
  const StampIndex original = make_scattered_index(10'000, kPageCellCount);
  StampIndex page = original;
  ASSERT_TRUE(fit_index_file(page, original.losses));
  EXPECT_EQ(page, original);
}

TEST(EntryCompactionTest, SliceOfScatteredBlocksCanBeListed) {
  const StampIndex index = make_scattered_index(100'000, 4);
  expect_covering_ranges(index, index, 0);
}

TEST(EntryCompactionTest, NearRangesOfASliceTakeOneRequest) {
  const StampIndex index = make_scattered_index(4000, 4);
  expect_covering_ranges(index, index, 1);
  EXPECT_EQ(select_interval(index, get_cell_interval(1, 1)).value().ranges.size(), 2);
}

}  // namespace
}  // namespace curlew
