#include "audit/recorded_history_fixture.h"

namespace curlew {
namespace {

TEST_F(CarriedHistoryTest, RestampEqualsEveryServedAnswerAcrossCrashesAndAnOutage) {
  for (const Duration uptime : {7s, 3s, 19s}) {
    run_for(uptime);
    kill_host();
    run_for(5s);
    start_host();
  }
  run_outage(5min);
  EXPECT_GT(unanswered_probe_count, 0);
  EXPECT_EQ(restamp_readings(), 0);
}

TEST_F(RecordedHistoryTest, LostBlockIsAGapAndIsNeverExtrapolated) {
  blocks.erase(blocks.end() - 3);
  EXPECT_EQ(restamp_readings(), 500);
  const AuditReport report = audit_history({});
  ASSERT_EQ(report.gaps.size(), 1U);
  EXPECT_NEAR(to_seconds(get_duration(report, Grade::kGap)), 10, 1e-3);
}

TEST_F(RecordedHistoryTest, CounterValueThatOccurredTwiceIsNotRestamped) {
  counter_origin -= 60'000'000'000;
  run_for(30s);
  // Each run passed 30 s of the same values. Earlier values are still unique.
  EXPECT_NEAR(restamp_readings(), 3'000, 5);
}

TEST_F(RecordedHistoryTest, CounterValueThatADeletedPageMayHaveAnsweredIsNotRestamped) {
  run_for(7s);
  kill_host();
  const ClockPage deleted_page = std::exchange(*page, {});
  const std::size_t first_index = readings.size();
  start_host();
  run_for(20min);
  for (std::size_t index = first_index, end_index = readings.size(); index < end_index; ++index) {
    if (const Reading reading = read_page_at(deleted_page, readings[index].counter);
        reading.has_time()) {
      readings.push_back(reading);
    }
  }
  const int unknown_count = restamp_readings();
  EXPECT_GT(unknown_count, 0);
  EXPECT_LT(unknown_count, std::ssize(readings) / 3);
}

}  // namespace
}  // namespace curlew
