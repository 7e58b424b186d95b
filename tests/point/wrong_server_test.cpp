// Servers whose time is wrong or imprecise.

#include <cmath>

#include "point/point_fixture.h"

namespace curlew::point {
namespace {

using namespace std::chrono_literals;

TEST_F(PointEstimatorTest, FollowsServersWithASmallConstantErrorOnceTheOthersAreSilent) {
  run_for(10min);
  run_for(1min, [&] { shift_near_servers(200ns); });
  run_for(40min);
  for (const std::size_t index : {2, 3, 4}) {
    paths[index].is_reachable = false;
  }
  EXPECT_LT(run_for(10min, [&] { paths[5].server_error += 500ns; }), 20);
}

TEST_F(PointEstimatorTest, PrefersServersThatAdvertiseASmallError) {
  const auto move_imprecise_servers = [&] {
    for (const std::size_t index : {0, 1, 4, 5}) {
      paths[index].root_distance = 153us;
      paths[index].server_error = round_to_duration(
          150e3 * std::sin(to_seconds(elapsed) / 160 + static_cast<double>(index)));
    }
  };
  run_for(5min, move_imprecise_servers);
  EXPECT_LT(run_for(40min, move_imprecise_servers), 15);
}

TEST_F(PointEstimatorTest, DoesNotHoldTheOffsetOfSilentServersAfterTheClockHasDrifted) {
  run_for(10min);
  paths[0].is_reachable = paths[5].is_reachable = false;
  add_delay_to_all_paths(40us, 0us);
  run_for(2min);
  EXPECT_GT(run_for(400s, [&] { add_delay_to_all_paths(-100ns, 100ns); }), 30);
  add_delay_to_all_paths(0us, -40us);
  run_for(1min);
  EXPECT_LT(run_for(10min), 3);
}

TEST_F(PointEstimatorTest, MeasuresTheRateWithServersWhoseErrorIsConstant) {
  run_for(10min);
  add_delay_to_all_paths(3ms, 0us);
  shift_near_servers(200ms);
  run_for(2min);
  for (const std::size_t index : {2, 3, 4, 5}) {
    paths[index].queue_mean = 500us;
  }
  run_for(1min, [&] { rate.ppb += 20; });
  EXPECT_LT(run_for(5min), 50);
}

TEST_F(PointEstimatorTest, OutvotesTwoNearServersThatDriftTogether) {
  run_for(10min);
  EXPECT_LT(run_for(5min, [&] { shift_near_servers(200ns); }), 5);
  EXPECT_LT(run_for(1h), 2) << "a lie must not win by outlasting the honest history";
  EXPECT_EQ(get_diagnostics().sources[0].verdict, SourceVerdict::kOutlier);
  EXPECT_EQ(get_diagnostics().sources[2].verdict, SourceVerdict::kAccepted);
}

TEST_F(PointEstimatorTest, OutvotesTwoNearServersThatCreepSlowerThanTheOscillatorWanders) {
  run_for(2h);
  EXPECT_LT(run_for(6h, [&] { shift_near_servers(6ns); }), 25) << "the lie reaches 130 us";
  EXPECT_LT(run_for(10min), 10);
}

TEST_F(PointEstimatorTest, DoesNotTakeShorterMultipathMembersInADetourForADrift) {
  for (const std::size_t index : {2, 3, 4, 5}) {
    paths[index].reverse_delay += 10us;
  }
  run_for(30min);
  add_delay_to_all_paths(3ms, 0us);
  run_for(2min);
  paths[4].reverse_delay -= 140us;
  paths[5].reverse_delay -= 140us;
  run_for(700s, [&] { shift_near_servers(200ns); });
  EXPECT_LT(run_for(10min), 15) << "the two liars agree with the two rerouted paths";
}

TEST_F(PointEstimatorTest, ReadmitsServersThatLiedFromTheStart) {
  shift_near_servers(120us);
  run_for(5s);  // In the first replies, this lie looks like queueing on the distant paths.
  EXPECT_LT(run_for(20min), 15);
  shift_near_servers(-120us);
  EXPECT_LT(run_for(5min), 15);
  EXPECT_LT(run_for(1min), 1.5);
  EXPECT_EQ(get_diagnostics().sources[0].verdict, SourceVerdict::kAccepted);
}

TEST_F(PointEstimatorTest, OutvotesNearLiarsWithTheFirstQueuedRepliesOfDistantServers) {
  shift_near_servers(400us);
  for (const std::size_t index : {2, 3, 4, 5}) {
    paths[index].forward_delay = 500us + static_cast<int>(index - 2) * 120us;
    paths[index].reverse_delay = 680us;
  }
  paths[5].reverse_delay = 500us;
  EXPECT_LT(run_for(10s), 100);
}

TEST_F(PointEstimatorTest, KeepsTheSavedRateWhenOnlyTwoServersCanMeasureAnother) {
  run_for(10min);
  advance_time(20min);
  restart_host(false);
  for (const std::size_t index : {2, 3, 4, 5}) {
    paths[index].queue_mean = 300us;
  }
  run_for(12s, [&] { shift_near_servers(8us); });
  EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 1100);
}

TEST_F(PointEstimatorTest, IgnoresServersThatAreDecadesWrong) {
  shift_near_servers(-std::chrono::years{41});
  EXPECT_LT(run_for(1s), 31) << "the unknown rate of 31 ppm acts for at most 1 s";
  EXPECT_LT(run_for(10min), 15);
  EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 50);
}

TEST_F(PointEstimatorTest, OutvotesDriftingNearServersWhileQueuesMoveTheOtherLevels) {
  std::array<double, 2> loads{};
  std::size_t draw_count = 0;
  const auto draw_delays_us = [&] {
    const std::size_t index = draw_count++ % paths.size();
    if (index == 0) {
      for (double& load : loads) {
        load = 0.98 * load + draw_uniform(-0.35, 0.35);
      }
    }
    const double scale_us = index < 2 ? 0 : 100 * draw_uniform(0.9, 1.1);
    return std::array{scale_us * std::max(0.0, loads[kForward]),
                      scale_us * std::max(0.0, loads[kReverse])};
  };
  constexpr int kSeedCount = 10;
  double error_sum_us = 0;
  for (int seed = 0; seed < kSeedCount; ++seed) {
    random.seed(seed);
    estimator = PointEstimator(estimator_settings);
    run_with_queues(10min, draw_delays_us);
    add_delay_to_all_paths(0ms, 3ms);
    double error_us = 0;
    for (int second = 0; second < 1000; ++second) {
      shift_near_servers(-200ns);
      error_us = run_with_queues(1s, draw_delays_us);
    }
    shift_near_servers(200us);
    add_delay_to_all_paths(0ms, -3ms);
    error_sum_us += error_us;
  }
  EXPECT_LT(error_sum_us / kSeedCount, 35) << "the lie reaches 200 us";
}

}  // namespace
}  // namespace curlew::point
