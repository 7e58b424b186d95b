// A liar chooses its advertised error, and can have several entries that share one vote.

#include <tuple>

#include "point/point_fixture.h"

namespace curlew::point {
namespace {

using namespace std::chrono_literals;

/// The parameters are the root distance of the distant servers in microseconds, and the drift of
/// the near ones in ppb. The near servers advertise no error.
class AdvertisedErrorTest : public PointEstimatorTest,
                            public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  AdvertisedErrorTest() {
    for (ScriptedPath& path : std::span(paths).subspan(2)) {
      path.root_distance += std::get<0>(GetParam()) * 1us;
    }
  }

  /// Returns the largest error in microseconds, and restores the network and the estimator.
  double measure_error_with_silent_liars(std::chrono::seconds duration) {
    ScriptedNetwork& network = *this;
    const ScriptedNetwork saved_network = network;
    const PointEstimator saved_estimator = estimator;
    paths[0].is_reachable = paths[1].is_reachable = false;
    const double error_us = run_for(duration);
    network = saved_network;
    estimator = saved_estimator;
    return error_us;
  }

  /// The drift reaches its full rate after one minute.
  double run_with_drift(std::chrono::seconds duration) {
    double drift_share = 0;
    return run_for(duration, [&] {
      drift_share = std::min(1.0, drift_share + 1.0 / 60);
      shift_near_servers(round_to_duration(drift_share * std::get<1>(GetParam())));
    });
  }
};

INSTANTIATE_TEST_SUITE_P(DistancesAndDrifts, AdvertisedErrorTest,
                         testing::Combine(testing::Values(0, 30, 60, 120, 550),
                                          testing::Values(100, -500, 2000, -6000)));

TEST_P(AdvertisedErrorTest, DriftingLiarsMoveNeitherTheTimeNorTheRate) {
  run_for(45s);
  EXPECT_LT(run_with_drift(20min), 50);
  EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 50);
}

TEST_P(AdvertisedErrorTest, DriftingLiarsDoNotSteerTheClockInADetour) {
  run_for(5min);
  add_delay_to_all_paths(3ms, 0ms);
  const double control_error_us = measure_error_with_silent_liars(20min);
  EXPECT_LT(run_with_drift(20min), std::max(50.0, control_error_us));
  EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 50);
}

TEST_P(AdvertisedErrorTest, DriftingLiarsDoNotOutweighOnePreciseServer) {
  paths[2].root_distance = paths[0].root_distance;
  run_for(5min);
  add_delay_to_all_paths(3ms, 0ms);
  EXPECT_LT(run_with_drift(20min), 50);
}

TEST_P(AdvertisedErrorTest, DriftingLiarsGainNothingFromASilentServer) {
  run_for(5min);
  paths[2].is_reachable = false;
  EXPECT_LT(run_with_drift(20min), 20);
}

TEST_P(AdvertisedErrorTest, LiarsThatDriftFromTheStartDoNotSetTheBaseline) {
  run_for(5min, [this] { shift_near_servers(std::get<1>(GetParam()) * 1ns); });
  EXPECT_NEAR(get_diagnostics().baseline_rate.value().ppb, rate.ppb, 150);
}

TEST_P(AdvertisedErrorTest, LiarsThatAreWrongFromTheStartDoNotSetTheOffset) {
  shift_near_servers(std::get<1>(GetParam()) > 0 ? 200us : -500us);
  run_for(10s);
  EXPECT_LT(run_for(20min), 50);
}

/// Eight equal paths, of which the first five share one vote.
class SharedVoteWeightTest : public PointEstimatorTest {
 protected:
  SharedVoteWeightTest() {
    paths.assign(8, paths[0]);
    poll_slot_duration = poll_interval / std::ssize(paths);
    estimator = PointEstimator({.server_count = 8, .vote_indexes = {0, 0, 0, 0, 0, 1, 2, 3}});
  }

  double run_with_drift(std::chrono::seconds duration, Duration drift_per_second) {
    return run_for(duration, [&] {
      for (ScriptedPath& path : std::span(paths).first(5)) {
        path.server_error += drift_per_second;
      }
    });
  }
};

TEST_F(SharedVoteWeightTest, GroupDoesNotSetTheAcquiredSlope) {
  run_with_drift(14s, 10us);
  EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 1000);
}

TEST_F(SharedVoteWeightTest, GroupDoesNotSetTheBaseline) {
  run_with_drift(10min, 2us);
  EXPECT_NEAR(get_diagnostics().baseline_rate.value().ppb, rate.ppb, 100);
}

TEST_F(SharedVoteWeightTest, GroupDoesNotSteerTheClock) {
  for (ScriptedPath& path : std::span(paths).subspan(5)) {
    path.queue_mean = 30us;
  }
  run_for(5min);
  add_delay_to_all_paths(3ms, 0ms);
  EXPECT_LT(run_with_drift(40min, 100ns), 12);
}

}  // namespace
}  // namespace curlew::point
