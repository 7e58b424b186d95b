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
  disable_durable_ceiling();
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

TEST_F(RecordedHistoryTest, UnsynchronizedInstantGetsItsEstimateAndWideInterval) {
  flush_history();
  blocks.clear();
  reboot_machine(1min);
  stop_servers(6);
  start_host();
  std::vector<std::tuple<CounterTicks, UnixTime, TimeEvidence>> events;
  const auto add_event = [&](TimeEvidence expected_evidence) {
    run_for(5s);
    events.emplace_back(read_counter(), true_time, expected_evidence);
    run_for(5s);
  };
  add_event(TimeEvidence::kBackdated);
  servers.assign(6, {});
  run_for(2min);
  add_event(TimeEvidence::kAnswer);
  set_one_way_delay(3ms);
  run_for(10min);
  add_event(TimeEvidence::kWideInterval);
  flush_history();
  Restamper restamper(0, std::numeric_limits<CounterTicks>::max());
  SystemTimeRestamper time_restamper({}, UnixTime::max(), 10);
  FirstEstimates first_estimates;
  for (HistoryBlock& block : blocks) {
    for (ClockSample& sample : block.clock_samples) {
      sample.monotonic_time_ns = sample.system_time_ns;
    }
    restamper.add_block(block);
    time_restamper.add_block(block);
    first_estimates.add_block(block);
  }
  restamper.set_first_estimates(first_estimates);
  time_restamper.set_first_estimates(first_estimates);
  for (const auto& [counter, time, expected_evidence] : events) {
    Restamper::Cursor cursor;
    SystemTimeRestamper::Cursor time_cursor;
    const std::int64_t true_ns = time.time_since_epoch().count();
    for (const RecordedTime& estimate :
         {restamper.estimate_counter(counter, cursor),
          time_restamper.estimate_system_time(time, 1, time_cursor)}) {
      EXPECT_EQ(estimate.evidence, expected_evidence);
      EXPECT_LT(std::abs(estimate.time_ns - true_ns), 500'000);
      EXPECT_EQ(estimate.earliest_ns <= true_ns && true_ns <= estimate.latest_ns,
                estimate.has_interval());
    }
  }
}

}  // namespace
}  // namespace curlew
