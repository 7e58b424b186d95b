// The estimate and the proved interval that a page gives where it has no answer.

#include <gtest/gtest.h>

#include <algorithm>
#include <memory>
#include <random>
#include <utility>
#include <vector>

#include "client/page_reader.h"
#include "client/recorded_span.h"
#include "support/test_page.h"

namespace curlew {
namespace {

constexpr std::int64_t kOneSecondNs = 1'000'000'000;

/// A page on a 1 GHz counter whose true time is kTestEpochNs plus its value.
class WideIntervalTest : public testing::Test {
 protected:
  /// Returns a duration below 2^max_width ns, with a uniform bit width.
  std::int64_t draw_duration_ns(int max_width) {
    const std::uint64_t limit = std::uint64_t{2} << random() % max_width;
    return static_cast<std::int64_t>(random() % limit);
  }

  [[nodiscard]] std::int64_t get_true_time_ns() const { return kTestEpochNs + now; }

  [[nodiscard]] Publication make_publication(std::int64_t half_width_ns,
                                             std::int64_t error_ns = 0) const {
    Publication publication = make_test_publication(now, get_true_time_ns(), error_ns);
    publication.earliest_ns = get_true_time_ns() - half_width_ns;
    publication.latest_ns = get_true_time_ns() + half_width_ns;
    return publication;
  }

  [[nodiscard]] RecordedTime record_time() const { return find_recorded_time(*page, now); }

  std::mt19937_64 random{20270110};
  std::int64_t now = kOneSecondNs;
  std::unique_ptr<ClockPage> page = std::make_unique<ClockPage>();
  PageWriter writer{*page, {}, [this] { return now; }};
};

TEST_F(WideIntervalTest, RecordedTimesAreMonotonicAndMatchTheAnswers) {
  std::int64_t previous_ns = 0;
  int wide_count = 0;
  for (int step = 0; step < 200'000; ++step) {
    if (step % 20 == 0) {
      writer.publish(make_publication(random() % 2 == 0 ? 300'000 : 3'000'000,
                                      static_cast<std::int64_t>(random() % 400'000) - 200'000));
    } else if (random() % 100 == 0) {
      writer.publish_unsynchronized();
    }
    now += draw_duration_ns(27);
    const RecordedTime time = record_time();
    const Reading reading = read_page_at(*page, now);
    ASSERT_EQ(time.has_answer(), reading.has_time());
    if (reading.has_time()) {
      ASSERT_EQ(reading.get_stamp(), (Stamp{time.time_ns, time.earliest_ns, time.latest_ns}));
    }
    if (time.has_interval()) {
      ASSERT_LE(time.earliest_ns, get_true_time_ns());
      ASSERT_GE(time.latest_ns, get_true_time_ns());
    }
    wide_count += time.evidence == TimeEvidence::kWideInterval ? 1 : 0;
    ASSERT_GE(time.time_ns, std::exchange(previous_ns, time.time_ns)) << "step " << step;
  }
  EXPECT_GT(wide_count, 50'000);
}

TEST_F(WideIntervalTest, WrongWideEstimateDoesNotDelayLaterAnswers) {
  writer.publish(make_publication(10 * kOneSecondNs, 5 * kOneSecondNs));
  now += kOneSecondNs;
  writer.publish(make_publication(100'000));
  EXPECT_NEAR(static_cast<double>(read_page_at(*page, now).time_ns - get_true_time_ns()), 0, 2);
}

TEST_F(WideIntervalTest, EstimateOutlastsTheIntervalButNotTheCounter) {
  writer.publish(make_publication(3'000'000, 7000));
  EXPECT_EQ(record_time().evidence, TimeEvidence::kWideInterval);
  now += kOneSecondNs;
  writer.publish_unsynchronized();
  now += kOneSecondNs * 86'400 * 30;
  EXPECT_EQ(record_time(), (RecordedTime{.evidence = TimeEvidence::kEstimate,
                                         .time_ns = get_true_time_ns() + 7000}));
  writer.end_estimate();
  EXPECT_EQ(record_time(), RecordedTime{});
}

TEST_F(WideIntervalTest, CounterWithoutAnEstimateIsBackdatedFromTheNextOne) {
  const std::int64_t early_counter = now;
  EXPECT_FALSE(record_time().has_estimate());
  now += 100 * kOneSecondNs;
  writer.publish(make_publication(3'000'000, 7000));
  now += kOneSecondNs;
  writer.publish(make_publication(100'000));
  for (const std::int64_t counter : {early_counter, early_counter - 1000}) {
    EXPECT_EQ(find_recorded_time(*page, counter),
              (RecordedTime{.evidence = TimeEvidence::kBackdated,
                            .time_ns = kTestEpochNs + counter + 7000}));
  }
}

TEST_F(WideIntervalTest, ReusedSpanEqualsSingleEvaluations) {
  std::vector<std::uint64_t> counters;
  for (int step = 0; step < 10'000; ++step) {
    if (step % 1000 == 900) {
      writer.end_estimate();
    } else if (step % 100 == 0) {
      writer.publish(make_publication(draw_duration_ns(30)));
    }
    counters.push_back(now += draw_duration_ns(27));
  }
  std::shuffle(counters.begin() + 9000, counters.end(), random);
  RecordedSpan span;
  for (const std::uint64_t counter : counters) {
    if (!span.contains(counter)) {
      span = find_recorded_span(*page, counter);
    }
    ASSERT_EQ(span.evaluate_counter(counter), find_recorded_time(*page, counter)) << counter;
  }
}

TEST_F(WideIntervalTest, UnfinishedCommitEndsOnlyTheAnswers) {
  writer.publish(make_publication(100'000));
  page->segments[(writer.get_sequence() + 1) % kSegmentRingSize].start_counter = now + 1000;
  ++page->head;
  EXPECT_EQ(record_time().evidence, TimeEvidence::kAnswer);
  now += 1000;
  EXPECT_EQ(record_time().evidence, TimeEvidence::kWideInterval);
}

TEST_F(WideIntervalTest, IntervalEndsBeforeAnUndecidedOrAnnouncedLeapSecond) {
  for (const std::int64_t half_width_ns : {100'000, 3'000'000}) {
    for (const int direction : {-1, 0, 1}) {
      Publication publication = make_publication(half_width_ns);
      const std::int64_t midnight_ns = get_true_time_ns() + 600 * kOneSecondNs;
      publication.leap_seconds = direction;
      publication.leap_time_ns = midnight_ns;
      publication.expiry_time_ns = direction == 0 ? midnight_ns - kOneSecondNs : 0;
      writer.publish(publication);
      now += 597 * kOneSecondNs;
      EXPECT_EQ(record_time().evidence, TimeEvidence::kWideInterval);
      for (int step = 0; step < 5000; ++step, now += 1'000'000) {
        ASSERT_LE(record_time().latest_ns, midnight_ns - (direction > 0 ? 0 : kOneSecondNs));
      }
      EXPECT_EQ(record_time().evidence, TimeEvidence::kEstimate);
    }
  }
}

TEST_F(WideIntervalTest, EstimateStandsAtMidnightWithoutAPublicationInTheInsertedSecond) {
  const std::int64_t midnight_ns = find_next_midnight_ns(get_true_time_ns());
  now += midnight_ns - get_true_time_ns() - kOneSecondNs / 2;
  Publication publication = make_publication(100'000);
  publication.leap_seconds = 1;
  publication.leap_time_ns = midnight_ns;
  writer.publish(publication);
  now += kOneSecondNs;
  EXPECT_EQ(record_time().time_ns, midnight_ns);
  now += kOneSecondNs;
  EXPECT_LT(std::abs(record_time().time_ns - (midnight_ns + kOneSecondNs / 2)), 1'000'000);
}

TEST_F(WideIntervalTest, EstimateStandsAtMidnightThroughAnInsertedSecond) {
  Publication publication = make_publication(3'000'000);
  publication.leap_seconds = 1;
  publication.leap_time_ns = get_true_time_ns() - 10'000'000;
  writer.publish(publication);
  now += kOneSecondNs / 2;
  EXPECT_LE(get_distance_ns(publication.leap_time_ns, record_time().time_ns), 1U);
  EXPECT_EQ(record_time().latest_ns, record_time().time_ns);
  EXPECT_LT(record_time().earliest_ns, get_true_time_ns() - kOneSecondNs);
  now += kOneSecondNs;
  EXPECT_EQ(record_time().time_ns, get_true_time_ns() - kOneSecondNs);
}

}  // namespace
}  // namespace curlew
