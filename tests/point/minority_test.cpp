// While no quorum is reachable, the servers that answer may all be liars.

#include "point/point_fixture.h"
#include "support/open_bug.h"

namespace curlew::point {
namespace {

using namespace std::chrono_literals;

/// The parameter is the duration of the partition in seconds.
class MinorityTest : public PointEstimatorTest, public testing::WithParamInterface<int> {
 protected:
  void set_distant_reachability(bool is_reachable) {
    for (ScriptedPath& path : std::span(paths).subspan(2)) {
      path.is_reachable = is_reachable;
    }
  }

  void start_partition_after(std::chrono::seconds duration) {
    run_for(duration);
    set_distant_reachability(false);
  }

  /// The near servers drift by up to 1.5 ms.
  double run_with_lie(std::chrono::seconds duration) {
    return run_for(duration, [this] {
      paths[0].server_error = paths[1].server_error =
          round_to_duration(std::min(45 * square(++lie_duration_s), 1.5e6));
    });
  }

  std::chrono::seconds partition_duration{GetParam()};
  double lie_duration_s = 0;
};

INSTANTIATE_TEST_SUITE_P(PartitionSeconds, MinorityTest, testing::Values(100, 180, 1200, 20'000));

TEST_P(MinorityTest, LiarsMoveNeitherTheTimeNorTheRate) {
  start_partition_after(40min);
  EXPECT_OPEN_BUG(run_with_lie(100s), testing::Lt(20), testing::Lt(460),
                  "journal/bug-minority-steers-the-clock.md");
  run_with_lie(partition_duration - 100s);
  const double rate_error_ppb = std::abs(estimate.rate.ppb - rate.ppb);
  set_distant_reachability(true);
  run_with_lie(15s);
  EXPECT_LT(run_with_lie(5min), 30);
  if (partition_duration > 1h) {
    EXPECT_LE(rate_error_ppb, 200);
  } else {
    EXPECT_OPEN_BUG(rate_error_ppb, testing::Le(200), testing::Lt(16'000),
                    "journal/bug-minority-steers-the-clock.md");
  }
}

TEST_P(MinorityTest, LiarsDoNotMoveTheBaseline) {
  start_partition_after(50s);
  run_with_lie(partition_duration);
  EXPECT_NEAR(get_diagnostics().baseline_rate.value().ppb, rate.ppb, 100);
  EXPECT_LT(get_diagnostics().baseline_span, 1min);
}

TEST_P(MinorityTest, EstimateRecoversFromARateChangeInThePartition) {
  start_partition_after(40min);
  run_for(20s, [this] { rate.ppb += 90; });
  run_for(partition_duration - 20s);
  set_distant_reachability(true);
  // After a short gap, the next block corrects the clock.
  run_for(partition_duration < 2min ? 8s : 2s);
  EXPECT_LT(run_for(5min), 30);
  EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 100);
}

TEST_F(PointEstimatorTest, LiarsThatReturnFirstAfterAnOutageDoNotMoveTheTime) {
  run_for(40min);
  set_on_all_paths(&ScriptedPath::is_reachable, false);
  run_for(125s);
  paths[0].is_reachable = paths[1].is_reachable = true;
  shift_near_servers(500us);
  EXPECT_OPEN_BUG(run_for(10s), testing::Lt(50), testing::DoubleNear(500, 10),
                  "journal/bug-minority-steers-the-clock.md");
}

TEST_P(MinorityTest, DetourAtTheEndOfAPartitionDoesNotMoveTheTime) {
  start_partition_after(1min);
  run_for(partition_duration);
  set_distant_reachability(true);
  add_delay_to_all_paths(600us, 0us);
  run_for(30s);
  EXPECT_LT(run_for(1min), 50);
}

TEST_F(PointEstimatorTest, DetourAtTheEndOfAnOutageDoesNotMoveTheTime) {
  run_for(1min);
  set_on_all_paths(&ScriptedPath::is_reachable, false);
  run_for(140s);
  set_on_all_paths(&ScriptedPath::is_reachable, true);
  add_delay_to_all_paths(600us, 0us);
  run_for(30s);
  EXPECT_LT(run_for(1min), 50);
}

TEST_F(PointEstimatorTest, TwoWayDetourAtTheEndOfAnOutageDoesNotMoveTheTime) {
  run_for(40min);
  set_on_all_paths(&ScriptedPath::is_reachable, false);
  run_for(140s);
  set_on_all_paths(&ScriptedPath::is_reachable, true);
  add_delay_to_all_paths(100us, 700us);
  EXPECT_LT(run_for(2min), 50);
}

TEST_F(PointEstimatorTest, SymmetricDetourAtTheEndOfAnOutageDoesNotKeepTheDrift) {
  run_for(40min);
  set_on_all_paths(&ScriptedPath::is_reachable, false);
  run_for(30s, [this] { rate.ppb += 50; });
  run_for(100s);
  set_on_all_paths(&ScriptedPath::is_reachable, true);
  add_delay_to_all_paths(300us, 300us);
  run_for(30s);
  EXPECT_LT(run_for(1min), 20);
}

// Two precise liars and three exact servers would give the same timestamps.
TEST_F(PointEstimatorTest, ThreeImpreciseServersOutvoteTwoPreciseOnesUntilAThirdAnswers) {
  paths[2].is_reachable = false;
  for (ScriptedPath& path : std::span(paths).subspan(3)) {
    path.root_distance += 400us;
    path.server_error = 300us;
  }
  run_for(3min);
  EXPECT_OPEN_BUG(run_for(1min), testing::Lt(50), testing::DoubleNear(300, 15),
                  "journal/bug-precise-liars-steer-estimate.md");
  paths[2].is_reachable = true;
  run_for(30s);
  EXPECT_LT(run_for(5min), 50);
}

}  // namespace
}  // namespace curlew::point
