// The watermark after the stamp directory is replaced under a writer.

#include <fcntl.h>
#include <gmock/gmock.h>

#include "stamp_source/loss_fixture.h"
#include "support/open_bug.h"

namespace curlew {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class ReplacedDirectoryTest : public LossTest {
 protected:
  [[nodiscard]] std::filesystem::path get_old_path() const { return archive_.get_path() / "old"; }

  /// Moves every entry into a new directory, which takes the path of the old one.
  void replace_directory() const {
    rename(directory_.get_path(), get_old_path());
    create_directory(directory_.get_path());
    move_old_files();
  }

  /// The same, but the writer keeps the original of its file.
  void replace_directory_and_file() const {
    replace_directory();
    rename(get_path("feed.stamps"), get_old_path() / "feed.stamps");
    copy_file(get_old_path() / "feed.stamps", get_path("feed.stamps"));
  }

  /// The same, and the writer also keeps the original of its registration.
  void replace_all_but_the_index() const {
    rename(directory_.get_path(), get_old_path());
    create_directory(directory_.get_path());
    rename(get_old_path() / kIndexDirectoryName, get_path(kIndexDirectoryName));
    copy(get_old_path(), get_path());
  }

  void move_old_files() const {
    for (const auto& entry : std::vector(std::filesystem::directory_iterator(get_old_path()), {})) {
      rename(entry.path(), get_path() / entry.path().filename());
    }
  }

  /// Stays a path of the original directory, as the mount of a container does.
  [[nodiscard]] std::filesystem::path get_mounted_path() const {
    return fmt::format("/proc/self/fd/{}/feed.stamps", mount_.get());
  }

  FileDescriptor mount_{::open(get_path().c_str(), O_RDONLY | O_CLOEXEC)};
};

TEST_F(ReplacedDirectoryTest, WriterWithoutACurrentRegistrationStopsTheWatermark) {
  ManualWriter writer(get_mounted_path(), 168);
  write_seconds(writer, 0, 1);
  publish(get_time_ns(2));
  const std::int64_t watermark_ns = list_interval({}).watermark_ns;
  replace_all_but_the_index();
  write_seconds(writer, 2, 3);
  EXPECT_THAT(publish(get_time_ns(4)).warnings,
              testing::Contains(HasSubstr("was replaced while a writer was running")));
  writer.finish_series();
  publish(get_time_ns(9));
  EXPECT_LE(watermark_ns, get_time_ns(2));
  EXPECT_EQ(list_interval({}).watermark_ns, watermark_ns);
  move_old_files();
  EXPECT_THAT(find_incomplete_seconds(), IsEmpty());
  EXPECT_THAT(fetch_events({kStartNs, get_time_ns(9)}), ElementsAre(0, 1, 2, 3));
}

TEST_F(ReplacedDirectoryTest, WriterWhoseFilesWereMovedIsFollowed) {
  ManualWriter writer(get_mounted_path());
  write_seconds(writer, 0, 1);
  publish(get_time_ns(2));
  replace_directory();
  write_seconds(writer, 2, 3);
  publish(get_time_ns(9));
  EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(4));
  EXPECT_THAT(fetch_events({kStartNs, get_time_ns(4)}), ElementsAre(0, 1, 2, 3));
}

TEST_F(ReplacedDirectoryTest, FilesInTheOldDirectoryAreALossUntilTheyAreMoved) {
  {
    ManualWriter writer(get_mounted_path(), 168);
    write_seconds(writer, 0, 1);
    publish(get_time_ns(2));
    replace_directory();
    write_seconds(writer, 2, 3);
    writer.finish_series();
  }
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(2, 3));
  move_old_files();
  EXPECT_THAT(find_incomplete_seconds(), IsEmpty());
  EXPECT_THAT(fetch_events({kStartNs, get_time_ns(9)}), ElementsAre(0, 1, 2, 3));
}

TEST_F(ReplacedDirectoryTest, WriterRegistersInANewDirectoryThatHasNoTraceOfIt) {
  {
    ManualWriter writer(get_path("feed.stamps"), 168);
    write_seconds(writer, 0, 3);
    publisher_.reset();
    rename(directory_.get_path(), get_old_path());
    create_directory(directory_.get_path());
    restart_publisher(get_time_ns(4));
    publish(get_time_ns(4));
    write_seconds(writer, 4, 5);
  }
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(0, 1, 2, 3, 4, 5));
  remove_all(get_old_path() / kIndexDirectoryName);
  move_old_files();
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(0, 1, 2, 3));
}

TEST_F(ReplacedDirectoryTest, WriterThatLookedDeadIsFollowedOnceItRegisters) {
  {
    ManualWriter writer(get_path("feed.stamps"));
    write_seconds(writer, 0, 1);
    publish(get_time_ns(2));
    replace_all_but_the_index();
    restart_publisher();
    publish(get_time_ns(2));
    publish(get_time_ns(2));
    write_seconds(writer, 2, 3);
  }
  restart_publisher();
  EXPECT_THAT(find_incomplete_seconds(), ElementsAre(2, 3));
}

TEST_F(ReplacedDirectoryTest, WriterThatClosesJustBeforeDoesNotStopTheWatermark) {
  {
    ManualWriter writer(get_path("feed.stamps"));
    write_seconds(writer, 0, 1);
    publish(get_time_ns(2));
    writer.finish_series();
  }
  replace_directory();
  EXPECT_THAT(find_incomplete_seconds(), IsEmpty());
}

TEST_F(ReplacedDirectoryTest, RestartedPublisherFindsTheRunningWriter) {
  ManualWriter writer(get_mounted_path());
  write_seconds(writer, 0, 1);
  publish(get_time_ns(2));
  replace_all_but_the_index();
  write_seconds(writer, 2, 3);
  for (int run = 0; run < 2; ++run) {
    restart_publisher();
    publish(get_time_ns(9));
    EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(2));
  }
}

TEST_F(ReplacedDirectoryTest, CopyOfAnotherDirectorysFileDoesNotStopTheWatermark) {
  const std::filesystem::path other_path = archive_.get_path();
  create_directory(other_path / kIndexDirectoryName);
  {
    ManualWriter writer(other_path / "feed.stamps", 168);
    write_seconds(writer, 0, 2);
    copy_file(other_path / "feed.00000000.open.stamps", get_file_path(0));
    publish(get_time_ns(3));
    publish(get_time_ns(9));
    restart_publisher();
    publish(get_time_ns(12));
    EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(12));
    remove(get_file_path(0));
    writer.finish_series();
  }
  publish(get_time_ns(15));
  EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(15));
}

class EndedWriterTest : public ReplacedDirectoryTest {
 protected:
  /// The writer ends in the old directory while no publisher runs.
  std::vector<int> run_writer(const std::filesystem::path& path, bool moves_registration) {
    {
      ManualWriter writer(path);
      write_seconds(writer, 0, 1);
      publish(get_time_ns(2));
      moves_registration ? replace_directory_and_file() : replace_all_but_the_index();
      write_seconds(writer, 2, 3);
      writer.finish_series();
    }
    restart_publisher();
    return find_incomplete_seconds();
  }
};

TEST_F(EndedWriterTest, MovedRegistrationShowsTheLoss) {
  EXPECT_THAT(run_writer(get_mounted_path(), true), ElementsAre(2, 3));
}

TEST_F(EndedWriterTest, WriterReplacesTheCopyOfItsRegistration) {
  EXPECT_THAT(run_writer(get_path("feed.stamps"), false), ElementsAre(2, 3));
}

TEST_F(EndedWriterTest, CopyThatTheWriterCannotReachHidesTheLoss) {
  EXPECT_OPEN_BUG(run_writer(get_mounted_path(), false), Contains(3), IsEmpty(),
                  "journal/bug-replaced-directory-hides-writer.md");
}

TEST_F(ReplacedDirectoryTest, WithoutRunningWriterTheWatermarkAdvances) {
  write_series(2);
  publish(get_time_ns(3));
  replace_directory();
  EXPECT_THAT(find_incomplete_seconds(), IsEmpty());
}

TEST_F(ReplacedDirectoryTest, DirectoryThatReturnsIsNotReplaced) {
  ManualWriter writer(get_path("feed.stamps"));
  write_seconds(writer, 0, 1);
  publish(get_time_ns(2));
  rename(directory_.get_path(), get_old_path());
  EXPECT_FALSE(publisher_->update_listing(get_time_ns(2), {}));
  rename(get_old_path(), directory_.get_path());
  writer.finish_series();
  EXPECT_THAT(find_incomplete_seconds(), IsEmpty());
}

}  // namespace
}  // namespace curlew
