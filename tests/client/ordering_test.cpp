// The calls that order instants, on a page whose true time is a known function of the counter.

#include <gtest/gtest.h>
#include <sys/prctl.h>

#include <chrono>
#include <csignal>
#include <limits>
#include <random>
#include <thread>

#include "curlew/chrono_clock.h"
#include "support/temporary_directory.h"
#include "support/test_page.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

class OrderingTest : public testing::Test {
 protected:
  [[nodiscard]] std::int64_t read_true_time_ns() const {
    return page.get_true_time_ns(clock.read_counter());
  }

  /// Returns a publication whose interval reaches the given distances from true time.
  [[nodiscard]] Publication make_publication(std::int64_t early_ns, std::int64_t late_ns) const {
    const std::uint64_t counter = clock.read_counter();
    Publication publication = make_test_publication(counter, page.get_true_time_ns(counter));
    publication.earliest_ns = publication.time_ns - early_ns;
    publication.latest_ns = publication.time_ns + late_ns;
    return publication;
  }

  /// Returns once the new segment, which starts up to 1 ms ahead, is in force.
  void publish_and_wait(const Publication& publication) {
    page.get_writer().publish(publication);
    std::this_thread::sleep_for(2ms);
  }

  void expect_no_order() const {
    EXPECT_EQ(clock.get_commit_timestamp(), std::nullopt);
    EXPECT_FALSE(clock.has_passed(INT64_MIN));
    EXPECT_FALSE(clock.has_not_arrived(INT64_MAX));
    EXPECT_FALSE(clock.wait_until_passed(0, 3ms));
  }

  TemporaryDirectory directory;
  TestPage page{directory.get_path()};
  Clock clock{directory.get_path()};
};

TEST_F(OrderingTest, EveryClaimHoldsForTrueTimeAtAnyWidth) {
  std::mt19937_64 random{20270110};
  const auto draw_duration_ns = [&] {
    return static_cast<std::int64_t>(random() % (std::uint64_t{1} << (10 + random() % 14)));
  };
  int unsynchronized_count = 0;
  for (int step = 0; step < 150; ++step) {
    publish_and_wait(make_publication(draw_duration_ns(), draw_duration_ns()));
    unsynchronized_count += clock.now() ? 0 : 1;
    const std::int64_t before_ns = read_true_time_ns();
    const std::int64_t time_ns = before_ns + draw_duration_ns() - draw_duration_ns();
    EXPECT_FALSE(clock.has_not_arrived(time_ns) && before_ns >= time_ns);
    EXPECT_FALSE(clock.has_passed(time_ns) && read_true_time_ns() <= time_ns);
    const std::int64_t timestamp_ns = clock.get_commit_timestamp().value_or(0);
    ASSERT_GT(timestamp_ns, before_ns);
    ASSERT_TRUE(clock.wait_until_passed(timestamp_ns, 1min));
    EXPECT_GT(read_true_time_ns(), timestamp_ns);
  }
  EXPECT_GT(unsynchronized_count, 20);
}

TEST_F(OrderingTest, CompensatedAnswerIsNoProof) {
  Publication publication = make_publication(30'000, 30'000);
  publication.route_compensated = true;
  publication.proof_margin_ns = 3'000'000;
  publish_and_wait(publication);
  const Reading reading = clock.read();
  ASSERT_TRUE(reading.route_compensated);
  EXPECT_GT(clock.get_commit_timestamp().value_or(0), reading.time_ns + 3'000'000);
}

TEST_F(OrderingTest, NothingIsOrderedWithoutAProvedInterval) {
  expect_no_order();
  publish_and_wait(make_publication(3'000'000, 3'000'000));
  ASSERT_TRUE(clock.get_commit_timestamp());
  page.get_writer().publish_unsynchronized();
  std::this_thread::sleep_for(2ms);
  expect_no_order();
  clock = Clock(directory.get_path() / "absent");
  expect_no_order();
}

TEST_F(OrderingTest, NothingIsOrderedAfterABackwardJumpOfTheCounter) {
  publish_and_wait(make_publication(3'000'000, 3'000'000));
  page.get_page().publish_counter += 3600 * page.get_page().ticks_per_second;
  expect_no_order();
}

TEST_F(OrderingTest, ClockFollowsANewPageThatHasOnlyAWideInterval) {
  publish_and_wait(make_publication(200'000, 200'000));
  ASSERT_TRUE(clock.now());
  page.get_page().writer_state = kWriterExitedFlag;
  std::filesystem::remove(directory.get_path() / kClockPageFileName);
  TestPage new_page(directory.get_path());
  // The first interval starts before the old page's last answer.
  for (const std::int64_t early_ns : {3'600'000'000'000, std::int64_t{3'000'000}}) {
    new_page.get_writer().publish(make_publication(early_ns, 3'000'000));
    std::this_thread::sleep_for(20ms);
    EXPECT_EQ(clock.get_commit_timestamp().has_value(), early_ns == 3'000'000);
  }
}

TEST_F(OrderingTest, WaitContinuesUntilAnIntervalIsPublished) {
  const Publication publication = make_publication(3'000'000, 3'000'000);
  const std::jthread publisher([&] {
    std::this_thread::sleep_for(20ms);
    page.get_writer().publish(publication);
  });
  EXPECT_TRUE(clock.wait_until_passed(publication.time_ns, std::chrono::nanoseconds::max()));
}

TEST_F(OrderingTest, FrequentSignalsDoNotProlongAWait) {
  constexpr int kMaxSignalCount = 1000;
  const auto previous_handler = std::signal(SIGUSR1, [](int /*signal_number*/) {});
  std::atomic<bool> has_ended = false;
  std::jthread waiter([&] {
    ::prctl(PR_SET_TIMERSLACK, 10'000'000);
    EXPECT_FALSE(clock.wait_until_passed(0, 20ms));
    has_ended = true;
  });
  int signal_count = 0;
  for (; !has_ended && signal_count < kMaxSignalCount; ++signal_count) {
    ::pthread_kill(waiter.native_handle(), SIGUSR1);
    std::this_thread::sleep_for(1ms);
  }
  waiter.join();
  std::ignore = std::signal(SIGUSR1, previous_handler);
  EXPECT_LT(signal_count, kMaxSignalCount);
}

TEST_F(OrderingTest, WaitWithoutATimeoutTestsOnce) {
  publish_and_wait(make_publication(1000, 1000));
  for (const std::chrono::nanoseconds timeout : {0ns, -1ns, std::chrono::nanoseconds::min()}) {
    EXPECT_TRUE(clock.wait_until_passed(INT64_MIN, timeout));
    EXPECT_FALSE(clock.wait_until_passed(INT64_MAX, timeout));
  }
}

TEST_F(OrderingTest, ChronoArgumentsSaturate) {
  using FloatSeconds = std::chrono::duration<double>;
  publish_and_wait(make_publication(1000, 1000));
  const ChronoClock chrono_clock(clock);
  const ChronoClock::Stamp stamp = chrono_clock.now().value_or(ChronoClock::Stamp{});
  EXPECT_LT(stamp.earliest, stamp.time);
  EXPECT_LT(stamp.time, stamp.latest);
  const auto timestamp = chrono_clock.get_commit_timestamp().value_or(ChronoClock::TimePoint{});
  EXPECT_GT(timestamp, stamp.latest);
  EXPECT_TRUE(chrono_clock.wait_until_passed(timestamp + 5ms, std::chrono::hours::max()));
  EXPECT_TRUE(chrono_clock.has_passed(timestamp));

  EXPECT_FALSE(chrono_clock.has_passed(std::chrono::sys_days::max()));
  EXPECT_TRUE(chrono_clock.has_not_arrived(std::chrono::sys_days::max()));
  EXPECT_TRUE(chrono_clock.has_passed(std::chrono::sys_seconds::min()));
  const std::chrono::sys_time<FloatSeconds> invalid_time{
      FloatSeconds{std::numeric_limits<double>::quiet_NaN()}};
  EXPECT_FALSE(chrono_clock.has_passed(invalid_time));
  EXPECT_FALSE(chrono_clock.has_not_arrived(invalid_time));
  EXPECT_FALSE(chrono_clock.wait_until_passed(invalid_time, 0.001s));
}

}  // namespace
}  // namespace curlew
