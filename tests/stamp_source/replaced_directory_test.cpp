// The watermark after the stamp directory is replaced under a writer.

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
    for (const auto& entry : std::vector(std::filesystem::directory_iterator(get_old_path()), {})) {
      rename(entry.path(), get_path() / entry.path().filename());
    }
  }

  /// The same, but the writer keeps the original of its file.
  void replace_directory_and_file() const {
    replace_directory();
    rename(get_path("feed.stamps"), get_old_path() / "feed.stamps");
    copy_file(get_old_path() / "feed.stamps", get_path("feed.stamps"));
  }
};

TEST_F(ReplacedDirectoryTest, RunningWriterStopsTheWatermark) {
  ManualWriter writer(get_path("feed.stamps"));
  write_seconds(writer, 0, 1);
  publish(get_time_ns(2));
  replace_directory();
  write_seconds(writer, 2, 3);
  EXPECT_THAT(publish(get_time_ns(4)).warnings,
              testing::Contains(HasSubstr("was replaced while a writer was running")));
  publish(get_time_ns(9));
  EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(2));
  writer.finish_series();
  EXPECT_THAT(find_incomplete_seconds(), IsEmpty());
}

TEST_F(ReplacedDirectoryTest, WriterThatClosesInTheOldDirectoryStopsTheWatermark) {
  std::int64_t watermark_ns = 0;
  {
    ManualWriter writer(get_path("feed.stamps"), 168);
    write_seconds(writer, 0, 1);
    publish(get_time_ns(2));
    watermark_ns = list_interval({}).watermark_ns;
    replace_directory();
    write_seconds(writer, 2, 3);
    writer.finish_series();
  }
  publish(get_time_ns(9));
  EXPECT_LE(watermark_ns, get_time_ns(2));
  EXPECT_EQ(list_interval({}).watermark_ns, watermark_ns);
  for (const auto& entry : std::vector(std::filesystem::directory_iterator(get_old_path()), {})) {
    rename(entry.path(), get_path() / entry.path().filename());
  }
  restart_publisher();
  EXPECT_THAT(find_incomplete_seconds(), IsEmpty());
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
  ManualWriter writer(get_path("feed.stamps"));
  write_seconds(writer, 0, 1);
  publish(get_time_ns(2));
  replace_directory_and_file();
  write_seconds(writer, 2, 3);
  for (int run = 0; run < 2; ++run) {
    restart_publisher();
    publish(get_time_ns(9));
    EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(2));
  }
}

TEST_F(ReplacedDirectoryTest, RemovedCopyOfAnotherDirectorysFileDoesNotStopTheWatermark) {
  const std::filesystem::path other_path = archive_.get_path();
  create_directory(other_path / kIndexDirectoryName);
  {
    ManualWriter writer(other_path / "feed.stamps", 168);
    write_seconds(writer, 0, 2);
    copy_file(other_path / "feed.00000000.open.stamps", get_file_path(0));
    publish(get_time_ns(3));
    publish(get_time_ns(9));
    remove(get_file_path(0));
    writer.finish_series();
  }
  publish(get_time_ns(15));
  EXPECT_OPEN_BUG(list_interval({}).watermark_ns, get_time_ns(15), testing::Le(get_time_ns(9)),
                  "journal/bug-foreign-file-stops-watermark.md");
  restart_publisher();
  publish(get_time_ns(15));
  EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(15));
}

TEST_F(ReplacedDirectoryTest, RestartedPublisherMissesAWriterThatHasEnded) {
  {
    ManualWriter writer(get_path("feed.stamps"));
    write_seconds(writer, 0, 1);
    publish(get_time_ns(2));
    replace_directory_and_file();
    write_seconds(writer, 2, 3);
    writer.finish_series();
  }
  restart_publisher();
  EXPECT_OPEN_BUG(find_incomplete_seconds(), Contains(3), ElementsAre(2),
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
