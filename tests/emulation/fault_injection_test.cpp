#include "bench/emulation/fault_injection.h"

#include <gtest/gtest.h>

#include "platform/posix_file_system.h"
#include "support/temporary_directory.h"

namespace curlew {
namespace {

TEST(FaultInjectionTest, ChangesReachTheDiskOnlyWhenSynced) {
  const TemporaryDirectory directory;
  PosixFileSystem disk(directory.get_path());
  FaultInjectingFileSystem file_system(std::make_unique<PosixFileSystem>(directory.get_path()),
                                       directory.get_path() / "fault");
  ASSERT_TRUE(file_system.write_file("new", Bytes{1, 2, 3}));
  EXPECT_EQ(disk.read_file("new", 3).value(), std::nullopt);
  ASSERT_TRUE(file_system.sync_file("new"));
  ASSERT_TRUE(file_system.rename_file("new", "current"));

  directory.write_file("fault", "e");
  EXPECT_FALSE(file_system.sync_directory());
  EXPECT_EQ(disk.read_file("new", 2).value(), (Bytes{1, 2}));

  directory.write_file("fault", "0");
  ASSERT_TRUE(file_system.sync_directory());
  EXPECT_EQ(disk.read_file("current", 100).value(), (Bytes{1, 2, 3}));
}

}  // namespace
}  // namespace curlew
