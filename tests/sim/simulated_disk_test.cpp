#include "bench/sim/simulated_disk.h"

#include <gtest/gtest.h>

namespace curlew::sim {
namespace {

/// Replaces the durable file {1} with {2}, loses power, and returns what is left.
Bytes replace_file_and_lose_power(bool syncs_file, bool syncs_directory) {
  SimulatedDisk disk;
  disk.restore_image({{"state", {1}}});
  EXPECT_TRUE(disk.write_file("new", Bytes{2}));
  EXPECT_TRUE(!syncs_file || disk.sync_file("new"));
  EXPECT_TRUE(disk.rename_file("new", "state"));
  EXPECT_TRUE(!syncs_directory || disk.sync_directory());
  disk.lose_power();
  return disk.get_image().at("state");
}

TEST(SimulatedDiskTest, DropsUnsyncedNamesAndContentsAtPowerLoss) {
  EXPECT_EQ(replace_file_and_lose_power(true, true), Bytes{2});
  EXPECT_EQ(replace_file_and_lose_power(true, false), Bytes{1});
  EXPECT_EQ(replace_file_and_lose_power(false, true), Bytes{});
}

TEST(SimulatedDiskTest, FailsUnderFaultsAndPastCallLimit) {
  SimulatedDisk disk;
  for (const DiskFaultMode mode :
       {DiskFaultMode::kFull, DiskFaultMode::kError, DiskFaultMode::kStall}) {
    disk.set_fault_mode(mode);
    EXPECT_FALSE(disk.write_file("state", Bytes{1}) && disk.sync_file("state"));
  }
  disk.set_fault_mode(std::nullopt);
  disk.limit_calls(1);
  EXPECT_TRUE(disk.write_file("state", Bytes{1}));
  EXPECT_FALSE(disk.sync_file("state"));
}

TEST(SimulatedDiskTest, CorruptsContentsOfAnySize) {
  Random random(1, RandomStream::kDisk, 0);
  for (std::size_t size = 1; size < 100; ++size) {
    Bytes contents(size);
    corrupt_bytes(contents, random);
    EXPECT_NE(contents, Bytes(size));
  }
}

}  // namespace
}  // namespace curlew::sim
