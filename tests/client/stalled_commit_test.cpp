#include <gtest/gtest.h>

#include <memory>
#include <optional>
#include <utility>

#include "client/page_reader.h"
#include "client/page_writer.h"

namespace curlew {
namespace {

class StalledCommitTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kMillisecondTicks = 1'000'000;

  /// Stalls for `stall_ticks` while a commit is open, and copies the page in that state.
  std::uint64_t read_ticks() {
    const std::uint64_t ticks = counter;
    if (page->head % 2 == 1) {
      *open_page = *page;
      counter += stall_ticks;
    }
    counter += std::exchange(preemption_ticks, 0);
    return ticks;
  }

  void start_writer() {
    writer.emplace(*page, CounterDescription{.ticks_per_second = 1000 * kMillisecondTicks},
                   [this] { return read_ticks(); });
  }

  void publish_time() {
    counter += 1000 * kMillisecondTicks;
    const auto time_ns = static_cast<std::int64_t>(1'800'000'000'000'000'000 + counter);
    writer->publish({.counter = counter,
                     .time_ns = time_ns,
                     .earliest_ns = time_ns - 50'000,
                     .latest_ns = time_ns + 50'000});
  }

  void SetUp() override {
    start_writer();
    publish_time();
    publish_time();
    ASSERT_EQ(writer->take_stalled_commit(), std::nullopt);
  }

  void expect_unanswered_until_now() {
    const CounterRange range = writer->take_stalled_commit().value_or(CounterRange{});
    EXPECT_TRUE(read_page_at(*open_page, range.earliest - 1).has_time());
    EXPECT_FALSE(read_page_at(*open_page, range.earliest).has_time());
    EXPECT_EQ(range.latest, counter);
    EXPECT_TRUE(read_page_at(*page, counter).has_time());
    EXPECT_EQ(writer->take_stalled_commit(), std::nullopt);
  }

  std::unique_ptr<ClockPage> page = std::make_unique<ClockPage>();
  std::unique_ptr<ClockPage> open_page = std::make_unique<ClockPage>();
  std::optional<PageWriter> writer;
  std::uint64_t counter = 1000 * kMillisecondTicks;
  std::uint64_t stall_ticks = 0;
  /// Pass after the next read of the counter.
  std::uint64_t preemption_ticks = 0;
};

TEST_F(StalledCommitTest, ShorteningKeepsTheAnswersUntilItsEnd) {
  counter += 2 * kMillisecondTicks;
  const std::uint64_t end_counter = counter + 1500 * kMillisecondTicks;
  const Reading last_reading = read_page_at(*page, end_counter - 1);
  writer->shorten_segment(end_counter);
  for (const ClockPage* state : {open_page.get(), page.get()}) {
    EXPECT_TRUE(read_page_at(*state, counter).has_time());
    EXPECT_EQ(read_page_at(*state, end_counter - 1).time_ns, last_reading.time_ns);
    EXPECT_FALSE(read_page_at(*state, end_counter).has_time());
  }
  EXPECT_EQ(writer->find_served_time(2 * end_counter), last_reading.time_ns);
}

TEST_F(StalledCommitTest, ReportsOnlyAStallThatReadersNotice) {
  stall_ticks = kMillisecondTicks - 1;
  publish_time();
  EXPECT_EQ(writer->take_stalled_commit(), std::nullopt);
  stall_ticks = 100 * kMillisecondTicks;
  publish_time();
  expect_unanswered_until_now();
}

TEST_F(StalledCommitTest, ReportsALongStallOfTheFirstAnswerAfterAnOutage) {
  stall_ticks = 1000;
  writer->publish_unsynchronized();
  publish_time();
  EXPECT_EQ(writer->take_stalled_commit(), std::nullopt);
  writer->publish_unsynchronized();
  stall_ticks = 100 * kMillisecondTicks;
  publish_time();
  EXPECT_EQ(writer->take_stalled_commit(), (CounterRange{counter - stall_ticks, counter}));
  EXPECT_TRUE(read_page_at(*page, counter - 1).has_time());
  EXPECT_FALSE(read_page_at(*open_page, counter - 1).has_time());
}

TEST_F(StalledCommitTest, PreemptionBeforeTheCommitCostsNoAnswer) {
  preemption_ticks = 10 * kMillisecondTicks;
  stall_ticks = 1000;
  publish_time();
  EXPECT_TRUE(read_page_at(*open_page, counter).has_time());
  EXPECT_EQ(writer->take_stalled_commit(), std::nullopt);
}

TEST_F(StalledCommitTest, NextWriterReportsTheCommitOfAWriterThatDied) {
  *page = *open_page;
  counter += 5000 * kMillisecondTicks;
  start_writer();
  expect_unanswered_until_now();
}

}  // namespace
}  // namespace curlew
