// Liars that advertise no error, beside honest servers that advertise a large one.

#include <gtest/gtest.h>

#include "bound/bound_driver.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

struct EstimateExtremes {
  /// From the estimate to an end of its bound.
  Duration max_distance{};
  /// From the estimate to true time.
  Duration max_error{};
};

/// The first `liar_count` servers are off by `lie`, from the start or after a ramp of 50 s.
EstimateExtremes run_precise_liars(std::size_t liar_count, Duration lie, bool has_ramp,
                                   bool use_route_floors) {
  BoundDriver network({.server_count = 6, .route_floors = make_route_floors(use_route_floors)});
  network.set_on_all_paths(&ScriptedPath::root_distance, 550us);
  EstimateExtremes extremes;
  for (int second = 0; second < 300; ++second) {
    std::fill_n(
        network.paths.begin(), liar_count,
        ScriptedPath{.forward_delay = 20us,
                     .reverse_delay = 20us,
                     .server_error = has_ramp ? lie * std::clamp(second - 25, 0, 50) / 50 : lie});
    network.run_for(1s);
    // The rate limits of the first seconds are too wide for an answer.
    if (second < 15) {
      continue;
    }
    const Estimate estimate = network.estimator->update_estimate(network.counter).value();
    EXPECT_LE(estimate.bound.earliest, estimate.time);
    EXPECT_GE(estimate.bound.latest, estimate.time);
    extremes = {std::max({extremes.max_distance, estimate.time - estimate.bound.earliest,
                          estimate.bound.latest - estimate.time}),
                std::max(extremes.max_error, std::chrono::abs(estimate.time - network.true_time))};
  }
  return extremes;
}

TEST(PreciseLiarTest, LieInsideTheBoundKeepsTheAnswers) {
  for (const std::size_t liar_count : {1, 2}) {
    for (const Duration lie : {-600us, 600us}) {
      for (const bool has_ramp : {false, true}) {
        SCOPED_TRACE(testing::Message() << liar_count << " " << lie.count() << " " << has_ramp);
        EXPECT_LE(run_precise_liars(liar_count, lie, has_ramp, false).max_distance, 950us);
        EXPECT_LT(run_precise_liars(liar_count, lie, has_ramp, true).max_distance, 1ms);
      }
    }
  }
}

TEST(PreciseLiarTest, LieInsideTheBoundKeepsTheAccuracy) {
  EXPECT_LT(run_precise_liars(1, 0us, false, false).max_error, 50us);
  EXPECT_LT(run_precise_liars(1, 600us, false, false).max_error, 50us);
  EXPECT_LT(run_precise_liars(2, -600us, true, false).max_error, 50us);
}

TEST(PreciseLiarTest, EndThatGrowsInADetourDoesNotMoveTheEstimate) {
  BoundDriver network({.server_count = 6});
  network.run_for(5min);
  network.add_delay_to_all_paths(3ms, 0ms);
  network.paths[0].server_error = network.paths[1].server_error = 100us;
  for (int second = 0; second < 180; ++second) {
    network.run_for(1s);
    const UnixTime time = network.estimator->update_estimate(network.counter).value().time;
    ASSERT_LT(std::chrono::abs(time - network.true_time), 20us) << second;
  }
}

}  // namespace
}  // namespace curlew
