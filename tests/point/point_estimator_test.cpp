#include <cmath>

#include "estimator/carried/carried_bound.h"
#include "point/point_fixture.h"
#include "support/fixture_file.h"

namespace curlew::point {
namespace {

using namespace std::chrono_literals;

TEST_F(PointEstimatorTest, AcquiresTimeFromTheFirstRepliesAndThenTheRate) {
  EXPECT_LT(run_for(1s), 31) << "the unknown rate of 31 ppm acts for at most 1 s";
  EXPECT_LT(run_for(5min), 10);
  EXPECT_LT(run_for(5min), 1.5);
  EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 20);
}

TEST_F(PointEstimatorTest, FollowsTheRateBetweenFitsOfManyFirstExchanges) {
  for (std::size_t index = 0; index < 1500; ++index) {
    advance_time(10ms);
    estimator.add_exchange(make_exchange(index % paths.size()).value());
    estimate = estimator.update_estimate(
        {counter, true_time - 2ms, true_time + 4ms, Rate{-5e5}, Rate{5e5}, 0});
    if (index >= 1000) {
      // Fits are now at least 0.3 s apart, in which the counter gains 9 us.
      ASSERT_LT(std::abs(to_microseconds(estimate.time - true_time)), 2) << index;
    }
  }
}

TEST_F(PointEstimatorTest, FollowsAThermalTransient) {
  run_for(10min);
  const double final_rate_ppb = rate.ppb + 8000;
  EXPECT_LT(run_for(10min, [&] { rate.ppb += (final_rate_ppb - rate.ppb) / 120; }), 12);
  EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 50);
}

TEST_F(PointEstimatorTest, KeepsTimeThroughRouteChangesOnAllPaths) {
  run_for(10min);
  add_delay_to_all_paths(2500us, 700us);
  EXPECT_LT(run_for(5min), 4);
  add_delay_to_all_paths(-1800us, 1800us);
  EXPECT_LT(run_for(5min), 4);
  add_delay_to_all_paths(-700us, -2500us);
  EXPECT_LT(run_for(5min), 4);
}

TEST_F(PointEstimatorTest, KeepsTimeThroughARouteChangeJustAfterAcquisition) {
  run_for(22s);
  add_delay_to_all_paths(3ms, 0us);
  EXPECT_LT(run_for(10min), 5);
}

TEST_F(PointEstimatorTest, KeepsTimeThroughARouteChangeAtAnyPhaseOfTheBlocks) {
  // Three of four requests meet a queue.
  const auto draw_delays_us = [&] { return std::array{4 * to_seconds(elapsed % 4s), 0.0}; };
  for (auto change_time = 200s; change_time < 240s; ++change_time) {
    estimator = PointEstimator(estimator_settings);
    run_with_queues(change_time, draw_delays_us);
    add_delay_to_all_paths(2100us, 700us);
    ASSERT_LT(run_with_queues(100s, draw_delays_us), 20) << "change at " << change_time.count();
    add_delay_to_all_paths(-2100us, -700us);
  }
}

TEST_F(PointEstimatorTest, IgnoresAStandingQueueThatGrowsInOneDirection) {
  run_for(10min);
  const auto draw_delays_us = [&] {
    return std::array{
        to_seconds(elapsed - 10min) * (1 + std::exponential_distribution{10.0}(random)), 0.0};
  };
  EXPECT_LT(run_with_queues(10min, draw_delays_us), 5);
}

TEST_F(PointEstimatorTest, KeepsTimeThroughEqualQueuesThatGrowDuringADetour) {
  run_for(10min);
  add_delay_to_all_paths(1ms, 0us);
  run_for(2min);
  EXPECT_LT(run_for(10min, [&] { add_delay_to_all_paths(300ns, 300ns); }), 25);
}

TEST_F(PointEstimatorTest, FollowsServersWithASmallConstantErrorOnceTheOthersAreSilent) {
  run_for(10min);
  run_for(1min, [&] { shift_near_servers(200ns); });
  run_for(40min);
  for (const std::size_t index : {2, 3, 4}) {
    paths[index].is_reachable = false;
  }
  EXPECT_LT(run_for(10min, [&] { paths[5].server_error += 500ns; }), 20);
}

TEST_F(PointEstimatorTest, DividesUnequalStandingQueuesByTheirJitter) {
  run_for(10min);
  const auto draw_delays_us = [&] {
    const double load = std::min(1.0, to_seconds(elapsed - 10min) / 600);
    return std::array{load * draw_uniform(200, 400), load * draw_uniform(50, 100)};
  };
  run_with_queues(15min, draw_delays_us);
  double error_sum_us = 0;
  for (int second = 0; second < 1800; ++second) {
    error_sum_us += run_with_queues(1s, draw_delays_us);
  }
  EXPECT_LT(error_sum_us / 1800, 50) << "the lowest delays are 75 us off";
}

TEST_F(PointEstimatorTest, FollowsRareCleanExchangesWhenStartingInAFullQueue) {
  int exchange_count = 0;
  const auto draw_delays_us = [&] {
    return std::array{++exchange_count % 83 == 0 ? 0 : draw_uniform(800, 1400), 0.0};
  };
  run_with_queues(75s, draw_delays_us);  // Until a near server has had one.
  EXPECT_LT(run_with_queues(5min, draw_delays_us), 25);
}

TEST_F(PointEstimatorTest, StartsInFullQueuesThatNeverEmptyInBothDirectionsAtOnce) {
  const auto draw_delays_us = [&] {
    std::array delays_us{draw_uniform(500, 3000), draw_uniform(500, 3000)};
    if (const double draw = draw_uniform(0, 1); draw < 0.2) {
      delays_us[draw < 0.1 ? kForward : kReverse] = 0;
    }
    return delays_us;
  };
  run_with_queues(50s, draw_delays_us);
  EXPECT_LT(run_with_queues(55s, draw_delays_us), 20);
  EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 200);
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

TEST_F(PointEstimatorTest, RemovesADeclaredAsymmetry) {
  add_delay_to_all_paths(300us, 0us);
  for (ScriptedPath& path : paths) {
    path.min_delays = {path.forward_delay - 2us, path.reverse_delay - 2us};
  }
  run_for(1min);
  EXPECT_LT(run_for(5min), 3);
}

TEST_F(PointEstimatorTest, ForgetsCongestionAtTheFirstStart) {
  run_with_queues(20s, [&] { return std::array{draw_uniform(200, 600), draw_uniform(0, 100)}; });
  run_for(2min);
  EXPECT_LT(run_for(10min), 2);
}

TEST_F(PointEstimatorTest, ForgetsAnErrorThatOppositeRampsCaused) {
  run_for(10min);
  add_delay_to_all_paths(400us, 0us);
  EXPECT_GT(run_for(400s, [&] { add_delay_to_all_paths(-1us, 1us); }), 300);
  shift_near_servers(1ms);
  add_delay_to_all_paths(0us, -400us);
  run_for(1min);
  EXPECT_LT(run_for(10min), 10) << "the remaining paths are asymmetric by up to 10 us";
}

TEST_F(PointEstimatorTest, FindsTheBaselineUnderMillisecondsOfJitterAndTwoDriftingLiars) {
  run_with_queues(2h, [&] {
    shift_near_servers(40ns);
    return std::array{draw_uniform(0, 600), draw_uniform(0, 6500)};
  });
  EXPECT_NEAR(get_diagnostics().baseline_rate.value().ppb, rate.ppb, 30);
  EXPECT_GT(get_diagnostics().baseline_span, 115min);
}

TEST(BaselineTest, CorrectsOnlyAnUncertainLocalSlope) {
  EXPECT_NEAR(find_slope_correction_ppm({10.5, 2}, 10), -0.5, 0.02);
  EXPECT_NEAR(find_slope_correction_ppm({18, 0.03}, 10), 0, 0.001);
}

TEST_F(PointEstimatorTest, DoesNotTakeTheRampOfASawtoothQueueForTheRate) {
  const auto draw_delays_us = [&] {
    return std::array{10 * to_seconds(elapsed % 50s), 17 * to_seconds(elapsed % 41s)};
  };
  run_with_queues(15min, draw_delays_us);
  EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 3000);
}

TEST_F(PointEstimatorTest, ForgetsAShorterRouteThatTwoServersFaked) {
  run_for(5min);
  paths[0].forward_delay = paths[1].forward_delay = 0us;
  EXPECT_GT(run_for(15min), 5);
  paths[0].forward_delay = paths[1].forward_delay = 20us;
  run_for(5min);
  EXPECT_LT(run_for(10min), 2);
}

TEST_F(PointEstimatorTest, ForgetsAShorterRouteThatWasFakedFromTheStart) {
  add_delay_to_all_paths(40us, 40us);
  paths[0].forward_delay = paths[1].forward_delay = 0us;
  EXPECT_GT(run_for(15min), 20);
  paths[0].forward_delay = paths[1].forward_delay = 60us;
  run_for(5min);
  EXPECT_LT(run_for(10min), 2);
}

TEST_F(PointEstimatorTest, ForgetsAFakedShorterRouteThatOnlyTheOtherNearServerRefutes) {
  for (const std::size_t index : {2, 3, 4, 5}) {
    paths[index].reverse_delay = paths[index].forward_delay + 18us;
  }
  paths[0].forward_delay = 0us;
  run_for(15min);
  paths[0].forward_delay = 20us;
  run_for(5min);
  EXPECT_LT(run_for(10min), 2);
}

TEST_F(PointEstimatorTest, ForgetsShorterRoutesThatSuccessiveLiarsFaked) {
  add_delay_to_all_paths(20us, 20us);
  paths[2].forward_delay -= 60us;
  paths[4].forward_delay -= 60us;
  run_for(1min);
  paths[2].forward_delay += 60us;
  paths[4].forward_delay += 60us;
  paths[2].is_reachable = paths[4].is_reachable = false;
  run_for(4min);
  paths[0].forward_delay -= 24us;
  run_for(15min);
  paths[0].forward_delay += 24us;
  paths[2].is_reachable = paths[4].is_reachable = true;
  run_for(7min);
  EXPECT_LT(run_for(10min), 2);
}

TEST_F(PointEstimatorTest, KeepsTheShorterRouteWhenNearLiarsAgreeWithADetour) {
  run_for(10min);
  run_for(5min, [&] { shift_near_servers(400ns); });
  paths[4].forward_delay += 240us;
  paths[5].forward_delay += 240us;
  EXPECT_LT(run_for(15min), 5);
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

TEST_F(PointEstimatorTest, SettlesWhenARouteChangedDuringAnOutage) {
  run_for(10min);
  add_delay_to_all_paths(0us, 700us);
  run_for(1min);
  rate.ppb += 3000;
  advance_time(100s);
  add_delay_to_all_paths(0us, -700us);
  run_for(1min);
  EXPECT_LT(run_for(10min), 3);
}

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

TEST_F(PointEstimatorTest, KeepsTimeWhenOneDirectionFallsJustAfterTheOtherHasRisen) {
  run_for(10min);
  add_delay_to_all_paths(0us, 100us);
  run_for(5min);
  add_delay_to_all_paths(60us, 0us);
  run_for(12s);
  for (int second = 0; second < 10; ++second) {
    run_for(1s, [&] { add_delay_to_all_paths(0us, -6us); });
  }
  EXPECT_LT(run_for(5min), 10);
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

TEST_F(PointEstimatorTest, ServesNoRateChangeThatAnOscillatorCannotMake) {
  add_delay_to_all_paths(400us, 0us);
  run_for(10min);
  run_for(20s, [&] { add_delay_to_all_paths(-15us, 15us); });
  EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 2000);
}

TEST_F(PointEstimatorTest, CarriedSlopeErrorIncludesTheLagOfTheServedRate) {
  carried::CarriedBound carried(estimator_settings, estimator.get_clock_view());
  estimator.set_listener(&carried);
  run_for(20min);
  // These rate limits push the served rate away, and it returns at 0.1 ppm/s.
  std::ignore = estimator.update_estimate(
      {counter, true_time - 2ms, true_time + 4ms, Rate{rate.ppb + 20'000}, Rate{5e5}, 100});
  run_for(50s);
  const double lag_ppm = 1e-3 * (estimate.rate.ppb - rate.ppb);
  EXPECT_NEAR(lag_ppm, 15, 0.5);
  EXPECT_NEAR(carried.get_limits(estimator.get_clock_view()).slope_error_ppm, lag_ppm + 2, 2);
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

TEST_F(PointEstimatorTest, AnchorsOnShorterRoutesAfterStartingBehindADetour) {
  add_delay_to_all_paths(400us, 0us);
  EXPECT_GT(run_for(20min), 190) << "constant asymmetry is not observable";
  add_delay_to_all_paths(-400us, 0us);
  run_for(100s);
  EXPECT_LT(run_for(1h), 2);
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

TEST_F(PointEstimatorTest, RecoversAtOnceAfterAYearWithoutExchanges) {
  run_for(10min);
  rate.ppb += 2000;
  advance_time(std::chrono::years{1});
  EXPECT_LT(run_for(5min), 6);
}

TEST_F(PointEstimatorTest, IgnoresServersThatAreDecadesWrong) {
  shift_near_servers(-std::chrono::years{41});
  EXPECT_LT(run_for(1s), 31) << "the unknown rate of 31 ppm acts for at most 1 s";
  EXPECT_LT(run_for(10min), 15);
  EXPECT_NEAR(estimate.rate.ppb, rate.ppb, 50);
}

TEST_F(PointEstimatorTest, ClampsTimeAndRateIntoTheBound) {
  run_for(1min);
  estimate = estimator.update_estimate(
      {counter, true_time + 100us, true_time + 300us, Rate{-10}, Rate{10}});
  EXPECT_EQ(estimate.time, true_time + 100us);
  EXPECT_EQ(estimate.rate, Rate{10});
}

}  // namespace
}  // namespace curlew::point
