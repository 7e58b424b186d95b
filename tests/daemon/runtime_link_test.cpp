#include "daemon/runtime_link.h"

#include <gtest/gtest.h>
#include <linux/magic.h>
#include <sys/statfs.h>

#include "support/temporary_directory.h"

namespace curlew {
namespace {

class RuntimeLinkTest : public testing::Test {
 protected:
  void SetUp() override {
    if (struct statfs file_system{};
        ::statfs(root.get_path().c_str(), &file_system) != 0 || file_system.f_type == TMPFS_MAGIC) {
      GTEST_SKIP() << "the temporary directory is not on a disk";
    }
    std::filesystem::create_directory(runtime_directory);
    std::filesystem::create_directory(state_directory);
  }

  void replace_runtime_directory() const {
    std::filesystem::rename(runtime_directory, moved_directory);
    std::filesystem::create_directory(runtime_directory);
  }

  TemporaryDirectory root;
  std::filesystem::path runtime_directory = root.get_path() / "run";
  std::filesystem::path state_directory = root.get_path() / "state";
  std::filesystem::path moved_directory = root.get_path() / "moved";
};

TEST_F(RuntimeLinkTest, TellsAMoveFromADeletionAndFromAnotherPath) {
  EXPECT_FALSE(may_have_moved(runtime_directory, state_directory));
  for (int move_count = 0; move_count < 2; ++move_count) {
    link_runtime_directory(runtime_directory, state_directory);
    EXPECT_FALSE(may_have_moved(runtime_directory, state_directory));
    EXPECT_FALSE(may_have_moved(root.get_path(), state_directory));
    replace_runtime_directory();
    EXPECT_TRUE(may_have_moved(runtime_directory, state_directory));
    std::filesystem::remove_all(moved_directory);
    EXPECT_FALSE(may_have_moved(runtime_directory, state_directory));
  }
}

TEST_F(RuntimeLinkTest, CopyOfTheStateDirectoryProvesNoDeletion) {
  link_runtime_directory(runtime_directory, state_directory);
  std::filesystem::copy(state_directory, root.get_path() / "copy");
  std::filesystem::remove_all(state_directory);
  std::filesystem::rename(root.get_path() / "copy", state_directory);
  replace_runtime_directory();
  EXPECT_TRUE(may_have_moved(runtime_directory, state_directory));
  link_runtime_directory(runtime_directory, state_directory);
  EXPECT_FALSE(may_have_moved(runtime_directory, state_directory));
}

/// The documented limit: this is what a first start finds.
TEST_F(RuntimeLinkTest, EmptyStateDirectoryHidesAMoveUntilTheNextSave) {
  link_runtime_directory(runtime_directory, state_directory);
  std::filesystem::remove(state_directory / "runtime-link");
  replace_runtime_directory();
  EXPECT_FALSE(may_have_moved(runtime_directory, state_directory));
  link_runtime_directory(runtime_directory, state_directory);
  std::filesystem::remove_all(moved_directory);
  replace_runtime_directory();
  EXPECT_TRUE(may_have_moved(runtime_directory, state_directory));
}

TEST_F(RuntimeLinkTest, FailedLinkLeavesADeletionUnproved) {
  // No file system links a directory.
  std::filesystem::create_directories(runtime_directory / "runtime-link" / "child");
  link_runtime_directory(runtime_directory, state_directory);
  replace_runtime_directory();
  std::filesystem::remove_all(moved_directory);
  EXPECT_TRUE(may_have_moved(runtime_directory, state_directory));
}

}  // namespace
}  // namespace curlew
