#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "estimator/bound/bound_estimator.h"
#include "estimator/carried/carried_bound.h"
#include "estimator/point/point_estimator.h"
#include "support/scripted_network.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// Checks the carried limits themselves, which the margin of a served bound would hide. The
/// declarations are exact, so the proofs have no slack either.
class CarriedLimitsTest : public testing::Test, public ScriptedNetwork {
 protected:
  void SetUp() override {
    create_estimators();
    set_on_all_paths(&ScriptedPath::min_delays, {.forward = 150us, .reverse = 150us});
    set_on_all_paths(&ScriptedPath::root_distance, 1us);
    start_detour();
  }

  void create_estimators() {
    point_estimator.emplace(settings);
    point_estimator->set_listener(&carried.emplace(settings, point_estimator->get_clock_view()));
  }

  void start_detour() {
    run_for(5min);
    add_delay_to_all_paths(3ms, 0ms);
  }

  void run_for(
      std::chrono::seconds duration, const std::function<void()>& prepare_second = [] {}) {
    for (; duration > 0s && !HasFailure(); --duration) {
      prepare_second();
      run_second(
          [&](const Exchange& exchange) {
            bound_estimator.add_exchange(exchange);
            point_estimator->add_exchange(exchange);
          },
          [&] { check_limits(); });
    }
  }

  void check_limits() {
    const Estimate estimate =
        point_estimator->update_estimate(bound_estimator.update_bound(counter).value());
    limits = carried->get_limits(point_estimator->get_clock_view());
    for (const std::size_t end : point::kDirections) {
      const double error_us =
          point::kDirectionSigns[end] * to_microseconds(true_time - estimate.time);
      EXPECT_LE(error_us, limits.limits_us[end]) << "second " << elapsed.count();
    }
  }

  void restart_after(Duration downtime) {
    Bytes state;
    ByteWriter writer(state);
    point_estimator->save_state(writer);
    advance_time(downtime);
    ByteReader reader(state);
    create_estimators();
    point_estimator->restore_state(reader, {true, counter, {0, 1, 2, 3, 4, 5}});
    ASSERT_FALSE(reader.has_failed());
  }

  EstimatorSettings settings{.server_count = 6, .route_floors = kCarriedRouteFloors};
  BoundEstimator bound_estimator{settings};
  std::optional<point::PointEstimator> point_estimator;
  std::optional<point::carried::CarriedBound> carried;
  point::carried::CarriedLimits limits;
};

TEST_F(CarriedLimitsTest, SteadyDetourAndRestartCostMicroseconds) {
  run_for(45min);
  const double limit_us = limits.limits_us[point::kForward];
  EXPECT_LT(limit_us, 25);
  restart_after(15s);
  check_limits();
  EXPECT_LT(std::ranges::max(limits.limits_us), 100);
  run_for(5min);
  EXPECT_LT(limits.limits_us[point::kForward], limit_us + 10);
}

TEST_F(CarriedLimitsTest, TwoHoursOfADetourCostMicroseconds) {
  run_for(2h);
  EXPECT_LT(limits.limits_us[point::kForward], 50);
}

TEST_F(CarriedLimitsTest, TwoPathsWithOppositeRampsAreOutvoted) {
  for (const std::size_t liar_count : {2, 1, 0}) {
    if (liar_count < 2) {
      settings.tolerated_liars = liar_count;
      bound_estimator = BoundEstimator{settings};
      create_estimators();
      set_on_all_paths(&ScriptedPath::forward_delay, 150us);
      set_on_all_paths(&ScriptedPath::reverse_delay, 150us);
      start_detour();
    }
    run_for(2min);
    run_for(10min, [&] {
      for (const std::size_t index : {0, 1}) {
        paths[index].forward_delay -= 200ns;
        paths[index].reverse_delay += 200ns;
      }
    });
    EXPECT_LT(std::ranges::max(limits.limits_us), 200) << liar_count << " tolerated liars";
  }
}

TEST_F(CarriedLimitsTest, FlapsOfOppositeDirectionCostLittle) {
  run_for(2min);
  for (int cycle = 0; cycle < 10; ++cycle) {
    add_delay_to_all_paths(0ms, 2ms);
    run_for(2min);
    add_delay_to_all_paths(0ms, -2ms);
    run_for(2min);
  }
  EXPECT_LT(limits.limits_us[point::kForward], 150);
}

TEST_F(CarriedLimitsTest, HoldTrueTimeWhileTheRateChangesAtTheEnvelopesLimit) {
  for (const double change_ppb : {99.0, -99.0, -99.0, 99.0}) {
    run_for(100s, [&] { rate.ppb += change_ppb; });
  }
  EXPECT_LT(limits.limits_us[point::kForward], 850);
}

TEST_F(CarriedLimitsTest, HoldTrueTimeWhicheverRampTheClockFollows) {
  for (int cycle = 0; cycle < 10; ++cycle) {
    run_for(100s, [&] { add_delay_to_all_paths(0us, 700ns); });
    run_for(30s);
    run_for(100s, [&] { add_delay_to_all_paths(-700ns, 0us); });
    run_for(30s);
  }
  EXPECT_TRUE(std::isfinite(limits.limits_us[point::kForward]));
}

}  // namespace
}  // namespace curlew
