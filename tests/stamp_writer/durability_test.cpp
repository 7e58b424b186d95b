// A file's final name, its synced size and a successful close each claim that bytes survive a power
// loss. These tests compare the claims with a model of the disk.

#include <sys/stat.h>

#include <map>
#include <mutex>
#include <random>
#include <set>

#include "stamp_writer/sync_interceptor.h"
#include "stamp_writer/writer_fixture.h"

namespace curlew {
namespace {

/// Keeps only what a completed fsync(2) has covered.
class DiskModel {
 public:
  DiskModel(std::filesystem::path directory, std::uint64_t seed)
      : directory_(std::move(directory)), random_(seed) {}

  /// The sync takes a random time, during which the writer continues. The power fails just before
  /// it completes, which is when the writer is furthest ahead of the disk.
  int sync_descriptor(int descriptor) {
    const std::scoped_lock lock(mutex_);
    struct stat status {};
    ::fstat(descriptor, &status);
    const auto names = list_files();
    std::this_thread::sleep_for(random_() % 4 * 1ms);
    check_claims();
    if (S_ISDIR(status.st_mode)) {
      for (const auto& [name, inode] : names) {
        durable_names_[inode] = name;
      }
    } else {
      durable_sizes_[status.st_ino] = status.st_size;
    }
    return 0;
  }

  /// Returns the events that are left after a power loss, all of which must be in finished files.
  std::vector<std::uint64_t> read_durable_event_ids() {
    const std::scoped_lock lock(mutex_);
    check_claims();
    std::vector<std::uint64_t> event_ids;
    for (const auto& [name, inode] : list_files()) {
      EXPECT_EQ(durable_names_[inode], name);
      const DecodedFile file = stamp_format::decode_file(
          read_contents(directory_ / name).substr(0, durable_sizes_[inode]));
      EXPECT_EQ(file.status, DecodeStatus::kOk) << name;
      std::ranges::transform(file.events, std::back_inserter(event_ids), &RecordedEvent::event_id);
    }
    return event_ids;
  }

  int get_synced_size_claim_count() const { return synced_size_claim_count_; }

 private:
  std::map<std::string, ino_t> list_files() const {
    std::map<std::string, ino_t> inodes;
    for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
      if (struct stat status{};
          entry.path().extension() != ".next" && ::stat(entry.path().c_str(), &status) == 0) {
        inodes[entry.path().filename()] = status.st_ino;
      }
    }
    return inodes;
  }

  void check_claims() {
    for (const auto& [name, inode] : list_files()) {
      if (finished_names_.contains(name)) {
        continue;
      }
      const std::string contents = read_contents(directory_ / name);
      const DecodedFile file = stamp_format::decode_file(contents);
      if (const auto parsed = parse_rotated_path(name);
          parsed && !parsed->is_open && !contents.empty()) {
        EXPECT_EQ(file.status, DecodeStatus::kOk) << name;
        EXPECT_EQ(durable_sizes_[inode], contents.size()) << name;
        finished_names_.insert(name);
      }
      if (!file.blocks.empty() && file.blocks.back().header.synced_size != 0) {
        ++synced_size_claim_count_;
        EXPECT_LE(file.blocks.back().header.synced_size, durable_sizes_[inode]) << name;
        EXPECT_TRUE(durable_names_.contains(inode)) << name;
        for (const auto& [earlier_name, earlier_inode] : list_files()) {
          EXPECT_TRUE(earlier_name >= name || finished_names_.contains(earlier_name)) << name;
        }
      }
    }
  }

  std::filesystem::path directory_;
  std::mutex mutex_;
  std::mt19937_64 random_;
  std::map<ino_t, std::uint64_t> durable_sizes_;
  std::map<ino_t, std::string> durable_names_;
  std::set<std::string> finished_names_;
  int synced_size_claim_count_ = 0;
};

using DurabilityTest = WriterFixture;

TEST_F(DurabilityTest, PowerLossAtAnySyncKeepsEveryClaim) {
  const std::array<StampWriterOptions, 4> option_sets{
      {{}, {.max_file_size = 60'000}, {.max_file_size = 200'000}, {.max_file_age_ns = 1'000'000}}};
  for (std::uint64_t seed = 0; seed < option_sets.size(); ++seed) {
    const TemporaryDirectory disk_directory;
    DiskModel disk(disk_directory.get_path(), seed);
    const SyncInterceptor interceptor([&](int number) { return disk.sync_descriptor(number); });
    std::mt19937_64 random(seed);
    std::vector<std::uint64_t> event_ids;
    StampWriter disk_writer;
    ASSERT_FALSE(
        disk_writer.create_file(disk_directory.get_path() / "a.stamps", option_sets[seed]));
    for (int burst = 0; burst < 60; ++burst) {
      for (std::uint64_t count = random() % 2000; count > 0; --count) {
        disk_writer.append_stamp(Stamp{5, 4, 6}, event_ids.emplace_back(random()));
      }
      random() % 4 == 0 ? (void)disk_writer.flush_file() : std::this_thread::sleep_for(15ms);
    }
    ASSERT_FALSE(disk_writer.close_file());

    EXPECT_EQ(disk.read_durable_event_ids(), event_ids);
    EXPECT_GT(disk.get_synced_size_claim_count(), 0);
  }
}

TEST_F(DurabilityTest, StalledSyncDelaysTheFinalNameButNotTheNextEvents) {
  std::atomic<bool> is_stalled = true;
  const SyncInterceptor interceptor([&](int) {
    is_stalled.wait(true);
    return 0;
  });
  EXPECT_FALSE(writer.create_file(path, {.max_file_size = 168}));
  for (const std::int64_t time_ns : {1, 2, 3}) {
    append_time(time_ns);
  }
  EXPECT_FALSE(writer.flush_file());

  EXPECT_THAT(read_event_ids(), testing::ElementsAre(1, 2, 3));
  EXPECT_THAT(list_names(), testing::Each(testing::EndsWith(".open.stamps")));
  is_stalled = false;
  is_stalled.notify_all();
  EXPECT_FALSE(writer.close_file());
  EXPECT_THAT(list_names(), testing::Each(testing::Not(testing::HasSubstr("open"))));
}

TEST_F(DurabilityTest, FailedSyncIsNeverConfirmedByALaterOne) {
  for (const std::uint64_t max_file_size : {168, 1'000'000}) {
    std::atomic<int> call_count = 0;
    const SyncInterceptor interceptor([&](int) { return call_count++ == 0 ? EIO : 0; });
    ASSERT_FALSE(writer.create_file(path, {.max_file_size = max_file_size}));
    append_time(1);
    append_time(2);
    EXPECT_TRUE(wait_until([&] { return writer.flush_file() == std::errc::io_error; }));
    EXPECT_EQ(writer.close_file(), std::errc::io_error);
  }
  EXPECT_THAT(list_names(), testing::Each(testing::EndsWith(".open.stamps")));
  for (const DecodedFile& file : decode_files()) {
    EXPECT_EQ(file.blocks.back().header.synced_size, 0U);
  }
}

}  // namespace
}  // namespace curlew
