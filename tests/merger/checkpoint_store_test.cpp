#include "merger/checkpoint_store.h"

#include <gmock/gmock.h>

#include <fstream>

#include "merger/slice_store.h"
#include "support/temporary_directory.h"

namespace curlew {
namespace {

TEST(CheckpointStoreTest, SliceIsStoredOnlyWithItsManifestAndItsData) {
  const TemporaryDirectory temporary;
  const std::filesystem::path& directory = temporary.get_path();
  create_directories((directory / get_manifest_name(1000)).parent_path());
  for (const std::int64_t slice : {1000, 1001}) {
    std::ofstream(directory / get_manifest_name(slice)).flush();
  }
  for (const std::int64_t slice : {1000, 1002}) {
    std::ofstream(directory / get_data_name(slice, {.id = 1})).flush();
  }
  EXPECT_EQ(list_stored_slices(directory, {0, 1003}).begin_slice, 1000);
  EXPECT_THAT(list_stored_slices(directory, {0, 1003}).slices, testing::ElementsAre(1000));
}

TEST(CheckpointStoreTest, DamagedCheckpointCountsAsAbsent) {
  const TemporaryDirectory temporary;
  SchedulerCheckpoint checkpoint{.sources = {{.position = ListingPosition{.watermark_ns = 7}}}};
  checkpoint.pending_slices.insert_range({3, 5});
  ASSERT_TRUE(write_checkpoint(temporary.get_path(), checkpoint));
  const SchedulerCheckpoint stored = read_checkpoint(temporary.get_path()).value();
  EXPECT_EQ(stored.pending_slices.get_ranges(), checkpoint.pending_slices.get_ranges());
  EXPECT_EQ(stored.sources.at(0).position.value().watermark_ns, 7);
  std::ofstream(temporary.get_path() / ".checkpoint", std::ios::app) << 'x';
  EXPECT_FALSE(read_checkpoint(temporary.get_path()));
}

}  // namespace
}  // namespace curlew
