#include <gtest/gtest.h>

#include "bench/sim/scenario_file.h"
#include "bench/sim/scenario_scaling.h"
#include "bench/simulate/simulation.h"

namespace curlew {
namespace {

TEST(ColdStartTest, TwoNearLiarsAndOneSidedJitterCostFewAnswers) {
  sim::Scenario scenario =
      sim::load_scenario(CURLEW_SOURCE_DIRECTORY "/scenarios/cold-start-one-sided.toml").value();
  scenario.seed = 4;
  const Score score = score_simulation(sim::scale_scenario(scenario, 600));
  EXPECT_EQ(score.fleet.coverage, 1);
  EXPECT_GT(score.fleet.within_target, 0.992);
}

}  // namespace
}  // namespace curlew
