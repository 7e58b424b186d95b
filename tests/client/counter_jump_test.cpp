// Backward jumps of the counter that stay after the last publication, which the page cannot show.

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "curlew/clock.h"
#include "support/temporary_directory.h"
#include "support/test_page.h"

namespace curlew {
namespace {

class CounterJumpTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kTicksPerMs = 1'000'000;

  void SetUp() override {
    CounterSource::set_external_opener([](const std::filesystem::path&) {
      return std::optional(CounterSource({77}, [] { return ticks.load(); }));
    });
    ticks += 10'000 * kTicksPerMs;
    page.emplace(directory.get_path(), CounterKind::kExternal);
    page->publish_time();
    clock.emplace(directory.get_path());
    ticks += 900 * kTicksPerMs;
    last_time_ns = clock->now().value().time_ns;
  }

  static inline std::atomic<std::uint64_t> ticks = 0;
  TemporaryDirectory directory;
  std::optional<TestPage> page;
  std::optional<Clock> clock;
  std::int64_t last_time_ns = 0;
};

TEST_F(CounterJumpTest, ThreadGetsNoTimeTwice) {
  ticks -= 500 * kTicksPerMs;
  for (int elapsed_ms = 0; elapsed_ms < 500; ++elapsed_ms, ticks += kTicksPerMs) {
    ASSERT_EQ(clock->now(), std::nullopt) << elapsed_ms;
  }
  EXPECT_EQ(clock->now().value().time_ns, last_time_ns);
}

TEST_F(CounterJumpTest, WaitOutlastsASegmentThatLowersTheTime) {
  ticks -= 500 * kTicksPerMs;
  ASSERT_EQ(clock->now(), std::nullopt);
  page->publish_time(-50'000);
  ticks += 500 * kTicksPerMs;
  EXPECT_EQ(clock->now(), std::nullopt);
  ticks += kTicksPerMs;
  EXPECT_GT(clock->now().value().time_ns, last_time_ns);
}

TEST_F(CounterJumpTest, AnswersResumeOnTheLowerCounterWhenTheDaemonHasTheTime) {
  const std::int64_t true_time_ns = page->get_true_time_ns(ticks) + 10'000'000;
  ticks -= 5000 * kTicksPerMs;
  ASSERT_EQ(clock->now(), std::nullopt);
  page->get_writer().publish(make_test_publication(ticks, true_time_ns));
  ticks += 10 * kTicksPerMs;
  EXPECT_GT(clock->now().value().time_ns, last_time_ns);
}

TEST_F(CounterJumpTest, AnotherThreadGetsNoEarlierTime) {
  const std::uint64_t max_counter = ticks;
  ticks -= 500 * kTicksPerMs;
  const auto read_on_new_thread = [&] {
    std::optional<Stamp> stamp;
    std::thread([&] { stamp = clock->now(); }).join();
    return stamp;
  };
  EXPECT_EQ(read_on_new_thread(), std::nullopt);
  std::thread([&] { EXPECT_EQ(Clock(directory.get_path()).now(), std::nullopt); }).join();
  page->get_writer().end_counter_run(max_counter);
  EXPECT_EQ(read_on_new_thread(), std::nullopt);
  page->get_writer().publish(make_test_publication(ticks, last_time_ns + 1000));
  EXPECT_GT(read_on_new_thread().value().time_ns, last_time_ns);
}

TEST(InlineCounterJumpTest, InlineReadComparesWithTheLastAnswer) {
  const TemporaryDirectory directory;
  TestPage page(directory.get_path());
  page.publish_time();
  const Clock clock(directory.get_path());
  std::thread([&] {
    const std::int64_t time_ns = clock.now().value().time_ns;
    ASSERT_EQ(thread_last_answer.time_ns, time_ns);
    // A test cannot move this machine's counter, so it moves the last answer ahead.
    thread_last_answer.counter += kMaxSpanTicks;
    thread_last_answer.time_ns += 3'600'000'000'000;
    EXPECT_EQ(clock.now(), std::nullopt);
  }).join();
}

}  // namespace
}  // namespace curlew
