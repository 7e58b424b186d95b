// A standing queue that builds in the other direction just after a crash in a detour.

#include <gmock/gmock.h>

#include "bench/sim/scenario_file.h"
#include "bench/simulate/simulation.h"

namespace curlew {
namespace {

constexpr std::string_view kQueueAfterCrashScenario = R"(
name = "queue-after-crash"
duration = "35m"
warmup = "20m"
site = [{name = "a", hosts = 4}, {name = "b", hosts = 0}, {name = "c", hosts = 0}]
server = [{name = "a1", site = "a"}, {name = "a2", site = "a"}, {name = "b1", site = "b"},
          {name = "b2", site = "b"}, {name = "c1", site = "c"}, {name = "c2", site = "c"}]
link = [{between = ["a", "a"], delay = "20us", queue_mean = "10us"},
        {between = ["a", "b"], delay = "180us", utilization = 0.5, queue_mean = "50us"},
        {between = ["a", "c"], delay = "340us", utilization = 0.5, queue_mean = "50us"}]
event = [
  {at = "1200s", duration = "300s", kind = "route_change", forward = "740us"},
  {at = "1204s", duration = "20s", kind = "restart", mode = "crash"},
  {at = "1222s", kind = "congestion", direction = "reverse", utilization = 0.8, queue_mean = "183us", standing = "188us"}]
)";

TEST(QueueAfterCrashTest, EstimateKeepsTimeAcrossStepsDuringTheDowntime) {
  const Score score =
      score_simulation(sim::parse_scenario(kQueueAfterCrashScenario, "test.toml").value());
  EXPECT_EQ(score.fleet.coverage, 1);
  EXPECT_GT(score.fleet.within_target.value_or(0), 0.99);
}

}  // namespace
}  // namespace curlew
