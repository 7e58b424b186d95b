#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <random>

#include "stamp_source/published_directory.h"
#include "stamp_writer/writer_registration.h"

namespace curlew {
namespace {

namespace fs = std::filesystem;

/// Records which files of a directory are read. "." stands for a listing of the directory.
class ReadRecorder {
 public:
  explicit ReadRecorder(const fs::path& directory) : events_(::inotify_init1(IN_NONBLOCK)) {
    EXPECT_GE(::inotify_add_watch(events_.get(), directory.c_str(), IN_ACCESS), 0);
  }

  std::set<std::string> take_names() {
    std::vector<char> buffer(std::size_t{1} << 20);
    const ssize_t size = ::read(events_.get(), buffer.data(), buffer.size());
    std::set<std::string> names;
    inotify_event event{};
    for (std::size_t offset = 0; std::cmp_less(offset, size); offset += sizeof event + event.len) {
      std::memcpy(&event, &buffer[offset], sizeof event);
      names.emplace(event.len != 0 ? &buffer[offset + sizeof event] : ".");
    }
    return names;
  }

 private:
  FileDescriptor events_;
};

void overflow_notification_queue(const fs::path& directory) {
  std::size_t max_event_count = 0;
  std::ifstream("/proc/sys/fs/inotify/max_queued_events") >> max_event_count;
  ASSERT_GT(max_event_count, 0);
  // Equal events in a row would be united.
  const std::array files{open_file(directory / "even", O_WRONLY | O_CREAT).value(),
                         open_file(directory / "odd", O_WRONLY | O_CREAT).value()};
  for (std::size_t index = 0; index <= max_event_count; ++index) {
    ASSERT_EQ(::pwrite(files[index % 2].get(), "x", 1, 0), 1);
  }
}

void write_closed_file(const fs::path& path, int second, std::uint64_t max_file_size = 0) {
  ManualWriter writer(path, max_file_size);
  write_seconds(writer, second, second);
  writer.finish_series();
}

/// Returns the files and the problems.
std::vector<std::string> describe_directory(StampDirectory& directory) {
  EXPECT_TRUE(directory.scan_files());
  std::vector<std::string> lines = directory.get_problems();
  for (const auto& [id, file] : directory.get_files()) {
    lines.push_back(fmt::format("{} {} {}", id.writer_id, id.file_index, file.name));
  }
  std::ranges::sort(lines);
  return lines;
}

std::vector<std::string> describe_new_directory(const fs::path& path) {
  StampDirectory directory(path);
  return describe_directory(directory);
}

class ChangedFilesTest : public PublishedDirectory {
 protected:
  void SetUp() override {
    DirectoryWatcher watcher(get_path(), ChangeDetection::kNotifications);
    DirectoryChanges changes;
    watcher.collect_changes(changes);
    if (!watcher.has_notifications()) {
      GTEST_SKIP() << get_path() << " has no notifications";
    }
  }
};

TEST_F(ChangedFilesTest, ReadsNoFinishedFileAndListsNoNames) {
  write_closed_file(get_path("closed.stamps"), 0);
  {
    ManualWriter killed(get_path("killed.stamps"));
    write_seconds(killed, 0, 0);
  }
  ManualWriter writer(get_path("rotating.stamps"), 168);
  write_seconds(writer, 0, 1);
  writer.publish_finished_files();
  publish(get_time_ns(2));
  publish(get_time_ns(2));

  ReadRecorder recorder(get_path());
  for (int second = 2; second < 5; ++second) {
    write_seconds(writer, second, second);
    writer.publish_finished_files();
    publish(get_time_ns(second + 1));
  }
  const std::set<std::string> names = recorder.take_names();
  EXPECT_THAT(names, testing::Contains(testing::StartsWith("rotating.")));
  for (const char* name : {".", "closed.stamps", "killed.stamps", "rotating.00000000.stamps"}) {
    EXPECT_TRUE(fs::exists(get_path(name))) << name;
    EXPECT_FALSE(names.contains(name)) << name;
  }
  EXPECT_THAT(fetch_events({kStartNs, get_time_ns(4)}), testing::ElementsAre(0, 0, 0, 1, 2, 3));
}

TEST_F(ChangedFilesTest, NewWriterHoldsWatermarkAfterQueueOverflow) {
  publish(get_time_ns(1));
  overflow_notification_queue(get_path());
  ManualWriter writer(get_path("feed.stamps"));
  write_seconds(writer, 1, 1);
  publish(get_time_ns(9));
  EXPECT_LE(list_interval({}).watermark_ns, get_time_ns(2.05));
  EXPECT_THAT(fetch_events(get_second(1)), testing::ElementsAre(1));
}

TEST_F(ChangedFilesTest, RemovesRegistrationOfFinishedWriterAfterQueueOverflow) {
  write_closed_file(get_path("feed.stamps"), 0);
  publish(get_time_ns(2));
  const auto count_registrations = [this] {
    return std::ranges::count_if(fs::directory_iterator(get_path()), [](const auto& entry) {
      return entry.path().filename().string().starts_with(kRegistrationPrefix);
    });
  };
  ASSERT_EQ(count_registrations(), 1);
  overflow_notification_queue(get_path());
  fs::remove(get_path("feed.stamps"));
  publish(get_time_ns(3));
  EXPECT_EQ(count_registrations(), 0);
}

TEST_F(ChangedFilesTest, FindsReplacedRotatedFileAfterQueueOverflow) {
  const TemporaryDirectory first;
  const TemporaryDirectory second;
  write_closed_file(first.get_path() / "feed.stamps", 0, 1 << 20);
  write_closed_file(second.get_path() / "feed.stamps", 1, 1 << 20);
  StampDirectory directory(first.get_path(), ChangeDetection::kNotifications);
  ASSERT_EQ(describe_directory(directory).size(), 1);
  overflow_notification_queue(first.get_path());
  const std::string name = directory.get_files().begin()->second.name;
  fs::rename(second.get_path() / name, first.get_path() / name);
  EXPECT_EQ(describe_directory(directory), describe_new_directory(first.get_path()));
}

TEST(StampDirectoryTest, FollowsPathToAnotherDirectory) {
  const TemporaryDirectory parent;
  const fs::path path = parent.get_path() / "stamps";
  fs::create_directory(path);
  write_closed_file(path / "first.stamps", 0);
  StampDirectory directory(path, ChangeDetection::kNotifications);
  ASSERT_EQ(describe_directory(directory).size(), 1);
  fs::rename(path, parent.get_path() / "moved");
  for (const char* name : {"second.stamps", "third.stamps"}) {
    // The second directory probably has the inode number of the first.
    fs::create_directory(path);
    write_closed_file(path / name, 0);
    EXPECT_THAT(describe_directory(directory), testing::ElementsAre(testing::EndsWith(name)));
    fs::remove_all(path);
  }
  EXPECT_FALSE(directory.scan_files());
}

TEST_F(ChangedFilesTest, EqualsNewScanAfterRandomChanges) {
  const TemporaryDirectory root;
  const fs::path& path = root.get_path();
  const std::array names{"a.stamps",  "b.stamps",   "c.stamps", "d.stamps",
                         ".e.stamps", "f\\.stamps", "other"};
  StampDirectory directory(path, ChangeDetection::kNotifications);
  std::mt19937 random(1);
  for (int step = 0; step < 2000; ++step) {
    const fs::path source = path / names[random() % names.size()];
    const fs::path target = path / names[random() % names.size()];
    // Many of the operations are impossible.
    std::error_code error;
    switch (random() % 6) {
      case 0:
        write_closed_file(path / "new.stamps", 0);
        fs::rename(path / "new.stamps", target);
        break;
      case 1:
        fs::rename(source, target, error);
        break;
      case 2:
        // A hard link would leave it open which file is the original.
        if (source != target && fs::remove(target)) {
          fs::copy_file(source, target, error);
          fs::resize_file(target, sizeof(stamp_format::FileHeader) + step, error);
        }
        break;
      case 3:
        fs::resize_file(source, 0, error);
        break;
      case 4:
        std::ofstream(source, std::ios::in) << "damage";
        break;
      default:
        fs::remove(source);
    }
    if (random() % 3 == 0) {
      ASSERT_EQ(describe_directory(directory), describe_new_directory(path)) << "step " << step;
    }
  }
}

}  // namespace
}  // namespace curlew
