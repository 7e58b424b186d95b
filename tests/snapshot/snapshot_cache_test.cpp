#include "bench/snapshot/snapshot_cache.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <fstream>
#include <random>
#include <thread>

#include "support/temporary_directory.h"

namespace curlew {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr std::size_t kMebibyte = std::size_t{1} << 20;

void run_serially(std::size_t task_count, const std::function<void(std::size_t)>& task) {
  for (std::size_t index = 0; index < task_count; ++index) {
    task(index);
  }
}

/// The first `random_size` bytes do not compress.
Bytes make_image(std::uint64_t seed, std::size_t random_size, std::size_t zero_count = 0) {
  std::mt19937_64 random(seed);
  Bytes image(random_size + zero_count);
  std::generate_n(image.begin(), random_size, [&] { return static_cast<std::uint8_t>(random()); });
  return image;
}

class SnapshotCacheTest : public testing::Test {
 protected:
  Result<> save_image(std::uint8_t key, ByteView image) {
    return cache_.save_image({key}, image, run_serially);
  }

  /// Returns whether the cache has the snapshot, which must then equal `expected`.
  bool has_image(std::uint8_t key, const Bytes& expected) {
    Bytes buffer(expected.size());
    const bool is_loaded = cache_.load_image({key}, buffer, run_serially).value_or(false);
    EXPECT_TRUE(!is_loaded || buffer == expected);
    return is_loaded;
  }

  TemporaryDirectory parent_;
  fs::path directory_ = parent_.get_path() / "a" / "b";
  SnapshotCache cache_ = SnapshotCache::open_cache({directory_, 4}).value();
};

TEST_F(SnapshotCacheTest, RefusesEveryDamagedByteAndTruncation) {
  const Bytes image = make_image(1, 50, 5 * kMebibyte);
  ASSERT_TRUE(save_image(1, image));
  ASSERT_TRUE(has_image(1, image));
  const fs::path path = cache_.get_path({1});
  std::ifstream input(path, std::ios::binary);
  const std::string contents{std::istreambuf_iterator(input), {}};
  std::mt19937 random(1);
  for (std::size_t offset = 0; offset < contents.size(); ++offset) {
    std::string damaged = contents;
    damaged[offset] = static_cast<char>(damaged[offset] ^ 1 << random() % 8);
    for (const std::string& text : {damaged, contents.substr(0, offset)}) {
      std::ofstream(path, std::ios::binary) << text;
      EXPECT_FALSE(has_image(1, image)) << "offset " << offset << ", size " << text.size();
    }
  }
  ASSERT_TRUE(save_image(1, image));
  EXPECT_TRUE(has_image(1, image));
}

TEST_F(SnapshotCacheTest, RefusesFileOfAnotherKey) {
  const Bytes image = make_image(1, 100);
  ASSERT_TRUE(save_image(1, image));
  fs::copy_file(cache_.get_path({1}), cache_.get_path({2}));
  EXPECT_FALSE(has_image(2, image));
}

TEST_F(SnapshotCacheTest, ReadsFixtureOfVersion1) {
  fs::copy_file(fs::path(CURLEW_SOURCE_DIRECTORY) / "tests/fuzz/corpus/snapshot/version-1",
                cache_.get_path({}));
  fs::permissions(cache_.get_path({}), fs::perms::owner_read);
  EXPECT_TRUE(has_image(0, Bytes(100, 'x')));
}

TEST_F(SnapshotCacheTest, RefusesWhatAnotherUserCanWrite) {
  EXPECT_EQ(fs::status(directory_).permissions(), fs::perms::owner_all);
  const Bytes image = make_image(1, 100);
  ASSERT_TRUE(save_image(1, image));
  fs::permissions(cache_.get_path({1}), fs::perms::others_write, fs::perm_options::add);
  EXPECT_FALSE(has_image(1, image));
  fs::permissions(directory_, fs::perms::group_write, fs::perm_options::add);
  EXPECT_THAT(SnapshotCache::open_cache({directory_}).error().message,
              HasSubstr("writable by another user"));
}

TEST_F(SnapshotCacheTest, EvictsLeastRecentlyUsedSnapshotAndNoOtherFile) {
  const Bytes image = make_image(1, kMebibyte);
  std::ofstream(directory_ / "notes.snapshot") << std::string(5 * kMebibyte, 'x');
  for (const std::uint8_t key : Bytes{1, 2, 3}) {
    ASSERT_TRUE(save_image(key, image));
    fs::last_write_time(cache_.get_path({key}),
                        fs::file_time_type::clock::now() - std::chrono::hours{4 - key});
  }
  ASSERT_TRUE(has_image(1, image));
  ASSERT_TRUE(save_image(4, image));
  EXPECT_THAT(save_image(5, make_image(2, 5 * kMebibyte)).error().message,
              HasSubstr("exceeds the size limit of 4 MiB"));
  for (const std::uint8_t key : Bytes{1, 2, 3, 4, 5}) {
    EXPECT_EQ(fs::exists(cache_.get_path({key})), key != 2 && key != 5) << int{key};
  }
  EXPECT_TRUE(fs::exists(directory_ / "notes.snapshot"));
}

TEST_F(SnapshotCacheTest, LeavesNoFileAndRaisesNoSignalAboveFileSizeLimit) {
  rlimit original{};
  ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &original), 0);
  const rlimit lowered{1000, original.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &lowered), 0);
  const Result<> result = save_image(1, make_image(1, kMebibyte));
  ::setrlimit(RLIMIT_FSIZE, &original);
  EXPECT_THAT(result.error().message, HasSubstr("file size limit (ulimit -f) of 1000 bytes"));
  EXPECT_TRUE(fs::is_empty(directory_));
}

TEST_F(SnapshotCacheTest, HasNoFileUntilSaveIsComplete) {
  const auto run_and_check = [&](std::size_t task_count, const auto& task) {
    run_serially(task_count, task);
    EXPECT_TRUE(fs::is_empty(directory_));
  };
  EXPECT_TRUE(cache_.save_image({1}, make_image(1, 100), run_and_check));
}

TEST_F(SnapshotCacheTest, StaysCorrectAndWithinLimitUnderConcurrentUse) {
  {
    std::vector<std::jthread> threads;
    for (std::uint64_t seed = 0; seed < 4; ++seed) {
      threads.emplace_back([&, seed] {
        std::mt19937 random(seed);
        for (int round = 0; round < 20; ++round) {
          const auto key = static_cast<std::uint8_t>(random() % 6);
          const Bytes image = make_image(key, kMebibyte);
          EXPECT_TRUE(has_image(key, image) || save_image(key, image));
        }
      });
    }
  }
  EXPECT_LE(std::distance(fs::directory_iterator(directory_), {}), 3);
}

}  // namespace
}  // namespace curlew
