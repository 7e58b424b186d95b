#include "client/page_writer.h"

#include <gtest/gtest.h>

#include <cmath>
#include <cstring>
#include <fstream>

#include "client/page_reader.h"
#include "support/test_page.h"

namespace curlew {
namespace {

constexpr std::int64_t kMillisecond = 1'000'000;
constexpr std::int64_t kSecond = 1'000'000'000;

class PageWriterTest : public testing::Test {
 protected:
  PageWriter make_writer(const CounterDescription& description = {}) {
    return {page, description, [this] { return counter; }};
  }
  [[nodiscard]] Publication make_publication(std::int64_t error_ns = 0) const {
    return make_test_publication(counter, true_time_ns, error_ns);
  }

  /// Lets time pass, reads the page and checks that time has not gone backward.
  Reading read_after(std::int64_t elapsed_ns) {
    counter += elapsed_ns;
    true_time_ns += elapsed_ns;
    const Reading reading = read_page_at(page, counter);
    if (reading.has_time()) {
      EXPECT_GE(reading.time_ns, std::exchange(last_time_ns, reading.time_ns));
    }
    return reading;
  }

  std::int64_t read_error_after(std::int64_t elapsed_ns) {
    const Reading reading = read_after(elapsed_ns);
    return reading.time_ns - true_time_ns;
  }

  void publish_with_leap(int leap_seconds, std::int64_t leap_time_ns) {
    Publication publication = make_publication();
    publication.leap_seconds = leap_seconds;
    publication.leap_time_ns = leap_time_ns;
    writer.publish(publication);
  }

  ClockPage page;
  std::uint64_t counter = 100 * kSecond;
  std::int64_t true_time_ns = kTestEpochNs;
  std::int64_t last_time_ns = 0;
  PageWriter writer = make_writer();
};

TEST_F(PageWriterTest, NewPageGivesNoNumber) {
  EXPECT_EQ(read_after(0), Reading{.counter = counter});
}

TEST_F(PageWriterTest, AbandonedPageGivesHoldoverUntilTheBoundReachesOneMillisecond) {
  writer.publish(make_publication());
  EXPECT_EQ(read_after(0).status, ClockStatus::kSynchronized);
  EXPECT_EQ(read_after(5 * kSecond).status, ClockStatus::kSynchronized);
  EXPECT_EQ(read_after(1).status, ClockStatus::kHoldover);
  // 200 us + 2 ppm * t + 0.1 ppm/s * t^2 / 2 is 1 ms at t = 108.06 s.
  const Reading last = read_after(103'050 * kMillisecond);
  EXPECT_EQ(last.time_ns, true_time_ns);
  EXPECT_NEAR(last.rate_bound_ppb, 2000 + 10'805, 1);
  EXPECT_FALSE(read_after(20 * kMillisecond).has_time());
}

TEST_F(PageWriterTest, SlewsContinuouslyAndThenFollowsTheEstimate) {
  writer.publish(make_publication());
  for (const std::int64_t error_ns : {190'000, -190'000}) {
    std::int64_t previous_error_ns = read_error_after(kSecond);
    writer.publish(make_publication(error_ns));
    for (int step = 0; step < 18'000; ++step) {
      const std::int64_t current_error_ns = read_error_after(1000);
      ASSERT_LE(std::abs(current_error_ns - std::exchange(previous_error_ns, current_error_ns)),
                25);
      ASSERT_EQ(read_after(0).rate_ppb, 0);
    }
    EXPECT_EQ(previous_error_ns, error_ns);
  }
}

TEST_F(PageWriterTest, CorrectsFourMicrosecondsInThreeMilliseconds) {
  writer.publish(make_publication(4000));
  writer.publish(make_publication());
  EXPECT_EQ(read_error_after(3 * kMillisecond), 0);
}

TEST_F(PageWriterTest, RestartedWriterKeepsAnswering) {
  writer.publish(make_publication(100'000));
  const Reading before = read_after(kSecond);
  writer = make_writer();
  EXPECT_EQ(read_after(0), before);
}

TEST_F(PageWriterTest, RestartWithdrawsTheEndLeftByAKilledWriter) {
  writer.publish(make_publication());
  ++page.head;
  EXPECT_FALSE(read_after(kSecond).has_time());
  writer = make_writer();
  EXPECT_EQ(read_error_after(0), 0);
}

TEST_F(PageWriterTest, WaitsForTimeServedAfterAForwardCounterJump) {
  writer.publish(make_publication());
  counter += 10 * kSecond;
  EXPECT_EQ(read_error_after(0), 10 * kSecond);
  writer.publish_unsynchronized();
  for (int step = 0; step < 10; ++step) {
    writer.publish(make_publication());
    EXPECT_FALSE(read_after(999 * kMillisecond).has_time());
  }
  EXPECT_EQ(read_error_after(11 * kMillisecond), 0);
}

TEST_F(PageWriterTest, CounterResetSelectsNoOlderSegmentAndRecovers) {
  writer.publish(make_publication());
  read_after(10 * kSecond);
  writer.publish(make_publication(190'000));
  read_after(kSecond);
  counter -= 5 * kSecond;
  EXPECT_FALSE(read_after(0).has_time());
  writer.publish(make_publication());
  EXPECT_FALSE(read_after(2 * kMillisecond).has_time());
  EXPECT_EQ(read_error_after(2 * kMillisecond), 0);
}

TEST_F(PageWriterTest, PageOfAnotherBootKeepsOnlyItsServedTime) {
  writer.publish(make_publication());
  read_after(0);
  writer = make_writer({.boot_id = {1}});
  EXPECT_FALSE(read_after(kSecond).has_time());
  true_time_ns -= 60 * kSecond;
  writer.publish(make_publication());
  EXPECT_FALSE(read_after(kSecond).has_time());
}

TEST_F(PageWriterTest, ConsentAllowsAnEarlierTime) {
  writer.publish(make_test_publication(counter, true_time_ns + 86'400 * kSecond));
  writer.publish(make_publication());
  EXPECT_FALSE(read_after(kSecond).has_time());
  writer.forget_served_time();
  writer.publish(make_publication());
  EXPECT_EQ(read_error_after(0), 0);
}

TEST_F(PageWriterTest, RestartDiscardsASegmentWithAnyFlippedBit) {
  writer.publish(make_publication());
  const ClockPage original = page;
  for (std::size_t bit = 0; bit < 8 * sizeof(Segment); ++bit) {
    page = original;
    reinterpret_cast<std::byte*>(&page.segments[page.head / 2])[bit / 8] ^= std::byte{1} << bit % 8;
    writer = make_writer();
    ASSERT_FALSE(read_after(0).has_time()) << bit;
    writer.publish(make_publication());
    ASSERT_EQ(read_error_after(0), 0) << bit;
  }
}

TEST_F(PageWriterTest, InvalidPublicationIsUnsynchronized) {
  std::vector<Publication> publications(5, make_publication());
  publications[0].rate_ppb = NAN;
  publications[1].latest_ns += 2 * kMaxBoundNs;
  publications[2].earliest_ns = std::numeric_limits<std::int64_t>::min();
  publications[3].min_rate_ppb = -1e9;
  publications[4].counter += 60 * kSecond;
  for (const Publication& publication : publications) {
    writer.publish(make_publication());
    writer.publish(publication);
    EXPECT_FALSE(read_after(kMillisecond).has_time());
  }
}

TEST_F(PageWriterTest, InsertedLeapSecondIsUnsynchronized) {
  const std::int64_t leap_time_ns = true_time_ns + kSecond;
  publish_with_leap(1, leap_time_ns);
  EXPECT_EQ(read_error_after(999 * kMillisecond), 0);
  EXPECT_FALSE(read_after(900'000).has_time());
  EXPECT_FALSE(read_after(500 * kMillisecond).has_time());
  publish_with_leap(1, leap_time_ns);
  EXPECT_FALSE(read_after(499 * kMillisecond).has_time());
  EXPECT_EQ(read_error_after(2 * kMillisecond), -kSecond);
}

TEST_F(PageWriterTest, DeletedLeapSecondIsSkipped) {
  const std::int64_t leap_time_ns = true_time_ns + 2 * kSecond;
  publish_with_leap(-1, leap_time_ns);
  EXPECT_EQ(read_error_after(999 * kMillisecond), 0);
  EXPECT_FALSE(read_after(2 * kMillisecond).has_time());
  publish_with_leap(-1, leap_time_ns);
  EXPECT_EQ(read_error_after(0), kSecond);
}

TEST_F(PageWriterTest, RingConvertsRecentCountersExactlyAndOlderOnesToTooOld) {
  std::vector<Reading> readings;
  for (std::int64_t index = 0; index < 100; ++index) {
    writer.publish(make_publication(index * 1000));
    readings.push_back(read_after(kSecond));
  }
  for (std::size_t index = 0; index < readings.size(); ++index) {
    const Reading too_old{.counter = readings[index].counter, .status = ClockStatus::kTooOld};
    EXPECT_EQ(convert_past_counter(page, readings[index].counter),
              readings.size() - index < kSegmentRingSize ? readings[index] : too_old);
  }
}

TEST_F(PageWriterTest, ResumesFromVersion1Fixture) {
  std::ifstream file(CURLEW_SOURCE_DIRECTORY "/tests/client/fixtures/clock-page-v1.bin");
  ASSERT_TRUE(file.read(reinterpret_cast<char*>(&page), sizeof page));
  counter = 110 * kSecond;
  writer = make_writer();
  // docs/reference/clock-page.md lists these values.
  const Reading reading = read_after(0);
  EXPECT_EQ(reading.status, ClockStatus::kHoldover);
  EXPECT_EQ(reading.get_stamp(),
            (Stamp{1800000009999985745, 1800000009999777948, 1800000010000222052}));
  EXPECT_EQ(reading.rate_ppb, 1250.5);
  EXPECT_TRUE(reading.route_compensated);
}

}  // namespace
}  // namespace curlew
