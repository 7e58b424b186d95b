#include "curlew/clock.h"

#include <gtest/gtest.h>

#include <atomic>
#include <chrono>
#include <cstring>
#include <set>
#include <thread>
#include <vector>

#include "bench/emulation/counter_table.h"
#include "support/temporary_directory.h"
#include "support/test_page.h"

namespace curlew {
namespace {

/// Reads until `clock` answers, which takes at most one retry interval.
bool wait_for_time(const Clock& clock) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds{30};
  while (!clock.now() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds{1});
  }
  return clock.now().has_value();
}

class ClockTest : public testing::Test {
 protected:
  void write_table(const BootId& boot_id) const {
    enable_table_counter();
    const CounterKnot knots[] = {{0, 777}, {1'000'000'000, 1'000'050'777}};
    ASSERT_FALSE(write_counter_table(path, boot_id, knots));
  }

  TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
};

TEST_F(ClockTest, ReaderStartsBeforeTheWriterAndFollowsEachCounterKind) {
  const Clock clock(path);
  EXPECT_EQ(clock.attach_page(), PageState::kMissing);
  EXPECT_EQ(clock.now(), std::nullopt);
  write_table({1});
  for (const CounterKind kind : {detect_counter_kind().value_or(CounterKind::kMonotonicRaw),
                                 CounterKind::kExternal, CounterKind::kMonotonicRaw}) {
    TestPage page(path, kind);
    page.publish_time();
    ASSERT_TRUE(wait_for_time(clock));
    const Reading reading = clock.read();
    EXPECT_LE(std::abs(reading.time_ns - page.get_true_time_ns(reading.counter)), 2);
    EXPECT_EQ(clock.convert_counter(reading.counter), reading);
    EXPECT_GE(clock.read_counter(), reading.counter);
    page.get_writer().forget_served_time();
  }
}

TEST_F(ClockTest, FollowsAReplacedPageFile) {
  TestPage{path}.get_writer().publish_unsynchronized();
  const Clock clock(path);
  std::filesystem::remove(path / kClockPageFileName);
  TestPage{path}.publish_time();
  EXPECT_TRUE(wait_for_time(clock));
}

TEST_F(ClockTest, AttachedReaderFindsAReplacementAfterOneRetryInterval) {
  TestPage{path}.get_writer().publish_unsynchronized();
  const Clock clock(path);
  std::filesystem::remove(path / kClockPageFileName);
  ASSERT_EQ(clock.now(), std::nullopt);
  TestPage{path}.publish_time();
  ASSERT_TRUE(wait_for_time(Clock(path)));
  std::this_thread::sleep_for(std::chrono::milliseconds{2});
  EXPECT_TRUE(clock.now());
}

TEST_F(ClockTest, EveryThreadFindsAReplacementAtItsFirstRead) {
  constexpr int kThreadCount = 4;
  for (int trial = 0; trial < 30; ++trial) {
    std::filesystem::remove(path / kClockPageFileName);
    const Clock clock(path);
    TestPage page(path);
    const Clock other_clock(path);
    while (!other_clock.now()) {
      page.publish_time();
    }
    std::atomic<int> ready_count = 0;
    std::atomic<int> unattached_count = 0;
    std::vector<std::jthread> threads(kThreadCount);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (++ready_count; ready_count < kThreadCount;) {
          std::this_thread::yield();
        }
        unattached_count += clock.read_counter() == 0 ? 1 : 0;
      });
    }
    threads.clear();
    ASSERT_EQ(unattached_count, 0) << trial;
  }
}

TEST_F(ClockTest, PagesThatReuseAnInodeHaveDifferentIdentifiers) {
  std::set<std::uint32_t> page_ids;
  for (int index = 0; index < 5; ++index) {
    std::filesystem::remove(path / kClockPageFileName);
    // A file's birth time advances in ticks of up to 10 ms.
    std::this_thread::sleep_for(std::chrono::milliseconds{20});
    TestPage page(path);
    const Clock clock(path);
    while (!clock.now()) {
      page.publish_time();
    }
    EXPECT_TRUE(page_ids.insert(thread_last_read.page_id).second);
  }
}

TEST_F(ClockTest, InlineCodeOfTheFirstReleaseFallsBackToTheLibrary) {
  TestPage page(path);
  page.publish_time();
  const Clock clock(path);
  ASSERT_TRUE(clock.now());
  // That code allocates three words, and reads the page itself if the second equals its key.
  std::array<std::uint64_t, 3> words{};
  static_assert(sizeof clock == sizeof words);
  std::memcpy(words.data(), static_cast<const void*>(&clock), sizeof words);
  EXPECT_NE(words[1], page.get_page().counter_key);
}

TEST_F(ClockTest, IgnoresAReplacementThatIsBehindTheServedTime) {
  TestPage old_page(path);
  const Clock clock(path);
  const std::uint64_t counter = clock.read_counter();
  old_page.get_writer().publish(make_test_publication(counter, 2 * kTestEpochNs));
  old_page.get_writer().publish_unsynchronized();
  std::filesystem::remove(path / kClockPageFileName);
  TestPage{path}.publish_time();
  clock.attach_page();
  EXPECT_EQ(clock.now(), std::nullopt);
}

TEST_F(ClockTest, IgnoresThePageOfAnotherBoot) {
  write_table({1});
  TestPage{path, CounterKind::kExternal}.publish_time();
  write_table({2});
  const Clock clock(path);
  EXPECT_EQ(clock.attach_page(), PageState::kOtherBoot);
  EXPECT_EQ(clock.now(), std::nullopt);
}

TEST_F(ClockTest, RejectsAnotherVersionAndATruncatedPage) {
  {
    TestPage page(path);
    page.publish_time();
    page.get_page().version = 2;
    EXPECT_EQ(Clock(path).attach_page(), PageState::kInvalid);
    page.get_page().version = 1;
  }
  for (const std::size_t size : {8255, 4096, 0}) {
    std::filesystem::resize_file(path / kClockPageFileName, size);
    EXPECT_EQ(Clock(path).attach_page(), PageState::kInvalid);
    EXPECT_EQ(Clock(path).now(), std::nullopt);
  }
}

TEST_F(ClockTest, ThreadsStayOrderedWhileTheWriterLapsTheRing) {
  const Clock clock(path);
  std::atomic<std::int64_t> shared_time_ns = 0;
  std::atomic<int> answer_count = 0;
  std::atomic<int> violation_count = 0;
  const auto check_reads = [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const std::int64_t earlier_time_ns = shared_time_ns;
      if (const auto stamp = clock.now()) {
        violation_count +=
            stamp->time_ns < earlier_time_ns || stamp->latest_ns - stamp->earliest_ns < 400'000;
        shared_time_ns = stamp->time_ns;
        ++answer_count;
      }
    }
  };
  {
    const std::jthread readers[] = {std::jthread(check_reads), std::jthread(check_reads)};
    TestPage page(path);
    for (int index = 0; index < 2000 || answer_count < 100'000; ++index) {
      page.publish_time(index % 2 == 0 ? 150'000 : -150'000);
      std::this_thread::sleep_for(std::chrono::microseconds{20});
    }
  }
  EXPECT_EQ(violation_count, 0);
}

TEST_F(ClockTest, CInterfaceZeroesTheStampWhenUnsynchronized) {
  TestPage page(path);
  page.publish_time();
  curlew_clock* clock = curlew_open(path.c_str());
  curlew_stamp stamp{};
  EXPECT_EQ(curlew_now(clock, &stamp), 0);
  EXPECT_GT(stamp.earliest_ns, kTestEpochNs);
  page.get_writer().publish_unsynchronized();
  EXPECT_EQ(curlew_now(clock, &stamp), CURLEW_UNSYNCHRONIZED);
  EXPECT_EQ(stamp, Stamp{});
  curlew_close(clock);
}

}  // namespace
}  // namespace curlew
