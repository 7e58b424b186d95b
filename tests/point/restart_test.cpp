// The saved state, and the estimate after a crash or a reboot.

#include "point/point_fixture.h"
#include "support/fixture_file.h"

namespace curlew::point {
namespace {

using namespace std::chrono_literals;

TEST_F(PointEstimatorTest, KeepsTimeAndRateWhenADetourSwapsDirectionDuringACrash) {
  run_for(10min);
  add_delay_to_all_paths(0us, 1500us);
  run_for(5min);
  add_delay_to_all_paths(1500us, -1500us);
  restart_host(true);
  run_for(1s);
  EXPECT_LT(run_for(5min, [&] { EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 200); }), 10);
}

TEST_F(PointEstimatorTest, KeepsTimeWhenADetourSwapsDirectionDuringALongCrash) {
  run_for(10min);
  add_delay_to_all_paths(0us, 650us);
  run_for(5min);
  advance_time(40s);
  restart_host(true);
  add_delay_to_all_paths(650us, -650us);
  EXPECT_LT(run_for(5min), 20);
}

TEST_F(PointEstimatorTest, ReturnsToTheBaselineRateAfterALongDowntime) {
  run_for(6h);
  const Rate usual_rate = rate;
  run_for(5min, [&] { rate.ppb += 10; });
  rate = usual_rate;
  advance_time(16h);
  restart_host(false);
  run_for(1s);
  EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 150) << "the last local rate is 3000 ppb too high";
}

TEST_F(PointEstimatorTest, AdoptsANewCounterFrequencyAfterAReboot) {
  run_for(1h);
  restart_host(false);
  rate.ppb += 50'000;
  run_for(10s);
  EXPECT_LT(run_for(5min), 10);
  EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 50);
  EXPECT_NEAR(get_diagnostics().baseline_rate.value().ppb, rate.ppb, 50);
}

TEST_F(PointEstimatorTest, KeepsTheBaselineWhenOneDirectionChangesAfterAReboot) {
  const std::vector<std::function<double(int)>> get_delay_functions{
      [](int age_s) { return age_s > 8 ? 3000 : 0; },
      [](int age_s) { return std::min(500, 30 * age_s); },
      [](int age_s) { return std::max(0, 500 - 30 * age_s); }};
  run_for(1h);
  const Bytes state = save_state();
  for (const auto& get_delay_us : get_delay_functions) {
    restart_from(state, false);
    for (int age_s = 0; age_s < 300; ++age_s) {
      run_with_queues(1s, [&] { return std::array{get_delay_us(age_s), 0.0}; });
    }
    EXPECT_GT(get_diagnostics().baseline_span, 50min);
    EXPECT_NEAR(get_diagnostics().baseline_rate.value().ppb, rate.ppb, 50);
  }
}

TEST_F(PointEstimatorTest, KeepsADayOfExchangesInBoundedState) {
  poll_interval = 16s;
  run_for(60h);
  EXPECT_GT(get_diagnostics().baseline_span, 20h);
  EXPECT_LT(save_state().size(), 14'500U);
}

TEST_F(PointEstimatorTest, RejectsTruncatedState) {
  run_for(1min);
  const Bytes state = save_state();
  for (std::size_t size = 0; size < state.size(); ++size) {
    ByteReader reader(ByteView(state).first(size));
    PointEstimator(estimator_settings).restore_state(reader, {});
    EXPECT_TRUE(reader.has_failed()) << "size " << size;
  }
}

TEST_F(PointEstimatorTest, ResumesBehindADetourAfterACrashAndAReboot) {
  run_for(1h);
  add_delay_to_all_paths(300us, 0us);
  run_for(2min);
  for (const bool is_same_boot : {true, false}) {
    restart_host(is_same_boot);
    EXPECT_LT(run_for(1s), 5);
    EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 50);
    EXPECT_LT(run_for(3min), 5);
    EXPECT_GT(get_diagnostics().baseline_span, 1h);
  }
}

TEST_F(PointEstimatorTest, KeepsTheSavedRateWhenQueuesFakeAnotherAfterAReboot) {
  run_for(10min);
  restart_host(false);
  shift_near_servers(-1s);
  run_for(1s);
  add_delay_to_all_paths(100us, -90us);
  run_for(1s);
  EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 50);
}

TEST_F(PointEstimatorTest, ResumesRateAndBaselineFromVersion1Fixture) {
  advance_time(66min);
  restart_from(read_fixture("point/fixtures/state-v1.bin"), false, 1);
  EXPECT_LT(run_for(1s), 5);
  EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 50);
  run_for(5min);
  EXPECT_GT(get_diagnostics().baseline_span, 1h);
}

TEST_F(PointEstimatorTest, KeepsTheSavedRateWhileAQueueGrowsAfterAReboot) {
  run_for(10min);
  restart_host(false);
  run_for(15s, [&] { add_delay_to_all_paths(10us, 0us); });
  EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 100);
}

TEST_F(PointEstimatorTest, KeepsTheSavedRateWhenADetourSwapsDirectionAfterAReboot) {
  add_delay_to_all_paths(0us, 800us);
  run_for(10min);
  restart_host(false);
  run_for(7s);
  add_delay_to_all_paths(800us, -800us);
  run_for(16s, [&] { EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 100); });
}

}  // namespace
}  // namespace curlew::point
