// What a host records for an event while it gives no answer. HostFixture checks each interval.

#include <map>

#include "client/recorded_span.h"
#include "host/jump_fixture.h"

namespace curlew {
namespace {

class RecordedTimeTest : public JumpInvariantTest {
 protected:
  void handle_probe(const Reading& /*reading*/) override {
    const RecordedTime time = record_time();
    ++evidence_counts[time.evidence];
    if (time.has_estimate()) {
      max_error = std::max(max_error, abs(UnixTime{Duration{time.time_ns}} - get_utc()));
    }
  }

  [[nodiscard]] RecordedTime record_time() const {
    return find_recorded_time(*page, read_counter());
  }

  void start_detour() {
    for (TestServer& server : servers) {
      server.forward_delay += 3ms;
    }
    run_for(4min);
  }

  /// Expects `evidence` for each probe in `duration`.
  void expect_evidence(TimeEvidence evidence, Duration duration) {
    evidence_counts.clear();
    run_for(duration);
    EXPECT_GT(evidence_counts[evidence], 0);
    EXPECT_EQ(evidence_counts.size(), 1U);
  }

  std::map<TimeEvidence, int> evidence_counts;
  Duration max_error{};
};

TEST_F(RecordedTimeTest, DetourKeepsTheEstimateAndTheProvedInterval) {
  start_detour();
  expect_evidence(TimeEvidence::kWideInterval, 5min);
  EXPECT_LT(record_time().latest_ns - record_time().earliest_ns, 3'500'000);
  EXPECT_LT(max_error, 50us);
}

TEST_F(RecordedTimeTest, RestartInADetourKeepsTheEstimate) {
  start_detour();
  restart_host();
  expect_evidence(TimeEvidence::kWideInterval, 2min);
  EXPECT_LT(max_error, 50us);
}

TEST_F(RecordedTimeTest, IntervalGrowsWithoutADaemon) {
  kill_host();
  run_for(4min);
  expect_evidence(TimeEvidence::kWideInterval, 20min);
  EXPECT_LT(max_error, 50us);
}

TEST_F(RecordedTimeTest, IntervalInAnOutageIsRenewedFromTheEstimator) {
  stop_servers(6);
  run_for(4min);
  expect_evidence(TimeEvidence::kWideInterval, 30min);
  // A segment's own limits would be 400 ms apart.
  EXPECT_LT(record_time().latest_ns - record_time().earliest_ns, 200'000'000);
}

TEST_F(RecordedTimeTest, CarriedAnswersEndInTheProvedInterval) {
  settings.route_floors = kCarriedRouteFloors;
  restart_host();
  run_for(10min);
  start_detour();
  ASSERT_TRUE(read_clock().route_compensated);
  kill_host();
  const RecordedTime proved =
      evaluate_wide_time(page->get_segment(page->head / 2), read_counter() + 2'000'000);
  EXPECT_GT(proved.latest_ns - proved.time_ns, 3'000'000);
  run_for(3min);
  expect_evidence(TimeEvidence::kWideInterval, 1min);
}

TEST_F(RecordedTimeTest, RefusedJumpKeepsTheHostsOwnEstimateWithoutAnInterval) {
  start_detour();
  set_server_errors(6, 1h);
  run_for(3s);
  expect_evidence(TimeEvidence::kEstimate, 1min);
  EXPECT_EQ(get_status().limit, ServiceLimit::kForwardJump);
  EXPECT_LT(max_error, 50us);
}

TEST_F(RecordedTimeTest, RefusedBackwardJumpKeepsTheServersTimeWithoutAnInterval) {
  set_server_errors(6, -1h);
  run_for(3s);
  expect_evidence(TimeEvidence::kEstimate, 1min);
  EXPECT_EQ(get_status().limit, ServiceLimit::kBehindServedTime);
  EXPECT_LT(abs(UnixTime{Duration{record_time().time_ns}} + 1h - get_utc()), 50us);
}

TEST_F(RecordedTimeTest, SuspendEndsTheEstimateUntilTheServersReply) {
  start_detour();
  set_reachability(false);
  freeze_machine(1min);
  host->handle_counter_discontinuity(1min, read_counter());
  expect_evidence(TimeEvidence::kNone, 10s);
  const CounterTicks counter = read_counter();
  const UnixTime time = get_utc();
  set_reachability(true);
  run_for(5s);
  const RecordedTime backdated = find_recorded_time(*page, counter);
  EXPECT_EQ(backdated.evidence, TimeEvidence::kBackdated);
  EXPECT_LT(abs(UnixTime{Duration{backdated.time_ns}} - time), 4ms);
}

}  // namespace
}  // namespace curlew
