// Two near liars inside the bound, on a noisy network whose servers' root dispersion is a sawtooth.

#include <gtest/gtest.h>

#include "bench/sim/scenario_file.h"
#include "bench/simulate/simulation.h"

namespace curlew {
namespace {

constexpr std::string_view kNearLiarScenario = R"(
name = "near-liars"
duration = "100m"
warmup = "20m"
site = [{name = "a", hosts = 0}, {name = "b", hosts = 0}, {name = "c", hosts = 6}]
server = [{name = "a1", site = "a"}, {name = "a2", site = "a"}, {name = "b1", site = "b"},
          {name = "b2", site = "b"}, {name = "c1", site = "c"}, {name = "c2", site = "c"}]
link = [{between = ["c", "c"], delay = "20us", queue_mean = "10us"},
        {between = ["b", "c"], delay = "260us", utilization = 0.5, queue_mean = "50us"},
        {between = ["a", "c"], delay = "340us", utilization = 0.5, queue_mean = "50us"}]
oscillator = {flicker_ppb = 20, jump_ppm = 0.03, load_step_ppm = [-1, 1], load_time_constant = "30s"}
condition = [
  {kind = "correlated_queue", scale = "30us", utilization = 0.5, spectral_exponent = 0.8},
  {kind = "correlated_queue", links = "remote", scope = "link", scale = "100us", utilization = 0.5, spectral_exponent = 0.8},
  {kind = "latency", delay = "15us", spread = 0.6},
  {kind = "multipath", links = "remote", scope = "link", extra_delay = ["5us", "150us"], rehash_interval = "15m"},
  {kind = "server_holdover", update_interval = "16s", dispersion_rate_ppm = 1, drift_ppm = 0.15}]
event = [{at = "30m", kind = "server_error", servers = ["c1", "c2"], step = "63us"}]
)";

TEST(NearLiarTest, GrowingRootDispersionDoesNotHandTheEstimateToNearLiars) {
  const Score score = score_simulation(sim::parse_scenario(kNearLiarScenario, "test.toml").value());
  EXPECT_GT(score.fleet.within_target, 0.9);
}

}  // namespace
}  // namespace curlew
