#include "platform/posix_file_system.h"

#include <gmock/gmock.h>

#include "host/calibration_store.h"
#include "platform/directory_lock.h"
#include "support/fsync_hook.h"
#include "support/temporary_directory.h"

namespace curlew {
namespace {

TEST(PosixFileSystemTest, FirstSaveMakesThePathOfANewStateDirectoryDurable) {
  const TemporaryDirectory directory;
  const std::filesystem::path root = std::filesystem::canonical(directory.get_path());
  const std::filesystem::path state_directory = root / "new" / "state";
  ASSERT_TRUE(DirectoryLock(state_directory, DirectoryLock::Kind::kState).acquire_lock());
  PosixFileSystem file_system(state_directory);
  CalibrationStore store(file_system);

  FsyncHook hook;
  ASSERT_TRUE(store.save_calibration(Bytes(1)));
  EXPECT_THAT(hook.paths, testing::IsSupersetOf({state_directory, root / "new", root}));

  hook.paths.clear();
  ASSERT_TRUE(store.save_calibration(Bytes(1)));
  EXPECT_THAT(hook.paths,
              testing::ElementsAre(state_directory / "calibration.new", state_directory));
}

}  // namespace
}  // namespace curlew
